// A query's state, and the button that ends it.

import { problemOf } from "../api/client";
import { isActive, useCancel } from "../api/hooks";
import type { Query } from "../api/types";
import { exact } from "../format";
import { Meter } from "../parts/Controls";

/** The SQLSTATE of a write that ran to its end, and that its transaction did not commit. */
const ROLLED_BACK = "40000";

export const State = ({ query }: { query: Query }) => (
  <span className={`state ${query.state}`}>
    {query.sqlstate === ROLLED_BACK ? "rolled back" : query.state}
  </span>
);

/** With no more digits than a forecast deserves. */
function roughly(seconds: number) {
  if (seconds < 99.5) return `${Math.max(1, Math.round(seconds))} s`;
  if (seconds < 5970) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

export function Progress({ query: { progress, forecast, state } }: { query: Query }) {
  const slices = progress && state !== "queued" && progress.slices_known > 0 && progress;
  if (!slices && !forecast) return null;
  const parts = [
    forecast && `${Math.round(100 * forecast.progress)}%`,
    forecast?.seconds_left != null && `about ${roughly(forecast.seconds_left)} left`,
    slices && `${exact(slices.slices_done)} of ${exact(slices.slices_known)} slices`,
  ];
  return (
    <span className="slices">
      {forecast && <Meter share={forecast.progress} />}
      {parts.filter(Boolean).join(", ")}
    </span>
  );
}

export const Cause = ({ query: { forecast } }: { query: Query }) =>
  forecast?.reason && (
    <span className="cause line" title={forecast.reason}>
      Because {forecast.reason}
    </span>
  );

export const Waiting = ({ query }: { query: Query }) =>
  query.waiting_for && (
    <span className="waiting line" title={query.waiting_for}>
      Waiting for {query.waiting_for}
    </span>
  );

export function CancelButton({ query }: { query: Query }) {
  const cancel = useCancel(query.id);
  if (!isActive(query)) return null;
  return (
    <button
      type="button"
      className="danger"
      disabled={cancel.isPending || cancel.isSuccess}
      title={cancel.error ? problemOf(cancel.error).message : undefined}
      onClick={() => cancel.mutate()}
    >
      {cancel.error ? "Cancel failed: retry" : "Cancel"}
    </button>
  );
}
