//! Divides a key that is hot on both sides of a join in which each probe row needs only its nearest match.
//!
//! Both sides are sorted once, by the keys and then by the columns of the inequality. A task gets a range
//! of the probe rows, and the build rows from one that is known to come before that range up to its end:
//!
//! ```text
//!   probe            [ - - - - - - )
//!   build    x . . . . . . . . . . )        x is a sampled row
//! ```
//!
//! If `x` has a probe row's key it is a match, so no earlier row is nearer. If not, that key begins after
//! it. So the tasks together read each side about once, however many they are. See journal/hot-keys-in-ranges.md.

use pivotwell_protocol::{Blocks, Layout, Piece, Selection, Side, SortBoundary, SortKey, Strategy};

use crate::estimates::Estimates;
use crate::legality;
use crate::pipeline::{Cut, Pipeline};
use crate::plan::{Join, other};
use crate::stage::Stage;

/// The layouts in which the probe and the build side can be cut at the same keys, if the join allows that.
pub fn layouts(join: &Join, estimates: &Estimates) -> Option<[Layout; 2]> {
    let nearest = join.residual.iter().find_map(|&it| estimates.expr(it).nearest)?;
    let asks = if join.kind.preserves(Side::Probe) { Side::Probe } else { Side::Build };
    let layout = |side| {
        let own = if side == other(asks) { nearest.candidate } else { nearest.asked };
        let keys = join.key_columns(side).into_iter().map(|column| (column, false));
        let keys = keys.chain([(own, nearest.descending)]);
        let keys =
            keys.map(|(column, descending)| SortKey { column, descending, nulls_first: true });
        Layout::Sorted(keys.collect())
    };
    let sorts_equals_alike =
        join.keys.iter().all(|key| !estimates.columns[key.probe.index()].has_unlike_ties);
    (sorts_equals_alike && join.marks.is_none() && legality::may_mark(join, estimates))
        .then(|| [Side::Probe, Side::Build].map(layout))
}

/// If `stage` joins ranges, tells each of its slices which build rows to read.
pub fn give_build_ranges(stage: &mut Stage, pipeline: &Pipeline, estimates: &Estimates) {
    let shuffle = stage.fragment.joins().find(|join| join.strategy() == Strategy::Shuffle);
    let (Some(join), Cut::Keys) = (shuffle, pipeline.cut) else { return };
    for planned in &mut stage.slices {
        let build_keys = match planned.slice.pieces.first() {
            Some(Piece::Blocks(Blocks { selection: Selection::Keys { from, to }, .. })) => {
                let from = from.as_ref().and_then(|it| row_before(it, &join.build.side, estimates));
                Selection::Keys { from, to: to.clone() }
            }
            _ => Selection::Keys { from: None, to: None },
        };
        planned.slice.build_keys = Some(Box::new(build_keys));
    }
}

/// The key of the last sampled row of `side` that comes before `bound`.
fn row_before(
    bound: &SortBoundary,
    side: &[Blocks],
    estimates: &Estimates,
) -> Option<SortBoundary> {
    let last = side.iter().filter_map(|part| {
        let earlier = estimates.exchange(part.exchange).samples.range::<SortBoundary, _>(..bound);
        earlier.rev().map(|it| it.0).find(|key| key.0.len() < SortBoundary::SAMPLE_BYTES)
    });
    last.max().cloned()
}
