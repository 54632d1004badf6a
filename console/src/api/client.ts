// Every request that the console makes.

import type { Column, Problem, Row, ScriptEvent } from "./types";

export class Refusal extends Error {
  constructor(
    readonly problem: Problem,
    readonly status?: number,
  ) {
    super(problem.message);
  }
}

export const problemOf = (error: unknown): Problem =>
  error instanceof Refusal ? error.problem : { message: "The coordinator cannot be reached." };

async function request(path: string, init?: RequestInit): Promise<Response> {
  const response = await fetch(`/api/${path}`, init);
  if (!response.ok) {
    const unexplained = () => ({ message: `The coordinator answered ${response.status}.` });
    throw new Refusal(await response.json().catch(unexplained), response.status);
  }
  return response;
}

/** A paused coordinator accepts connections, and only a time limit shows that it is away. */
const LONGEST_READ_MS = 8000;

export const get = async <T>(path: string): Promise<T> =>
  (await request(path, { signal: AbortSignal.timeout(LONGEST_READ_MS) })).json();

export const post = (path: string, body: object = {}, signal?: AbortSignal) =>
  request(path, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
    signal,
  });

/** Runs statements in a session of their own. An answer that breaks off is an error. */
export async function* runScript(sql: string, limit: number, signal?: AbortSignal) {
  const response = await post("sql", { sql, limit }, signal);
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let read = await reader?.read(); read?.value !== undefined; read = await reader?.read()) {
    const lines = (rest + read.value).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines) {
      const event: ScriptEvent = JSON.parse(line);
      if (event.event === "error") throw new Refusal(event.problem);
      if (event.event === "end") return;
      yield event;
    }
  }
  throw new Refusal({ message: "The answer broke off before its end." });
}

/** The rows of a query on the system tables, as objects. */
export async function select<T>(sql: string): Promise<T[]> {
  let columns: Column[] = [];
  const rows: Row[] = [];
  for await (const event of runScript(sql, 100_000)) {
    if (event.event === "columns") columns = event.columns;
    if (event.event === "rows") rows.push(...event.rows);
  }
  const field = (row: Row) => (column: Column, place: number) => {
    const text = row[place] ?? null;
    return [column.name, column.numeric && text !== null ? Number(text) : text];
  };
  return rows.map((row) => Object.fromEntries(columns.map(field(row))));
}
