import {fetchCsv, fetchJson} from './api.js';
import {createDownloadButton} from './controls.js';
import {createNote, createScrollArea, createTable} from './dom.js';
import * as format from './format.js';
import {createHeatMap} from './heat_map.js';
import {Panel} from './panel.js';
import {getEpochParameters, keepPeriod, resolvePeriod} from './period.js';
import {createTimeSeriesChart} from './rate_chart.js';
import {getStates, TRAFFIC_EPOCH_IDS} from './state.js';

const MAX_POINT_COUNT = 288;
const ROW_LIMIT = 50;
const VOLUME_CLASS_COUNT = 4;
const VOLUME_CLASS_RATIO = 4;

const matrixPanel = new Panel({matrix: createMatrixMap, demands: createDemandTable});
const linkPanel = new Panel({links: createLinkTable});
const seriesPanel = new Panel({'traffic-chart': createTrafficChart}, [matrixPanel, linkPanel]);

function getSelection() {
  return getStates('from', 'to', ...TRAFFIC_EPOCH_IDS);
}

export async function refreshTrafficView() {
  seriesPanel.setSelection(getSelection());
  matrixPanel.renderIfStateChanged();
  await seriesPanel.loadData(fetchSeries);
  if (seriesPanel.data === null) return;
  const range = seriesPanel.data.summary.coverage;
  const query = getEpochParameters(range);
  const linkQuery = {...query, limit: String(ROW_LIMIT)};
  matrixPanel.loadData(
      async (signal) => ({range, rows: await fetchJson('matrix', query, {signal})}));
  linkPanel.loadData(
      async (signal) => ({range, rows: await fetchJson('links', linkQuery, {signal})}));
}

/** @param {EpochRange} range */
function getEpochUs(range) {
  return (range.end_us - range.start_us) / range.epoch_count;
}

/** @param {AbortSignal} signal */
async function fetchSeries(signal) {
  const period = await resolvePeriod(TRAFFIC_EPOCH_IDS, signal);
  if (period.reported_epoch_count === 0) throw new Error(format.NO_DATA_TEXT);
  if (seriesPanel.hasSelection(getSelection())) {
    keepPeriod(TRAFFIC_EPOCH_IDS, period);
    seriesPanel.amendSelection(getSelection());
  }
  const range = {
    first_epoch: period.first_epoch + period.pre_deployment_epoch_count,
    epoch_count: period.epoch_count - period.pre_deployment_epoch_count
  };
  const intervalUs = Math.ceil(range.epoch_count / MAX_POINT_COUNT) * getEpochUs(period);
  const query = {...getEpochParameters(range), interval: `${intervalUs / 1e6}s`, format: 'json'};
  return fetchJson('flows', query, {signal});
}

/** @param {SearchResult} result */
function createTrafficChart(result) {
  const note = createNote(format.formatPeriodCoverage(result.summary.coverage));
  return [...createTimeSeriesChart(result), note];
}

/** @param {number} maxFlowCount */
function listVolumeClasses(maxFlowCount) {
  return Array.from({length: VOLUME_CLASS_COUNT}, (_, index) => {
    const name = `volume-${index}`;
    if (index === VOLUME_CLASS_COUNT - 1) return {name, minimum: 0, label: 'fewer'};
    const minimum = Number((maxFlowCount / VOLUME_CLASS_RATIO ** (index + 1)).toPrecision(1));
    return {name, minimum, label: `≥ ${format.formatCount(minimum)}`};
  });
}

/** @param {{range: EpochRange, rows: Demand[]}} matrix The largest row is first. */
function createMatrixMap({range, rows}) {
  const routers = [...new Set(rows.flatMap(({source, target}) => [source, target]))];
  routers.sort(new Intl.Collator('en', {numeric: true}).compare);
  const indexes = Object.fromEntries(routers.map((router, index) => [router, index]));
  const counts = routers.map(() => new Float64Array(routers.length));
  for (const {source, target, flows} of rows) counts[indexes[source]][indexes[target]] = flows;
  const classes = listVolumeClasses(rows[0]?.flows ?? 0);
  const map = createHeatMap({
    routers,
    colorClasses: [...classes, {name: 'absent', label: 'no sampled flow'}],
    getColorClass: (row, column) => {
      const count = counts[row][column];
      return classes.find(({minimum}) => count > 0 && count >= minimum)?.name ?? 'absent';
    },
    describeCell: (row, column) => `${format.formatCount(counts[row][column])} flows per epoch`,
  });
  return [createNote(format.formatTimeRange(range)), ...map];
}

/** @param {{range: EpochRange, rows: Demand[]}} matrix */
function createDemandTable({range, rows}) {
  const cells = rows.slice(0, ROW_LIMIT).map((row) => {
    return [row.source, row.target, ...[row.flows, row.sample_count].map(format.formatCount)];
  });
  const headings = ['Ingress', 'Egress', 'Flows per epoch', 'Sampled flows'];
  const fetchFile = () => fetchCsv('matrix', getEpochParameters(range));
  return [
    createScrollArea(createTable(headings, cells, [2, 3])),
    createNote(createDownloadButton('Download all pairs as CSV', 'demands.csv', fetchFile)),
  ];
}

/** @param {{range: EpochRange, rows: LinkLoad[]}} loads */
function createLinkTable({range, rows}) {
  const headings = ['Link', 'Bytes', 'Mean', 'Peak', 'Incomplete epochs'];
  const table = createTable(headings, rows.map(listLinkCells), [1, 2, 3, 4]);
  return [createNote(format.formatTimeRange(range)), createScrollArea(table)];
}

/** @param {LinkLoad} link */
function listLinkCells(link) {
  return [
    `${link.source} → ${link.target}`,
    format.formatBytes(link.bytes),
    format.formatRate(link.mean_bps),
    format.formatRate(link.peak_bps),
    format.formatCount(link.incomplete_epoch_count),
  ];
}
