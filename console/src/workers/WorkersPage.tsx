import { useMemo, useState } from "react";
import { problemOf } from "../api/client";
import { useOverview, useSelect } from "../api/hooks";
import { bytes, exact, moment, percent } from "../format";
import { Choice, Figures, Meter, matches, Search } from "../parts/Controls";
import { Empty, ProblemNote } from "../parts/Notes";
import { WorkerMap } from "./WorkerMap";
import { byName, memoryShare, peakShare, slotShare, type Worker } from "./worker";

const WORKERS =
  "SELECT *, (extract(epoch FROM state_since) * 1000)::int8 AS since FROM system.workers";
const MOST_LISTED = 50;
/** Up to this many, the list alone shows them all at a glance. */
const FEW = 12;

const ORDERS = {
  Name: byName,
  Memory: (a: Worker, b: Worker) => memoryShare(b) - memoryShare(a),
  Slots: (a: Worker, b: Worker) => slotShare(b) - slotShare(a),
};
type Order = keyof typeof ORDERS;

export function WorkersPage() {
  const { data, error } = useSelect<Worker>(WORKERS, 1000);
  const workers = useMemo(() => data?.toSorted(byName), [data]);
  const lost = useOverview().data?.workers_lost ?? [];
  return (
    <main>
      <div className="heading">
        <h1>Workers</h1>
      </div>
      {error && <ProblemNote problem={problemOf(error)} />}
      {lost.length > 0 && (
        <div className="problem" role="status">
          <strong>Lost: {lost.join(", ")}</strong>
          <p>
            Start each again, or run <code>ALTER WORKER 'name' RETIRE</code> if it is gone for good.
          </p>
        </div>
      )}
      {workers?.length === 0 && (
        <Empty title="No worker has joined">
          Start one with <code>pivotwell worker</code>. Queries wait until then.
        </Empty>
      )}
      {workers && workers.length > 0 && (
        <>
          <Totals workers={workers} lost={lost} />
          {workers.length > FEW && <WorkerMap workers={workers} />}
          <WorkerList workers={workers} />
        </>
      )}
    </main>
  );
}

function Totals({ workers, lost }: { workers: Worker[]; lost: string[] }) {
  const active = workers.filter((worker) => worker.state === "active");
  const sum = (of: (worker: Worker) => number) => active.reduce((all, it) => all + of(it), 0);
  const outOf = (part: string, whole: string) => (
    <>
      {part} <small>of {whole}</small>
    </>
  );
  const figures = {
    Active: outOf(
      exact(active.length),
      exact(new Set([...workers.map((it) => it.name), ...lost]).size),
    ),
    "Tasks running": outOf(
      exact(sum((it) => it.running_tasks)),
      `${exact(sum((it) => it.slots))} slots`,
    ),
    Memory: outOf(
      bytes(sum((it) => it.memory_resident_bytes)),
      bytes(sum((it) => it.memory_budget_bytes)),
    ),
    "Highest peak": outOf(percent(Math.max(...workers.map(peakShare))), "its budget"),
  };
  return <Figures figures={figures} />;
}

function WorkerList({ workers }: { workers: Worker[] }) {
  const [search, setSearch] = useState("");
  const [order, setOrder] = useState<Order>(workers.length > MOST_LISTED ? "Memory" : "Name");
  const healthy = (worker: Worker) => Number(worker.state === "active");
  const found = workers
    .filter((it) => matches(`${it.name} ${it.address} ${it.state}`, search))
    .sort((a, b) => healthy(a) - healthy(b) || ORDERS[order](a, b));
  const orders = Object.keys(ORDERS).map((name) => [name, name] as [Order, string]);
  return (
    <section className="card" aria-label="Workers">
      <header>
        <span className="muted grow">
          {found.length > MOST_LISTED && `The first ${MOST_LISTED} of ${exact(found.length)}. `}
          Those that take no work come first.
        </span>
        <Search what="Find a name, address or state" value={search} onChange={setSearch} />
        <Choice label="Order by" options={orders} value={order} onChange={setOrder} />
      </header>
      <table className="workers">
        <thead>
          <tr>
            <th>Name</th>
            <th>State</th>
            <th>Address</th>
            <th className="number">Tasks</th>
            <th>Memory against the budget, with its peak</th>
            <th className="number">Now</th>
            <th className="number">Peak</th>
            <th className="number">Budget</th>
          </tr>
        </thead>
        <tbody>
          {found.slice(0, MOST_LISTED).map((worker) => (
            <WorkerRow key={worker.name} worker={worker} />
          ))}
        </tbody>
      </table>
    </section>
  );
}

const WorkerRow = ({ worker }: { worker: Worker }) => (
  <tr>
    <td>
      <strong>{worker.name}</strong>
    </td>
    <td>
      <span className={`state ${worker.trouble ? "warn" : worker.state}`}>{worker.state}</span>
      {worker.trouble && (
        <div className="muted">
          Since {moment(worker.since)}: {worker.trouble}
        </div>
      )}
    </td>
    <td className="muted">{worker.address}</td>
    <td className="number">
      {worker.running_tasks} <span className="muted">/ {worker.slots}</span>
    </td>
    <td className="wide">
      <Meter share={memoryShare(worker)} mark={peakShare(worker)} />
    </td>
    <td className="number">{bytes(worker.memory_resident_bytes)}</td>
    <td className="number muted">{bytes(worker.memory_peak_bytes)}</td>
    <td className="number muted">{bytes(worker.memory_budget_bytes)}</td>
  </tr>
);
