//! What a stand-in says of a task, without reading anything.
//!
//! A filtered scan finds one row at once, and each probe row of a join finds one partner.

use std::collections::HashMap;
use std::time::Duration;

use pivotwell_protocol::{
    ALL_BUCKETS, BUCKETS, Blocks, Bytes, Counts, Distinct, ExchangeId, Finished, JoinCounts,
    Layout, Manifest, Operator, Output, Piece, Rows, Selection, Size, Sketch, Source, Span, Step,
    Task,
};

const COLUMN_BYTES: u64 = 8;
const SKETCH_REGISTERS: usize = 1024;

/// The average rows of an output, for each exchange that one query has sealed.
#[derive(Default)]
pub struct Exchanges(HashMap<ExchangeId, f64>);

impl Exchanges {
    pub fn seal(&mut self, manifest: &Manifest) {
        let rows: Rows = manifest.outputs.iter().map(|output| output.rows).sum();
        self.0.insert(manifest.exchange, rows.0 as f64 / manifest.outputs.len().max(1) as f64);
    }

    fn rows_in(&self, blocks: &Blocks) -> f64 {
        let share = match &blocks.selection {
            Selection::Buckets(buckets) => buckets.share_of(&ALL_BUCKETS),
            Selection::Shares { buckets, shares, of } => {
                buckets.share_of(&ALL_BUCKETS) * shares.len() as f64 / f64::from(*of)
            }
            Selection::Keys { .. } => 1.0 / f64::from(BUCKETS),
        };
        let each = self.0.get(&blocks.exchange).copied().unwrap_or(0.0);
        each * blocks.outputs.len() as f64 * share
    }

    /// The report of `task`, whose `busy` is the time to wait before sending it.
    pub fn pretend(&self, task: &Task, time_a_row: Duration) -> Finished {
        let read = task.slice.pieces.iter().map(|piece| match piece {
            Piece::Rows(piece) => (piece.rows.end - piece.rows.start) as f64,
            Piece::Blocks(blocks) => self.rows_in(blocks),
        });
        let scanned: f64 = read.sum();
        let is_lookup = matches!(&task.fragment.source, Source::Scan(it) if !it.filters.is_empty());
        let mut rows = if is_lookup { scanned.min(1.0) } else { scanned };
        let (mut handled, whole) = (rows, |rows: f64| Rows(rows.ceil() as u64));
        let mut counts =
            Counts { scanned: whole(scanned), source: whole(rows), ..Counts::default() };
        for step in &task.fragment.steps {
            match step {
                Step::Join(join) => {
                    let side = join.build.side.iter().filter(|_| join.build.broadcast.is_none());
                    let built = side.filter_map(|blocks| blocks.within(&task.slice.buckets));
                    handled += built.map(|blocks| self.rows_in(&blocks)).sum::<f64>();
                    let (join, probed, yielded) = (join.id, whole(rows), whole(rows));
                    counts.joins.push(JoinCounts {
                        join,
                        probed,
                        yielded,
                        ..JoinCounts::default()
                    });
                }
                Step::Apply(Operator::PartialAggregate(_) | Operator::FinalAggregate(_)) => {
                    rows = 1.0
                }
                Step::Apply(Operator::Limit { fetch: Some(fetch), .. }) => {
                    rows = rows.min(*fetch as f64);
                    handled = rows;
                }
                _ => {}
            }
        }
        let sink = &task.fragment.sink;
        counts.written = whole(rows);
        counts.busy = time_a_row.mul_f64(handled);
        let kept = if sink.layout == Layout::Discarded { Rows(0) } else { whole(rows) };
        let size =
            Size { rows: kept, bytes: Bytes(kept.0 * COLUMN_BYTES * sink.columns.len() as u64) };
        let sketches = sink.sketch.iter().map(|&column| {
            let (nulls, heavy) = Default::default();
            Sketch { column, nulls, distinct: all_distinct(rows), span: Span::ALL, heavy }
        });
        let output = Output {
            exchange: sink.exchange,
            size,
            sketches: sketches.collect(),
            ..Output::default()
        };
        Finished { counts, outputs: vec![output], inline_result: None }
    }
}

/// Draws each register as the greatest rank among its share of so many different values.
fn all_distinct(rows: f64) -> Distinct {
    let each = rows as f32 / SKETCH_REGISTERS as f32;
    let rank = |_| (each / -rand::random::<f32>().ln()).log2().ceil() as u8;
    Distinct::from(Vec::from_iter((0..SKETCH_REGISTERS).map(rank)))
}

/// What a task has counted once it has done this `share` of its work.
pub fn part_of(all: &Counts, share: f64) -> Counts {
    let part = |rows: Rows| Rows((rows.0 as f64 * share.min(1.0)) as u64);
    let joins = all.joins.iter().map(|join| JoinCounts {
        probed: part(join.probed),
        yielded: part(join.yielded),
        ..*join
    });
    let [scanned, source, written] = [all.scanned, all.source, all.written].map(part);
    Counts { scanned, source, written, joins: joins.collect(), ..Counts::default() }
}
