// The tab's one script. It goes on while other pages of the console are shown.
//
// Only the coordinator knows what was saved. Where its answer is missing, that is called unknown.

import { useSyncExternalStore } from "react";
import { Refusal, startScript } from "../api/client";
import type { Column, Fate, Problem, Row, ScriptEvent } from "../api/types";

const MOST_ROWS = 1000;
/** A long script has thousands of events a second, and each drawing lists all of its statements. */
const MILLISECONDS_A_DRAWING = 50;

const LOST: Problem = {
  message: "The coordinator's answer did not arrive, so the script's outcome is unknown.",
  hint: "Its changes may have been saved. Look for them before you run it again.",
  sqlstate: "08007",
};

export interface Statement {
  tag: string;
  /** Only one that makes changes has it. */
  fate?: Fate;
}

/** A script as far as it has come. Of several answers, the last is shown. */
export interface Script {
  running: boolean;
  cancelling: boolean;
  seconds: number;
  /** Those that are done. */
  statements: Statement[];
  query: number | null;
  columns?: Column[];
  rows: Row[];
  truncated: boolean;
  problem?: Problem;
}

const STARTED: Script = {
  running: true,
  cancelling: false,
  seconds: 0,
  statements: [],
  query: null,
  rows: [],
  truncated: false,
};

let latest: Script | undefined;
let running: { cancel: () => void; abandon: () => void } | undefined;
const watchers = new Set<() => void>();

function watch(watcher: () => void) {
  watchers.add(watcher);
  return () => watchers.delete(watcher);
}

let drawing: ReturnType<typeof setTimeout> | undefined;

function draw() {
  clearTimeout(drawing);
  drawing = undefined;
  for (const watcher of watchers) watcher();
}

function drawSoon() {
  drawing ??= setTimeout(draw, MILLISECONDS_A_DRAWING);
}

export const useScript = () => useSyncExternalStore(watch, () => latest);

export const isInDoubt = ({ problem }: Script) => problem?.sqlstate === LOST.sqlstate;

/** Asks the coordinator to stop it, and goes on waiting for its outcome. */
export const cancelScript = () => running?.cancel();

/** Closes its connection, which stops it too, and leaves its outcome unknown. */
export const abandonScript = () => running?.abandon();

/** Does nothing until the last script has ended. */
export async function runScript(sql: string): Promise<Problem | undefined> {
  if (running) return;
  const [connection, began] = [new AbortController(), performance.now()];
  const { signal } = connection;
  const abandon = () => connection.abort();
  let script = STARTED;
  const update = (change: Partial<Script>, show = draw) => {
    script = { ...script, ...change, seconds: (performance.now() - began) / 1000 };
    latest = script;
    show();
  };
  const cancelled = new Promise<void>((cancel) => {
    running = { cancel, abandon };
  }).then(() => update({ cancelling: true }));
  window.addEventListener("beforeunload", (leaving) => leaving.preventDefault(), { signal });
  update({});
  try {
    const { events, cancel } = await startScript(sql, MOST_ROWS, signal);
    cancelled.then(cancel).catch(abandon);
    for await (const event of events) update(changeBy(event, script), drawSoon);
  } catch (error) {
    update({ problem: isVerdict(error) ? error.problem : LOST });
  }
  abandon();
  running = undefined;
  update({ running: false });
  return script.problem;
}

/** A proxy's error says nothing of what the coordinator did, unless it refuses the request. */
const isVerdict = (error: unknown): error is Refusal =>
  error instanceof Refusal && (!!error.problem.sqlstate || (error.status ?? 500) < 500);

function changeBy(event: ScriptEvent, { statements, rows, truncated }: Script): Partial<Script> {
  switch (event.event) {
    case "columns":
      return { columns: event.columns, query: event.query, rows: [], truncated: false };
    case "rows":
      return { rows: [...rows, ...event.rows] };
    case "done": {
      const done: Statement = { tag: event.tag, fate: event.changes ? "unknown" : undefined };
      return { statements: [...statements, done], truncated: truncated || event.truncated };
    }
    case "settled": {
      const [places, fate] = [new Set(event.statements), event.fate];
      return { statements: statements.map((it, at) => (places.has(at) ? { ...it, fate } : it)) };
    }
    default:
      return {};
  }
}
