import { useSyncExternalStore } from "react";
import { problemOf, runScript } from "../api/client";
import { cache } from "../api/hooks";
import type { Column, Problem, Row } from "../api/types";

const MOST_ROWS = 1000;

/** A script as far as it has come. Of several answers, the last is shown. */
export interface Script {
  running: boolean;
  seconds: number;
  /** The tags of the statements that are done. */
  tags: string[];
  query: number | null;
  columns?: Column[];
  rows: Row[];
  truncated: boolean;
  problem?: Problem;
}

const STARTED: Script = {
  running: true,
  seconds: 0,
  tags: [],
  query: null,
  rows: [],
  truncated: false,
};

// The script belongs to the tab, so it goes on and keeps its rows while other pages are shown.
let script: Script | undefined;
let current: AbortController | undefined;
const watchers = new Set<() => void>();

function watch(watcher: () => void) {
  watchers.add(watcher);
  return () => watchers.delete(watcher);
}

export const useScript = () => useSyncExternalStore(watch, () => script);

export const cancel = () => current?.abort();

/** Runs one script at a time: it does nothing until the last has ended. */
export async function run(sql: string): Promise<Problem | undefined> {
  if (current) return;
  const [control, began] = [new AbortController(), performance.now()];
  current = control;
  let state = STARTED;
  const update = (change: Partial<Script>) => {
    state = { ...state, ...change, seconds: (performance.now() - began) / 1000 };
    script = state;
    for (const watcher of watchers) watcher();
  };
  update({});
  try {
    for await (const it of runScript(sql, MOST_ROWS, control.signal)) {
      if (it.event === "columns")
        update({ columns: it.columns, query: it.query, rows: [], truncated: false });
      else if (it.event === "rows") update({ rows: [...state.rows, ...it.rows] });
      else update({ tags: [...state.tags, it.tag], truncated: state.truncated || it.truncated });
    }
  } catch (error) {
    update({ problem: control.signal.aborted ? { message: "Cancelled." } : problemOf(error) });
  }
  current = undefined;
  update({ running: false });
  cache.invalidateQueries();
  return state.problem;
}
