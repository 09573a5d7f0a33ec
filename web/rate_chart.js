import {createPlot, createTimeAxis} from './axes.js';
import {createElement, createLegend, createNote, createSegment} from './dom.js';
import {addArrowKeyListener, clampIndex} from './focus.js';
import {formatCount, formatRate, formatTime} from './format.js';

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const VIEW_BOX_SIZE = 1000;
const AXIS_SHARES = [0, 0.25, 0.5, 0.75, 1];

/**
 * A chart of the result of a search with `interval` and without `group_by`.
 * @param {SearchResult} result
 */
export function createTimeSeriesChart({rows, summary}) {
  if (rows.length === 0) return [createNote('No traffic was recorded in this period.')];
  const period = summary.sample ?? summary.coverage;
  const points = rows.map((row) => {
    const startUs = Math.max(Number(row.start_us), period.start_us);
    const durationUs = Number(row.duration_us);
    const rate = 8e6 * Number(row.bytes) / durationUs;
    return {start_us: startUs, end_us: startUs + durationUs, rates: [rate]};
  });
  const intervalUs = rows.reduce((max, row) => Math.max(max, Number(row.duration_us)), 0);
  const note = createNote(`Each step is the mean of up to ${formatCount(intervalUs / 1e6)} s.`);
  const name = summary.sample ? 'estimated traffic' : 'recorded traffic';
  return [...createRateChart(period, [name], points), note];
}

/**
 * @param {TimeRange} range
 * @param {string[]} seriesNames
 * @param {RatePoint[]} points In time order; not empty.
 * @param {number} [percentileRate] Drawn as a horizontal line.
 */
export function createRateChart(range, seriesNames, points, percentileRate) {
  const maxRate = roundUpAxisLimit(points.reduce((max, {rates}) => Math.max(max, ...rates), 1));
  /** @param {number} timeUs */
  const getTimeShare = (timeUs) => (timeUs - range.start_us) / (range.end_us - range.start_us);
  const spans = points.map((point) => [point.start_us, point.end_us].map(getTimeShare));
  const plot = createPlot(AXIS_SHARES.map((share) => formatRate(share * maxRate)));
  const colorClasses = seriesNames.map((label, index) => ({name: `series-${index}`, label}));
  for (const [index, {name}] of colorClasses.entries()) {
    plot.append(drawSeries(name, spans, points.map(({rates}) => rates[index] / maxRate)));
  }
  if (percentileRate !== undefined) {
    const line = createElement('div', 'percentile');
    line.style.bottom = `${100 * percentileRate / maxRate}%`;
    plot.append(line);
    colorClasses.push({name: 'critical', label: `95th percentile: ${formatRate(percentileRate)}`});
  }
  const caption = addCursor(plot, spans, (index) => describePoint(seriesNames, points[index]));
  const chart = createElement('div', 'rate-chart', plot, createTimeAxis(range));
  return [chart, createLegend(colorClasses), caption];
}

/** @param {number} rate */
function roundUpAxisLimit(rate) {
  const magnitude = 10 ** Math.floor(Math.log10(rate));
  return Math.ceil(rate / magnitude) * magnitude;
}

/**
 * @param {string[]} seriesNames
 * @param {RatePoint} point
 */
function describePoint(seriesNames, point) {
  const rates = point.rates.map((rate, index) => `${seriesNames[index]} ${formatRate(rate)}`);
  return `${formatTime(point.start_us)}: ${rates.join(', ')}. ${point.note ?? ''}`;
}

/**
 * A step curve, interrupted between spans that are not adjacent. Coordinates are in [0, 1].
 * @param {string} colorClass
 * @param {number[][]} spans
 * @param {number[]} heights
 */
function drawSeries(colorClass, spans, heights) {
  const commands = spans.map(([begin, end], index) => {
    const opening = spans[index - 1]?.[1] === begin ? '' : `M${begin * VIEW_BOX_SIZE} 0`;
    const closing = spans[index + 1]?.[0] === end ? '' : 'V0';
    return `${opening}V${- heights[index] * VIEW_BOX_SIZE}H${end * VIEW_BOX_SIZE}${closing}`;
  });
  const path = document.createElementNS(SVG_NAMESPACE, 'path');
  path.setAttribute('d', commands.join(''));
  const image = document.createElementNS(SVG_NAMESPACE, 'svg');
  image.setAttribute('viewBox', `0 -${VIEW_BOX_SIZE} ${VIEW_BOX_SIZE} ${VIEW_BOX_SIZE}`);
  image.setAttribute('preserveAspectRatio', 'none');
  image.classList.add(colorClass);
  image.append(path);
  return image;
}

/**
 * Lets the pointer and the arrow keys select a span. Returns the caption that describes it.
 * @param {HTMLElement} plot
 * @param {number[][]} spans
 * @param {(index: number) => string} describeSpan
 */
function addCursor(plot, spans, describeSpan) {
  const caption = createNote('Point at the chart, or use the arrow keys, to read its values.');
  caption.setAttribute('role', 'status');
  const layer = plot.appendChild(createElement('div', ''));
  let selectedIndex = -1;
  /** @param {number} index */
  const selectSpan = (index) => {
    selectedIndex = clampIndex(index, spans.length);
    const [begin, end] = spans[selectedIndex];
    layer.replaceChildren(createSegment('cursor', begin, end));
    caption.textContent = describeSpan(selectedIndex);
  };
  plot.tabIndex = 0;
  plot.onpointerdown = plot.onpointermove = (event) => {
    const share = (event.clientX - plot.getBoundingClientRect().left) / plot.clientWidth;
    selectSpan(spans.filter(([begin]) => begin <= share).length - 1);
  };
  addArrowKeyListener(plot, (step) => selectSpan(selectedIndex + step));
  return caption;
}
