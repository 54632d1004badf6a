// Where each node goes: the result on top, each probe side straight below its join, and each build
// side to the right.

import { graphlib, layout } from "@dagrejs/dagre";
import type { PlanNode } from "../api/types";

export const NODE_WIDTH = 212;

export const heightOf = (node: Pick<PlanNode, "kind">) => (node.kind === "operator" ? 48 : 68);

export interface Layout {
  width: number;
  height: number;
  places: Map<string, { x: number; y: number }>;
}

export function layOut(nodes: Pick<PlanNode, "id" | "kind" | "inputs">[]): Layout {
  const graph = new graphlib.Graph();
  graph.setGraph({ rankdir: "TB", align: "UL", nodesep: 18, ranksep: 26 });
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
