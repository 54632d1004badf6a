// What a script gave. While it has no rows to show, its plan is shown at work.

import { memo, useState } from "react";
import { Link } from "wouter";
import { useQueryDetail } from "../api/hooks";
import type { Column, Row } from "../api/types";
import { duration, plural } from "../format";
import { Choice } from "../parts/Controls";
import { ProblemNote, Warnings } from "../parts/Notes";
import { Plans } from "../plan/Plans";
import { Cause, Progress, Waiting } from "../queries/Status";
import { Statements, tally } from "./Statements";
import { isInDoubt, type Script } from "./script";

export function Answer({ script }: { script: Script }) {
  const { data: detail } = useQueryDetail(script.query);
  const [chosen, setChosen] = useState<"rows" | "plan">("rows");
  const waiting = script.running && script.rows.length === 0;
  const tab = detail && (waiting || chosen === "plan") ? "plan" : "rows";
  const pivots = (detail?.query.plan_version ?? 1) - 1;
  return (
    <>
      <div className="heading">
        <strong role="status">{summary(script)}</strong>
        <div className="about grow">
          {pivots > 0 && <span className="tag pivot">{plural(pivots, "pivot")}</span>}
          {detail && <Progress query={detail.query} />}
          {detail && <Waiting query={detail.query} />}
          {detail && <Cause query={detail.query} />}
        </div>
        {detail && (
          <>
            <Link href={`/queries/${script.query}`} target={script.running ? "_blank" : undefined}>
              Query {script.query}
            </Link>
            <Choice
              label="Show"
              options={[
                ["rows", "Rows"],
                ["plan", "Plan"],
              ]}
              value={tab}
              onChange={setChosen}
            />
          </>
        )}
      </div>
      {script.problem && <ProblemNote problem={script.problem} />}
      {detail && <Warnings warnings={detail.warnings} />}
      <Statements script={script} />
      {tab === "plan" && detail && <Plans key={script.query} detail={detail} />}
      {tab === "rows" && script.columns && !script.problem && (
        <Grid columns={script.columns} rows={script.rows} />
      )}
    </>
  );
}

function summary(script: Script): string {
  if (script.running) return script.cancelling ? "Cancelling…" : "Running…";
  return [ending(script), tally(script.statements)].filter(Boolean).join(". ");
}

function ending(script: Script): string {
  const { problem, columns, rows, truncated, statements } = script;
  const time = duration(script.seconds);
  if (problem) return `${isInDoubt(script) ? "Outcome unknown" : "Stopped"} after ${time}`;
  if (truncated) return `The first ${plural(rows.length, "row")}, in ${time}. There are more`;
  const tags = statements.map(({ tag }) => tag).join(", ");
  return `${columns ? plural(rows.length, "row") : tags || "Nothing"} in ${time}`;
}

// biome-ignore-start lint/suspicious/noArrayIndexKey: rows and columns are known by their places
const Grid = memo(({ columns, rows }: { columns: Column[]; rows: Row[] }) => {
  const align = (place: number) => (columns[place]?.numeric ? "number" : undefined);
  return (
    <div className="card grid">
      <table aria-label="Rows">
        <thead>
          <tr>
            {columns.map((column, place) => (
              <th key={place} className={align(place)} title={column.type}>
                {column.name}
              </th>
            ))}
            <th className="rest" />
          </tr>
        </thead>
        <tbody>
          {rows.map((row, number) => (
            <tr key={number}>
              {row.map((value, place) => (
                <td key={place} className={align(place)}>
                  <div>{value ?? <i className="muted">null</i>}</div>
                </td>
              ))}
              <td />
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
});
// biome-ignore-end lint/suspicious/noArrayIndexKey: as above
