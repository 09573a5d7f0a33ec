import {fetchJson, getErrorMessage, hasToken, removeToken, saveToken} from './api.js';
import {getControl, getElement} from './dom.js';
import {formatTime} from './format.js';
import {renderHeatMap} from './heat_map.js';
import {renderReplicas, renderRollout, renderUtilization} from './nodes.js';
import {renderGaps, renderTiles, renderTimeline} from './overview.js';
import {renderPaths} from './paths.js';
import {searchFlows} from './search.js';

const REFRESH_INTERVAL_MS = 3000;
const TIMELINE_POINT_COUNT = 120;
const PATH_LIMIT = 50;

/** @type {Map<string, string>} The inputs from which each view was last rendered. */
const renderedInputs = new Map();

/** The fragment holds the selected epoch and pair, so that a view can be shared as a link. */
function readSelection() {
  const fragment = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const {epoch = '', ingress = '', egress = ''} = fragment;
  return {epoch, ingress, egress};
}

/** @param {Record<string, string>} changes */
function updateSelection(changes) {
  const entries = Object.entries({...readSelection(), ...changes});
  location.hash = new URLSearchParams(entries).toString();
}

/**
 * @param {string} view
 * @param {unknown[]} inputs
 * @param {() => Promise<void>|void} renderView
 */
async function renderIfChanged(view, inputs, renderView) {
  const key = JSON.stringify(inputs);
  if (renderedInputs.get(view) === key) return;
  renderedInputs.delete(view);
  await renderView();
  renderedInputs.set(view, key);
}

/** @param {string} epoch */
async function loadRouterViews(epoch) {
  const matrix = await fetchJson('routers', 'report/pairs', {epoch});
  renderHeatMap(matrix, (ingress, egress) => updateSelection({ingress, egress}));
  for (const id of /** @type {const} */ (['ingress', 'egress'])) {
    if (getControl(id).childElementCount === matrix.routers.length + 1) continue;
    const options = matrix.routers.map((router) => new Option(router, router));
    getControl(id).replaceChildren(new Option(`Any ${id}`, ''), ...options);
    getControl(id).value = readSelection()[id];
  }
  renderUtilization((await fetchJson('routers', 'report/routers', {epoch})).routers);
}

/** @param {ReturnType<typeof readSelection>} selection */
async function loadPaths(selection) {
  getControl('ingress').value = selection.ingress;
  getControl('egress').value = selection.egress;
  const parameters = {...selection, limit: String(PATH_LIMIT), details: 'true'};
  renderPaths(await fetchJson('paths', 'report', parameters));
}

/** @param {EpochReport} report */
async function loadPeriod(report) {
  const parameters = {from: getControl('period').value, points: String(TIMELINE_POINT_COUNT)};
  const period = await fetchJson('period', 'coverage', parameters);
  const gaps = getControl('gap-scope').value === 'epoch' ? report.gaps : period.gaps;
  await renderIfChanged('period', [period, report.epoch, gaps], () => {
    renderTimeline(period, report.epoch, (epoch) => updateSelection({epoch: String(epoch)}));
    renderGaps(gaps);
  });
}

async function loadCoverage() {
  const selection = readSelection();
  getElement('follow-latest').hidden = selection.epoch === '';
  const report = await fetchJson('report', 'report', {epoch: selection.epoch});
  const epoch = String(report.epoch);
  const state = report.is_final ? 'final' : 'may be revised';
  const label = `Epoch ${epoch} · ${formatTime(report.start_us)} · ${state}`;
  await Promise.all([
    loadPeriod(report),
    renderIfChanged('paths', [report.revision, selection], () => loadPaths({...selection, epoch})),
    renderIfChanged(
        'report', [report.revision],
        () => {
          getElement('epoch-label').textContent = label;
          renderTiles(report);
          return loadRouterViews(epoch);
        }),
  ]);
}

async function loadStatus() {
  const status = await fetchJson('status', 'status', {replicas: 'true'});
  renderRollout(status.controller);
  renderReplicas(status.replicas);
}

/** Shows whatever is available: the status needs no quorum. */
async function refreshPage() {
  if (hasToken()) {
    const results = [loadCoverage(), loadStatus()].map((load) => load.catch(getErrorMessage));
    const message = (await Promise.all(results)).find(Boolean);
    getElement('error').textContent = message ? `Cannot refresh: ${message}` : '';
    getElement('error').hidden = !message;
  }
  getElement('sign-in').hidden = hasToken();
  getElement('dashboard').hidden = getElement('controls').hidden = !hasToken();
}

async function refreshPeriodically() {
  if (!document.hidden) await refreshPage();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

getElement('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  saveToken(getControl('token').value.trim());
  getControl('token').value = '';
  refreshPage();
});
getElement('sign-out').addEventListener('click', () => {
  removeToken();
  location.reload();
});
getElement('search').addEventListener('submit', (event) => {
  event.preventDefault();
  searchFlows(/** @type {HTMLFormElement} */ (event.target));
});
getElement('follow-latest').addEventListener('click', () => updateSelection({epoch: ''}));
for (const id of ['ingress', 'egress']) {
  getElement(id).addEventListener('change', () => updateSelection({[id]: getControl(id).value}));
}
for (const id of ['period', 'gap-scope']) getElement(id).addEventListener('change', refreshPage);
window.addEventListener('hashchange', refreshPage);
document.addEventListener('visibilitychange', refreshPage);
refreshPeriodically();
