// One band for each stage, so that the chart is as tall for 1,000 workers as for four.

import * as Plot from "@observablehq/plot";
import { useCallback, useMemo } from "react";
import type { AttemptSpan, Fault, Pivot, Profile, StageSpan } from "../api/types";
import { duration, exact, plural } from "../format";
import { Chart, TIP } from "../parts/Chart";
import { Legend } from "../parts/Controls";
import { nameOf } from "../plan/pivots";

const COLOURS = {
  committed: "var(--calm)",
  running: "var(--good)",
  dismissed: "var(--faint)",
  failed: "var(--bad)",
};
const MARGINS = { marginLeft: 230, marginRight: 96, marginTop: 26, marginBottom: 28 };

interface Props {
  profile: Profile;
  pivots: Pivot[];
  submittedAt: number;
}

type Times = ReturnType<typeof sinceSubmission>;

/** A profile counts from when its coordinator began to run the query, and the page from its submission. */
function sinceSubmission({ profile: { began_at, timeline }, pivots, submittedAt }: Props) {
  const start = Math.max(began_at - submittedAt, 0) / 1000;
  const { stages, attempts, faults, seconds } = timeline;
  return {
    start,
    end: start + Math.max(seconds, 0.001),
    stages: stages.map((it) => ({ ...it, launched: start + it.launched, ended: start + it.ended })),
    attempts: attempts.map((it) => ({ ...it, began: start + it.began, ended: start + it.ended })),
    faults: faults.map((it) => ({ ...it, at: start + it.at })),
    pivots: pivots.map((it) => ({ ...it, at: (it.occurred_at - submittedAt) / 1000 })),
  };
}

export function Timeline({ profile, pivots, submittedAt }: Props) {
  const times = useMemo(
    () => sinceSubmission({ profile, pivots, submittedAt }),
    [profile, pivots, submittedAt],
  );
  const [{ attempts, faults }, { attempts_in_all, faults_in_all }] = [times, profile.timeline];
  const options = useCallback((width: number) => chart(times, width), [times]);
  const sampled = attempts.length < attempts_in_all;
  return (
    <section className="card" aria-label="Timeline">
      <header>
        <h2>Timeline</h2>
        <span className="muted grow">
          {plural(attempts_in_all, "attempt")}
          {sampled && `, of which ${exact(attempts.length)} are drawn`}
        </span>
        <Legend entries={{ ...COLOURS, pivot: "var(--pivot)" }} />
      </header>
      <Chart options={options} />
      {faults.length > 0 && (
        <ol className="faults" aria-label="Faults">
          {faults.map((fault, place) => (
            <li key={place}>
              <span className="tag bad">{duration(fault.at)}</span> {describe(fault)}
            </li>
          ))}
          {faults_in_all > faults.length && (
            <li>and {exact(faults_in_all - faults.length)} more</li>
          )}
        </ol>
      )}
    </section>
  );
}

const describe = (fault: Fault) => (fault.worker ? `${fault.worker}: ${fault.what}` : fault.what);

/** A band for each stage that ran, but one for all that only sample a table. */
function bandsOf(stages: StageSpan[]) {
  const bands: (StageSpan & { ids: number[] })[] = [];
  const samples = (stage?: StageSpan) => stage?.title.startsWith("sample ");
  for (const stage of stages.filter(({ attempts }) => attempts > 0)) {
    const last = bands.at(-1);
    if (last && samples(last) && samples(stage)) {
      last.ids.push(stage.id);
      last.title = `sample ${last.ids.length} tables`;
      last.ended = Math.max(last.ended, stage.ended);
      last.progress.slices_done += stage.progress.slices_done;
      last.progress.slices_known += stage.progress.slices_known;
    } else {
      bands.push({ ...structuredClone(stage), ids: [stage.id] });
    }
  }
  return bands;
}

/** Gives each attempt of a stage the first lane that is free when it begins. */
function pack(attempts: AttemptSpan[], band: number) {
  const busyUntil: number[] = [];
  const placed = attempts.map((attempt) => {
    const free = busyUntil.findIndex((until) => until <= attempt.began);
    const lane = free < 0 ? busyUntil.length : free;
    busyUntil[lane] = attempt.ended;
    return { ...attempt, lane };
  });
  const edge = (lane: number) => band - 0.4 + (0.8 * lane) / busyUntil.length;
  const gap = busyUntil.length <= 8 ? 0.15 : 0;
  return placed.map((it) => ({ ...it, top: edge(it.lane), bottom: edge(it.lane + 1 - gap) }));
}

/** Pivots that would overlap share a label. */
function gather(pivots: Times["pivots"], near: number) {
  const groups: { at: number; pivots: Pivot[] }[] = [];
  for (const pivot of pivots) {
    const { at } = pivot;
    const last = groups.at(-1);
    if (last && at - last.at < near) last.pivots.push(pivot);
    else groups.push({ at, pivots: [pivot] });
  }
  return groups.map(({ at, pivots }) => {
    const versions = new Set([pivots[0]?.version, pivots.at(-1)?.version]);
    const title = pivots.map((pivot) => `v${pivot.version} ${nameOf(pivot)}`).join("\n");
    return { at, title, label: `v${[...versions].join("–")}` };
  });
}

function chart(timeline: Times, width: number): Plot.PlotOptions {
  const firstAttempt = ({ id, launched }: StageSpan) =>
    timeline.attempts.find((attempt) => attempt.stage === id)?.began ?? launched;
  const stages = bandsOf(timeline.stages.toSorted((a, b) => firstAttempt(a) - firstAttempt(b)));
  const bars = stages.flatMap((stage, band) =>
    pack(
      timeline.attempts.filter((attempt) => stage.ids.includes(attempt.stage)),
      band,
    ),
  );
  const moments = timeline.pivots.map(({ at }) => at);
  const [start, end] = [Math.min(timeline.start, ...moments), Math.max(timeline.end, ...moments)];
  const perPixel = (end - start) / (width - MARGINS.marginLeft - MARGINS.marginRight);
  const labels = gather(timeline.pivots, 48 * perPixel);
  const band = { y: (_: unknown, place: number) => place };
  const title = (it: AttemptSpan) =>
    `Slice ${it.slice} on ${it.worker}\n${it.outcome}, ${duration(it.ended - it.began)}`;
  return {
    ...MARGINS,
    height:
      MARGINS.marginTop + MARGINS.marginBottom + stages.length * (stages.length > 16 ? 22 : 34),
    x: { domain: [start, end], tickFormat: duration, ticks: width / 160, grid: true, label: null },
    y: { domain: [stages.length - 0.5, -0.5], axis: null },
    marks: [
      Plot.text(stages, {
        ...band,
        text: (it) => `v${it.version}  ${it.title}`,
        frameAnchor: "left",
        dx: 16 - MARGINS.marginLeft,
        lineWidth: 17,
        textOverflow: "ellipsis",
      }),
      Plot.text(stages, {
        ...band,
        text: ({ progress }) => `${exact(progress.slices_done)} / ${exact(progress.slices_known)}`,
        frameAnchor: "right",
        dx: MARGINS.marginRight - 16,
        fill: "var(--muted)",
      }),
      Plot.rect(stages, {
        x1: "launched",
        x2: "ended",
        y1: (_, place) => place - 0.44,
        y2: (_, place) => place + 0.44,
        fill: "var(--sunken)",
      }),
      Plot.rect(bars, {
        x1: "began",
        x2: (it) => Math.max(it.ended - perPixel, it.began + perPixel),
        y1: "top",
        y2: "bottom",
        fill: (it: AttemptSpan) => COLOURS[it.outcome],
      }),
      Plot.ruleX(moments, { stroke: "var(--pivot)", strokeDasharray: "4 3" }),
      Plot.text(labels, {
        x: "at",
        text: "label",
        title: "title",
        frameAnchor: "top",
        dy: -16,
        fill: "var(--pivot)",
        fontWeight: 600,
      }),
      Plot.ruleX(timeline.faults, { x: "at", stroke: "var(--bad)", strokeWidth: 1.5 }),
      Plot.dot(timeline.faults, {
        x: "at",
        frameAnchor: "top",
        fill: "var(--bad)",
        title: describe,
      }),
      Plot.tip(
        bars,
        Plot.pointer({ x1: "began", x2: "ended", y1: "top", y2: "bottom", title, ...TIP }),
      ),
    ],
  };
}
