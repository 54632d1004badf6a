import { useLocation } from "wouter";
import { problemOf } from "../api/client";
import { useQueryDetail } from "../api/hooks";
import type { Query } from "../api/types";
import { addToDraft } from "../editor/draft";
import { bytes, duration, exact, moment } from "../format";
import { Figures } from "../parts/Controls";
import { ProblemNote, Warnings } from "../parts/Notes";
import { SqlText } from "../parts/SqlText";
import { Plans } from "../plan/Plans";
import { Costs } from "./Costs";
import { CancelButton, Cause, Progress, State, Waiting } from "./Status";
import { Timeline } from "./Timeline";

export function QueryPage({ id }: { id: number }) {
  const { data: detail, error } = useQueryDetail(id);
  if (!detail) return <main>{error && <ProblemNote problem={problemOf(error)} />}</main>;
  const { query, picture: profile, pivots } = detail;
  return (
    <main>
      <Heading query={query} />
      <Cause query={query} />
      {error && <ProblemNote problem={problemOf(error)} />}
      {query.error && (
        <ProblemNote problem={{ message: query.error, sqlstate: query.sqlstate ?? undefined }} />
      )}
      <Warnings warnings={detail.warnings} />
      <div className="summary">
        <pre className="card">
          <SqlText sql={query.sql} />
        </pre>
        <Figures
          figures={{
            Time: duration(query.seconds),
            Rows: exact(query.rows_streamed),
            ...(query.concealed
              ? { Plan: "hidden by a view" }
              : {
                  Queued: duration(query.queued_seconds),
                  Processor: duration(query.cpu_seconds),
                  Memory: bytes(query.memory_peak_bytes),
                  Scanned: bytes(query.bytes_scanned),
                  Retries: exact(query.attempts_retried),
                  Shuffled: bytes(query.bytes_shuffled),
                  Broadcast: bytes(query.bytes_broadcast),
                  Spilled: bytes(query.bytes_spilled),
                }),
          }}
        />
      </div>
      {!query.concealed && <Plans detail={detail} />}
      {profile && <Timeline profile={profile} pivots={pivots} submittedAt={query.submitted_at} />}
      {profile?.breakdown && <Costs breakdown={profile.breakdown} />}
    </main>
  );
}

function Heading({ query }: { query: Query }) {
  const [, navigate] = useLocation();
  const edit = () => {
    addToDraft(query.sql);
    navigate("/editor");
  };
  return (
    <div className="heading">
      <h1>Query {query.id}</h1>
      <State query={query} />
      <div className="about grow">
        {[query.user, query.application, query.coordinator, moment(query.submitted_at)]
          .filter(Boolean)
          .join(" · ")}
        <Progress query={query} />
        <Waiting query={query} />
      </div>
      <button type="button" onClick={edit}>
        Open in the editor
      </button>
      <CancelButton query={query} />
    </div>
  );
}
