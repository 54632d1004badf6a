// A query's plan versions: one, or two side by side, below the pivots that led between them.

import { useState } from "react";
import { isActive } from "../api/hooks";
import type { PlanGraph, QueryDetail } from "../api/types";
import { plural } from "../format";
import { Choice } from "../parts/Controls";
import { Empty } from "../parts/Notes";
import { Graph } from "./Graph";
import { useLayout } from "./layout";
import { PivotList } from "./PivotList";
import { differences, versionsOf } from "./pivots";

/** Places in the list of graphs. With no `right`, the latest is followed. */
interface View {
  left?: number;
  right?: number;
}

/** Two such plans can be read side by side, so the first and the latest are shown unasked. */
const isSmall = (plan: PlanGraph) => plan.nodes.filter((node) => node.kind === "scan").length <= 5;

export function Plans({ detail: { query, picture: profile, pivots } }: { detail: QueryDetail }) {
  const [chosen, setView] = useState<View>();
  const plans = profile?.plans ?? [];
  const latest = plans.length - 1;
  const view = chosen ?? (latest > 0 && plans.every(isSmall) ? { left: 0 } : {});
  const right = view.right ?? latest;
  const shown = plans[right];
  const beside = view.left === undefined ? undefined : plans[view.left];
  const showPivot = (version: number) => {
    const place = plans.findIndex((plan) => plan.version >= version);
    if (place > 0) setView({ left: place - 1, right: place });
  };
  const side = (plan: PlanGraph, place: number, name: keyof View, other?: PlanGraph) => (
    <Side
      key={name}
      plans={plans}
      place={place}
      changed={other && differences(plan, other)}
      live={isActive(query)}
      onChange={(to) =>
        setView({ ...view, [name]: name === "right" && to === latest ? undefined : to })
      }
    />
  );
  return (
    <>
      <PivotList
        pivots={pivots}
        plans={plans}
        submittedAt={query.submitted_at}
        between={beside && shown && [beside.version, shown.version]}
        onChoose={showPivot}
      />
      <section className="card" aria-label="Plan">
        <header>
          <h2>Plan</h2>
          <span className="muted grow">
            Rows as estimated → as counted. A coloured edge is a build side.
            {beside && " What differs is outlined."}
          </span>
          {plans.length > 1 && (
            <Choice
              label="View"
              options={[
                ["one", "One version"],
                ["two", "Compare"],
              ]}
              value={beside ? "two" : "one"}
              onChange={(mode) => setView(mode === "two" ? { left: 0 } : { right: view.right })}
            />
          )}
        </header>
        {shown ? (
          <div className="sides">
            {beside && side(beside, view.left ?? 0, "left", shown)}
            {side(shown, right, "right", beside)}
          </div>
        ) : query.concealed ? (
          <Empty title="The plan is hidden by a view">
            It would tell of rows that you may not read.
          </Empty>
        ) : isActive(query) ? (
          <Empty title="No plan yet">It appears once the query has been planned.</Empty>
        ) : (
          <Empty title="No plan is kept">
            The query never started, or has made room for later ones.
          </Empty>
        )}
      </section>
    </>
  );
}

/** Sides share the width as their plans need it, so that both are drawn at about one size. */
const NARROWEST_SIDE = 560;

interface SideProps {
  plans: PlanGraph[];
  place: number;
  changed?: Set<string>;
  live: boolean;
  onChange: (place: number) => void;
}

function Side({ plans, place, changed, live, onChange }: SideProps) {
  const [first, plan] = [plans[0], plans[place]];
  const layout = useLayout(plan?.nodes ?? []);
  if (!first || !plan) return null;
  const options = plans.map((it, index): [number, string] => [index, versionsOf(it)]);
  return (
    <div className="side" style={{ flexGrow: Math.max(layout.width, NARROWEST_SIDE) }}>
      <div className="versions">
        <Choice label="Plan version" options={options} value={place} onChange={onChange} />
        <span className="muted">
          {place === 0
            ? "As planned from the catalog"
            : `After ${plural(plan.version - 1, "pivot")}`}
        </span>
      </div>
      <Graph plan={plan} layout={layout} first={first} changed={changed} live={live} />
    </div>
  );
}
