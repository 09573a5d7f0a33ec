// The period form, which all views share.

import {fetchJson} from './api.js';
import {addSubmitListener, fillControls, getControl, readControls} from './dom.js';
import {invalidatePanels} from './panel.js';
import {readFileControls} from './search_files.js';
import {getState, getStates, hasLinkedEpochs, TEXT_IDS, updateState} from './state.js';

/** @param {number} monthOffset From the current UTC month. */
export function formatMonthStart(monthOffset) {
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
    {label: 'Previous month', from: formatMonthStart(-1), to: formatMonthStart(0)},
  ];
}

/**
 * Applies every control with `changes`, and reloads the view even if nothing has changed.
 * @param {TextRecord} changes
 */
function submitControls(changes = {}) {
  invalidatePanels();
  const values = {...readControls(['from', 'to', ...TEXT_IDS]), ...readFileControls()};
  updateState({...values, first_epoch: '', epoch_count: '', page: '', bill_page: '', ...changes});
}

/**
 * Like submitControls, but stays in the epochs of the link that opened the page.
 * @param {TextRecord} changes
 */
export function refineSearch(changes = {}) {
  const {from, to} = readControls(['from', 'to']);
  const keepsEpochs = hasLinkedEpochs() && from === getState('from') && to === getState('to');
  submitControls({...(keepsEpochs ? getStates('first_epoch', 'epoch_count') : {}), ...changes});
}

/**
 * Fixes the epochs of the state's period, so that several requests agree on "now".
 * @param {AbortSignal} signal
 */
export function resolvePeriod(signal, defaultFrom = '') {
  const {from, to} = getStates('from', 'to');
  return fetchJson('coverage', {from: from || to ? from : defaultFrom, to, points: '1'}, {signal});
}

export function initializePeriodForm() {
  addSubmitListener('period', submitControls);
  const select = getControl('period-preset');
  select.append(...listPresets().map(({label}) => new Option(label)));
  select.addEventListener('change', () => {
    const {from = '', to = ''} = listPresets().find(({label}) => label === select.value) ?? {};
    submitControls({from, to});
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
