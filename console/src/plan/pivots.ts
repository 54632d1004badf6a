import type { Pivot, PlanGraph } from "../api/types";

const NAMES: Record<string, string> = {
  broadcast_to_shuffle: "Broadcast → shuffle",
  shuffle_to_broadcast: "Shuffle → broadcast",
  in_place_to_shuffle: "In place → shuffle",
  shuffle_to_in_place: "Shuffle → in place",
  aggregate_early: "Grouped before the join",
  swap_sides: "Swapped the sides",
  reorder_joins: "Reordered the joins",
  runtime_filter: "Runtime filter",
  split_skew: "Split a hot key",
  resize: "Resized the slices",
  spill: "Spilled to disk",
  change_algorithm: "Turned to searching ranges",
  prune: "Pruned needless work",
};

export const nameOf = (pivot: Pivot) => NAMES[pivot.kind] ?? pivot.kind;

export const versionsOf = ({ first_version: first, version }: PlanGraph) =>
  first === version ? `v${version}` : `v${first}–${version}`;

/** The ids of the nodes of `plan` that `other` lacks, or makes in another way. */
export function differences(plan: PlanGraph, other: PlanGraph): Set<string> {
  const manner = ({ id, strategy, runtime_filter, inputs, kind }: PlanGraph["nodes"][number]) =>
    [id, strategy, runtime_filter, kind === "join" && inputs].join();
  const known = new Set(other.nodes.map(manner));
  return new Set(plan.nodes.filter((node) => !known.has(manner(node))).map((node) => node.id));
}
