// Where a query's time went: its steps, its hot keys, its slowest workers, and discarded work.

import type { Breakdown, Discards, StepCosts, WorkerCosts } from "../api/types";
import { bytes, count, duration, exact, percent, plural } from "../format";
import { Meter } from "../parts/Controls";
import { Stages } from "./Stages";

const MOST_STEPS = 20;
const MOST_WORKERS = 5;

export function Costs({ breakdown }: { breakdown: Breakdown }) {
  const { stages, steps, workers, discards } = breakdown;
  if (steps.length === 0) return null;
  const all = steps.reduce((sum, step) => sum + step.seconds, 0);
  const slowest = steps.toSorted((a, b) => b.seconds - a.seconds).slice(0, MOST_STEPS);
  const hotKeys = stages.flatMap(({ id, title, hot_keys }) =>
    hot_keys.map((key) => `${key} in stage s${id}, ${title}`),
  );
  return (
    <>
      <section className="card" aria-label="Steps">
        <header>
          <h2>Slowest steps</h2>
          <span className="muted grow">
            {slowest.length} of {exact(steps.length)}, with times summed over all attempts
          </span>
        </header>
        <table>
          <thead>
            <tr>
              <th>Step</th>
              <th>Stage</th>
              <th colSpan={2}>Share</th>
              <Numbers
                as="th"
                cells={["Time", "Processor", "Rows", "Bytes", "Memory", "Spilled"]}
              />
            </tr>
          </thead>
          <tbody>
            {slowest.map((step, place) => (
              <StepRow key={place} step={step} share={step.seconds / all} />
            ))}
          </tbody>
        </table>
        {hotKeys.length > 0 && (
          <ol className="faults" aria-label="Hot keys">
            {hotKeys.map((key, place) => (
              <li key={place}>
                <span className="tag warn">hot key</span> {key}
              </li>
            ))}
          </ol>
        )}
      </section>
      <Stages stages={stages} />
      <Workers workers={workers} />
      {discards.length > 0 && <Discarded discards={discards} />}
    </>
  );
}

function Numbers({ as: Cell = "td", cells }: { as?: "td" | "th"; cells: string[] }) {
  return cells.map((cell, place) => (
    <Cell key={place} className="number">
      {cell}
    </Cell>
  ));
}

const size = (value: number | null) => (value ? bytes(value) : "");

function StepRow({ step, share }: { step: StepCosts; share: number }) {
  const times = [step.seconds, step.cpu_seconds].map(duration);
  const sizes = [step.bytes, step.memory_peak, step.spilled].map(size);
  return (
    <tr>
      <td className="step" title={step.title}>
        {step.title}
      </td>
      <td className="muted">{step.stage !== null && `s${step.stage}`}</td>
      <td className="number">{percent(share)}</td>
      <td className="share">
        <Meter share={share} />
      </td>
      <Numbers cells={[...times, step.rows === null ? "" : count(step.rows), ...sizes]} />
    </tr>
  );
}

function Workers({ workers }: { workers: WorkerCosts[] }) {
  const columns = ["Attempts", "Took", "Average worker", "Processor", "Idle", "Sent", "Peers"];
  return (
    <section className="card" aria-label="Slowest workers">
      <header>
        <h2>Slowest workers</h2>
        <span className="muted grow">
          {plural(workers.length, "worker")}, each against the average one on the same rows
        </span>
      </header>
      <table>
        <thead>
          <tr>
            <th>Worker</th>
            <Numbers as="th" cells={columns} />
          </tr>
        </thead>
        <tbody>
          {workers.slice(0, MOST_WORKERS).map((it, place) => {
            const times = [
              it.attempt_seconds,
              it.expected_seconds,
              it.cpu_seconds,
              it.idle_seconds,
            ];
            const cells = [exact(it.attempts), ...times.map(duration), bytes(it.bytes_sent)];
            return (
              <tr key={place}>
                <td>{it.name}</td>
                <Numbers cells={[...cells, exact(it.peers)]} />
              </tr>
            );
          })}
        </tbody>
      </table>
    </section>
  );
}

function Discarded({ discards }: { discards: Discards[] }) {
  return (
    <section className="card" aria-label="Discarded work">
      <header>
        <h2>Repeated or thrown away</h2>
      </header>
      <table>
        <thead>
          <tr>
            <th>Reason</th>
            <Numbers as="th" cells={["Attempts", "Outputs", "Processor"]} />
          </tr>
        </thead>
        <tbody>
          {discards.map((it) => (
            <tr key={it.reason}>
              <td>{it.reason.replaceAll("_", " ")}</td>
              <Numbers cells={[exact(it.attempts), exact(it.outputs), duration(it.cpu_seconds)]} />
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}
