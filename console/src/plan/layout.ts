// Where each node goes: the result on top, each probe side straight below its join, and each build
// side to the right. A plan that would be too wide so has each larger input straight below instead.

import { graphlib, layout } from "@dagrejs/dagre";
import { useMemo } from "react";
import type { PlanNode } from "../api/types";

export const NODE_WIDTH = 204;
const TOO_WIDE = 4 * NODE_WIDTH;

export const heightOf = (node: Pick<PlanNode, "kind">) => (node.kind === "operator" ? 48 : 68);

export interface Layout {
  width: number;
  height: number;
  places: Map<string, { x: number; y: number }>;
}

type Linked = Pick<PlanNode, "id" | "kind" | "inputs">;

/** Counts change twice a second. The layout is made again only when the shape does. */
export function useLayout(nodes: Linked[]): Layout {
  const shape = JSON.stringify(nodes, ["id", "kind", "inputs"]);
  return useMemo(() => layOut(JSON.parse(shape)), [shape]);
}

function layOut(nodes: Linked[]): Layout {
  const plain = arrange(nodes);
  if (plain.width < TOO_WIDE) return plain;
  const narrow = arrange(deepestFirst(nodes));
  return narrow.width < plain.width ? narrow : plain;
}

function deepestFirst(nodes: Linked[]): Linked[] {
  const inputs = new Map(nodes.map((node) => [node.id, node.inputs]));
  const depths = new Map<string, number>();
  const depth = (id: string): number => {
    if (!depths.has(id)) depths.set(id, 1 + Math.max(0, ...(inputs.get(id) ?? []).map(depth)));
    return depths.get(id) ?? 0;
  };
  return nodes.map((it) => ({ ...it, inputs: it.inputs.toSorted((a, b) => depth(b) - depth(a)) }));
}

function arrange(nodes: Linked[]): Layout {
  const graph = new graphlib.Graph();
  graph.setGraph({ rankdir: "TB", align: "UL", nodesep: 16, ranksep: 30 });
  for (const node of nodes) graph.setNode(node.id, { width: NODE_WIDTH, height: heightOf(node) });
  for (const { id, inputs } of nodes) {
    for (const input of inputs) if (graph.hasNode(input)) graph.setEdge(id, input, {});
  }
  layout(graph, { disableOptimalOrderHeuristic: true });
  const corner = (id: string) => {
    const { x = 0, y = 0, width, height } = graph.node(id);
    return { x: x - width / 2, y: y - height / 2 };
  };
  const { width = 0, height = 0 } = graph.graph();
  return { width, height, places: new Map(nodes.map(({ id }) => [id, corner(id)])) };
}
