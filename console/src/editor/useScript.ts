import { useEffect, useRef, useState } from "react";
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

/** Runs one script at a time: `run` does nothing until the last has ended. Leaving the page cancels it. */
export function useScript() {
  const [script, setScript] = useState<Script>();
  const current = useRef<AbortController>(undefined);
  const cancel = () => current.current?.abort();
  useEffect(() => () => current.current?.abort(), []);

  async function run(sql: string): Promise<Problem | undefined> {
    if (current.current) return;
    const [control, began] = [new AbortController(), performance.now()];
    current.current = control;
    let state = STARTED;
    const update = (change: Partial<Script>) => {
      state = { ...state, ...change, seconds: (performance.now() - began) / 1000 };
      setScript(state);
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
    current.current = undefined;
    update({ running: false });
    cache.invalidateQueries();
    return state.problem;
  }
  return { script, run, cancel };
}
