import {fetchCsv, fetchJson} from './api.js';
import {createDownloadButton} from './controls.js';
import {createElement, createNote, fitTable} from './dom.js';
import {describeFloods} from './floods.js';
import {formatCause, formatPeriodCoverage, formatTimeRange} from './format.js';
import {createPager, getPageOffset, PAGE_SIZE, slicePage} from './pager.js';
import {Panel} from './panel.js';
import {getEpochParameters, getPeriodParameters, keepPeriod} from './period.js';
import {createTimeSeriesChart} from './rate_chart.js';
import {createResultTable} from './result_table.js';
import {createSampleNote} from './sample_notes.js';
import {buildSearchRequest, getEmptySearchState} from './search_form.js';
import {getStates, SEARCH_EPOCH_IDS} from './state.js';

const LISTED_GAP_COUNT = 3;
const MAX_ORDERED_ROW_COUNT = 100000;  // The API's limit.

const resultPanel = new Panel({'search-results': createSearchResult});

function getSelection() {
  return getStates('from', 'to', ...SEARCH_EPOCH_IDS, ...Object.keys(getEmptySearchState()));
}

export function refreshSearchView() {
  resultPanel.setSelection(getSelection());
  resultPanel.loadData(fetchPage);
}

/** @param {AbortSignal} signal */
async function fetchPage(signal) {
  const request = buildSearchRequest();
  const {route, parameters, body} = request;
  const period = getPeriodParameters(SEARCH_EPOCH_IDS);
  const query = {
    ...parameters,
    ...period,
    skip_unmerged: period.epoch || period.to ? '' : 'true',
    format: 'json'
  };
  // The API has no pages for time series and ingress shares.
  if (!parameters.interval && !parameters.ingress) {
    Object.assign(
        query, {count: 'true', limit: `${PAGE_SIZE}`, offset: `${getPageOffset('page')}`});
  }
  const result = await fetchJson(route, query, {signal, body});
  if (resultPanel.hasSelection(getSelection())) {
    keepPeriod(SEARCH_EPOCH_IDS, result.summary.sample ?? result.summary.coverage);
    resultPanel.amendSelection(getSelection());
  }
  return {request, result};
}

/** @param {{request: SearchRequest, result: SearchResult}} data */
function createSearchResult({request, result}) {
  const {coverage, sample, row_count: totalCount} = result.summary;
  const rowCount = totalCount ?? result.rows.length;
  const summary = sample ?
      createSampleNote(sample) :
      createNote(
          `${formatTimeRange(coverage)}. ${describeCoverage(coverage, rowCount)}` +
          describeFloods(result.summary.matching_floods));
  const routeGapCount = result.summary.route_tables?.epochs_without_table;
  if (routeGapCount) {
    const text = `No route table applies in ${routeGapCount} of these epochs, so their ` +
        'flows have no BGP values and pass no BGP test.';
    summary.append(' ', createElement('b', 'danger', text));
  }
  if (rowCount === 0 && coverage?.reported_epoch_count === 0) return [summary];
  if (coverage && !coverage.is_final) {
    summary.append(
        ' ', createElement('b', 'danger', 'Provisional: more records may still arrive.'));
  }
  const pager = createPager('page', rowCount, MAX_ORDERED_ROW_COUNT);
  const rows = totalCount === undefined ? slicePage(result.rows, 'page') : result.rows;
  if (rows.length === 0) return [summary, pager];
  const fetchFile = () => fetchAllRows(request, result);
  pager.append(createDownloadButton('Download all rows as CSV', `${request.route}.csv`, fetchFile));
  const hasChart = request.parameters.interval && !request.parameters.group_by;
  const chart = hasChart ? createTimeSeriesChart(result) : [];
  return [summary, ...chart, pager, fitTable(createResultTable(rows))];
}

/**
 * @param {Period} period
 * @param {number} rowCount
 */
function describeCoverage(period, rowCount) {
  if (period.reported_epoch_count === 0) {
    return rowCount > 0 ? 'This period has no coverage report.' : formatPeriodCoverage(period);
  }
  const causes = period.gaps.slice(0, LISTED_GAP_COUNT).map(formatCause);
  if (period.gap_count > causes.length) causes.push(`${period.gap_count - causes.length} more`);
  return formatPeriodCoverage(period) + (causes.length > 0 ? ` Gaps: ${causes.join(', ')}.` : '');
}

/**
 * Keeps the order of the pages, unless that would truncate the result.
 * @param {SearchRequest} request
 * @param {SearchResult} result
 */
function fetchAllRows({route, parameters, body}, {summary}) {
  const query = {...parameters, ...getEpochParameters(summary.sample ?? summary.coverage)};
  if (summary.row_count !== undefined) {
    const canOrder =
        (summary.coverage?.is_final ?? true) && summary.row_count <= MAX_ORDERED_ROW_COUNT;
    Object.assign(query, canOrder ? {offset: '0'} : {order_by: '', order: ''});
  }
  return fetchCsv(route, query, body);
}
