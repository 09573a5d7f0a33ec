import {createNote, createScrollArea, createTable} from './dom.js';
import {createFloodTable} from './floods.js';
import {formatCount, formatIdentifier, formatLoss, NO_DATA_TEXT} from './format.js';

const HEADINGS = ['Router', 'Reason', 'Loss of bound', 'Paths', 'Refused flows', 'Packets'];

/** @param {EpochReport} report */
export function createEpochGaps(report) {
  return [...createFloodTable(report), createGapTable(report.gaps)];
}

/** @param {Period} period */
export function createPeriodGaps(period) {
  if (period.reported_epoch_count === 0) return [createNote(NO_DATA_TEXT)];
  return [...createFloodTable(period), createGapTable(period.gaps)];
}

/** @param {Gap[]} gaps */
function createGapTable(gaps) {
  if (gaps.length === 0) return createNote('No gaps reported.');
  return createScrollArea(createTable(HEADINGS, gaps.map(listGapCells), [2, 3, 4, 5]));
}

/** @param {Gap} gap */
function listGapCells(gap) {
  return [
    (gap.router ?? '–') + (gap.next_router ? ` → ${gap.next_router}` : ''),
    formatIdentifier(gap.reason),
    formatLoss(gap.expected_loss),
    formatCount(gap.path_count),
    formatCount(gap.refused_flow_count),
    formatCount(gap.packet_count),
  ];
}
