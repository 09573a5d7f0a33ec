import {createElement, createTable, getElement} from './dom.js';
import * as format from './format.js';

// The vertical axis is logarithmic in the loss: each step adds a nine.
const AXIS_LABELS = ['0%', '90%', '99%', '99.9%', '99.99%', '100%'];
const AXIS_STEP_COUNT = AXIS_LABELS.length - 1;
const MAX_PARTIAL_STEPS = AXIS_STEP_COUNT - 0.3;

/** @param {EpochReport} report */
export function renderTiles(report) {
  const {formatCount, formatCoverage} = format;
  const historyReason = report.incomplete_history_reason;
  const peakPercent = Math.round(100 * report.peak_utilization);
  const tiles = [
    ['Expected coverage', formatCoverage(report.expected_coverage), 'mean over all pairs'],
    ['Worst path', formatCoverage(report.min_coverage), 'lower bound for all traffic'],
    [
      'Fully covered paths', formatCount(report.full_path_count),
      `of ${formatCount(report.path_count)}`
    ],
    ['Saved records', formatCount(report.record_count), `fullest table at ${peakPercent}%`],
    ['Manifests', formatCount(report.manifest_count), `of ${report.router_count} routers`],
    [
      'Routing history', historyReason ? 'Incomplete' : 'Complete',
      historyReason ?? 'all paths are known'
    ],
  ];
  getElement('tiles').replaceChildren(...tiles.map(createTile));
}

/** @param {string[]} texts */
function createTile([label, value, note]) {
  return createElement(
      'div', 'card', label, createElement('strong', '', value), createElement('small', '', note));
}

/** @param {Gap[]} gaps */
export function renderGaps(gaps) {
  const headings = ['Router', 'Reason', 'Expected loss', 'Paths', 'Refused flows'];
  const table = createTable(headings, gaps.map(listGapCells), [2, 3, 4]);
  getElement('gaps').replaceChildren(gaps.length > 0 ? table : 'No gaps reported.');
}

/** @param {Gap} gap */
function listGapCells(gap) {
  return [
    gap.router ?? '–',
    format.formatIdentifier(gap.reason),
    format.formatLoss(gap.expected_loss),
    format.formatCount(gap.path_count),
    format.formatCount(gap.refused_flow_count),
  ];
}

/**
 * @param {Period} period
 * @param {number} selectedEpoch
 * @param {(epoch: number) => void} selectEpoch
 */
export function renderTimeline(period, selectedEpoch, selectEpoch) {
  const plot = createElement('div', 'plot');
  for (const [step, label] of AXIS_LABELS.entries()) {
    const gridline = createElement('div', 'gridline', createElement('small', '', label));
    gridline.style.bottom = `${100 * step / AXIS_STEP_COUNT}%`;
    plot.append(gridline);
  }
  for (const point of period.series) {
    const column = createColumn(point);
    const offset = selectedEpoch - point.first_epoch;
    column.setAttribute('aria-current', String(offset >= 0 && offset < point.epoch_count));
    column.addEventListener('click', () => selectEpoch(point.worst_epoch ?? point.first_epoch));
    plot.append(column);
  }
  const axis = createElement('div', 'time-axis');
  for (const timeUs of [period.start_us, period.end_us]) {
    axis.append(createElement('small', '', format.formatTime(timeUs)));
  }
  const focusedId = document.querySelector('.column:focus')?.id;
  getElement('timeline').replaceChildren(plot, axis);
  if (focusedId) document.getElementById(focusedId)?.focus({preventScroll: true});
}

/** @param {SeriesPoint} point */
function createColumn(point) {
  const column = createElement('button', 'column');
  const description = point.reported_epoch_count > 0 ? format.formatTotals(point) : 'no report';
  column.id = `epoch-${point.first_epoch}`;
  column.title = `${format.formatTime(point.start_us)}: ${description}`;
  if (point.reported_epoch_count === 0) return column;
  const bar = createElement('div', `bar ${format.getCoverageClass(point.expected_coverage)}`);
  bar.style.height = getAxisPosition(point.expected_coverage);
  const dot = createElement('div', 'dot');
  dot.style.bottom = getAxisPosition(point.min_coverage);
  column.append(bar, dot);
  return column;
}

/** @param {number} coverage */
function getAxisPosition(coverage) {
  if (coverage === 1) return '100%';
  return `${100 * Math.min(-Math.log10(1 - coverage), MAX_PARTIAL_STEPS) / AXIS_STEP_COUNT}%`;
}
