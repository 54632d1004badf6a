// What the coordinator sends. Moments are milliseconds since 1970, by the coordinator's clock.
// A profile is described in crates/protocol/src/profile.rs.

export interface Overview {
  /** Differs between any two users, even of the same name. */
  account: string;
  user: string;
  admin: boolean;
  /** No user has been created, so there is nobody to log in as. */
  open: boolean;
  version: string;
  workers_active: number;
  /** How many are in each state that needs an operator. */
  workers_in_trouble: Record<string, number>;
  /** The names of those that went without a drain, and are neither back nor retired. */
  workers_lost: string[];
}

export type QueryState = "queued" | "running" | "parked" | "finished" | "failed" | "cancelled";

export interface Query {
  id: number;
  user: string;
  application: string;
  coordinator: string;
  sql: string;
  state: QueryState;
  waiting_for: string | null;
  submitted_at: number;
  seconds: number;
  progress: Progress | null;
  forecast: Forecast | null;
  plan_version: number;
  rows_streamed: number;
  /** It reads a view that hides rows from this visitor, so its plan and counts are withheld. */
  concealed: boolean;
  bytes_shuffled: number;
  bytes_broadcast: number;
  bytes_spilled: number;
  attempts_retried: number;
  cpu_seconds: number;
  queued_seconds: number;
  bytes_scanned: number;
  memory_peak_bytes: number;
  error: string | null;
  sqlstate: string | null;
}

export interface Forecast {
  /** From 0 to 1, by the work of the whole plan. */
  progress: number;
  seconds_left: number | null;
  reason: string | null;
}

export interface QueryDetail {
  query: Query;
  pivots: Pivot[];
  warnings: string[];
  picture: Profile | null;
}

export interface Pivot {
  occurred_at: number;
  version: number;
  kind: string;
  join: number | null;
  reason: string;
  estimated_rows: number | null;
  observed_rows: number;
  slices_kept: number;
  slices_remaining: number;
  rows_streamed: number;
}

export interface Progress {
  slices_done: number;
  slices_known: number;
}

export interface Profile {
  began_at: number;
  progress: Progress;
  plans: PlanGraph[];
  timeline: Timeline;
  /** A profile that an earlier version saved has none. */
  breakdown?: Breakdown;
}

export interface Breakdown {
  stages: StageCosts[];
  steps: StepCosts[];
  /** The slowest first. */
  workers: WorkerCosts[];
  discards: Discards[];
}

export interface StageCosts {
  id: number;
  title: string;
  hot_keys: string[];
  /** Missing in a profile that an earlier version stored. */
  finishes?: Finishes | null;
}

export interface Finishes {
  workers: number;
  half: number;
  most: number;
  last: number;
  /** Seconds of slot time, by their use. */
  spent: Record<string, number>;
  last_worker: { name: string; cause: string; detail: string } | null;
}

export interface StepCosts {
  stage: number | null;
  title: string;
  seconds: number;
  cpu_seconds: number;
  rows: number | null;
  bytes: number | null;
  memory_peak: number;
  spilled: number;
}

export interface WorkerCosts {
  name: string;
  attempts: number;
  attempt_seconds: number;
  expected_seconds: number;
  cpu_seconds: number;
  idle_seconds: number;
  bytes_sent: number;
  peers: number;
}

export interface Discards {
  reason: string;
  attempts: number;
  outputs: number;
  cpu_seconds: number;
}

export interface PlanGraph {
  first_version: number;
  version: number;
  nodes: PlanNode[];
}

export interface PlanNode {
  id: string;
  kind: "scan" | "join" | "union" | "operator";
  title: string;
  detail: string;
  inputs: string[];
  join: number | null;
  strategy: "Broadcast" | "Shuffle" | null;
  runtime_filter: string | null;
  estimated_rows: number | null;
  rows: number | null;
  rows_kept: number;
  narrowed: boolean;
  rows_unfiltered: number | null;
  state: "unstarted" | "running" | "stopped" | "done";
  progress: Progress;
}

export interface Timeline {
  seconds: number;
  stages: StageSpan[];
  attempts: AttemptSpan[];
  attempts_in_all: number;
  faults: Fault[];
  faults_in_all: number;
}

export interface StageSpan {
  id: number;
  version: number;
  title: string;
  launched: number;
  ended: number;
  progress: Progress;
  attempts: number;
}

export interface AttemptSpan {
  stage: number;
  slice: number;
  worker: string;
  began: number;
  ended: number;
  outcome: "running" | "committed" | "dismissed" | "failed";
}

export interface Fault {
  at: number;
  worker: string | null;
  what: string;
}

export interface Problem {
  message: string;
  sqlstate?: string;
  detail?: string | null;
  hint?: string | null;
  /** The character of the SQL that it is about, counted from 1. */
  position?: number | null;
}

export interface Column {
  name: string;
  type: string;
  numeric: boolean;
}

export type Row = (string | null)[];

export type Fate = "saved" | "rolled back" | "unknown";

/** One line of the answer to a script. Each statement ends with `done`, or the script with `error`. */
export type ScriptEvent =
  | { event: "columns"; columns: Column[]; query: number | null }
  | { event: "rows"; rows: Row[] }
  | { event: "done"; tag: string; truncated: boolean; changes: boolean }
  /** What has become of the changes of these statements, which are counted from 0. */
  | { event: "settled"; statements: number[]; fate: Fate }
  | { event: "error"; problem: Problem }
  | { event: "end" };
