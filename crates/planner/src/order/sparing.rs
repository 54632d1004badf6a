//! The work inside an input that a runtime filter could spare it.
//!
//! An aggregate or a window may read a whole table and yield few rows, which makes it look like a
//! good build side. But a build side runs first, and so runs in full. On the probe side it waits for
//! the keys of a small input, and groups only the rows that have them.

use pivotwell_protocol::{ColumnId, Operator};

use crate::cost::{MOST_PASSING, STORED_ROW};
use crate::estimates::Estimates;
use crate::graph::{Graph, Set};
use crate::legality;
use crate::plan::{Origin, Plan};

/// A key by which an input can be filtered below its aggregates and windows.
pub struct Inlet {
    pub input: Set,
    /// The inputs that could send the filter.
    senders: Set,
    values: f64,
    pub work: f64,
}

impl Inlet {
    /// The work that a build side of these inputs and so many rows would spare.
    pub fn spared(&self, build: Set, rows: f64) -> f64 {
        let passing = rows / self.values;
        if self.senders & build != 0 && passing < MOST_PASSING {
            self.work * (1.0 - passing)
        } else {
            0.0
        }
    }
}

/// Those of one input lie together.
pub fn inlets(graph: &Graph<'_>) -> Vec<Inlet> {
    let classes = graph.classes.iter().filter(|class| !class.null_safe);
    let equated = classes
        .flat_map(|class| class.members.iter().map(|it| (it.input, it.column, class.inputs)));
    let attached = graph.inputs.iter().enumerate().flat_map(|(index, input)| {
        input.attachment.iter().flat_map(move |attachment| {
            let keys = attachment.join.key_columns(attachment.side);
            keys.into_iter().map(move |column| (index, column, attachment.needs))
        })
    });
    let inlet = |(index, column, senders): (usize, ColumnId, Set)| {
        let input = &graph.inputs[index];
        let work = stored_below(graph.estimates, input.plan, column).filter(|&work| work > 0.0)?;
        let values = graph.estimates.domain(column, input.rows).distinct;
        Some(Inlet { input: 1 << index, senders, values, work })
    };
    let mut inlets: Vec<_> = equated.chain(attached).filter_map(inlet).collect();
    inlets.sort_by_key(|inlet| inlet.input);
    inlets
}

/// The work on the way up from the scans that a filter on `column` would reach, if there are any.
fn stored_below(estimates: &Estimates, plan: &Plan, column: ColumnId) -> Option<f64> {
    match plan {
        Plan::Source(source) => matches!(source.origin, Origin::Table(_)).then_some(0.0),
        Plan::Apply(apply) => {
            let column = legality::filter_column_below(&apply.operator, column)?;
            let below = stored_below(estimates, &apply.input, column)?;
            let stores =
                matches!(apply.operator, Operator::PartialAggregate(_) | Operator::Window(_));
            Some(below + if stores { estimates.rows(&apply.input) * STORED_ROW } else { 0.0 })
        }
        Plan::Union(inputs) => inputs
            .iter()
            .filter_map(|input| stored_below(estimates, input, column))
            .reduce(|a, b| a + b),
        Plan::Join(join) => {
            let side = legality::side_to_filter(join, column)?;
            stored_below(estimates, join.side(side), column)
        }
        Plan::Filling(filling) => stored_below(estimates, filling.input.as_ref()?, column),
        Plan::Awaited(..) | Plan::Recursive(_) => None,
    }
}
