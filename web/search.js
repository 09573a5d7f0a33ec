import {fetchJson, getErrorMessage} from './api.js';
import {createElement, createTable, getControl, getElement} from './dom.js';
import {formatCause, formatCount, formatTime, formatTotals} from './format.js';

const ROW_LIMIT = 100;
const LISTED_GAP_COUNT = 3;
const SEARCH_TIMEOUT_MS = 600000;
const COUNT_FIELDS = ['flows', 'distinct', 'packets', 'bytes'];
const HEADINGS = Object.entries({
  first_us: 'Start',
  src_addr: 'Source',
  src_port: 'Port',
  dst_addr: 'Destination',
  dst_port: 'Port',
  protocol: 'Protocol',
  distinct: 'Peers',
  flows: 'Flows',
  packets: 'Packets',
  bytes: 'Bytes',
  previous: 'Previous hop',
  router: 'Recorded at',
  next: 'Next hop',
  ingress_routers: 'Possible ingress routers',
});

/** @param {HTMLFormElement} form */
export async function searchFlows(form) {
  const summary = getElement('search-summary');
  const results = getElement('search-results');
  const parameters = Object.fromEntries(new URLSearchParams(getControl('search-view').value));
  for (const [name, value] of new FormData(form)) parameters[name] = String(value).trim();
  Object.assign(parameters, {top: String(ROW_LIMIT), format: 'json'});
  summary.replaceChildren('Searching…');
  results.replaceChildren();
  try {
    const result = await fetchJson('search', 'flows', parameters, SEARCH_TIMEOUT_MS);
    summary.replaceChildren(describeResult(result));
    if (result.rows.length > 0) results.append(createResultTable(result.rows));
  } catch (error) {
    const message = getErrorMessage(error);
    if (message) summary.replaceChildren(createElement('span', 'danger', message));
  }
}

/** @param {SearchResult} result */
function describeResult({rows, summary: {coverage}}) {
  const causes = coverage.gaps.slice(0, LISTED_GAP_COUNT).map(formatCause);
  if (coverage.gap_count > causes.length) causes.push(`${coverage.gap_count - causes.length} more`);
  return [
    rows.length < ROW_LIMIT ? `Rows: ${rows.length}.` : `The top ${ROW_LIMIT} rows.`,
    `Coverage: ${formatTotals(coverage)};`,
    `${coverage.reported_epoch_count} of ${coverage.epoch_count} epochs reported.`,
    `Gaps: ${causes.join(', ') || 'none'}.`,
  ].join(' ');
}

/** @param {SearchResult['rows']} rows */
function createResultTable(rows) {
  const columns = HEADINGS.filter(([field]) => field in rows[0]);
  const fields = columns.map(([field]) => field);
  const cells = rows.map((row) => fields.map((field) => formatValue(field, row[field])));
  const numberColumns = COUNT_FIELDS.map((field) => fields.indexOf(field));
  return createTable(columns.map(([, heading]) => heading), cells, numberColumns);
}

/**
 * @param {string} field
 * @param {string|number|string[]|null} value
 */
function formatValue(field, value) {
  if (Array.isArray(value)) return value.join(', ');
  if (field === 'first_us') return formatTime(Number(value));
  return COUNT_FIELDS.includes(field) ? formatCount(Number(value)) : String(value ?? '–');
}
