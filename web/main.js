import {hasStatus, hasToken, HTTP_UNAUTHORIZED} from './api.js';
import {initializeBillingView, refreshBillingView} from './billing_view.js';
import {initializeCapacityView, refreshCapacityView} from './capacity_view.js';
import {probeCollector, showConnectionBanner} from './connection.js';
import {createStateLink} from './controls.js';
import {discardStatus, initializeCoverageView, loadStatus, refreshCoverageView} from './coverage_view.js';
import {getElement} from './dom.js';
import {replaceContent} from './focus.js';
import {refreshLiveView} from './live_view.js';
import {fillPeriodForm, initializePeriodForm} from './period.js';
import {fillSearchForm, initializeSearchForm} from './search_form.js';
import {refreshSearchView} from './search_view.js';
import {discardRevokedToken, initializeSignIn} from './sign_in.js';
import {getState, STATE_EVENT} from './state.js';
import {refreshTrafficView} from './traffic_view.js';

const REFRESH_INTERVAL_MS = 2000;
const VIEWS = [
  {name: 'coverage', label: 'Coverage', period: 'Last 60 epochs', refresh: refreshCoverageView},
  {name: 'live', label: 'Live', period: null, refresh: refreshLiveView},
  {name: 'search', label: 'Search', period: 'Last 5 minutes', refresh: refreshSearchView},
  {name: 'traffic', label: 'Traffic', period: 'Last 60 epochs', refresh: refreshTrafficView},
  {name: 'capacity', label: 'Capacity', period: 'Last 365 days', refresh: refreshCapacityView},
  {name: 'billing', label: 'Billing', period: 'This month', refresh: refreshBillingView},
];

function getSelectedView() {
  return VIEWS.find(({name}) => name === getState('view')) ?? VIEWS[0];
}

function renderPage() {
  getElement('sign-in').hidden = hasToken();
  for (const id of ['dashboard', 'views', 'sign-out']) getElement(id).hidden = !hasToken();
  if (!hasToken()) return;
  const selectedView = getSelectedView();
  const links = VIEWS.map((view) => {
    const link = createStateLink(view.label, {view: view.name});
    link.setAttribute('aria-current', String(view === selectedView));
    return link;
  });
  replaceContent(getElement('views'), links);
  for (const view of VIEWS) getElement(`${view.name}-view`).hidden = view !== selectedView;
  getElement('period').hidden = selectedView.period === null;
  getElement('default-period').textContent = selectedView.period;
  fillPeriodForm();
  fillSearchForm();
  selectedView.refresh();
  loadStatus();  // The banner needs the collectors' addresses in every view.
}

async function refreshPage() {
  try {
    await probeCollector();
    getSelectedView().refresh();
  } catch (error) {
    if (hasStatus(error, HTTP_UNAUTHORIZED)) {
      discardRevokedToken();
      renderPage();
    } else {
      showConnectionBanner(error);
      discardStatus();
    }
  }
}

async function refreshPeriodically() {
  if (hasToken() && !document.hidden) await refreshPage();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

initializeSignIn(renderPage);
initializePeriodForm();
initializeCoverageView();
initializeSearchForm();
initializeCapacityView();
initializeBillingView();
for (const type of [STATE_EVENT, 'popstate']) window.addEventListener(type, renderPage);
renderPage();
refreshPeriodically();
