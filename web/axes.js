import {createElement} from './dom.js';
import {formatTime} from './format.js';

/** @param {string[]} labels Of equally spaced gridlines, from the bottom. */
export function createPlot(labels) {
  const plot = createElement('div', 'plot');
  for (const [index, label] of labels.entries()) {
    const gridline = createElement('div', 'gridline', createElement('small', '', label));
    gridline.style.bottom = `${100 * index / (labels.length - 1)}%`;
    plot.append(gridline);
  }
  return plot;
}

/** @param {TimeRange} range */
export function createTimeAxis(range) {
  const labels = [range.start_us, range.end_us].map(formatTime);
  return createElement(
      'div', 'time-axis', ...labels.map((text) => createElement('small', '', text)));
}
