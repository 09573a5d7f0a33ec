import {createNote, createScrollArea, createTable} from './dom.js';
import {formatBytes, formatCount, formatCoverage} from './format.js';

const HEADINGS = ['Flood prefix', 'Retained', 'Refused flows', 'Refused bytes', 'Routers'];
const MAX_NAMED_FLOOD_COUNT = 3;

/** @param {FloodPrefix} flood */
function formatFilter(flood) {
  return `${flood.side} net ${flood.prefix}`;
}

/** @param {Totals} totals */
export function createFloodTable(totals) {
  if (!totals.flood_prefixes?.length || !totals.without_floods) return [];
  const rows = totals.flood_prefixes.map(
      (flood) =>
          [formatFilter(flood), formatCoverage(flood.retained_share),
           formatCount(flood.refused_flow_count), formatBytes(flood.refused_byte_count),
           formatCount(flood.router_count)]);
  const {min_coverage: bound, min_listed_coverage: listedBound} = totals.without_floods;
  return [
    createScrollArea(createTable(HEADINGS, rows, [1, 2, 3, 4])),
    createNote(`Other flows: at least ${formatCoverage(bound)} on every path, and ${
        formatCoverage(listedBound)} on every listed path.`),
  ];
}

/**
 * A sentence that begins with a space, or nothing.
 * @param {Floods=} floods
 */
export function describeFloods(floods) {
  if (!floods?.flood_prefixes?.length) return '';
  const parts = floods.flood_prefixes.slice(0, MAX_NAMED_FLOOD_COUNT)
                    .map(
                        (flood) => `${formatFilter(flood)} (at least ${
                            formatCoverage(flood.retained_share)} retained)`);
  const omittedCount = (floods.flood_prefix_count ?? 0) - parts.length;
  if (omittedCount > 0) parts.push(`${omittedCount} more`);
  return ` Floods: ${parts.join(', ')}.`;
}

/**
 * Qualifies the bound of a bill.
 * @param {Usage} usage
 */
export function describeFloodedUsage({flood_retained_share: share}) {
  return typeof share === 'number' ? ` (flooded, ${formatCoverage(share)} retained)` : '';
}
