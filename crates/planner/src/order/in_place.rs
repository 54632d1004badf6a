//! Tells the search for an order which of its candidate joins could be done in place.

use pivotwell_protocol::ColumnId;

use super::Search;
use crate::graph::{Set, members};
use crate::in_place::{Alignment, TableRead, ordered_origin};
use crate::plan::Join;

impl Search<'_> {
    /// How well the one input in `build` lines up with rows that come in the order of the inputs in
    /// `ordered`, on the best key between them.
    pub(super) fn alignment(&self, ordered: Set, build: Set) -> Option<Alignment> {
        let (graph, build) = (self.graph, build.trailing_zeros() as usize);
        let table = TableRead::of(graph.inputs[build].plan, graph.estimates)?;
        let keys =
            members(ordered).flat_map(|it| self.keys_between(it, build).map(move |key| (it, key)));
        let aligned = keys.filter_map(|(probe, (probe_key, build_key))| {
            let build_key = table.bounded(build_key, graph.estimates)?;
            let probe_key = ordered_origin(
                graph.inputs[probe].plan,
                probe_key,
                graph.estimates,
                Join::shuffles,
            )?;
            graph.estimates.alignment(probe_key, build_key)
        });
        aligned.min_by(|a, b| a.excess_rows.total_cmp(&b.excess_rows))
    }

    /// The pairs of a column of the input `probe` and one of `build` that must be equal, and not NULL.
    fn keys_between(
        &self,
        probe: usize,
        build: usize,
    ) -> impl Iterator<Item = (ColumnId, ColumnId)> {
        let inputs = &self.graph.inputs;
        let classes = self.graph.classes.iter().filter(|class| !class.null_safe);
        let inner = classes.filter_map(move |class| {
            let column = |input| Some(class.members.iter().find(|it| it.input == input)?.column);
            column(probe).zip(column(build))
        });
        let attached = [probe, build].into_iter().flat_map(|input| &inputs[input].attachment);
        let keys = attached.flat_map(|it| &it.join.keys).filter(|key| !key.null_safe);
        let pairs = keys.flat_map(|key| [(key.probe, key.build), (key.build, key.probe)]);
        inner.chain(pairs.filter(move |pair| {
            inputs[probe].columns.contains(&pair.0) || inputs[build].columns.contains(&pair.1)
        }))
    }
}
