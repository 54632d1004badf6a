import { factorBetween, times } from "../format";

/** The default of `pivotwell.divergence_threshold`. */
const NOTEWORTHY = 4;
const GRAVE = 100;

export const isNoteworthy = (estimated: number, counted: number) =>
  factorBetween(estimated, counted) >= NOTEWORTHY;

/** How far a count is from its estimate, if that is far. */
export function Misestimate({ estimated, counted }: { estimated: number; counted: number }) {
  if (!isNoteworthy(estimated, counted)) return null;
  const factor = factorBetween(estimated, counted);
  const more = counted > estimated;
  return (
    <span
      className={`tag ${factor >= GRAVE ? "bad" : "warn"}`}
      title={`${times(factor)} ${more ? "more" : "fewer"} rows than estimated`}
    >
      {more ? "▲" : "▼"} {times(factor)}
    </span>
  );
}
