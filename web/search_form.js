// Each control's id is the name of its state parameter.

import {ApiError, HTTP_BAD_REQUEST} from './api.js';
import {addSubmitListener, fillControls, getControl, getElement, readControls} from './dom.js';
import {submitPeriod} from './period.js';
import {getState, getStates} from './state.js';

// These are also the names of API parameters.
const PARAMETER_IDS = [
  'address', 'port', 'protocol', 'filter', 'src_addr', 'dst_addr', 'src_port', 'dst_port',
  'tcp_flags', 'recording_router', 'discarded', 'prefix_list', 'group_by', 'distinct',
  'min_distinct', 'interval', 'top', 'order_by', 'order'
];
const TEXT_IDS = [...PARAMETER_IDS, 'source', 'summarize'];
const FILE_IDS = ['prefix_file', 'as_table'];
const EMPTY_GROUPING = {
  group_by: '',
  distinct: '',
  interval: '',
  summarize: ''
};
const PRESETS = new Map(Object.entries({
  'Flows': {},
  'Top sources': {group_by: 'src_addr'},
  'Top source networks': {group_by: 'src_addr/24/48'},
  'Top destinations': {group_by: 'dst_addr'},
  'Top conversations': {group_by: 'src_addr,dst_addr'},
  'Top ports': {group_by: 'protocol,dst_port'},
  'Sources by peer count': {group_by: 'src_addr', distinct: 'dst_addr'},
  'Destinations by peer count': {group_by: 'dst_addr', distinct: 'src_addr'},
  'Recurring connections': {group_by: 'src_addr,dst_addr,dst_port', distinct: 'epoch'},
  'Traffic over time': {interval: '1m'},
  'Where traffic entered': {summarize: 'ingress'},
  'Total': {summarize: 'total'},
}));

/** The state of a search without any filter or grouping. */
export function getEmptySearchState() {
  return Object.fromEntries([...TEXT_IDS, ...FILE_IDS, 'page'].map((id) => [id, '']));
}

export function initializeSearchForm() {
  addSubmitListener('search', submitSearch);
  getElement('clear-search').addEventListener('click', () => submitPeriod(getEmptySearchState()));
  const select = getControl('search-preset');
  select.append(...[...PRESETS.keys()].map((label) => new Option(label)));
  select.addEventListener('change', () => {
    const dependentValues = {min_distinct: '', top: '', order_by: '', order: ''};
    fillControls(Object.assign(dependentValues, EMPTY_GROUPING, PRESETS.get(select.value)));
    submitSearch();
  });
}

export function fillSearchForm() {
  const preset = [...PRESETS].find(([, values]) => {
    const entries = Object.entries({...EMPTY_GROUPING, ...values});
    return entries.every(([id, value]) => getState(id) === value);
  });
  fillControls({...getStates(...TEXT_IDS), 'search-preset': preset?.[0] ?? 'custom'});
  for (const id of FILE_IDS) {
    if (!getState(id)) getControl(id).value = '';
  }
  // An option that affects the result must be visible.
  const details = /** @type {HTMLDetailsElement} */ (getElement('search-options'));
  details.open ||= [...TEXT_IDS, ...FILE_IDS].some(
      (id) =>
          getState(id) && details.contains(getElement(id)) && !(preset && id in EMPTY_GROUPING));
}

/** @param {string} id */
function getChosenFile(id) {
  return /** @type {HTMLInputElement} */ (getElement(id)).files?.[0];
}

function submitSearch() {
  const fileNames = Object.fromEntries(FILE_IDS.map((id) => [id, getChosenFile(id)?.name ?? '']));
  submitPeriod({...readControls(TEXT_IDS), ...fileNames});
}

/**
 * A link holds only a file's name. Searching without the file would give other rows.
 * @param {string} id
 */
function getRequiredFile(id) {
  const name = getState(id);
  if (!name) return new Blob();
  const file = getChosenFile(id);
  if (file?.name === name) return file;
  throw new ApiError(`This search needs the file ${name}. Choose it again.`, HTTP_BAD_REQUEST);
}

/**
 * The search that the state describes, without its period and page.
 * @returns {SearchRequest}
 */
export function buildSearchRequest() {
  const parameters = getStates(...PARAMETER_IDS);
  for (const name of ['total', 'ingress']) {
    if (getState('summarize') === name) parameters[name] = 'true';
  }
  if (!parameters.interval) parameters.top = '';
  const [prefixList, asTable] = FILE_IDS.map(getRequiredFile);
  if (asTable.size > 0) parameters.as_table_bytes = String(asTable.size);
  return {
    route: getState('source') === 'records' ? 'records' : 'flows',
    parameters,
    body: FILE_IDS.some(getState) ? new Blob([prefixList, asTable]) : undefined,
  };
}
