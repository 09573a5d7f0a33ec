import {createElement, createNote} from './dom.js';
import {formatCoverage, formatDuration, formatTimeRange} from './format.js';

const LISTED_GAP_COUNT = 3;

/**
 * Says what an answer from the edge sample rests on, and what it lacks.
 * @param {SampleStatement} sample
 */
export function createSampleNote(sample) {
  const note = createNote(
      `${formatTimeRange(sample)}. Estimates of the ${sample.packets} packets at ` +
      `${sample.router_count} edge router(s), with 99% intervals.`);
  if (sample.unseen_port_count > 0) {
    const text = `${sample.unseen_port_count} port(s) of the filter have no sampled packet.`;
    note.append(' ', createElement('b', 'danger', text));
  }
  if (sample.gap_count > 0) {
    const gaps = sample.gaps.slice(0, LISTED_GAP_COUNT)
                     .map((gap) => `${gap.router} for ${formatDuration(gap.missing_us)}`);
    if (sample.gap_count > gaps.length) gaps.push(`${sample.gap_count - gaps.length} more`);
    const text = `The samples cover ${formatCoverage(sample.observed_share)} of the routers' ` +
        `time, and the estimates lack the rest. No sample: ${gaps.join(', ')}.`;
    note.append(' ', createElement('b', 'danger', text));
  }
  return note;
}
