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

export function Slices({ query: { progress, state } }: { query: Query }) {
  if (!progress || progress.slices_known === 0 || state === "queued") return null;
  return (
    <span className="slices">
      <Meter share={progress.slices_done / progress.slices_known} />
      {exact(progress.slices_done)} of {exact(progress.slices_known)} slices
    </span>
  );
}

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
