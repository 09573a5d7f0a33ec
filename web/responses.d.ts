// The fields of API responses that the page reads. See docs/api.md.

type Interval = [number, number];
type FieldValue = string|number|string[]|null;

interface TimeRange {
  start_us: number;
  end_us: number;
}

interface EpochRange extends TimeRange {
  first_epoch: number;
  epoch_count: number;
}

interface Coverage {
  measured_flow_coverage: number|null;
  measured_flow_coverage_interval?: Interval|null;
  byte_coverage: number|null;
  min_coverage: number;
  expected_coverage: number;
}

interface Gap {
  router: string|null;
  next_router?: string;
  reason: string;
  expected_loss: number;
  path_count: number;
  refused_flow_count: number;
  packet_count: number;
}

interface FloodPrefix {
  prefix: string;
  side: string;
  retained_share: number;
  refused_flow_count: number;
  refused_byte_count: number;
  router_count: number;
}

interface Floods {
  flood_prefix_count?: number;
  flood_prefixes?: FloodPrefix[];
}

interface Totals extends TimeRange, Coverage, Floods {
  without_floods?: {min_coverage: number, min_listed_coverage: number};
  is_final: boolean;
  record_count: number;
  peak_utilization: number;
  min_listed_coverage: number;
}

interface SeriesPoint extends Totals {
  first_epoch: number;
  epoch_count: number;
  reported_epoch_count: number;
  pre_deployment_epoch_count: number;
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
  group_size: number;
  worst_pair?: number[][];
  min_coverage: (number|null)[][];
  min_listed_coverage: (number|null)[][];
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
  last_feed_update_us: number|null;
  routers_without_requested_key: string[];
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
  oldest_us: number|null;
}

interface RevisionStatus {
  next_certificate_expiry: {node: string, time_us: number}|null;
  nodes_behind: {node: string}[];
  nodes_ahead: {node: string}[];
}

interface SampleStatement extends EpochRange {
  packets: 'entering'|'leaving';
  router_count: number;
  observed_share: number;
  unseen_port_count: number;
  gap_count: number;
  gaps: {router: string, missing_us: number}[];
}

interface SearchResult {
  summary: {
    coverage: Period,
    sample?: SampleStatement,  // If it is present, `coverage` is not.
    row_count?: number,
    matching_floods?: Floods,
    route_tables?: {epochs_without_table: number},
  };
  rows: Record<string, FieldValue>[];
}

interface Demand {
  source: string;
  target: string;
  flows: number;
  sample_count: number;
}

interface LinkLoad {
  source: string;
  target: string;
  bytes: number;
  mean_bps: number|null;
  peak_bps: number;
  incomplete_epoch_count: number;
}

interface Usage extends Coverage {
  customer: string;
  basis: string;
  inbound_bytes: number;
  outbound_bytes: number;
  missing_epoch_count: number;
  unmeasured_epoch_count: number;
  partial_byte_coverage: number|null;
  flood_retained_share?: number|null;
}

interface Bill extends Usage {
  inbound_p95_bps: number;
  outbound_p95_bps: number;
  billable_bps: number;
  sum_p95_bps: number;
  unproven_bytes: number;
  is_closed: boolean;
}

interface Statement {
  period: EpochRange;
  bills: Bill[];
}

interface BillingInterval extends Usage {
  start: string;
  is_partial: boolean;
  inbound_bps: number;
  outbound_bps: number;
}

interface TopRates {
  packets_per_second: number;
  bits_per_second: number;
  flows_per_second: number;
}

interface TopAddress extends TopRates {
  address: string;
  protocol: number|null;
  src_port: number|null;
  dst_port: number|null;
  ingress_router_count: number;
  ingress: {router: string, port: string|null, packets_per_second: number}[];
}

interface TopList {
  addresses: TopAddress[];
}

interface Top extends TimeRange {
  router_count: number;
  missing_routers: string[];
  late_routers: string[];
  dropping_routers: string[];
  total: TopRates;
  destinations: TopList;
  sources: TopList;
}

/** It has the key columns of its kind. Those of the remainder are `*`. */
interface TotalsRow {
  start: string;
  source?: string;
  target?: string;
  router?: string;
  port?: string;
  direction?: string;
  protocol?: number|string;
  src_port?: number|string;
  dst_port?: number|string;
  src_prefix?: string;
  dst_prefix?: string;
  bytes: number;
  mean_bps: number|null;
  p95_bps: number|null;
  peak_bps: number|null;
  peak_start: string|null;
  epoch_count: number;
  incomplete_epoch_count: number;
  is_estimate?: boolean;
  min_coverage?: number;
}

interface Responses {
  'top': Top;
  'coverage': Period;
  'report': EpochReport;
  'report/pairs': PairMatrix;
  'report/routers': {routers: RouterTable[]};
  'status': {
    time_us: number,
    collector: number,
    deployment: RevisionStatus,
    controller: Controller|null,
    replicas: Replica[],
    clock_errors: {node: string}[]
  };
  'replica': Replica;
  'flows': SearchResult;
  'records': SearchResult;
  'matrix': Demand[];
  'links': LinkLoad[];
  'totals': TotalsRow[];
  'billing': Bill[]|BillingInterval[];
  'billing/periods': EpochRange[];
}
