import {fetchBills, fetchCsv, fetchJson} from './api.js';
import {initializeClosedPeriods, refreshClosedPeriods} from './closed_periods.js';
import {createDownloadButton} from './controls.js';
import {createElement, createMarker, createNote, createTable, fillControls, fitTable, getControl, getElement} from './dom.js';
import {describeFloodedUsage} from './floods.js';
import {makeSelectable} from './focus.js';
import * as format from './format.js';
import {createPager, PAGE_SIZE, slicePage} from './pager.js';
import {invalidatePanels, Panel} from './panel.js';
import {getEpochParameters, getPeriodParameters, keepPeriod} from './period.js';
import {createRateChart} from './rate_chart.js';
import {amendState, BILL_EPOCH_IDS, getState, getStates, updateState} from './state.js';

const INTERVAL_US = 300e6;
const PAGE_STATE = 'bill_page';
const HEADINGS = [
  'Customer', 'Basis', 'Billable rate', 'Flow coverage', 'Byte coverage', 'Lower bound',
  'Missing epochs', '95th in', '95th out', '95th sum', 'Bytes in', 'Bytes out', 'Unproven'
];

const chartPanel = new Panel({'bill-chart': createBillChart});
const billPanel = new Panel({bills: createBillTable}, [chartPanel]);

export function initializeBillingView() {
  initializeClosedPeriods();
  const input = getControl('customer_filter');
  input.addEventListener('input', () => {
    amendState({customer_filter: input.value});
    const bills = filterBills(billPanel.data?.bills ?? []);
    const index = Math.max(bills.findIndex(isSelected), 0);
    if (bills.length > 0) amendState(getBillState(bills[index]));
    amendState({[PAGE_STATE]: String(Math.floor(index / PAGE_SIZE) + 1)});
    refreshBillingView();
  });
}

function getSelection() {
  return getStates('from', 'to', ...BILL_EPOCH_IDS);
}

export async function refreshBillingView() {
  fillControls(getStates('customer_filter'));
  billPanel.setSelection(getSelection());
  await billPanel.loadData(fetchStatement);
  refreshClosedPeriods(billPanel.data?.period);
  if (billPanel.data !== null) loadBillChart(billPanel.data);
}

/** @param {AbortSignal} signal */
async function fetchStatement(signal) {
  const {period, bills} = await fetchBills(getPeriodParameters(BILL_EPOCH_IDS), signal);
  if (period.epoch_count === 0) throw new Error(format.NO_DATA_TEXT);
  if (!billPanel.hasSelection(getSelection())) return {period, bills};
  keepPeriod(BILL_EPOCH_IDS, period);
  billPanel.amendSelection(getSelection());
  const matchingBills = filterBills(bills);
  const [firstBill] = slicePage(matchingBills, PAGE_STATE);
  const keepsCustomer =
      getState('customer_filter') ? matchingBills.some(isSelected) : getState('customer');
  if (firstBill && !keepsCustomer) amendState(getBillState(firstBill));
  return {period, bills};
}

/**
 * Late records and registrations change an open bill. Call this after a further request, which then
 * agrees with the table. Otherwise it reloads the table and rejects.
 * @param {Statement} statement
 * @param {string} customer Empty for all.
 * @param {AbortSignal} [signal]
 */
async function checkBillsCurrent({period, bills}, customer, signal) {
  const current = await fetchBills({...getEpochParameters(period), customer}, signal);
  const shownBills = bills.filter((bill) => !customer || bill.customer === customer);
  if (JSON.stringify(current.bills) === JSON.stringify(shownBills)) return;
  invalidatePanels();
  refreshBillingView();
  throw new Error('The bills have changed, and the table now shows the new figures.');
}

/** @param {Statement} statement */
function loadBillChart(statement) {
  const {period, bills} = statement;
  getElement('bill').hidden = filterBills(bills).length === 0;
  const bill = bills.find(isSelected);
  const query = {...getEpochParameters(period), ...getStates('customer'), intervals: 'true'};
  chartPanel.setSelection([query, bill]);
  if (!bill)
    return chartPanel.showError(`${getState('customer')} has no such bill in this period.`);
  chartPanel.loadData(async (signal) => {
    const rows = /** @type {BillingInterval[]} */ (await fetchJson('billing', query, {signal}));
    await checkBillsCurrent(statement, bill.customer, signal);
    return {statement, bill, query, intervals: rows.filter(({basis}) => basis === bill.basis)};
  });
}

/** @param {string} text */
function removeCaseAndAccents(text) {
  return text.toLowerCase().normalize('NFKD').replace(/\p{Mark}/gu, '');
}

/** @param {Bill[]} bills */
function filterBills(bills) {
  const text = removeCaseAndAccents(getState('customer_filter').trim());
  return bills.filter(({customer}) => removeCaseAndAccents(customer).includes(text));
}

/** @param {Bill} bill */
function getBillState({customer, basis}) {
  return {customer, basis};
}

/** @param {Bill} bill */
function isSelected(bill) {
  return bill.customer === getState('customer') && bill.basis === getState('basis');
}

/** @param {Statement} statement */
function createBillTable(statement) {
  const {period, bills: allBills} = statement;
  if (allBills.length === 0) {
    return [createNote(
        'No customer is registered in this period. See "flowstitch billing register".')];
  }
  const matchingBills = filterBills(allBills);
  const bills = slicePage(matchingBills, PAGE_STATE);
  const table = createTable(HEADINGS, bills.map(listBillCells), [2, 6, 7, 8, 9, 10, 11, 12]);
  const keys = bills.map(({customer, basis}) => `${basis} ${customer}`);
  makeSelectable([...table.tBodies[0].rows], keys, bills.findIndex(isSelected), (index) => {
    updateState(getBillState(bills[index]));
  });
  const pager = createPager(PAGE_STATE, matchingBills.length);
  const fetchFile = async () => {
    const file = await fetchCsv('billing', getEpochParameters(period));
    await checkBillsCurrent(statement, '');
    return file;
  };
  pager.append(createDownloadButton('Download all bills as CSV', 'bills.csv', fetchFile));
  const suffix = allBills[0].is_closed ? ', closed' : ', open: these figures may still change';
  return [createNote(format.formatTimeRange(period) + suffix), pager, fitTable(table)];
}

/** @param {Usage} usage */
function describeOmittedEpochs({unmeasured_epoch_count: count}) {
  if (!count) return '';
  return ` (${format.formatCount(count)} ${count === 1 ? 'epoch' : 'epochs'} not measured)`;
}

/**
 * The share in the measured epochs, which describeOmittedEpochs qualifies.
 * @param {Usage} usage
 */
function getByteCoverage(usage) {
  return usage.byte_coverage ?? usage.partial_byte_coverage ?? null;
}

/** @param {number|null} share */
function createCoverageMarker(share) {
  return createMarker(format.getCoverageClass(share), format.formatMeasurement(share));
}

/**
 * A partial figure has no color, because it bounds nothing for the whole period.
 * @param {Bill} bill
 */
function createByteCoverageCell(bill) {
  const share = getByteCoverage(bill);
  const colorClass = format.getCoverageClass(bill.byte_coverage);
  const marker = createMarker(colorClass, share === null ? '–' : format.formatCoverage(share));
  return createElement('span', 'qualified', marker, describeOmittedEpochs(bill));
}

/** @param {Bill} bill */
function listBillCells(bill) {
  return [
    bill.customer,
    bill.basis,
    format.formatRate(bill.billable_bps),
    createCoverageMarker(bill.measured_flow_coverage),
    createByteCoverageCell(bill),
    createElement(
        'span', 'qualified', createCoverageMarker(bill.min_coverage), describeFloodedUsage(bill)),
    format.formatCount(bill.missing_epoch_count),
    ...[bill.inbound_p95_bps, bill.outbound_p95_bps, bill.sum_p95_bps].map(format.formatRate),
    ...[bill.inbound_bytes, bill.outbound_bytes, bill.unproven_bytes].map(format.formatBytes),
  ];
}

/**
 * Only the first column, the customer, can contain a comma, so columns are counted from the end.
 * @param {Blob} file
 * @param {string} basis
 */
async function selectCsvRows(file, basis) {
  const [header, ...rows] = (await file.text()).split(/(?<=\n)/);
  const columns = header.split(',');
  const index = columns.indexOf('basis') - columns.length;
  return new Blob([header, ...rows.filter((row) => row.split(',').at(index) === basis)]);
}

/**
 * @param {{statement: Statement, bill: Bill, query: TextRecord, intervals: BillingInterval[]}} data
 */
function createBillChart({statement, bill, query, intervals}) {
  if (intervals.length === 0) return [createNote(format.NO_DATA_TEXT)];
  const points = intervals.map(convertToRatePoint);
  const range = {start_us: points[0].start_us, end_us: points[points.length - 1].end_us};
  const fetchFile = async () => {
    const file = await fetchCsv('billing', query);
    await checkBillsCurrent(statement, bill.customer);
    return selectCsvRows(file, bill.basis);
  };
  return [
    createElement('h3', '', `${bill.customer}, by ${bill.basis}`),
    ...createRateChart(range, ['inbound', 'outbound'], points, bill.billable_bps),
    createDownloadButton('Download the intervals as CSV', 'intervals.csv', fetchFile),
  ];
}

/** @param {BillingInterval} interval */
function convertToRatePoint(interval) {
  const startUs = 1000 * Date.parse(interval.start);
  const coverage = {...interval, byte_coverage: getByteCoverage(interval)};
  return {
    start_us: startUs,
    end_us: startUs + INTERVAL_US,
    rates: [interval.inbound_bps, interval.outbound_bps],
    note: format.formatCoverageFigures(coverage, describeOmittedEpochs(interval)) +
        (interval.is_partial ? ' Partial.' : ''),
  };
}
