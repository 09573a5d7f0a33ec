import {createElement, createMarker, createSegment, createTable, getElement} from './dom.js';
import * as format from './format.js';

const HASH_SPACE_SIZE = 2 ** 32;
const LEGEND = [
  ['full', 'whole epoch'],
  ['high', 'part of the epoch'],
  ['medium', 'table overflowed'],
  ['uncounted', 'assigned, not counted'],
  ['critical', 'uncovered at some instant'],
];

let selectedPathName = '';

/** @param {EpochReport} report */
export function renderPaths(report) {
  const paths = report.paths ?? [];
  const table = createTable(['Coverage', 'Path', 'Loss'], paths.map(listPathCells));
  const rows = [...table.tBodies[0].rows];
  /** @param {number} pathIndex */
  const showPath = (pathIndex) => {
    rows.forEach((row, index) => row.setAttribute('aria-current', String(index === pathIndex)));
    renderPathDetails(report, paths[pathIndex]);
  };
  for (const [index, row] of rows.entries()) {
    row.tabIndex = 0;
    row.onclick = row.onfocus = () => {
      selectedPathName = formatPathName(paths[index]);
      showPath(index);
    };
  }
  getElement('paths').replaceChildren(paths.length > 0 ? table : 'This pair had no path.');
  getElement('path-details').replaceChildren();
  if (paths.length > 0) showPath(Math.max(paths.map(formatPathName).indexOf(selectedPathName), 0));
}

/** @param {Path} path */
function formatPathName(path) {
  return path.routers.join(' → ');
}

/** @param {Path} path */
function listPathCells(path) {
  const {formatCause, formatCoverage, formatLoss, getCoverageClass} = format;
  const losses = [...path.losses].sort((left, right) => right.share - left.share);
  const lossTexts = losses.map((loss) => `${formatLoss(loss.share)} ${formatCause(loss)}`);
  const lossCell = createElement('span', '', lossTexts.join(', ') || '–');
  lossCell.title = lossTexts.join('\n');
  return [
    createMarker(getCoverageClass(path.coverage), formatCoverage(path.coverage)),
    formatPathName(path),
    lossCell,
  ];
}

/**
 * @param {EpochReport} report
 * @param {Path} path
 */
function renderPathDetails(report, path) {
  /** @param {Interval} interval */
  const formatInterval = (interval) =>
      interval.map((timeUs) => format.formatDuration(timeUs - report.start_us)).join(' to ');
  const grid = createElement('div', 'hops');
  for (const hop of path.hops) {
    const track = createElement('div', 'track');
    addRanges(track, hop.assigned_ranges, 'uncounted', 'not counted');
    for (const holding of hop.holdings) {
      const isWhole = holding.begin_us === report.start_us && holding.end_us === report.end_us;
      const durationClass = isWhole ? 'full' : 'high';
      const description = formatInterval([holding.begin_us, holding.end_us]) +
          `, ${format.formatCoverage(holding.retained_share)} retained`;
      addRanges(
          track, holding.ranges, holding.retained_share < 1 ? 'medium' : durationClass,
          description);
    }
    const reasons = hop.gap_reasons.map(format.formatIdentifier).join(', ');
    grid.append(
        createElement('span', '', hop.router), track, createElement('span', 'danger', reasons));
  }
  const total = createElement('div', 'track');
  addRanges(total, path.uncovered_ranges, 'critical', 'uncovered');
  const hashCount = path.uncovered_ranges.reduce((sum, [begin, end]) => sum + end - begin, 0);
  grid.append(
      createElement('b', '', 'Uncovered'), total, format.formatLoss(hashCount / HASH_SPACE_SIZE));
  const routed = path.routed_intervals_us.map(formatInterval).join(' and ');
  getElement('path-details')
      .replaceChildren(
          createElement('p', 'note', `Hash ranges, 0 to 2³², hop by hop. Routed from ${routed}.`),
          grid,
          createElement(
              'p', 'legend note', ...LEGEND.map(([name, text]) => createMarker(name, text))));
}

/**
 * @param {HTMLElement} track
 * @param {Interval[]} ranges
 * @param {string} colorClass
 * @param {string} description
 */
function addRanges(track, ranges, colorClass, description) {
  for (const [begin, end] of ranges) {
    const segment = createSegment(colorClass, begin / HASH_SPACE_SIZE, end / HASH_SPACE_SIZE);
    segment.title = `[${begin}, ${end}): ${description}`;
    track.append(segment);
  }
}
