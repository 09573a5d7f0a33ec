// The URL's fragment holds every selection, so that a link or a reload gives the same view.

export const STATE_EVENT = 'statechange';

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

/** Empty while the page follows the latest epoch. */
export function getPinnedEpoch() {
  return history.state?.isLive ? '' : getState('epoch');
}
