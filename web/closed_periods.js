// The list of closed billing periods.

import {fetchJson} from './api.js';
import {getControl} from './dom.js';
import {formatTime, formatTimeRange} from './format.js';
import {refineSearch} from './period.js';

/** @type {EpochRange[]} */
let periods = [];

export function initializeClosedPeriods() {
  const select = getControl('closed-period');
  select.addEventListener('change', () => {
    const period = periods.find((candidate) => formatTimeRange(candidate) === select.value);
    if (period) refineSearch({from: formatTime(period.start_us), to: formatTime(period.end_us)});
  });
}

/** @param {EpochRange} [shownPeriod] */
export async function refreshClosedPeriods(shownPeriod) {
  const select = getControl('closed-period');
  let prompt = 'Closed periods are unavailable';
  try {
    periods = await fetchJson('billing/periods', {}, {});
    prompt = periods.length > 0 ? 'Choose a closed period' : 'No period is closed';
  } catch {
    periods = [];  // The next refresh repeats the request.
  }
  const labels = periods.map(formatTimeRange);
  // Replacing the options would close an expanded list.
  if (select.textContent !== prompt + labels.join(''))
    select.replaceChildren(new Option(prompt, ''), ...labels.map((label) => new Option(label)));
  const shownLabel = shownPeriod ? formatTimeRange(shownPeriod) : '';
  const value = labels.includes(shownLabel) ? shownLabel : '';
  if (select.value !== value) select.value = value;
}
