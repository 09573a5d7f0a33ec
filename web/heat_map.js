import {createElement, createLegend, createNote} from './dom.js';
import {clampIndex} from './focus.js';
import {getState, updateState} from './state.js';

const MAX_LABEL_COUNT = 20;
const MAX_GRIDLINE_COUNT = 64;
const BYTES_PER_PIXEL = 4;
const DEFAULT_CAPTION = 'Rows are ingress routers. Select a cell.';

/** @param {HeatMap} map */
export function createHeatMap(map) {
  const {routers, groupSize = 1, getPair = (row, column) => [row, column]} = map;
  const labels = routers.filter((_, index) => index % groupSize === 0);
  const cells = createElement('div', 'cells', drawCells(map, labels.length));
  cells.classList.toggle('has-gridlines', labels.length <= MAX_GRIDLINE_COUNT);
  /** @param {number[]} cell */
  const getNames = ([row, column]) => getPair(row, column).map((index) => routers[index]);
  /** @param {number[]} cell */
  const describeCell = ([row, column]) =>
      `${getNames([row, column]).join(' → ')}: ${map.describeCell(row, column)}`;
  /** @param {MouseEvent} event */
  const findCell = (event) => {
    const {top, left, width} = cells.getBoundingClientRect();
    return [event.clientY - top, event.clientX - left].map(
        (offset) => clampIndex(Math.floor(offset / width * labels.length), labels.length));
  };
  const selectedCell =
      ['ingress', 'egress'].map((name) => Math.floor(routers.indexOf(getState(name)) / groupSize));
  if (selectedCell.some((index) => index >= 0)) cells.append(createOutline(selectedCell));
  const captionText = selectedCell.includes(-1) ? DEFAULT_CAPTION : describeCell(selectedCell);
  const caption = createNote(captionText);
  cells.onmousemove = (event) => caption.replaceChildren(describeCell(findCell(event)));
  cells.onmouseleave = () => caption.replaceChildren(captionText);
  cells.onclick = (event) => {
    const [ingress, egress] = getNames(findCell(event));
    updateState({ingress, egress, path: ''});
  };
  const grid = createElement(
      'div', 'heat-map', createLabels(labels, 'left'), createLabels(labels, 'top'), cells);
  grid.style.setProperty('--cell-size', `${100 / labels.length}%`);
  return [grid, caption, createLegend(map.colorClasses)];
}

/** @param {number} cellCount */
function formatCellLength(cellCount) {
  return `calc(${cellCount} * var(--cell-size))`;
}

/** @param {number[]} cell An index of -1 selects the whole axis. */
function createOutline([row, column]) {
  const outline = createElement('div', 'selection');
  const size = formatCellLength(1);
  if (row >= 0) Object.assign(outline.style, {top: formatCellLength(row), height: size});
  if (column >= 0) Object.assign(outline.style, {left: formatCellLength(column), width: size});
  return outline;
}

/**
 * Labels every router, or equally spaced ones if they do not all fit.
 * @param {string[]} routers
 * @param {'left'|'top'} offsetProperty
 */
function createLabels(routers, offsetProperty) {
  const axis = createElement('div', offsetProperty === 'top' ? 'row-labels' : 'column-labels');
  const step = Math.ceil(routers.length / MAX_LABEL_COUNT);
  for (let index = 0; index < routers.length; index += step) {
    const label = createElement('small', '', routers[index]);
    label.style[offsetProperty] = formatCellLength(index + 0.5);
    axis.append(label);
  }
  return axis;
}

/**
 * Draws one pixel per cell, which the style sheet scales.
 * @param {HeatMap} map
 * @param {number} size
 */
function drawCells({colorClasses, getColorClass}, size) {
  const canvas = createElement('canvas', '', 'Heat map of the pairs of routers');
  canvas.width = canvas.height = Math.max(size, 1);
  const style = getComputedStyle(document.documentElement);
  const colors = new Map(colorClasses.map(({name}) => {
    const hexDigits = style.getPropertyValue(`--${name}`).trim().slice(1);
    return [name, parseInt(`${hexDigits}ff`, 16)];
  }));
  const image = new ImageData(canvas.width, canvas.height);
  const pixels = new DataView(image.data.buffer);
  for (let row = 0; row < size; ++row) {
    for (let column = 0; column < size; ++column) {
      const offset = BYTES_PER_PIXEL * (row * size + column);
      pixels.setUint32(offset, colors.get(getColorClass(row, column)) ?? 0);
    }
  }
  canvas.getContext('2d')?.putImageData(image, 0, 0);
  return canvas;
}
