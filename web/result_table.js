import {createStateLink} from './controls.js';
import {createTable} from './dom.js';
import {formatCount, formatCoverage, formatDuration, formatLoss, formatTime} from './format.js';
import {getEmptySearchState} from './search_form.js';
import {getStates} from './state.js';

/** @type {Record<number, string>} */
const PROTOCOL_NAMES = {
  1: 'icmp',
  2: 'igmp',
  4: 'ipip',
  6: 'tcp',
  17: 'udp',
  41: 'ipv6',
  46: 'rsvp',
  47: 'gre',
  50: 'esp',
  51: 'ah',
  58: 'icmpv6',
  89: 'ospf',
  103: 'pim',
  112: 'vrrp',
  115: 'l2tp',
  132: 'sctp',
};
const TCP_FLAG_LETTERS = [...'FSRPAUEC'];

/** @typedef {[field: string, heading: string, formatValue: (value: any) => Content]} Column */

/** @type {Column[]} */
const COLUMNS = [
  ['start_us', 'Start', formatTime],
  ['duration_us', 'Duration', formatDuration],
  ['first_us', 'Start', formatTime],
  ['src_addr', 'Source', createAddressLink],
  ['src_port', 'Source port', String],
  ...listRouteColumns('src', 'Source'),
  ['dst_addr', 'Destination', createAddressLink],
  ['dst_port', 'Destination port', String],
  ...listRouteColumns('dst', 'Destination'),
  ['protocol', 'Protocol', formatProtocol],
  ['tcp_flags', 'Flags', formatTcpFlags],
  ['ingress_router', 'Ingress router', String],
  ['ingress_port', 'Ingress port', String],
  ['egress_router', 'Egress router', String],
  ['egress_port', 'Egress port', String],
  ['share', 'Share', formatCoverage],
  ['share_low', '99% interval from', formatCoverage],
  ['share_high', 'to', formatLoss],
  ['distinct', 'Distinct', formatCount],
  ['flows', 'Flows', formatCount],
  ['sampled_flows', 'Sampled flows', formatCount],
  ['packets', 'Packets', formatCount],
  ['bytes', 'Bytes', formatCount],
  ['bytes_low', 'Bytes, at least', formatCount],
  ['bytes_high', 'Bytes, at most', formatCount],
  ['samples', 'Samples', formatCount],
  ['merged_bytes', 'Merged bytes', formatCount],
  ['previous', 'Previous hop', String],
  ['router', 'Recorded at', String],
  ['next', 'Next hop', String],
  ['epoch', 'Epoch', String],
  ['version', 'Version', String],
  ['status', 'Status', String],
  ['ingress_routers', 'Possible ingress routers', (routers) => routers.join(', ')],
];

/** @param {SearchResult['rows']} rows Not empty. */
export function createResultTable(rows) {
  const columns = COLUMNS.filter(([field]) => field in rows[0]);
  const cells = rows.map((row) => columns.map(([field, , formatValue]) => {
    return row[field] === null ? '–' : formatValue(row[field]);
  }));
  const numberColumns =
      columns.flatMap(([, , formatValue], index) => formatValue === formatCount ? [index] : []);
  return createTable(columns.map(([, heading]) => heading), cells, numberColumns);
}

/**
 * Each value links to the flows that have it.
 * @param {string} end
 * @param {string} heading
 * @returns {Column[]}
 */
function listRouteColumns(end, heading) {
  const names = Object.entries({
    'as': 'AS',
    'neighbor-as': 'neighbor AS',
    'prefix': 'prefix',
    'as-path': 'AS path',
    'communities': 'communities',
  });
  return names.map(([test, name]) => {
    const createLink = (/** @type {string|number} */ value) => {
      if (value === '') return 'none';
      const filter = `${end} ${test} ${JSON.stringify(value)}`;
      const files = getStates('as_table', 'as_table_key');
      return createStateLink(String(value), {...getEmptySearchState(), ...files, filter});
    };
    return [`${end}_${test.replace('-', '_')}`, `${heading} ${name}`, createLink];
  });
}

/** @param {string} address An address or a prefix. */
function createAddressLink(address) {
  return createStateLink(address, {...getEmptySearchState(), address});
}

/** @param {number} protocol */
export function formatProtocol(protocol) {
  return PROTOCOL_NAMES[protocol] ?? String(protocol);
}

/** @param {number} flags */
function formatTcpFlags(flags) {
  return TCP_FLAG_LETTERS.filter((_, bit) => flags & (1 << bit)).join('') || '–';
}
