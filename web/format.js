export const COVERAGE_CLASSES = [
  {minimum: 1, name: 'full', label: '100%'},
  {minimum: 0.99, name: 'high', label: '≥ 99%'},
  {minimum: 0.9, name: 'medium', label: '≥ 90%'},
  {minimum: 0.5, name: 'low', label: '≥ 50%'},
  {minimum: 0, name: 'critical', label: '< 50%'},
];

const STEPS_PER_PERCENT = 1000;
const ROUNDING_TOLERANCE = 1e-7;  // In steps; less than one hash.
const BYTE_UNITS = ['B', 'kB', 'MB', 'GB', 'TB', 'PB', 'EB'];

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

/** @param {Totals} totals */
export function formatTotals(totals) {
  const minimum = formatCoverage(totals.min_coverage);
  return `at least ${minimum} on every path, ${formatCoverage(totals.expected_coverage)} expected`;
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString('en-US');
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const unitIndex = Math.floor(Math.log10(Math.max(bytes, 1)) / 3);
  return `${(bytes / 1000 ** unitIndex).toFixed(unitIndex > 0 ? 1 : 0)} ${BYTE_UNITS[unitIndex]}`;
}

/** @param {number} timeUs */
export function formatTime(timeUs) {
  return new Date(timeUs / 1000).toISOString().replace('T', ' ').replace(/\..*/, ' UTC');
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
