import {createStateLink} from './controls.js';
import {createElement} from './dom.js';
import {formatCount} from './format.js';
import {getState} from './state.js';

export const PAGE_SIZE = 100;

/** @param {string} stateName The parameter that holds the page number, from 1. */
export function getPageOffset(stateName) {
  return PAGE_SIZE * Math.max((parseInt(getState(stateName)) || 1) - 1, 0);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {string} stateName
 */
export function slicePage(rows, stateName) {
  const offset = getPageOffset(stateName);
  return rows.slice(offset, offset + PAGE_SIZE);
}

/**
 * @param {string} stateName
 * @param {number} rowCount
 * @param {number} maxRowCount No page is offered beyond this row.
 */
export function createPager(stateName, rowCount, maxRowCount = Infinity) {
  const offset = getPageOffset(stateName);
  const end = Math.min(offset + PAGE_SIZE, rowCount);
  const [first, last, total] = [offset + 1, end, rowCount].map(formatCount);
  const text = end > offset ? `Rows ${first} to ${last} of ${total}` : 'No matching rows';
  const pager = createElement('p', 'toolbar', createElement('b', '', text));
  /** @type {(label: string, step: number) => HTMLElement} */
  const createPageLink = (label, step) =>
      createStateLink(label, {[stateName]: String(offset / PAGE_SIZE + 1 + step)}, 'button');
  if (offset > 0) pager.append(createPageLink('Previous', -1));
  if (end < Math.min(rowCount, maxRowCount)) pager.append(createPageLink('Next', 1));
  return pager;
}
