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

export function problemOf(error: unknown): Problem {
  if (error instanceof Refusal) return error.problem;
  const late = error instanceof DOMException && error.name === "TimeoutError";
  return { message: `The coordinator ${late ? "does not answer" : "cannot be reached"}.` };
}

/** How long a request waits for its answer, unless it runs a statement that a user asked for. */
const TIMEOUT_MS = 30_000;

export const timeout = (ms = TIMEOUT_MS) => AbortSignal.timeout(ms);

async function request(path: string, init?: RequestInit): Promise<Response> {
  const response = await fetch(`/api/${path}`, init);
  if (!response.ok) {
    const unexplained = () => ({ message: `The coordinator answered ${response.status}.` });
    throw new Refusal(await response.json().catch(unexplained), response.status);
  }
  return response;
}

export const get = async <T>(path: string, signal = timeout()): Promise<T> =>
  (await request(path, { signal })).json();

export const post = (path: string, body: object = {}, signal: AbortSignal | null = timeout()) =>
  request(path, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
    signal,
  });

/** Runs statements in a session of their own. After a `cancel`, the events still tell the outcome. */
export async function startScript(sql: string, limit: number, signal: AbortSignal | null) {
  const response = await post("sql", { sql, limit }, signal);
  const key = JSON.parse(response.headers.get("pivotwell-cancel-key") ?? "[]");
  return { events: eventsOf(response), cancel: () => post("sql/cancel", key) };
}

/** An answer that breaks off is an error. */
async function* eventsOf(response: Response) {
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
export async function select<T>(sql: string, signal: AbortSignal | null): Promise<T[]> {
  let columns: Column[] = [];
  const rows: Row[] = [];
  for await (const event of (await startScript(sql, 100_000, signal)).events) {
    if (event.event === "columns") columns = event.columns;
    if (event.event === "rows") rows.push(...event.rows);
  }
  const field = (row: Row) => (column: Column, place: number) => {
    const text = row[place] ?? null;
    return [column.name, column.numeric && text !== null ? Number(text) : text];
  };
  return rows.map((row) => Object.fromEntries(columns.map(field(row))));
}
