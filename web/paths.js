import {createMarker, createNote, createScrollArea, createTable} from './dom.js';
import {makeSelectable} from './focus.js';
import {formatCause, formatCoverage, formatLoss, getCoverageClass} from './format.js';
import {createPathDetails} from './path_details.js';
import {getState, updateState} from './state.js';

/** @param {EpochReport} report */
export function createPathList(report) {
  const paths = report.paths ?? [];
  if (paths.length === 0) return [createNote('This pair had no path.')];
  const table = createTable(['Coverage', 'Path', 'Loss'], paths.map(listPathCells));
  const keys = paths.map(({routers}) => JSON.stringify(routers));
  const selectedIndex = Math.max(keys.indexOf(getState('path')), 0);
  const rows = [...table.tBodies[0].rows];
  makeSelectable(rows, keys, selectedIndex, (index) => updateState({path: keys[index]}));
  return [createScrollArea(table), createPathDetails(report, paths[selectedIndex])];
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
