import {createElement} from './dom.js';
import * as format from './format.js';

const MIN_NORMAL_COVERAGE = 0.99;

/** @param {EpochReport} report */
export function createTiles(report) {
  if (report.manifest_count === 0) {
    const text = `No data: none of the ${report.router_count} routers has reported this epoch.`;
    return [createElement('p', 'danger', text)];
  }
  const {formatCount} = format;
  const interval = report.measured_flow_coverage_interval;
  const historyReason = report.incomplete_history_reason;
  const pathCounts = [report.full_path_count, report.path_count].map(formatCount).join(' of ');
  return [
    createCoverageTile(
        'Measured flow coverage', report.measured_flow_coverage,
        interval ? format.formatConfidenceInterval(interval) : 'no sampled flow'),
    createCoverageTile(
        'Byte coverage', report.byte_coverage,
        report.byte_coverage === null ? 'not measured' : 'lower bound'),
    createCoverageTile(
        'Worst path', report.min_coverage,
        describeOtherFlows(report) ?? 'lower bound for all traffic'),
    createCoverageTile(
        'Worst listed path', report.min_listed_coverage,
        historyReason ? `incomplete history: ${historyReason}` : `${pathCounts} fully covered`),
    createTile(
        'Saved records', formatCount(report.record_count),
        `fullest table at ${Math.round(100 * report.peak_utilization)}%`),
    createTile(
        'Manifests', formatCount(report.manifest_count), `of ${report.router_count} routers`,
        report.manifest_count < report.router_count ? 'warning low' : ''),
  ];
}

/** @param {EpochReport} report */
function describeOtherFlows({flood_prefix_count: floodCount, without_floods: bounds}) {
  return floodCount && bounds ? `${format.formatCoverage(bounds.min_coverage)} without floods` :
                                null;
}

/**
 * @param {string} label
 * @param {number|null} coverage
 * @param {string} note
 */
function createCoverageTile(label, coverage, note) {
  if (coverage === null) return createTile(label, '–', note);
  const className =
      coverage < MIN_NORMAL_COVERAGE ? `warning ${format.getCoverageClass(coverage)}` : '';
  return createTile(label, format.formatCoverage(coverage), note, className);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} note
 */
function createTile(label, value, note, className = '') {
  const content = [label, createElement('strong', '', value), createElement('small', '', note)];
  return createElement('div', `card ${className}`, ...content);
}
