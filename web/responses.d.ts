// The fields of API responses that the page reads. See docs/api.md.

type Interval = [number, number];

interface Gap {
  router: string|null;
  reason: string;
  expected_loss: number;
  path_count: number;
  refused_flow_count: number;
}

interface Totals {
  start_us: number;
  end_us: number;
  is_final: boolean;
  record_count: number;
  peak_utilization: number;
  min_coverage: number;
  expected_coverage: number;
}

interface SeriesPoint extends Totals {
  first_epoch: number;
  epoch_count: number;
  reported_epoch_count: number;
  worst_epoch: number|null;
}

interface Period extends SeriesPoint {
  gap_count: number;
  gaps: Gap[];
  series: SeriesPoint[];
}

interface Holding {
  begin_us: number;
  end_us: number;
  retained_share: number;
  ranges: Interval[];
}

interface Hop {
  router: string;
  assigned_ranges: Interval[];
  holdings: Holding[];
  gap_reasons: string[];
}

interface Path {
  routers: string[];
  coverage: number;
  uncovered_ranges: Interval[];
  routed_intervals_us: Interval[];
  losses: {router: string|null, reason: string, share: number}[];
  hops: Hop[];
}

interface EpochReport extends Totals {
  epoch: number;
  revision: string;
  incomplete_history_reason: string|null;
  manifest_count: number;
  router_count: number;
  path_count: number;
  full_path_count: number;
  gaps: Gap[];
  paths?: Path[];
}

interface PairMatrix {
  routers: string[];
  min_coverage: (number|null)[][];
}

interface RouterTable {
  router: string;
  has_manifest: boolean;
  record_count: number;
  record_budget: number;
  retained_share: number;
}

interface RouterStatus {
  router: string;
  state: string;
  acknowledged_version: number;
  record_budget: number;
  needed_budget: number;
}

interface Controller {
  leader_index: number;
  is_current: boolean;
  received_us: number;
  versions: {version: number, cause: string, commit_us: number}[];
  routers: RouterStatus[];
}

interface Replica {
  collector: number;
  shard: number;
  address: string;
  state: string;
  error: string|null;
  stored_bytes?: number;
}

interface SearchResult {
  summary: {coverage: Period};
  rows: Record<string, string|number|string[]|null>[];
}

interface Responses {
  'coverage': Period;
  'report': EpochReport;
  'report/pairs': PairMatrix;
  'report/routers': {routers: RouterTable[]};
  'status': {controller: Controller|null, replicas: Replica[]};
  'flows': SearchResult;
}
