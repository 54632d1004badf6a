// One plan version. It is drawn large enough to read, and the page scrolls; only a plan too wide or
// too tall for that has to be dragged.

import { Controls, type Edge, ReactFlow, type Viewport } from "@xyflow/react";
import { useRef, useState } from "react";
import type { PlanGraph, PlanNode } from "../api/types";
import { useWidth } from "../parts/useWidth";
import { heightOf, type Layout, NODE_WIDTH } from "./layout";
import { type Card, NodeCard } from "./NodeCard";

const NODE_TYPES = { card: NodeCard };
const PADDING = 24;
const LEGIBLE_ZOOM = 0.5;
const TALLEST = 1900;

interface Props {
  plan: PlanGraph;
  layout: Layout;
  /** Version 1, whose estimates came from the catalog. */
  first: PlanGraph;
  changed?: Set<string>;
  live: boolean;
}

export function Graph({ plan, layout, first, changed, live }: Props) {
  const place = useRef<HTMLDivElement>(null);
  const width = useWidth(place);
  const zoom = Math.max(Math.min((width - 2 * PADDING) / layout.width, 1), LEGIBLE_ZOOM);
  const fitted = { x: Math.max((width - layout.width * zoom) / 2, PADDING), y: PADDING / 2, zoom };
  const [moved, setMoved] = useState<{ layout: Layout; viewport: Viewport }>();

  const nodes = plan.nodes.map(
    (node): Card => ({
      id: node.id,
      type: "card",
      position: layout.places.get(node.id) ?? { x: 0, y: 0 },
      width: NODE_WIDTH,
      height: heightOf(node),
      measured: { width: NODE_WIDTH, height: heightOf(node) },
      data: {
        node,
        original: plan === first ? undefined : first.nodes.find(({ id }) => id === node.id),
        changed: changed?.has(node.id) ?? false,
        live,
      },
    }),
  );
  const height = Math.min(layout.height * zoom + 2 * PADDING, TALLEST);
  return (
    <div className="graph" ref={place} style={{ minHeight: height }}>
      <ReactFlow
        nodes={nodes}
        edges={edgesOf(plan.nodes, layout, live)}
        nodeTypes={NODE_TYPES}
        viewport={moved?.layout === layout ? moved.viewport : fitted}
        onViewportChange={(viewport) => setMoved({ layout, viewport })}
        minZoom={0.1}
        zoomOnScroll={false}
        preventScrolling={false}
        nodesDraggable={false}
        nodesConnectable={false}
        edgesFocusable={false}
      >
        <Controls showInteractive={false} position="top-right" />
      </ReactFlow>
    </div>
  );
}

/** Rows flow upwards. An edge is as thick as the number of digits in its rows. */
function edgesOf(nodes: PlanNode[], { places }: Layout, live: boolean): Edge[] {
  const byId = new Map(nodes.map((node) => [node.id, node]));
  return nodes.flatMap((node) =>
    node.inputs.flatMap((id, place) => {
      const input = byId.get(id);
      if (!input) return [];
      const digits = Math.log10(Math.max(input.rows ?? input.estimated_rows ?? 1, 1));
      const builds = node.kind === "join" && place === 1;
      return {
        id: `${node.id} ${place}`,
        source: id,
        target: node.id,
        targetHandle: (places.get(id)?.x ?? 0) > (places.get(node.id)?.x ?? 0) ? "aside" : "below",
        type: "smoothstep",
        pathOptions: { offset: 4, borderRadius: 8 },
        className: builds ? node.strategy?.toLowerCase() : undefined,
        animated: live && input.state === "running",
        style: { strokeWidth: 1 + Math.min(digits, 10) * 0.4 },
      };
    }),
  );
}
