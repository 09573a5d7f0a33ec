import {createStateLink} from './controls.js';
import * as dom from './dom.js';
import * as format from './format.js';
import {getState} from './state.js';

/** @typedef {{ranges: Interval[], colorClass: string, description: string}} RangeSet */
/** @typedef {{name: string, note: string, rangeSets: RangeSet[]}} Track */

const HASH_SPACE_SIZE = 2 ** 32;
const COLOR_CLASSES = [
  {name: 'full', label: 'whole epoch'},
  {name: 'high', label: 'part of the epoch'},
  {name: 'medium', label: 'table overflowed'},
  {name: 'uncounted', label: 'assigned, not counted'},
  {name: 'critical', label: 'uncovered at some instant'},
];

/**
 * @param {EpochReport} report
 * @param {Path} path
 */
export function createPathDetails(report, path) {
  const tracks = [...path.hops.map((hop) => getHopTrack(report, hop)), getUncoveredTrack(path)];
  const intervals = path.routed_intervals_us.map((interval) => formatInterval(report, interval));
  const showsValues = getState('ranges') !== '';
  const link = createStateLink('Range values', {ranges: showsValues ? '' : 'true'});
  link.setAttribute('aria-expanded', String(showsValues));
  return dom.createElement(
      'div', 'path-details',
      dom.createNote(`Hash ranges, 0 to 2³². Routed from ${intervals.join(' and ')}. `, link),
      dom.createElement('div', 'hops', ...tracks.flatMap(createTrackCells)),
      dom.createLegend(COLOR_CLASSES), showsValues ? createRangeTable(tracks) : '');
}

/**
 * @param {EpochReport} report
 * @param {Interval} interval
 */
function formatInterval(report, interval) {
  return interval.map((timeUs) => format.formatDuration(timeUs - report.start_us)).join(' to ');
}

/**
 * @param {EpochReport} report
 * @param {Hop} hop
 * @returns {Track}
 */
function getHopTrack(report, hop) {
  const rangeSets =
      [{ranges: hop.assigned_ranges, colorClass: 'uncounted', description: 'assigned'}];
  for (const holding of hop.holdings) {
    const isWhole = holding.begin_us === report.start_us && holding.end_us === report.end_us;
    const durationClass = isWhole ? 'full' : 'high';
    rangeSets.push({
      ranges: holding.ranges,
      colorClass: holding.retained_share < 1 ? 'medium' : durationClass,
      description: formatInterval(report, [holding.begin_us, holding.end_us]) +
          `, ${format.formatCoverage(holding.retained_share)} retained`,
    });
  }
  const note = hop.gap_reasons.map(format.formatIdentifier).join(', ');
  return {name: hop.router, note, rangeSets};
}

/**
 * @param {Path} path
 * @returns {Track}
 */
function getUncoveredTrack({uncovered_ranges: ranges}) {
  const hashCount = ranges.reduce((sum, [begin, end]) => sum + end - begin, 0);
  return {
    name: 'Uncovered',
    note: hashCount > 0 ? format.formatLoss(hashCount / HASH_SPACE_SIZE) : '',
    rangeSets: [{ranges, colorClass: 'critical', description: 'uncovered'}],
  };
}

/** @param {Interval} range */
function formatRange([begin, end]) {
  return `[${begin}, ${end})`;
}

/** @param {Track} track */
function createTrackCells({name, note, rangeSets}) {
  const track = dom.createElement('div', 'track');
  for (const {ranges, colorClass, description} of rangeSets) {
    for (const [begin, end] of ranges) {
      const segment = dom.createSegment(colorClass, begin / HASH_SPACE_SIZE, end / HASH_SPACE_SIZE);
      segment.title = `${formatRange([begin, end])}: ${description}`;
      track.append(segment);
    }
  }
  return [dom.createElement('span', '', name), track, dom.createElement('span', 'danger', note)];
}

/** @param {Track[]} tracks */
function createRangeTable(tracks) {
  const rows = [];
  for (const {name, rangeSets} of tracks) {
    for (const {ranges, description} of rangeSets) {
      if (ranges.length > 0) rows.push([name, description, ranges.map(formatRange).join(' ')]);
    }
  }
  return dom.createScrollArea(dom.createTable(['Hop', 'State', 'Ranges'], rows));
}
