import {fetchCsv, fetchJson} from './api.js';
import {createDownloadButton} from './controls.js';
import {createElement, createMarker, createNote, createScrollArea, createTable, fillControls, getControl, getElement} from './dom.js';
import {makeSelectable} from './focus.js';
import * as format from './format.js';
import {createPager, slicePage} from './pager.js';
import {Panel} from './panel.js';
import {createRateChart} from './rate_chart.js';
import {amendState, getState, getStates, updateState} from './state.js';

const INTERVAL_US = 300e6;
const PAGE_STATE = 'bill_page';
const HEADINGS = [
  'Customer', 'Basis', 'Billable rate', '95th in', '95th out', 'Bytes in', 'Bytes out',
  'Flow coverage', 'Byte coverage', 'Lower bound', 'Missing epochs'
];

const chartPanel = new Panel({'bill-chart': createBillChart});
const billPanel = new Panel({bills: createBillTable}, [chartPanel]);

export function initializeBillingView() {
  const input = getControl('customer_filter');
  input.addEventListener('input', () => {
    amendState({customer_filter: input.value, [PAGE_STATE]: ''});
    refreshBillingView();
  });
}

export async function refreshBillingView() {
  const period = getStates('from', 'to');
  fillControls(getStates('customer_filter'));
  billPanel.setSelection(period);
  await billPanel.loadData(
      async (signal) => /** @type {Bill[]} */ (await fetchJson('billing', period, {signal})));
  if (billPanel.data !== null) loadBillChart(billPanel.data);
}

/** @param {Bill[]} bills */
function loadBillChart(bills) {
  const visibleBills = slicePage(filterBills(bills), PAGE_STATE);
  getElement('bill').hidden = visibleBills.length === 0;
  if (visibleBills.length === 0) return;
  const bill = visibleBills[findSelectedIndex(visibleBills)];
  const query = {...getStates('from', 'to'), customer: bill.customer, intervals: 'true'};
  chartPanel.setSelection([query, bill]);
  chartPanel.loadData(async (signal) => {
    const rows = /** @type {BillingInterval[]} */ (await fetchJson('billing', query, {signal}));
    return {bill, query, intervals: rows.filter(({basis}) => basis === bill.basis)};
  });
}

/** @param {Bill[]} bills */
function filterBills(bills) {
  const text = getState('customer_filter').trim().toLowerCase();
  return bills.filter(({customer}) => customer.toLowerCase().includes(text));
}

/** @param {Bill[]} bills */
function findSelectedIndex(bills) {
  const {customer, basis} = getStates('customer', 'basis');
  return Math.max(bills.findIndex((bill) => bill.customer === customer && bill.basis === basis), 0);
}

/** @param {Bill[]} allBills */
function createBillTable(allBills) {
  if (allBills.length === 0) {
    return [createNote(
        'No customer is registered in this period. See "flowstitch billing register".')];
  }
  const matchingBills = filterBills(allBills);
  const bills = slicePage(matchingBills, PAGE_STATE);
  const table = createTable(HEADINGS, bills.map(listBillCells), [2, 3, 4, 5, 6, 10]);
  const keys = bills.map(({customer, basis}) => `${basis} ${customer}`);
  makeSelectable([...table.tBodies[0].rows], keys, findSelectedIndex(bills), (index) => {
    updateState({customer: bills[index].customer, basis: bills[index].basis});
  });
  const pager = createPager(PAGE_STATE, matchingBills.length);
  const fetchFile = () => fetchCsv('billing', getStates('from', 'to'));
  pager.append(createDownloadButton('Download all bills as CSV', 'bills.csv', fetchFile));
  return [pager, createScrollArea(table)];
}

/** @param {Usage} usage Its `partial_byte_coverage` omits the epochs whose bytes are unknown. */
function describeOmittedEpochs({partial_byte_coverage: coverage, unmeasured_epoch_count: count}) {
  if (coverage === null || count === 0) return '';
  return ` (${format.formatCount(count)} ${count === 1 ? 'epoch' : 'epochs'} not measured)`;
}

/** @param {number|null} share */
function createCoverageMarker(share, suffix = '') {
  return createMarker(format.getCoverageClass(share), format.formatMeasurement(share) + suffix);
}

/** @param {Bill} bill */
function listBillCells(bill) {
  return [
    bill.customer,
    bill.basis,
    ...[bill.billable_bps, bill.inbound_p95_bps, bill.outbound_p95_bps].map(format.formatRate),
    ...[bill.inbound_bytes, bill.outbound_bytes].map(format.formatBytes),
    createCoverageMarker(bill.measured_flow_coverage),
    createCoverageMarker(bill.partial_byte_coverage, describeOmittedEpochs(bill)),
    createCoverageMarker(bill.min_coverage),
    format.formatCount(bill.missing_epoch_count),
  ];
}

/** @param {{bill: Bill, query: TextRecord, intervals: BillingInterval[]}} data */
function createBillChart({bill, query, intervals}) {
  if (intervals.length === 0) return [createNote(format.NO_DATA_TEXT)];
  const points = intervals.map(convertToRatePoint);
  const range = {start_us: points[0].start_us, end_us: points[points.length - 1].end_us};
  const fetchFile = () => fetchCsv('billing', query);
  return [
    createElement('h3', '', `${bill.customer}, by ${bill.basis}`),
    ...createRateChart(range, ['inbound', 'outbound'], points, bill.billable_bps),
    createDownloadButton('Download the intervals as CSV', 'intervals.csv', fetchFile),
  ];
}

/** @param {BillingInterval} interval */
function convertToRatePoint(interval) {
  const startUs = 1000 * Date.parse(interval.start);
  const figures = {...interval, byte_coverage: interval.partial_byte_coverage};
  return {
    start_us: startUs,
    end_us: startUs + INTERVAL_US,
    rates: [interval.inbound_bps, interval.outbound_bps],
    note: format.formatCoverageFigures(figures, describeOmittedEpochs(interval)) +
        (interval.is_partial ? ' Partial.' : ''),
  };
}
