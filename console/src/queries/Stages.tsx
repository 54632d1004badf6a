// For each stage: when its workers finished, what their slots did, and why the last was last.

import type { StageCosts } from "../api/types";
import { duration, exact, percent } from "../format";

const NOT_WAITS = ["computing", "sending", "disk"];
const SMALLEST_SHARE = 0.005;

export function Stages({ stages }: { stages: StageCosts[] }) {
  if (!stages.some((stage) => stage.finishes)) return null;
  const columns = ["Workers", "Half", "90%", "Last", "Computing", "Sending", "Disk"];
  return (
    <section className="card" aria-label="Where the time went">
      <header>
        <h2>Where the time went</h2>
        <span className="muted grow">
          when the workers finished, and what their slots did until 90% had
        </span>
      </header>
      <table>
        <thead>
          <tr>
            <th>Stage</th>
            {columns.map((it) => (
              <th key={it} className="number">
                {it}
              </th>
            ))}
            <th>Waiting</th>
            <th>Why the last was last</th>
          </tr>
        </thead>
        <tbody>
          {stages.map((stage) => (
            <StageRow key={stage.id} stage={stage} />
          ))}
        </tbody>
      </table>
    </section>
  );
}

function StageRow({ stage: { id, title, finishes } }: { stage: StageCosts }) {
  if (!finishes) return null;
  const { workers, half, most, last, spent, last_worker } = finishes;
  const all = Object.values(spent).reduce((sum, seconds) => sum + seconds, 0) || 1;
  const waits = Object.entries(spent)
    .filter(([use, seconds]) => !NOT_WAITS.includes(use) && seconds / all >= SMALLEST_SHARE)
    .map(([use, seconds]) => `${use.replaceAll("_", " ")} ${percent(seconds / all)}`);
  const shares = NOT_WAITS.map((use) => percent((spent[use] ?? 0) / all));
  return (
    <tr>
      <td title={title}>s{id}</td>
      {[exact(workers), ...[half, most, last].map(duration), ...shares].map((cell, place) => (
        <td key={place} className="number">
          {cell}
        </td>
      ))}
      <td>{waits.join(", ")}</td>
      <td title={last_worker?.detail}>
        {last_worker && `${last_worker.name}: ${last_worker.cause.replaceAll("_", " ")}`}
      </td>
    </tr>
  );
}
