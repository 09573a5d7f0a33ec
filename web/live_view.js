import {fetchJson} from './api.js';
import {createStateLink} from './controls.js';
import {createElement, createNote, createTable, fitTable} from './dom.js';
import * as format from './format.js';
import {Panel} from './panel.js';
import {formatProtocol} from './result_table.js';
import {getEmptySearchState} from './search_form.js';
import {getState} from './state.js';

const ROW_LIMIT = 15;
const MAX_INGRESS_COUNT = 3;
const MAX_NAMED_ROUTER_COUNT = 50;

const panel = new Panel({
  'live-summary': createSummary,
  'live-destinations': (/** @type {Top} */ top) =>
      createAddressTable('Destination', top.destinations),
  'live-sources': (/** @type {Top} */ top) => createAddressTable('Source', top.sources),
});

function getSortOrder() {
  return getState('live_sort') || 'packets';
}

export function refreshLiveView() {
  const query = {sort: getSortOrder(), limit: String(ROW_LIMIT)};
  panel.setSelection(query);
  panel.loadData((signal) => fetchJson('top', query, {signal}), String(performance.now()));
}

/**
 * @param {string} label
 * @param {string[]} routers
 */
function createRouterWarning(label, routers) {
  if (routers.length === 0) return [];
  const otherCount = routers.length - MAX_NAMED_ROUTER_COUNT;
  const names = routers.slice(0, MAX_NAMED_ROUTER_COUNT).join(', ') +
      (otherCount > 0 ? ` and ${format.formatCount(otherCount)} more` : '');
  return [createElement('p', 'danger', `${label}: ${names}`)];
}

/** @param {Top} top */
function createSummary(top) {
  const {total} = top;
  const sortLinks = ['packets', 'bits', 'flows'].flatMap((order) => {
    return [
      ' ',
      order === getSortOrder() ? createElement('b', '', order) :
                                 createStateLink(order, {live_sort: order})
    ];
  });
  const text = `${format.formatCount(total.packets_per_second)} packets/s, ` +
      `${format.formatRate(total.bits_per_second)} and ` +
      `${format.formatCount(total.flows_per_second)} new flows/s at ` +
      `${format.formatCount(top.router_count)} edge routers`;
  return [
    createElement('p', '', text),
    ...createRouterWarning('No report', top.missing_routers),
    ...createRouterWarning('Late', top.late_routers),
    ...createRouterWarning('Lost packets', top.dropping_routers),
    createNote(`${format.formatTimeRange(top)}. Sort by`, ...sortLinks),
  ];
}

/** @param {TopAddress} row */
function formatIngress(row) {
  const parts = row.ingress.slice(0, MAX_INGRESS_COUNT).map((entry) => {
    const percentage =
        Math.round(100 * entry.packets_per_second / Math.max(row.packets_per_second, 1));
    return `${entry.router}${entry.port === null ? '' : ` ${entry.port}`} ${percentage}%`;
  });
  if (row.ingress.length > MAX_INGRESS_COUNT) {
    parts.push(row.ingress_router_count > 1 ? `… (${row.ingress_router_count} routers)` : '…');
  }
  return parts.join(', ');
}

/**
 * @param {string} heading
 * @param {TopList} list
 */
function createAddressTable(heading, list) {
  if (list.addresses.length === 0) return [createNote('No packets.')];
  const cells = list.addresses.map(
      (row) =>
          [createStateLink(
               row.address, {...getEmptySearchState(), view: 'search', address: row.address}),
           format.formatCount(row.packets_per_second),
           format.formatRate(row.bits_per_second),
           format.formatCount(row.flows_per_second),
           row.protocol === null ? '–' : formatProtocol(row.protocol),
           String(row.src_port ?? '–'),
           String(row.dst_port ?? '–'),
           formatIngress(row),
  ]);
  const headings = [
    heading, 'Packets/s', 'Bit rate', 'New flows/s', 'Protocol', 'Source port', 'Destination port',
    'Enters at'
  ];
  return [fitTable(createTable(headings, cells, [1, 2, 3]))];
}
