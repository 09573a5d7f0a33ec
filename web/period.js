// The period form, which all views share.

import {fetchJson} from './api.js';
import {addSubmitListener, fillControls, getControl, readControls} from './dom.js';
import {formatTime} from './format.js';
import {invalidatePanels} from './panel.js';
import {readFileControls} from './search_files.js';
import {amendState, getState, getStates, hasLinkedEpochs, pinEpochs, TEXT_IDS, updateState, VIEW_EPOCH_IDS} from './state.js';

/** @param {number} monthOffset From the current UTC month. */
function formatMonthStart(monthOffset) {
  const now = new Date();
  const start = new Date(Date.UTC(now.getUTCFullYear(), now.getUTCMonth() + monthOffset));
  return start.toISOString().split('T')[0];
}

function listPresets() {
  return [
    {label: 'Last hour', from: '1h', to: ''},
    {label: 'Last 6 hours', from: '6h', to: ''},
    {label: 'Last 24 hours', from: '1d', to: ''},
    {label: 'Last 7 days', from: '7d', to: ''},
    {label: 'Last 15 days', from: '15d', to: ''},
    {label: 'Last 90 days', from: '90d', to: ''},
    {label: 'Previous month', from: formatMonthStart(-1), to: formatMonthStart(0)},
  ];
}

/**
 * Applies every control with `changes`, and reloads the view even if nothing has changed. It stays
 * in the epochs of a link unless the period was edited.
 * @param {TextRecord} changes
 */
export function refineSearch(changes = {}) {
  invalidatePanels();
  /** @type {TextRecord} */
  const values = {
    ...readControls(['from', 'to', ...TEXT_IDS]),
    ...readFileControls(),
    page: '',
    bill_page: '',
    ...changes
  };
  const hasSamePeriod = values.from === getState('from') && values.to === getState('to');
  for (const ids of VIEW_EPOCH_IDS) {
    if (hasSamePeriod && hasLinkedEpochs(ids)) continue;
    for (const id of ids) values[id] = '';
  }
  updateState(values);
}

/**
 * The API parameters for a view's pinned epochs or, without any, for the state's period.
 * @param {string[]} ids
 * @returns {TextRecord}
 */
export function getPeriodParameters([firstId, countId]) {
  const epoch = getState(firstId);
  return epoch ? {epoch, epoch_count: getState(countId)} : getStates('from', 'to');
}

/**
 * Pins a view to `period`. If it came from a link, its absolute times become the period of the
 * form and of all views.
 * @param {string[]} ids
 * @param {EpochRange} period
 */
export function keepPeriod(ids, period) {
  if (hasLinkedEpochs(ids)) {
    const emptyPins = Object.fromEntries(VIEW_EPOCH_IDS.flat().map((id) => [id, '']));
    amendState({...emptyPins, from: formatTime(period.start_us), to: formatTime(period.end_us)});
    fillPeriodForm();
  }
  pinEpochs(ids, period);
}

/**
 * Fixes the epochs of a view's period, so that several requests agree on "now".
 * @param {string[]} ids
 * @param {AbortSignal} signal
 */
export function resolvePeriod(ids, signal) {
  return fetchJson('coverage', {...getPeriodParameters(ids), points: '1'}, {signal});
}

export function initializePeriodForm() {
  addSubmitListener('period', refineSearch);
  const select = getControl('period-preset');
  select.append(...listPresets().map(({label}) => new Option(label)));
  select.addEventListener('change', () => {
    const {from = '', to = ''} = listPresets().find(({label}) => label === select.value) ?? {};
    refineSearch({from, to});
  });
}

export function fillPeriodForm() {
  const period = getStates('from', 'to');
  const preset = listPresets().find(({from, to}) => from === period.from && to === period.to);
  const fallback = period.from || period.to ? 'custom' : 'default';
  fillControls({...period, 'period-preset': preset?.label ?? fallback});
}

/**
 * The API parameters that select exactly the epochs of `range`.
 * @param {{first_epoch: number, epoch_count: number}} range
 */
export function getEpochParameters(range) {
  return {
    from: '',
    to: '',
    epoch: String(range.first_epoch),
    epoch_count: String(range.epoch_count)
  };
}
