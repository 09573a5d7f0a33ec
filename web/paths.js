import {fetchJson} from './api.js';
import {createMarker, createNote, createScrollArea, createTable} from './dom.js';
import {makeSelectable} from './focus.js';
import {formatCause, formatCoverage, formatLoss, getCoverageClass} from './format.js';
import {createPathDetails} from './path_details.js';
import {getState, getStates, updateState} from './state.js';

const PATH_LIMIT = 50;
const PAIR_PATH_LIMIT = 1000;

/** @param {Path} path */
function formatPathKey({routers}) {
  return JSON.stringify(routers);
}

/** @param {Path} path */
function isSelected(path) {
  return formatPathKey(path) === getState('path');
}

/** @returns {string[]} Empty if the link was cut off. */
function getSelectedRouters() {
  try {
    return [...JSON.parse(getState('path'))];
  } catch {
    return [];
  }
}

/**
 * The epoch's worst paths, and the selected one even if it is not among them.
 * @param {string} epoch
 * @param {AbortSignal} signal
 */
export async function fetchPaths(epoch, signal) {
  /** @type {(pair: TextRecord, limit: number) => Promise<EpochReport>} */
  const fetchReport = (pair, limit) =>
      fetchJson('report', {epoch, ...pair, limit: String(limit), details: 'true'}, {signal});
  const report = await fetchReport(getStates('ingress', 'egress'), PATH_LIMIT);
  if (!getState('path') || report.paths?.some(isSelected)) return report;
  const routers = getSelectedRouters();
  const pair = {ingress: routers[0], egress: routers[routers.length - 1]};
  const {paths = []} = await fetchReport(pair, PAIR_PATH_LIMIT);
  report.paths?.push(...paths.filter(isSelected));
  return report;
}

/** @param {EpochReport} report */
export function createPathList(report) {
  const paths = report.paths ?? [];
  if (paths.length === 0) return [createNote('This pair had no path.')];
  const table = createTable(['Coverage', 'Path', 'Loss'], paths.map(listPathCells));
  const keys = paths.map(formatPathKey);
  const selectedIndex = getState('path') ? paths.findIndex(isSelected) : 0;
  const rows = [...table.tBodies[0].rows];
  makeSelectable(rows, keys, selectedIndex, (index) => updateState({path: keys[index]}));
  const details = selectedIndex >= 0 ?
      createPathDetails(report, paths[selectedIndex]) :
      createNote(
          `The selected path ${getSelectedRouters().join(' → ')} is not listed in this epoch.`);
  return [createScrollArea(table), details];
}

/** @param {Path} path */
function listPathCells(path) {
  const losses = [...path.losses].sort((left, right) => right.share - left.share);
  return [
    createMarker(getCoverageClass(path.coverage), formatCoverage(path.coverage)),
    path.routers.join(' → '),
    losses.map((loss) => `${formatLoss(loss.share)} ${formatCause(loss)}`).join(', ') || '–',
  ];
}
