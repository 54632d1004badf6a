import { memo, useDeferredValue, useState } from "react";
import { Link, useSearchParams } from "wouter";
import { problemOf } from "../api/client";
import { isActive, useQueryList, useUnlistedQuery } from "../api/hooks";
import type { Query } from "../api/types";
import { bytes, count, duration, exact, moment, plural } from "../format";
import { Choice, Search } from "../parts/Controls";
import { Empty, ProblemNote } from "../parts/Notes";
import { SqlText } from "../parts/SqlText";
import { CancelButton, Cause, Progress, State, Waiting } from "./Status";

const SHOWN: [string, string][] = [
  ["all", "All"],
  ["active", "Active"],
  ["pivoted", "Pivoted"],
  ["failed", "Failed"],
];

const LEADING_COMMENTS = /^(\s*--.*\n)+/;

export function QueriesPage() {
  const [parameters, setParameters] = useSearchParams();
  const show = parameters.get("show") ?? "all";
  const search = parameters.get("search") ?? "";
  const change = (to: object) => setParameters({ show, search, ...to }, { replace: true });
  const { data: list, error } = useQueryList(show, useDeferredValue(search));
  const queries = list?.queries;
  const inState = (state: string) => queries?.filter((it) => it.state === state).length ?? 0;
  return (
    <main>
      <div className="heading">
        <h1>Queries</h1>
        <span className="muted grow">
          {queries?.some(isActive) &&
            `${exact(inState("running"))} running, ${exact(inState("queued"))} queued`}
        </span>
        <Search
          what="Search SQL, user, application or id"
          value={search}
          onChange={(search) => change({ search })}
        />
        <Choice label="Show" options={SHOWN} value={show} onChange={(show) => change({ show })} />
      </div>
      {error && <ProblemNote problem={problemOf(error)} />}
      {queries && (
        <div className="card">
          {queries.length > 0 ? (
            <QueryTable key={list?.choice} queries={queries} />
          ) : show === "all" && !search ? (
            <Empty title="No queries yet">
              Run one in the <Link href="/editor">editor</Link>, or from any PostgreSQL client.
            </Empty>
          ) : (
            <Empty title="No recent query matches">
              The whole history is in <code>system.queries</code>.
            </Empty>
          )}
        </div>
      )}
    </main>
  );
}

/** Rows keep their places while the pointer is among them, so that no click meets another query. */
function QueryTable({ queries }: { queries: Query[] }) {
  const [held, setHeld] = useState<Query[]>();
  const latest = new Map(queries.map((query) => [query.id, query]));
  const newer = held && queries.some((query) => held.every(({ id }) => id !== query.id));
  return (
    <table
      className="queries"
      onPointerOver={() => setHeld(held ?? queries)}
      onPointerLeave={() => setHeld(undefined)}
    >
      <thead>
        <tr>
          <th>State</th>
          <th>
            Query{" "}
            {newer && <span className="waiting">Newer ones wait until the pointer leaves.</span>}
          </th>
          <th>Submitted</th>
          <th className="number">Time</th>
          <th className="number">Rows</th>
          <th className="number">Moved</th>
          <th />
        </tr>
      </thead>
      <tbody>
        {(held ?? queries).map((query) => (
          <CurrentRow key={query.id} held={query} listed={latest.get(query.id)} />
        ))}
      </tbody>
    </table>
  );
}

/** A query that ends may leave the list while its row is held in place. */
function CurrentRow({ held, listed }: { held: Query; listed?: Query }) {
  const { data: unlisted } = useUnlistedQuery(held.id, !listed && isActive(held));
  return <QueryRow query={listed ?? unlisted ?? held} />;
}

const QueryRow = memo(({ query }: { query: Query }) => (
  <tr>
    <td>
      <State query={query} />
    </td>
    <td>
      <Link href={`/queries/${query.id}`} className="line">
        <SqlText sql={query.sql.replace(LEADING_COMMENTS, "") || query.sql} />
      </Link>
      <div className="about">
        <span>{[`q${query.id}`, query.user, query.application].filter(Boolean).join(" · ")}</span>
        {query.plan_version > 1 && (
          <span className="tag pivot">{plural(query.plan_version - 1, "pivot")}</span>
        )}
        {query.attempts_retried > 0 && query.state !== "failed" && (
          <span className="tag warn">{plural(query.attempts_retried, "retry", "retries")}</span>
        )}
        {query.bytes_spilled > 0 && (
          <span className="tag warn">spilled {bytes(query.bytes_spilled)}</span>
        )}
        <Progress query={query} />
        <Waiting query={query} />
        <Cause query={query} />
        {query.state === "failed" && <span className="line error">{query.error}</span>}
      </div>
    </td>
    <td className="muted">{moment(query.submitted_at)}</td>
    <td className="number">{duration(query.seconds)}</td>
    <td className="number">{count(query.rows_streamed)}</td>
    <td className="number muted">
      {query.concealed ? "" : bytes(query.bytes_shuffled + query.bytes_broadcast)}
    </td>
    <td className="number">
      <CancelButton query={query} />
    </td>
  </tr>
));
