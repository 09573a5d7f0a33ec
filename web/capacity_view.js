import {fetchCsv, fetchRows, hasStatus, HTTP_BAD_REQUEST} from './api.js';
import {createDownloadButton, createStateLink} from './controls.js';
import {addSubmitListener, createElement, createNote, createScrollArea, createTable, fillControls, getControl, readControls} from './dom.js';
import * as format from './format.js';
import {Panel} from './panel.js';
import {getEpochParameters} from './period.js';
import {createRateChart} from './rate_chart.js';
import {formatProtocol} from './result_table.js';
import {getState, getStates, updateState} from './state.js';

const CONTROL_IDS = ['capacity_kind', 'capacity_match'];
const DEFAULT_AGE = '365d';
const SERIES_LIMIT = 20;
const MAX_POINT_COUNT = 400;
const HOUR_SECONDS = 3600;
const INTERVALS = [
  {seconds: 300, label: '5 minutes'},
  {seconds: 1800, label: '30 minutes'},
  {seconds: HOUR_SECONDS, label: 'an hour'},
  {seconds: 6 * HOUR_SECONDS, label: '6 hours'},
  {seconds: 24 * HOUR_SECONDS, label: 'a day'},
  {seconds: 7 * 24 * HOUR_SECONDS, label: 'a week'},
];
const OTHER_NAME = 'All others';

/**
 * @typedef {object} Capacity
 * @property {EpochRange} period
 * @property {TextRecord} query Selects the series and exactly the epochs of `period`.
 * @property {TotalsRow[]} totals One row for each series, largest first.
 * @property {typeof INTERVALS[number]} interval
 * @property {TotalsRow[]} rows One for each series and `interval`.
 */

const panel = new Panel({'capacity-chart': createChart, 'capacity-table': createSeriesTable});

export function initializeCapacityView() {
  const applyControls = () => updateState({...readControls(CONTROL_IDS), capacity_series: ''});
  addSubmitListener('capacity', applyControls);
  getControl('capacity_kind').addEventListener('change', applyControls);
}

export function refreshCapacityView() {
  const selection = getStates('from', 'to', ...CONTROL_IDS);
  if (!panel.hasSelection(selection)) fillControls(getStates(...CONTROL_IDS));
  panel.setSelection(selection);
  panel.loadData(fetchCapacity);
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<Capacity>}
 */
async function fetchCapacity(signal) {
  const series = {
    kind: getState('capacity_kind') || 'links',
    match: getState('capacity_match'),
    limit: String(SERIES_LIMIT)
  };
  const times = {from: getState('from') || DEFAULT_AGE, to: getState('to')};
  const {period, rows: totals} = await fetchRows('totals', {...series, ...times}, signal);
  const query = {...series, ...getEpochParameters(period)};
  /** @param {number} minSeconds */
  const fetchIntervals = async (minSeconds) => {
    const interval =
        INTERVALS.find(({seconds}) => seconds >= minSeconds) ?? INTERVALS[INTERVALS.length - 1];
    const {rows} = await fetchRows('totals', {...query, interval: `${interval.seconds}s`}, signal);
    return {period, query, totals, interval, rows};
  };
  const minSeconds = (period.end_us - period.start_us) / 1e6 / MAX_POINT_COUNT;
  return fetchIntervals(minSeconds).catch((error) => {
    if (!hasStatus(error, HTTP_BAD_REQUEST) || minSeconds >= HOUR_SECONDS) throw error;
    return fetchIntervals(HOUR_SECONDS);  // Only hourly totals remain of this period.
  });
}

/** @param {TotalsRow} row */
function getSeriesName(row) {
  const {source, router, protocol} = row;
  const prefix = row.src_prefix ?? row.dst_prefix;
  if ([source, router, protocol, prefix].includes('*')) return OTHER_NAME;
  if (source !== undefined) return `${source} → ${row.target}`;
  if (router !== undefined) return `${router} ${row.port} ${row.direction}`;
  return prefix ??
      `${formatProtocol(Number(protocol))} ${row.src_port ?? row.dst_port ?? ''}`.trim();
}

/** @param {TotalsRow} row */
function describeQuality(row) {
  const counts = [row.incomplete_epoch_count, row.epoch_count].map(format.formatCount);
  const coverage = row.min_coverage === undefined ?
      '' :
      ` Recorded flows, at least ${format.formatCoverage(row.min_coverage)} on every path.`;
  return `${counts[0]} of ${counts[1]} epochs are incomplete.${coverage}` +
      (row.is_estimate ? ' Estimated from samples.' : '');
}

/** @param {Capacity} capacity */
function createChart({period, totals, interval, rows}) {
  const listed = totals.filter((row) => row.p95_bps !== null);
  const total =
      listed.find((row) => getSeriesName(row) === getState('capacity_series')) ?? listed[0];
  if (!total) return [createNote(format.NO_DATA_TEXT)];
  const name = getSeriesName(total);
  const points =
      rows.filter((row) => row.mean_bps !== null && getSeriesName(row) === name).map((row) => {
        const startUs = 1000 * Date.parse(row.start);
        return {
          start_us: Math.max(startUs, period.start_us),
          end_us: Math.min(startUs + 1e6 * interval.seconds, period.end_us),
          rates: [Number(row.mean_bps), Number(row.peak_bps)],
          note: describeQuality(row),
        };
      });
  if (points.length === 0) return [createNote(format.NO_DATA_TEXT)];
  return [
    createElement('h2', '', name),
    ...createRateChart(period, ['mean', 'five-minute peak'], points, Number(total.p95_bps)),
    createNote(`Each step is ${interval.label}. ${describeQuality(total)}`),
  ];
}

/** @param {TotalsRow} row */
function listSeriesCells(row) {
  const name = getSeriesName(row);
  return [
    name === OTHER_NAME ? name : createStateLink(name, {capacity_series: name}),
    format.formatBytes(row.bytes),
    ...[row.mean_bps, row.p95_bps, row.peak_bps].map(format.formatRate),
    row.peak_start === null ? '–' : format.formatTime(1000 * Date.parse(row.peak_start)),
    name === OTHER_NAME ? '–' : format.formatCount(row.incomplete_epoch_count),
  ];
}

/** @param {Capacity} capacity */
function createSeriesTable({period, query, totals, interval}) {
  if (totals.length === 0) return [createNote(format.NO_DATA_TEXT)];
  const headings = [
    'Series', totals[0].is_estimate ? 'Estimated bytes' : 'Bytes', 'Mean', '95th percentile',
    'Peak', 'Time of the peak', 'Incomplete epochs'
  ];
  const fetchFile = () => fetchCsv('totals', {...query, interval: `${interval.seconds}s`});
  return [
    createNote(format.formatTimeRange(period)),
    createScrollArea(createTable(headings, totals.map(listSeriesCells), [1, 2, 3, 4, 6])),
    createNote(createDownloadButton('Download the steps as CSV', `${query.kind}.csv`, fetchFile)),
  ];
}
