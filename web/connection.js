// Detects a dead, paused or cut-off collector, and offers the others.

import {fetchJson, getErrorMessage} from './api.js';
import {createElement, getElement} from './dom.js';
import {replaceContent} from './focus.js';
import {formatTime} from './format.js';
import {COVERAGE_EPOCH_IDS, formatFragment, getPinnedEpoch} from './state.js';

const PROBE_TIMEOUT_MS = 4000;

/** @type {Replica[]} */
let knownReplicas = [];
/** @type {{collector: number, timeMs: number}|null} */
let lastResponse = null;

/** @param {Replica[]} replicas */
export function setKnownReplicas(replicas) {
  knownReplicas = replicas;
}

/**
 * The route needs neither a quorum nor another collector, so a short timeout is safe.
 * @param {string} [token] Default: the saved token.
 */
export async function probeCollector(token) {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), PROBE_TIMEOUT_MS);
  const {collector, state} = await fetchJson('replica', {}, {signal: controller.signal, token});
  lastResponse = {collector, timeMs: Date.now()};
  getElement('banner').hidden = true;
  if (state === 'no_quorum') showBanner(['This collector reaches neither of its peers.']);
}

/** @param {unknown} error */
export function showConnectionBanner(error) {
  /** @type {Content[]} */
  const content = [getErrorMessage(error)];
  if (lastResponse) {
    const ageSeconds = Math.round((Date.now() - lastResponse.timeMs) / 1000);
    const time = formatTime(1000 * lastResponse.timeMs);
    content.push(` The data below is from ${time} or earlier, ${ageSeconds} s ago.`);
  }
  showBanner(content);
}

/** @param {Content[]} content */
function showBanner(content) {
  const others = knownReplicas.filter(({collector}) => collector !== lastResponse?.collector);
  if (others.length > 0) content.push(' Open this view on:', ...others.map(createReplicaLink));
  replaceContent(getElement('banner'), content);
  getElement('banner').hidden = false;
}

/** @param {Replica} replica */
function createReplicaLink({collector, address}) {
  const link = createElement('a', '', `collector-${collector}`);
  // Without these pins, a live view stays live on the other collector.
  const emptyPins = Object.fromEntries(COVERAGE_EPOCH_IDS.map((id) => [id, '']));
  link.href = `https://${address}/${formatFragment({...emptyPins, epoch: getPinnedEpoch()})}`;
  link.dataset.key = address;
  return link;
}
