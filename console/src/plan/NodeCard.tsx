import { Handle, type Node, type NodeProps, Position } from "@xyflow/react";
import type { PlanNode } from "../api/types";
import { count, exact } from "../format";
import { Meter } from "../parts/Controls";
import { isNoteworthy, Misestimate } from "../parts/Misestimate";

export type Card = Node<{
  node: PlanNode;
  /** The same rows in version 1. */
  original?: PlanNode;
  changed: boolean;
  live: boolean;
}>;

export function NodeCard({ data: { node, original, changed, live } }: NodeProps<Card>) {
  const running = live && node.state === "running";
  const classes = ["node", node.kind, running && "running", changed && "changed"];
  const operator = node.kind === "operator";
  return (
    <div className={classes.filter(Boolean).join(" ")} title={explain(node, original)}>
      <Handle type="source" position={Position.Top} />
      <Handle type="target" id="below" position={Position.Bottom} />
      <Handle type="target" id="aside" position={Position.Bottom} className="aside" />
      <div className="title">
        <strong className="line">{node.title}</strong>
        <span className="muted grow">{node.join !== null && `j${node.join}`}</span>
        {node.strategy && (
          <span className={`tag ${node.strategy.toLowerCase()}`}>
            {node.strategy.toLowerCase()}
          </span>
        )}
        {node.runtime_filter && <span className="tag pivot">runtime filter</span>}
        {operator && node.rows !== null && <span className="rows">{count(node.rows)}</span>}
      </div>
      <code className="line">{node.detail || (node.kind === "scan" ? "all rows" : "")}</code>
      {!operator && <Counts node={node} live={live} />}
      {running && <Meter share={node.progress.slices_done / node.progress.slices_known} />}
    </div>
  );
}

/**
 * What to hold against the estimate, and whether it may yet be too low. Rows that a later runtime
 * filter took away, or that were never read, are no evidence against an estimate.
 */
function truthOf(node: PlanNode): { rows: number; sign: "" | "≈" | "≥" } | undefined {
  if (node.narrowed && node.rows_unfiltered !== null) {
    return { rows: node.rows_unfiltered, sign: "≈" };
  }
  if (node.rows === null) return undefined;
  return { rows: node.rows, sign: node.state === "done" && !node.narrowed ? "" : "≥" };
}

function Counts({ node, live }: { node: PlanNode; live: boolean }) {
  const [estimated, truth] = [node.estimated_rows, truthOf(node)];
  const telling = truth && estimated !== null && (truth.sign !== "≥" || truth.rows > estimated);
  return (
    <div className="counts">
      {estimated !== null && <span className="muted">{count(estimated)} →</span>}
      {truth ? (
        <span className="rows grow">{`${truth.sign}${count(truth.rows)}`}</span>
      ) : (
        <span className="muted">{live ? "not yet run" : "never run"}</span>
      )}
      {telling && <Misestimate estimated={estimated} counted={truth.rows} />}
    </div>
  );
}

function explain(node: PlanNode, original?: PlanNode): string {
  const { estimated_rows: estimated, rows, rows_kept, rows_unfiltered, progress } = node;
  const catalog = original?.estimated_rows ?? null;
  const lines = [
    `${node.title} ${node.detail}`,
    estimated !== null && `Estimated: ${exact(estimated)} rows`,
    catalog !== null &&
      isNoteworthy(catalog, estimated ?? 0) &&
      `Estimated from the catalog: ${exact(catalog)} rows`,
    rows !== null && `Counted: ${exact(rows)} rows`,
    rows_kept > 0 && `Kept from before the pivot: ${exact(rows_kept)} rows`,
    node.runtime_filter && `A runtime filter tests ${node.runtime_filter}.`,
    node.narrowed && "A later version's runtime filter took rows away before they were counted.",
    rows_unfiltered !== null && `Without runtime filters: about ${exact(rows_unfiltered)} rows`,
    progress.slices_known > 0 && `${progress.slices_done} of ${progress.slices_known} slices done`,
  ];
  return lines.filter(Boolean).join("\n");
}
