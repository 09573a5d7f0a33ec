import {createPlot, createTimeAxis} from './axes.js';
import {createStateLink} from './controls.js';
import {createElement, createNote} from './dom.js';
import {makeSelectable} from './focus.js';
import {formatPeriodCoverage, formatTime, getCoverageClass, NO_DATA_TEXT} from './format.js';
import {getState, updateState} from './state.js';

// The vertical axis is logarithmic in the loss: each step adds a nine.
const AXIS_LABELS = ['0%', '90%', '99%', '99.9%', '99.99%', '100%'];
const AXIS_STEP_COUNT = AXIS_LABELS.length - 1;
const MAX_PARTIAL_STEPS = AXIS_STEP_COUNT - 0.3;

export function getTimelinePointCount() {
  return matchMedia('(max-width: 700px)').matches ? 15 : 60;
}

/** @param {Period} period */
export function createTimeline(period) {
  if (period.reported_epoch_count === 0) return [createNote(NO_DATA_TEXT)];
  const {series} = period;
  const columns = series.map(createColumn);
  const epoch = Number(getState('epoch'));
  const selectedIndex = series.findIndex(
      (point) => epoch >= point.first_epoch && epoch < point.first_epoch + point.epoch_count);
  // Columns of several epochs get new boundaries whenever the period advances.
  const keys =
      series.map((point, index) => String(point.epoch_count > 1 ? index : point.first_epoch));
  makeSelectable(
      columns, keys, selectedIndex, (index) => updateState(getWorstEpochState(series[index])));
  const plot = createPlot(AXIS_LABELS);
  plot.append(...columns);
  const link = createStateLink('Show the worst epoch', getWorstEpochState(period));
  return [plot, createTimeAxis(period), createNote(formatPeriodCoverage(period), ' ', link)];
}

/** @param {SeriesPoint} point */
function getWorstEpochState(point) {
  return {epoch: String(point.worst_epoch ?? point.first_epoch), scope: 'epoch'};
}

/** @param {SeriesPoint} point */
function createColumn(point) {
  const column = createElement('button', 'column');
  column.title = `${formatTime(point.start_us)}: ${formatPeriodCoverage(point)}`;
  if (point.reported_epoch_count === 0) return column;
  const coverage = point.measured_flow_coverage;
  const bar = createElement('div', `bar ${getCoverageClass(coverage)}`);
  bar.style.height =
      getAxisPosition(point.record_count > 0 ? coverage ?? point.expected_coverage : 0);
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
