import {createElement, createMarker, createScrollArea, createSegment, createTable} from './dom.js';
import {formatBytes, formatCount, formatIdentifier, formatTime} from './format.js';

const HIGH_UTILIZATION = 0.9;
const REPLICA_CLASSES = new Map([['healthy', 'full'], ['catching_up', 'medium']]);

/**
 * @param {string} colorClass
 * @param {number} share
 */
function createMeter(colorClass, share) {
  return createElement('div', 'track', createSegment(colorClass, 0, share));
}

/** @param {RouterTable} table */
function getUtilization(table) {
  return table.record_count / Math.max(table.record_budget, 1);
}

/** @param {RouterTable[]} tables */
export function createUtilization(tables) {
  const sortedTables =
      [...tables].sort((left, right) => getUtilization(right) - getUtilization(left));
  const rows = sortedTables.map((table) => {
    const utilization = getUtilization(table);
    const loadClass = utilization < HIGH_UTILIZATION ? 'full' : 'low';
    const counts = `${formatCount(table.record_count)} / ${formatCount(table.record_budget)}`;
    const meter = createMeter(table.retained_share < 1 ? 'critical' : loadClass, utilization);
    return [table.router, meter, table.has_manifest ? counts : 'no manifest'];
  });
  return [createScrollArea(createTable(['Router', '', 'Of budget'], rows, [2]))];
}

/** @param {Controller|null} controller */
export function createRollout(controller) {
  if (controller === null) return [createMarker('critical', 'No controller has reported.')];
  const {routers, versions} = controller;
  const leader = controller.is_current ?
      createMarker('full', `controller-${controller.leader_index} leads`) :
      createMarker(
          'critical', `No leader has reported since ${formatTime(controller.received_us)}`);
  const versionRows = versions.map(({version, cause}) => {
    const count = routers.filter((router) => router.acknowledged_version >= version).length;
    const meter = createMeter(count === routers.length ? 'full' : 'medium', count / routers.length);
    return [String(version), formatIdentifier(cause), meter, `${count} / ${routers.length}`];
  });
  const headings = ['Version', 'Cause', '', 'Acknowledged'];
  return [createScrollArea(leader, createTable(headings, versionRows.reverse(), [3]))];
}

/** @param {Replica[]} replicas */
export function createReplicaTable(replicas) {
  const rows = replicas.map((replica) => {
    const colorClass = REPLICA_CLASSES.get(replica.state) ?? 'critical';
    const state = createMarker(colorClass, formatIdentifier(replica.state));
    state.title = replica.error ?? replica.address;
    const stored = replica.stored_bytes === undefined ? '–' : formatBytes(replica.stored_bytes);
    return [`collector-${replica.collector}`, String(replica.shard), state, stored];
  });
  const headings = ['Replica', 'Shard', 'State', 'Stored'];
  return [createScrollArea(createTable(headings, rows, [3]))];
}
