//! An input's outputs in the order of their holders' places, so that a relay can take those of some holders.

use std::collections::BTreeMap;
use std::ops::Range;

use pivotwell_protocol::{ALL_BUCKETS, Blocks, BucketRange, ExchangeId, Selection};

use super::grid::Grid;
use crate::estimates::Estimates;

/// Outputs of which the same rows are read. After a pivot there can be a thousand selections of
/// thirty thousand outputs, so the two are listed apart.
pub struct Lot {
    pub selections: Vec<Selection>,
    /// In the order of their places.
    pub outputs: Vec<Placed>,
}

#[derive(Clone, Copy)]
pub struct Placed {
    pub place: usize,
    pub exchange: ExchangeId,
    pub position: u32,
    /// For all buckets, as if it had as much in each as in those that it is read for.
    pub bytes: f64,
}

/// The outputs in `parts` that can have rows.
pub fn lots_of(parts: &[Blocks], estimates: &Estimates, grid: &Grid) -> Vec<Lot> {
    let mut selections = BTreeMap::<_, Vec<_>>::new();
    for Blocks { exchange, outputs, selection } in parts {
        selections
            .entry((*exchange, outputs.start, outputs.end))
            .or_default()
            .push(selection.clone());
    }
    let mut lots: Vec<Lot> = Vec::new();
    for ((id, start, end), selections) in selections {
        let exchange = estimates.exchange(id);
        let held = (start..end).map(|position| (position, &exchange.outputs[position as usize]));
        let outputs = held.filter(|it| exchange.must_read(it.1)).map(|(position, it)| Placed {
            place: grid.place_of(it.holder),
            exchange: id,
            position,
            bytes: it.size.bytes.0.max(it.size.rows.0).max(1) as f64,
        });
        match lots.last_mut().filter(|lot| lot.selections == selections) {
            Some(lot) => lot.outputs.extend(outputs),
            None => lots.push(Lot { selections, outputs: outputs.collect() }),
        }
    }
    lots.retain(|lot| !lot.outputs.is_empty());
    lots.iter_mut().for_each(|lot| lot.outputs.sort_by_key(|output| output.place));
    lots
}

impl Lot {
    /// Its outputs with these `places`.
    pub fn at(&self, places: &Range<usize>) -> &[Placed] {
        let before = |place| self.outputs.partition_point(|output| output.place < place);
        &self.outputs[before(places.start)..before(places.end)]
    }

    /// Those of its selections that lie in `range`.
    pub fn selections_in(&self, range: &BucketRange) -> Vec<Selection> {
        let within = |selection: &Selection| {
            let (exchange, outputs, selection) = (ExchangeId::default(), 0..0, selection.clone());
            Some(Blocks { exchange, outputs, selection }.within(range)?.selection)
        };
        self.selections.iter().filter_map(within).collect()
    }
}

/// What some relay is to read, and about its bytes.
#[derive(Default)]
pub struct Load {
    pub blocks: Vec<Blocks>,
    pub bytes: f64,
}

impl Load {
    pub fn add(&mut self, outputs: &[Placed], selections: &[Selection]) {
        let follows =
            |a: &Placed, b: &Placed| (a.exchange, a.position + 1) == (b.exchange, b.position);
        for run in outputs.chunk_by(follows) {
            let (exchange, start) = (run[0].exchange, run[0].position);
            let outputs = start..start + run.len() as u32;
            self.blocks.extend(selections.iter().cloned().map(|selection| Blocks {
                exchange,
                outputs: outputs.clone(),
                selection,
            }));
        }
        let share: f64 = selections.iter().map(|it| it.buckets().share_of(&ALL_BUCKETS)).sum();
        self.bytes += share * outputs.iter().map(|output| output.bytes).sum::<f64>();
    }
}
