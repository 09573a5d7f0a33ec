// The URL's fragment holds every selection, so that a link or a reload gives the same view.

export const STATE_EVENT = 'statechange';

// The search controls. Each id is the name of its state parameter.
// END_IDS and PARAMETER_IDS are also the names of API parameters.
export const END_IDS = ['ingress_router', 'ingress_port', 'egress_router', 'egress_port'];
export const PARAMETER_IDS = [
  'address',  'port',     'protocol',     'filter',           'src_addr',  'dst_addr',
  'src_port', 'dst_port', 'tcp_flags',    'recording_router', 'discarded', 'prefix_list',
  'group_by', 'distinct', 'min_distinct', 'interval',         'top',       'order_by',
  'order',    'bgp',      ...END_IDS
];
export const TEXT_IDS = [...PARAMETER_IDS, 'source', 'summarize'];
export const FILE_IDS = ['prefix_file', 'as_table'];
// These tell files of one name apart.
export const FILE_KEY_IDS = FILE_IDS.map((id) => `${id}_key`);

// The state parameters that pin the epochs of a view.
export const SEARCH_EPOCH_IDS = ['first_epoch', 'epoch_count'];
export const BILL_EPOCH_IDS = ['bill_first_epoch', 'bill_epoch_count'];
export const TRAFFIC_EPOCH_IDS = ['traffic_first_epoch', 'traffic_epoch_count'];
export const COVERAGE_EPOCH_IDS = ['coverage_first_epoch', 'coverage_epoch_count'];
export const VIEW_EPOCH_IDS =
    [SEARCH_EPOCH_IDS, BILL_EPOCH_IDS, TRAFFIC_EPOCH_IDS, COVERAGE_EPOCH_IDS];

function parseFragment() {
  return new URLSearchParams(location.hash.slice(1));
}

/** @param {string} name */
export function getState(name) {
  return parseFragment().get(name) ?? '';
}

/** @param {...string} names */
export function getStates(...names) {
  return Object.fromEntries(names.map((name) => [name, getState(name)]));
}

/** @param {TextRecord} changes An empty value removes its parameter. */
export function formatFragment(changes) {
  const entries = Object.entries({...Object.fromEntries(parseFragment()), ...changes});
  return `#${new URLSearchParams(entries.filter(([, value]) => value))}`;
}

/**
 * Adds a history entry and refreshes the page.
 * @param {TextRecord} changes
 */
export function updateState(changes) {
  const entry = 'epoch' in changes ? {...history.state, isLive: false} : history.state;
  history.pushState(entry, '', formatFragment(changes));
  window.dispatchEvent(new Event(STATE_EVENT));
}

/**
 * Changes the current history entry without a refresh.
 * @param {TextRecord} changes
 */
export function amendState(changes) {
  history.replaceState(history.state, '', formatFragment(changes));
}

/**
 * The URL names `epoch`, so a copied link is pinned to it, but this tab keeps following.
 * @param {string} epoch
 */
export function setLiveEpoch(epoch) {
  if (epoch !== getState('epoch'))
    history.replaceState({...history.state, isLive: true}, '', formatFragment({epoch}));
}

/**
 * Makes further pages and links show the same epochs, even if the period is relative to now. The
 * history entry records that this tab chose them, which a pasted link's entry does not.
 * @param {string[]} ids One of VIEW_EPOCH_IDS.
 * @param {EpochRange} period
 */
export function pinEpochs([firstId, countId], period) {
  const changes = {[firstId]: String(period.first_epoch), [countId]: String(period.epoch_count)};
  history.replaceState({...history.state, ...changes}, '', formatFragment(changes));
}

/**
 * True if a view's epochs come from a link, so that `from` and `to` may now mean others.
 * @param {string[]} ids
 */
export function hasLinkedEpochs(ids) {
  return ids.some((id) => getState(id) !== '' && getState(id) !== history.state?.[id]);
}

/** Empty while the page follows the latest epoch. */
export function getPinnedEpoch() {
  return history.state?.isLive ? '' : getState('epoch');
}
