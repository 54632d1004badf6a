import type { Pivot, PlanGraph } from "../api/types";
import { count, duration, exact, plural } from "../format";
import { isNoteworthy, Misestimate } from "../parts/Misestimate";
import { nameOf } from "./pivots";

interface Props {
  pivots: Pivot[];
  plans: PlanGraph[];
  submittedAt: number;
  /** The versions that are being compared. */
  between?: [number, number];
  onChoose: (version: number) => void;
}

/** The adaptation log. Choosing a pivot compares the plans before and after it. */
export function PivotList({ pivots, plans, submittedAt, between, onChoose }: Props) {
  const compared = ({ version }: Pivot) =>
    between !== undefined && Math.min(...between) < version && version <= Math.max(...between);
  if (pivots.length === 0) return null;
  const withSeparators = countFormatter(plans);
  return (
    <section className="card pivots" aria-label="Pivots">
      <header>
        <h2>{plural(pivots.length, "pivot")}</h2>
        <span className="muted">Choose one to see the plan before and after it.</span>
      </header>
      <ol>
        {pivots.map((pivot) => (
          <li key={`${pivot.version} ${pivot.kind} ${pivot.join}`}>
            <button
              type="button"
              aria-pressed={compared(pivot)}
              onClick={() => onChoose(pivot.version)}
            >
              <span className="title">
                <span className="tag pivot">v{pivot.version}</span>
                <strong>{nameOf(pivot)}</strong>
                <span className="muted grow">{pivot.join !== null && `j${pivot.join}`}</span>
                <span className="muted">{duration((pivot.occurred_at - submittedAt) / 1000)}</span>
              </span>
              <span>{withSeparators(pivot.reason)}</span>
              <Evidence pivot={pivot} />
            </button>
          </li>
        ))}
      </ol>
    </section>
  );
}

const LONG_NUMBER = /(?<![\w.])[1-9]\d{3,14}\b/g;

/**
 * Gives the counts in a reason their separators. Digits that the plans' own words have may be part
 * of a name, and stay as they are. Without a plan all do.
 */
function countFormatter(plans: PlanGraph[]) {
  const words = plans.flatMap(({ nodes }) => nodes.flatMap((it) => [it.title, it.detail]));
  const named = new Set(words.join(" ").match(/\d+/g));
  const format = (digits: string) => (named.has(digits) ? digits : exact(Number(digits)));
  return (reason: string) => (plans.length > 0 ? reason.replace(LONG_NUMBER, format) : reason);
}

function Evidence({ pivot }: { pivot: Pivot }) {
  const { estimated_rows: estimated, observed_rows: counted, slices_kept: kept } = pivot;
  // A broadcast is given up on a partial count, which may still be far below the estimate.
  const partial = pivot.kind === "broadcast_to_shuffle" && counted < (estimated ?? 0);
  const telling = estimated !== null && isNoteworthy(estimated, counted) && !partial;
  return (
    <span className="about">
      {telling && (
        <>
          <span>
            {count(estimated)} → {count(counted)} rows
          </span>
          <Misestimate estimated={estimated} counted={counted} />
        </>
      )}
      {kept > 0 && (
        <span>
          kept {exact(kept)} of {exact(kept + pivot.slices_remaining)} slices
        </span>
      )}
      {pivot.rows_streamed > 0 && <span>{count(pivot.rows_streamed)} rows already sent</span>}
    </span>
  );
}
