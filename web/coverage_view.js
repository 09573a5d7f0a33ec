import {createActionList, isCutOff} from './actions.js';
import {fetchJson, hasStatus, HTTP_NOT_FOUND} from './api.js';
import {setKnownReplicas} from './connection.js';
import {createNote, fillControls, getControl, getElement, readControls} from './dom.js';
import {COVERAGE_CLASSES, formatCoverage, formatTime, getCoverageClass} from './format.js';
import {createEpochGaps, createPeriodGaps} from './gaps.js';
import {createHeatMap} from './heat_map.js';
import {createReplicaTable, createRollout, createUtilization} from './nodes.js';
import {Panel} from './panel.js';
import {createPathList, fetchPaths} from './paths.js';
import {getPeriodParameters, keepPeriod} from './period.js';
import {COVERAGE_EPOCH_IDS, getPinnedEpoch, getState, getStates, hasLinkedEpochs, setLiveEpoch, updateState} from './state.js';
import {createTiles} from './tiles.js';
import {createTimeline, getTimelinePointCount} from './timeline.js';

const PAIR_IDS = ['ingress', 'egress'];
const MAX_HEAT_MAP_SIZE = 500;

const periodPanel = new Panel({'timeline': createTimeline, 'period-gaps': createPeriodGaps});
const pairPanel = new Panel({'heat-map': createPairMap});
const pathPanel = new Panel({paths: createPathList});
const routerPanel = new Panel({utilization: createUtilization});
const reportPanel = new Panel(
    {'tiles': createTiles, 'epoch-gaps': createEpochGaps}, [pairPanel, pathPanel, routerPanel]);
/** @type {Panel<Responses['status']>} */
const statusPanel = new Panel({
  actions: createActionList,
  rollout: (status) => isCutOff(status) ? [createNote('Unknown while this collector is cut off.')] :
                                          createRollout(status.controller),
  replicas: ({replicas}) => createReplicaTable(replicas),
});

export function initializeCoverageView() {
  getElement('follow-latest').addEventListener('click', () => updateState({epoch: '', scope: ''}));
  getElement('scope').addEventListener('change', () => updateState(readControls(['scope'])));
  for (const id of PAIR_IDS) {
    const select = getControl(id);
    select.addEventListener('change', () => updateState({[id]: select.value, path: ''}));
  }
}

export async function refreshCoverageView() {
  const epoch = getPinnedEpoch();
  reportPanel.setSelection(epoch);
  pairPanel.renderIfStateChanged();
  pathPanel.setSelection([epoch, getStates(...PAIR_IDS)]);
  periodPanel.setSelection(getPeriodSelection());
  renderControls();
  const revision = String(Date.now());
  loadStatus(revision);
  periodPanel.loadData(fetchPeriod, revision);
  await reportPanel.loadData((signal) => fetchReport(epoch, signal), revision);
  if (reportPanel.data === null) return;
  if (getPinnedEpoch() === '') setLiveEpoch(String(reportPanel.data.epoch));
  periodPanel.renderIfStateChanged();
  renderControls();
  loadEpochDetails(reportPanel.data);
}

/** The period advances with the time, unless it comes from a link. */
function getPeriodSelection() {
  const period = hasLinkedEpochs(COVERAGE_EPOCH_IDS) ? getPeriodParameters(COVERAGE_EPOCH_IDS) :
                                                       getStates('from', 'to');
  return {...period, points: String(getTimelinePointCount())};
}

/** @param {AbortSignal} signal */
async function fetchPeriod(signal) {
  const period = await fetchJson('coverage', getPeriodSelection(), {signal});
  if (period.epoch_count > 0 && periodPanel.hasSelection(getPeriodSelection())) {
    keepPeriod(COVERAGE_EPOCH_IDS, period);
    periodPanel.amendSelection(getPeriodSelection());
  }
  return period;
}

export function loadStatus(revision = '') {
  statusPanel.setSelection(null);
  statusPanel.loadData(async (signal) => {
    const status = await fetchJson('status', {replicas: 'true'}, {signal});
    setKnownReplicas(status.replicas);
    return status;
  }, revision);
}

export function discardStatus() {
  statusPanel.showError('Unknown until this collector answers again.');
}

function renderControls() {
  const report = reportPanel.data;
  const finality = report?.is_final ? 'final' : 'may be revised';
  const details = report ? ` · ${formatTime(report.start_us)} · ${finality}` : '';
  getElement('epoch-label').textContent = `Epoch ${getState('epoch')}${details}`;
  getElement('follow-latest').hidden = getPinnedEpoch() === '';
  getElement('period-gaps').hidden = getState('scope') === 'epoch';
  getElement('epoch-gaps').hidden = getState('scope') !== 'epoch';
  fillControls(getStates('scope', ...PAIR_IDS));
}

/**
 * @param {string} epoch
 * @param {AbortSignal} signal
 */
async function fetchReport(epoch, signal) {
  try {
    const report = await fetchJson('report', {epoch}, {signal});
    if (epoch === '' || report.manifest_count > 0) return report;
    // The API reports an epoch that its own shard has deleted as one without any manifest.
    const {oldest_us: oldestUs} = await fetchJson('replica', {}, {signal});
    if (oldestUs === null || report.start_us >= oldestUs) return report;
  } catch (error) {
    if (!hasStatus(error, HTTP_NOT_FOUND)) throw error;
  }
  throw new Error(`No data: epoch ${epoch} has been deleted or has not been recorded.`);
}

/** @param {EpochReport} report */
function loadEpochDetails(report) {
  const epoch = String(report.epoch);
  pathPanel.loadData(
      (signal) => fetchPaths(epoch, signal), `${epoch} ${report.revision} ${getState('path')}`);
  pairPanel.loadData(async (signal) => {
    const matrix =
        await fetchJson('report/pairs', {epoch, max_size: String(MAX_HEAT_MAP_SIZE)}, {signal});
    fillRouterOptions(matrix.routers);
    return matrix;
  }, report.revision);
  routerPanel.loadData(
      async (signal) => (await fetchJson('report/routers', {epoch}, {signal})).routers,
      report.revision);
}

/** @param {string[]} routers */
function fillRouterOptions(routers) {
  for (const id of PAIR_IDS) {
    if (getControl(id).childElementCount === routers.length + 1) continue;
    const options = routers.map((router) => new Option(router, router));
    getControl(id).replaceChildren(new Option(`Any ${id}`, ''), ...options);
    getControl(id).value = getState(id);
  }
}

/** @param {PairMatrix} matrix */
function createPairMap(matrix) {
  const {routers, group_size: groupSize, min_coverage: bounds, min_listed_coverage: coverages} =
      matrix;
  const groupText = groupSize > 1 ? ` (the worst pair of ${groupSize} × ${groupSize} routers)` : '';
  return createHeatMap({
    routers,
    groupSize,
    getPair: (row, column) => {
      const offset = matrix.worst_pair?.[row][column] ?? 0;
      return [
        row * groupSize + Math.floor(offset / groupSize), column * groupSize + offset % groupSize
      ];
    },
    colorClasses: [...COVERAGE_CLASSES, {name: 'absent', label: 'no path'}],
    getColorClass: (row, column) => getCoverageClass(coverages[row][column]),
    describeCell: (row, column) => {
      const coverage = coverages[row][column];
      if (coverage === null) return 'no path';
      const bound = bounds[row][column] ?? coverage;
      const detourText = bound < coverage ? `, or ${formatCoverage(bound)} on a detour` : '';
      return `at least ${formatCoverage(coverage)}${groupText}${detourText}`;
    },
  });
}
