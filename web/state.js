// The URL's fragment holds every selection, so that a link or a reload gives the same view.

export const STATE_EVENT = 'statechange';

// The search controls. Each id is the name of its state parameter.
// PARAMETER_IDS are also the names of API parameters.
export const PARAMETER_IDS = [
  'address', 'port', 'protocol', 'filter', 'src_addr', 'dst_addr', 'src_port', 'dst_port',
  'tcp_flags', 'recording_router', 'discarded', 'prefix_list', 'group_by', 'distinct',
  'min_distinct', 'interval', 'top', 'order_by', 'order'
];
export const TEXT_IDS = [...PARAMETER_IDS, 'source', 'summarize'];
export const FILE_IDS = ['prefix_file', 'as_table'];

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
  history.pushState('epoch' in changes ? null : history.state, '', formatFragment(changes));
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
    history.replaceState({isLive: true}, '', formatFragment({epoch}));
}

/** @type {Set<string>} The epoch ranges that this tab has derived from its period. */
const ownEpochRanges = new Set();

function formatEpochRange() {
  return `${getState('first_epoch')}+${getState('epoch_count')}`;
}

/**
 * Makes further pages and links search the same epochs, even if the period is relative to now.
 * @param {Period} period
 */
export function pinEpochs(period) {
  amendState({first_epoch: String(period.first_epoch), epoch_count: String(period.epoch_count)});
  ownEpochRanges.add(formatEpochRange());
}

/** True if the searched epochs come from a link, so that `from` and `to` may now mean others. */
export function hasLinkedEpochs() {
  return getState('first_epoch') !== '' && !ownEpochRanges.has(formatEpochRange());
}

/** Empty while the page follows the latest epoch. */
export function getPinnedEpoch() {
  return history.state?.isLive ? '' : getState('epoch');
}
