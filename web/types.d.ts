// Types that several modules share.

type Content = Node|string;
type TextRecord = Record<string, string>;

interface RatePoint extends TimeRange {
  /** Bits per second, by series. */
  rates: number[];
  note?: string;
}

interface HeatMap {
  routers: string[];
  /** The consecutive routers that share a row or column. The default is 1. */
  groupSize?: number;
  /** The indexes of the ingress and egress router that a cell describes and selects. */
  getPair?: (row: number, column: number) => number[];
  /** Each name is also a CSS variable with a color of the form #rrggbb. */
  colorClasses: {name: string, label: string}[];
  getColorClass: (row: number, column: number) => string;
  describeCell: (row: number, column: number) => string;
}

interface SearchRequest {
  route: 'flows'|'records';
  parameters: TextRecord;
  body?: Blob;
}
