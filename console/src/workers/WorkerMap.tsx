// Every worker as a square, in the order of their names, so that one that differs stands out.

import * as Plot from "@observablehq/plot";
import { useCallback, useState } from "react";
import { bytes, percent } from "../format";
import { Chart, TIP } from "../parts/Chart";
import { Choice, Legend } from "../parts/Controls";
import { memoryShare, peakShare, slotShare, type Worker } from "./worker";

const SHARES = { Memory: memoryShare, "Peak memory": peakShare, Slots: slotShare };
type Measure = keyof typeof SHARES;

const MARGIN = 16;

const shade = (share: number) =>
  `color-mix(in oklab, var(--calm) ${percent(Math.min(share, 1))}, var(--sunken))`;

function colour(worker: Worker, share: number): string {
  if (worker.state === "active") return shade(share);
  return worker.state === "silent" ? "var(--bad)" : "var(--warn)";
}

const describe = (it: Worker) =>
  `${it.name}, ${it.state}
${bytes(it.memory_resident_bytes)} of ${bytes(it.memory_budget_bytes)}, at most ${bytes(it.memory_peak_bytes)}
${it.running_tasks} of ${it.slots} slots busy`;

export function WorkerMap({ workers }: { workers: Worker[] }) {
  const [measure, setMeasure] = useState<Measure>("Memory");
  const options = useCallback(
    (width: number): Plot.PlotOptions => {
      const side = workers.length > 300 ? 20 : 30;
      const across = Math.max(Math.floor((width - 2 * MARGIN) / side), 1);
      const down = Math.ceil(workers.length / across);
      const x = (_: Worker, place: number) => place % across;
      const y = (_: Worker, place: number) => Math.floor(place / across);
      const fill = (worker: Worker) => colour(worker, SHARES[measure](worker));
      return {
        height: down * side + 2 * MARGIN,
        margin: MARGIN,
        axis: null,
        padding: 0.14,
        x: { domain: [...Array(across).keys()] },
        color: { type: "identity" },
        marks: [Plot.cell(workers, { x, y, fill, rx: 3, title: describe, tip: TIP })],
      };
    },
    [workers, measure],
  );
  const legend = { "0%": shade(0), "50%": shade(0.5), "100%": shade(1) };
  const measures = Object.keys(SHARES).map((name) => [name, name] as [Measure, string]);
  return (
    <section className="card" aria-label="Every worker">
      <header>
        <h2 className="grow">Every worker</h2>
        <Legend
          entries={{ ...legend, "joining or draining": "var(--warn)", silent: "var(--bad)" }}
        />
        <Choice label="Colour by" options={measures} value={measure} onChange={setMeasure} />
      </header>
      <Chart options={options} />
    </section>
  );
}
