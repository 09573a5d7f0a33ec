import {createElement, createMarker, getElement} from './dom.js';
import {COVERAGE_CLASSES, formatCoverage, getCoverageClass} from './format.js';

const MIN_CANVAS_PIXELS = 1000;
const CELL_SPACING_SHARE = 0.1;
const DEFAULT_CAPTION = 'Rows are ingress routers. Select a cell to see its paths.';

/**
 * @param {PairMatrix} matrix
 * @param {(ingress: string, egress: string) => void} selectPair
 */
export function renderHeatMap(matrix, selectPair) {
  const {routers} = matrix;
  const canvas = drawMatrix(matrix);
  const caption = createElement('p', 'note', DEFAULT_CAPTION);
  /** @param {number} offset */
  const getRouterIndex = (offset) => {
    const index = Math.floor(offset / canvas.clientWidth * routers.length);
    return Math.max(0, Math.min(index, routers.length - 1));
  };
  canvas.addEventListener('mousemove', (event) => {
    const [row, column] = [event.offsetY, event.offsetX].map(getRouterIndex);
    const coverage = matrix.min_coverage[row][column];
    const text = coverage === null ? 'no path' : formatCoverage(coverage);
    caption.textContent = `${routers[row]} → ${routers[column]}: ${text}`;
  });
  canvas.addEventListener('mouseleave', () => caption.replaceChildren(DEFAULT_CAPTION));
  canvas.addEventListener('click', (event) => {
    selectPair(routers[getRouterIndex(event.offsetY)], routers[getRouterIndex(event.offsetX)]);
  });
  const markers = COVERAGE_CLASSES.map(({name, label}) => createMarker(name, label));
  const legend = createElement('div', 'legend note', ...markers, createMarker('absent', 'no path'));
  getElement('heat-map').replaceChildren(canvas, caption, legend);
}

/** @param {PairMatrix} matrix */
function drawMatrix(matrix) {
  const cellPixels = Math.ceil(MIN_CANVAS_PIXELS / Math.max(matrix.routers.length, 1));
  const filledPixels = cellPixels - Math.floor(cellPixels * CELL_SPACING_SHARE);
  const canvas = createElement('canvas', '', 'Heat map of the coverage of each pair');
  canvas.width = canvas.height = cellPixels * matrix.routers.length;
  const style = getComputedStyle(document.documentElement);
  const classNames = ['absent', ...COVERAGE_CLASSES.map(({name}) => name)];
  const colors = new Map(classNames.map((name) => [name, style.getPropertyValue(`--${name}`)]));
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
  for (const [row, coverages] of matrix.min_coverage.entries()) {
    for (const [column, coverage] of coverages.entries()) {
      context.fillStyle = colors.get(getCoverageClass(coverage)) ?? '';
      context.fillRect(column * cellPixels, row * cellPixels, filledPixels, filledPixels);
    }
  }
  return canvas;
}
