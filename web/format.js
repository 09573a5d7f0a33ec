export const COVERAGE_CLASSES = [
  {minimum: 1, name: 'full', label: '100%'},
  {minimum: 0.99, name: 'high', label: '≥ 99%'},
  {minimum: 0.9, name: 'medium', label: '≥ 90%'},
  {minimum: 0.5, name: 'low', label: '≥ 50%'},
  {minimum: 0, name: 'critical', label: '< 50%'},
];

export const NO_DATA_TEXT = 'No data in this period.';

const STEPS_PER_PERCENT = 1000;
const ROUNDING_TOLERANCE = 1e-7;  // In steps; less than one hash.
const UNIT_PREFIXES = ['', 'k', 'M', 'G', 'T', 'P', 'E'];

/** @param {number|null} coverage */
export function getCoverageClass(coverage) {
  if (coverage === null) return 'absent';
  return COVERAGE_CLASSES.find(({minimum}) => coverage >= minimum)?.name ?? 'absent';
}

/**
 * Rounds down, so that only 1 is shown as 100%.
 * @param {number} share
 */
export function formatCoverage(share) {
  return `${Math.floor(100 * share * STEPS_PER_PERCENT + ROUNDING_TOLERANCE) / STEPS_PER_PERCENT}%`;
}

/**
 * Rounds up, so that only 0 is shown as 0%.
 * @param {number} share
 */
export function formatLoss(share) {
  const stepCount = Math.ceil(100 * share * STEPS_PER_PERCENT - ROUNDING_TOLERANCE);
  return `${stepCount / STEPS_PER_PERCENT}%`;
}

/** @param {number|null} share */
export function formatMeasurement(share) {
  return share === null ? 'not measured' : formatCoverage(share);
}

/** @param {Interval} interval */
export function formatConfidenceInterval([lower, upper]) {
  return `99% interval ${formatCoverage(lower)} to ${formatLoss(upper)}`;
}

/** @param {Coverage} coverage */
export function formatCoverageFigures(coverage, byteCoverageSuffix = '') {
  const interval = coverage.measured_flow_coverage_interval;
  return `Flow coverage ${formatMeasurement(coverage.measured_flow_coverage)}` +
      (interval ? ` (${formatConfidenceInterval(interval)})` : '') +
      `, byte coverage ${formatMeasurement(coverage.byte_coverage)}${byteCoverageSuffix}` +
      `, at least ${formatCoverage(coverage.min_coverage)} on every path.`;
}

/** @param {SeriesPoint} period */
export function formatPeriodCoverage(period) {
  if (period.reported_epoch_count === 0) return NO_DATA_TEXT;
  const earlyCount = period.pre_deployment_epoch_count;
  const earlyText = ` The first ${formatCount(earlyCount)} of them precede the deployment.`;
  const missingCount = period.epoch_count - period.reported_epoch_count;
  const missingText =
      ` No report for ${formatCount(missingCount)} of ${formatCount(period.epoch_count)} epochs.`;
  return formatCoverageFigures(period) + (missingCount > 0 ? missingText : '') +
      (earlyCount > 0 ? earlyText : '');
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString('en-US');
}

/**
 * @param {number} value
 * @param {string} unit
 */
function formatQuantity(value, unit) {
  const exponent = Math.floor(Math.log10(Math.max(value, 1)) / 3);
  return `${Number((value / 1000 ** exponent).toFixed(2))} ${UNIT_PREFIXES[exponent]}${unit}`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  return formatQuantity(bytes, 'B');
}

/** @param {number|null} bitsPerSecond */
export function formatRate(bitsPerSecond) {
  return bitsPerSecond === null ? '–' : formatQuantity(bitsPerSecond, 'bit/s');
}

/** @param {number} timeUs */
export function formatTime(timeUs) {
  return new Date(timeUs / 1000).toISOString().replace('T', ' ').replace(/\..*/, ' UTC');
}

/** @param {TimeRange} range */
export function formatTimeRange(range) {
  return `${formatTime(range.start_us)} to ${formatTime(range.end_us)}`;
}

/** @param {number} durationUs */
export function formatDuration(durationUs) {
  return `${(durationUs / 1e6).toFixed(1)} s`;
}

/** @param {string} identifier Such as no_manifest. */
export function formatIdentifier(identifier) {
  return identifier.replaceAll('_', ' ');
}

/** @param {{router: string|null, reason: string}} gap */
export function formatCause({router, reason}) {
  return formatIdentifier(reason) + (router === null ? '' : ` at ${router}`);
}
