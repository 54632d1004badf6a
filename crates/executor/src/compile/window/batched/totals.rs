//! An aggregate of many frames at once, each of which is a group to the aggregate's own accumulator.
//!
//! A short frame is given its rows. A long one is given only those at its two ends, and between them the
//! state of its whole blocks of rows. Neighbours share those blocks, whose states are found in the same
//! way, so the work is linear however long the frames are.

use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use itertools::Itertools;
use pivotwell_operators::join::Picker;

use crate::compile::window::Call;

const BLOCK: u32 = 4;
/// Frames with up to so many members for each row are not worth taking in blocks.
const FEW_MEMBERS_A_ROW: usize = 2 * BLOCK as usize;
/// With more, and no blocks, adding and taking out one row at a time is faster.
const MOST_MEMBERS_A_ROW: usize = 24;
const MEMBERS_AT_A_TIME: usize = 8192;

type Frame = Range<u32>;
type Totals = Box<dyn GroupsAccumulator>;

/// The result for each of `frames`, unless DataFusion must find it.
pub(super) fn of_frames(
    call: &Call,
    rows: &RecordBatch,
    frames: Vec<Frame>,
) -> Result<Option<ArrayRef>> {
    let Some(function) = groupable(call) else { return Ok(None) };
    let (frames, frame_of_row) = distinct(frames);
    let takes_blocks = has_exact_states(function)?;
    if !takes_blocks && members(&frames) > MOST_MEMBERS_A_ROW * rows.num_rows() {
        return Ok(None);
    }
    let filter = call.filter.as_ref().map(|it| it.evaluate(rows)?.into_array(rows.num_rows()));
    let filter = filter.transpose()?;
    if filter.as_ref().is_some_and(|it| *it.data_type() != DataType::Boolean) {
        return Ok(None);
    }
    let arguments = call.expr.evaluate_args(rows)?;
    let begin = |count| empty_groups(function, &arguments, count);
    let terms = Terms::Rows { arguments: arguments.clone(), filter };
    let results = terms.totals(&begin, &frames, takes_blocks)?.evaluate(EmitTo::All)?;
    Picker::new(&frame_of_row, frame_of_row.len()).pick(&results).map(Some)
}

fn groupable(call: &Call) -> Option<&AggregateFunctionExpr> {
    let expr = call.expr.as_any();
    let plain = expr.downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr);
    let function =
        plain.or(expr.downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr))?;
    let has_arguments = !function.expressions().is_empty();
    let is_plain = has_arguments && !function.is_distinct() && function.order_bys().is_empty();
    // DataFusion's extremes of groups of floats are wrong beside a NaN or an infinity.
    let is_sound = !(picks(function) && function.field().data_type().is_floating());
    (is_plain && is_sound && function.groups_accumulator_supported()).then_some(function)
}

fn picks(function: &AggregateFunctionExpr) -> bool {
    ["min", "max"].contains(&function.fun().name())
}

/// DataFusion's accumulators take every group to have a value until they have met a NULL or a filter.
/// A frame can be empty, so they are shown a filter first.
fn empty_groups(
    function: &AggregateFunctionExpr,
    arguments: &[ArrayRef],
    count: usize,
) -> Result<Totals> {
    let mut totals = function.create_groups_accumulator()?;
    let row = arguments.iter().map(|argument| argument.slice(0, 1)).collect_vec();
    totals.update_batch(&row, &[0], Some(&vec![false].into()), count)?;
    Ok(totals)
}

/// Whether its states are small, and merging them rounds nothing.
fn has_exact_states(function: &AggregateFunctionExpr) -> Result<bool> {
    let is_exact =
        |it: &DataType| it.is_primitive() && !it.is_floating() || *it == DataType::Boolean;
    Ok(picks(function) || function.state_fields()?.iter().all(|state| is_exact(state.data_type())))
}

/// Leaves out each frame that is the same as the one before it. Also returns where each one went.
fn distinct(mut frames: Vec<Frame>) -> (Vec<Frame>, Vec<u32>) {
    let mut places = vec![0; frames.len()];
    for at in 1..frames.len() {
        places[at] = places[at - 1] + u32::from(frames[at] != frames[at - 1]);
    }
    frames.dedup();
    (frames, places)
}

fn members(frames: &[Frame]) -> usize {
    frames.iter().map(Range::len).sum()
}

/// What frames are made of.
enum Terms {
    Rows { arguments: Vec<ArrayRef>, filter: Option<ArrayRef> },
    States(Vec<ArrayRef>),
}

impl Terms {
    fn columns(&self) -> &[ArrayRef] {
        let (Self::Rows { arguments: columns, .. } | Self::States(columns)) = self;
        columns
    }

    /// An accumulator that has a group for each of `frames`. `begin` makes one of so many empty groups.
    fn totals(
        &self,
        begin: &dyn Fn(usize) -> Result<Totals>,
        frames: &[Frame],
        takes_blocks: bool,
    ) -> Result<Totals> {
        let (mut totals, count) = (begin(frames.len())?, self.columns()[0].len());
        if !takes_blocks || members(frames) <= FEW_MEMBERS_A_ROW * count.max(frames.len()) {
            self.add(&mut *totals, frames.iter().cloned())?;
            return Ok(totals);
        }
        let mut blocks = begin(count / BLOCK as usize)?;
        self.add(&mut *blocks, (0..count as u32 / BLOCK).map(|at| at * BLOCK..(at + 1) * BLOCK))?;
        let blocks = Self::States(blocks.state(EmitTo::All)?);

        let middle = |frame: &Frame| {
            let start = frame.start.next_multiple_of(BLOCK).min(frame.end);
            start..start.max(frame.end / BLOCK * BLOCK)
        };
        let in_blocks = frames.iter().map(middle).map(|it| it.start / BLOCK..it.end / BLOCK);
        let (middles, middle_of_frame) = distinct(in_blocks.collect());
        let middles = Self::States(blocks.totals(begin, &middles, true)?.state(EmitTo::All)?);

        self.add(&mut *totals, frames.iter().map(|frame| frame.start..middle(frame).start))?;
        middles.add(&mut *totals, middle_of_frame.iter().map(|&at| at..at + 1))?;
        self.add(&mut *totals, frames.iter().map(|frame| middle(frame).end..frame.end))?;
        Ok(totals)
    }

    /// Adds the terms in each of `ranges` to the group of its position.
    fn add(
        &self,
        totals: &mut dyn GroupsAccumulator,
        ranges: impl ExactSizeIterator<Item = Frame>,
    ) -> Result<()> {
        let (count, mut terms, mut groups) = (ranges.len(), Vec::new(), Vec::new());
        for (group, range) in ranges.enumerate() {
            terms.extend(range);
            groups.resize(terms.len(), group);
            if terms.len() < MEMBERS_AT_A_TIME && group + 1 < count {
                continue;
            }
            let picker = Picker::new(&terms, terms.len());
            let values: Vec<_> = self.columns().iter().map(|it| picker.pick(it)).try_collect()?;
            match self {
                Self::States(_) => totals.merge_batch(&values, &groups, count)?,
                Self::Rows { filter, .. } => {
                    let filter = filter.as_ref().map(|it| picker.pick(it)).transpose()?;
                    totals.update_batch(
                        &values,
                        &groups,
                        filter.as_ref().map(AsArray::as_boolean),
                        count,
                    )?
                }
            }
            terms.clear();
            groups.clear();
        }
        Ok(())
    }
}
