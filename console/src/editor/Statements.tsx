// What each statement of a script did, and whether its changes were saved.

import type { Fate } from "../api/types";
import { plural } from "../format";
import type { Script, Statement } from "./script";

const FATES: Record<Fate, { words: string; tone: string }> = {
  saved: { words: "saved", tone: "good" },
  "rolled back": { words: "rolled back", tone: "bad" },
  unknown: { words: "of unknown outcome", tone: "warn" },
};

export function Statements({ script: { statements, running, problem } }: { script: Script }) {
  if (statements.length < (running || problem ? 1 : 2)) return null;
  return (
    <ol className="card statements" aria-label="Statements">
      {statements.map(({ tag, fate }, place) => (
        <li key={place}>
          {tag}{" "}
          {fate && !(running && fate === "unknown") && (
            <span className={`tag ${FATES[fate].tone}`}>{FATES[fate].words}</span>
          )}
        </li>
      ))}
    </ol>
  );
}

/** Such as "2 changes saved, 1 change rolled back". */
export const tally = (statements: Statement[]) =>
  [...Map.groupBy(statements, ({ fate }) => fate)]
    .flatMap(([fate, all]) => (fate ? `${plural(all.length, "change")} ${FATES[fate].words}` : []))
    .join(", ");
