import {addSubmitListener, fillControls, getControl, getElement} from './dom.js';
import {refineSearch} from './period.js';
import {fillFileControls, getRequiredFile} from './search_files.js';
import {FILE_IDS, FILE_KEY_IDS, getState, getStates, PARAMETER_IDS, TEXT_IDS} from './state.js';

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
  'Top source origin AS': {group_by: 'src_as'},
  'Top destination origin AS': {group_by: 'dst_as'},
  'Top destination neighbor AS': {group_by: 'dst_neighbor_as'},
  'Top destination prefixes': {group_by: 'dst_prefix,dst_as'},
  'Top destination AS paths': {group_by: 'dst_as_path'},
  'Top conversations': {group_by: 'src_addr,dst_addr'},
  'Top ports': {group_by: 'protocol,dst_port'},
  'Sources by peer count': {group_by: 'src_addr', distinct: 'dst_addr'},
  'Destinations by peer count': {group_by: 'dst_addr', distinct: 'src_addr'},
  'Recurring connections': {group_by: 'src_addr,dst_addr,dst_port', distinct: 'epoch'},
  'Traffic over time': {interval: '1m'},
  'Where traffic entered': {summarize: 'ingress'},
  'Total': {summarize: 'total'},
}));
// These also select the edge sample. The others apply to any source.
const SAMPLE_PRESETS = new Map(Object.entries({
  'Top ingress ports': {group_by: 'ingress_router,ingress_port'},
  'Top egress ports': {group_by: 'egress_router,egress_port'},
  'Top pairs of routers': {group_by: 'ingress_router,egress_router'},
  'Top pairs of ports': {group_by: 'ingress_router,ingress_port,egress_router,egress_port'},
}));

/** The state of a search without any filter or grouping. */
export function getEmptySearchState() {
  return Object.fromEntries(
      [...TEXT_IDS, ...FILE_IDS, ...FILE_KEY_IDS, 'page'].map((id) => [id, '']));
}

export function initializeSearchForm() {
  addSubmitListener('search', refineSearch);
  getElement('clear-search').addEventListener('click', () => refineSearch(getEmptySearchState()));
  const select = getControl('search-preset');
  select.append(...[...PRESETS.keys()].map((label) => new Option(label)));
  const sampleGroup = Object.assign(document.createElement('optgroup'), {label: 'Edge sample'});
  sampleGroup.append(...[...SAMPLE_PRESETS.keys()].map((label) => new Option(label)));
  select.append(sampleGroup);
  select.addEventListener('change', () => {
    const samplePreset = SAMPLE_PRESETS.get(select.value);
    if (samplePreset) fillControls({source: 'sample'});
    const grouping = {...EMPTY_GROUPING, ...(samplePreset ?? PRESETS.get(select.value))};
    fillControls({...grouping, top: '', order_by: '', order: ''});
    if (!grouping.distinct) fillControls({min_distinct: ''});
    refineSearch();
  });
}

export function fillSearchForm() {
  const preset = [...PRESETS, ...SAMPLE_PRESETS].find(([, values]) => {
    const entries = Object.entries({...EMPTY_GROUPING, ...values});
    return entries.every(([id, value]) => getState(id) === value);
  });
  fillControls({...getStates(...TEXT_IDS), 'search-preset': preset?.[0] ?? 'custom'});
  fillFileControls();
  // An option that affects the result must be visible.
  const details = /** @type {HTMLDetailsElement} */ (getElement('search-options'));
  details.open ||= [...TEXT_IDS, ...FILE_IDS].some(
      (id) =>
          getState(id) && details.contains(getElement(id)) && !(preset && id in EMPTY_GROUPING));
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
  if (getState('source') === 'sample') parameters.sampled = 'true';
  if (!parameters.interval) parameters.top = '';
  if (!getState('prefix_file')) parameters.prefix_list = '';
  const [prefixList, asTable] = FILE_IDS.map(getRequiredFile);
  if (asTable.size > 0) parameters.as_table_bytes = String(asTable.size);
  return {
    route: getState('source') === 'records' ? 'records' : 'flows',
    parameters,
    body: FILE_IDS.some(getState) ? new Blob([prefixList, asTable]) : undefined,
  };
}
