//! Which rewrites keep the answer. Every pivot asks here, and [`check`] has the last word on every
//! fragment before it is launched.
//!
//! | The task sees                | Probe side preserved | Build side preserved          |
//! |------------------------------|----------------------|-------------------------------|
//! | whole buckets of both sides  | decided in the task  | decided in the task           |
//! | some probe rows, all matches | decided in the task  | only with marks, decided last |
//!
//! No task ever sees only a part of a probe row's matches, unless that has the one that [matters](crate::nearest).

use pivotwell_protocol::{
    ColumnId, Error, ExprId, Fragment, JoinKey, JoinKind, Operator, Piece, Result, Selection, Side,
    Step, Strategy, Value,
};

use crate::estimates::Estimates;
use crate::in_place::TableRead;
use crate::own_keys::diverts_to;
use crate::pipeline::Cut;
use crate::plan::{Awaited, Join, Origin, Plan, Role};
use crate::stage::Stage;

/// Whether it is a whole join of the query, that no marks tie to another.
pub fn is_plain(join: &Join) -> bool {
    join.role == Role::Written && join.marks.is_none()
}

/// Whether equal rows share their fate in the join, so that one mark can stand for them all.
pub fn may_mark(join: &Join, estimates: &Estimates) -> bool {
    join.residual.iter().all(|&expr| !estimates.expr(expr).volatile)
}

/// Whether several tasks may each see the same build rows, as of a broadcast or of a hot bucket.
pub fn may_replicate_build(join: &Join, estimates: &Estimates) -> bool {
    !join.kind.preserves(Side::Build)
        || may_mark(join, estimates) && !keeps_first_match(join, estimates)
}

/// Whether each task may read its own part of the build side from the table. Any probe side will do.
pub fn may_join_in_place(join: &Join, estimates: &Estimates) -> bool {
    let is_readable = |build: TableRead<'_>| {
        !build.keys(&join.keys, estimates).is_empty()
            && !estimates.in_place.scattered.contains_key(&build.scan.id)
    };
    join.role == Role::Written
        && !join.intersects
        && TableRead::of(&join.build, estimates).is_some_and(is_readable)
        && may_replicate_build(join, estimates)
}

/// Whether each preserved row keeps only its first match. One task must then see all of its matches.
pub fn keeps_first_match(join: &Join, estimates: &Estimates) -> bool {
    join.residual.iter().any(|&expr| estimates.expr(expr).keeps_first_match)
}

/// Whether that match can be searched for, so that the others cost nothing.
pub fn finds_one_match(join: &Join, estimates: &Estimates) -> bool {
    keeps_first_match(join, estimates)
        && join.residual.iter().any(|&expr| estimates.expr(expr).is_searchable)
}

/// Whether the join's sides may change places. Marks are about one side, and stay with it. A
/// preserved side that cannot be marked stays the probe side, where each row is decided by itself.
pub fn may_flip(join: &Join, estimates: &Estimates) -> bool {
    is_plain(join)
        // Flipped, such a join must be a shuffle, which without keys is a single task.
        && !(join.keys.is_empty() && keeps_first_match(join, estimates))
        && (matches!(join.kind, JoinKind::Inner | JoinKind::Full) || may_mark(join, estimates))
}

/// Whether the join may change places with its neighbours.
pub fn may_move(join: &Join, estimates: &Estimates) -> bool {
    is_plain(join) && join.kind != JoinKind::Full && may_mark(join, estimates)
}

/// Whether the join's strategy may change. The parts of a split join are shuffles for good.
pub fn may_change_strategy(join: &Join) -> bool {
    matches!(join.role, Role::Written | Role::Added)
}

/// Marks tie a join to the one that reads them, so neither can be begun again or copied alone.
pub fn has_no_marks(plan: &Plan) -> bool {
    plan.joins().iter().all(|join| join.marks.is_none())
        && !plan.any(&|it| diverts_to(it).is_some())
}

/// Whether `plan` describes all of its rows and none of its progress, and so could be begun again.
pub fn may_begin_again(plan: &Plan) -> bool {
    let has_progress = |node: &Plan| match node {
        Plan::Source(source) => source.stage.is_some(),
        Plan::Filling(_) | Plan::Awaited(Awaited::Marks(_), _) | Plan::Recursive(_) => true,
        Plan::Apply(_) | Plan::Join(_) | Plan::Union(_) | Plan::Awaited(..) => false,
    };
    !plan.any(&has_progress) && has_no_marks(plan)
}

/// Whether two copies of `plan` could run side by side, and would yield the same rows.
pub fn may_repeat(plan: &Plan, estimates: &Estimates) -> bool {
    is_steady(plan, estimates) && !plan.any(&Plan::is_aggregated)
}

/// Whether `plan` could run again, and would yield the same rows but for the rounding of sums.
pub fn is_steady(plan: &Plan, estimates: &Estimates) -> bool {
    let steady = |exprs: &[ExprId]| exprs.iter().all(|&expr| !estimates.expr(expr).volatile);
    let repeats = |node: &Plan| match node {
        Plan::Source(source) => match &source.origin {
            Origin::Table(scan) => steady(&scan.filters),
            Origin::Sealed { .. } => true,
        },
        Plan::Apply(apply) => match &apply.operator {
            Operator::Filter(expr) => steady(&[*expr]),
            Operator::Project(columns) => columns
                .iter()
                .all(|column| !matches!(column.1, Value::Expr(expr) if !steady(&[expr]))),
            Operator::PartialAggregate(aggregate) | Operator::FinalAggregate(aggregate) => {
                aggregate.calls.iter().all(|call| steady(&[call.call]))
            }
            _ => false,
        },
        Plan::Join(join) => join.role == Role::Written && steady(&join.residual),
        _ => true,
    };
    !plan.any(&|node| !repeats(node)) && may_begin_again(plan)
}

/// Whether the values of `side` come out of such a join as they went in, and are never padded.
pub fn keeps_rows(kind: JoinKind, side: Side) -> bool {
    kind == JoinKind::Inner || kind != JoinKind::Full && kind.preserves(side)
}

/// Whether a projection only drops columns, which any plan does by itself.
pub fn only_selects(columns: &[(ColumnId, Value)]) -> bool {
    columns.iter().all(|&(column, value)| value == Value::Column(column))
}

/// Whether the build side's verdicts must go through marks.
pub fn needs_marks(join: &Join) -> bool {
    let replicated = join.strategy != Strategy::Shuffle || join.role == Role::Hot;
    replicated && join.kind.preserves(Side::Build) && join.marks.is_none()
}

/// Whether a probe row that matches no build row on `key` can be dropped without a trace.
pub fn may_filter_probe(join: &Join, key: &JoinKey) -> bool {
    drops_unmatched(join, Side::Probe, key)
}

/// The same, for a row of either `side`.
pub fn drops_unmatched(join: &Join, side: Side, key: &JoinKey) -> bool {
    let dropped = !join.kind.preserves(side) || join.kind == JoinKind::Semi(side);
    dropped && !key.null_safe
}

/// The side whose rows can be dropped before this join, for a join above that would drop them on
/// `column`.
pub fn side_to_filter(join: &Join, column: ColumnId) -> Option<Side> {
    let kept = |side| join.kind == JoinKind::Inner || join.kind.preserves(side);
    let owns = |&side: &Side| kept(side) && join.side(side).columns().contains(&column);
    let open = is_plain(join) && join.kind != JoinKind::Full;
    [Side::Probe, Side::Build].into_iter().find(owns).filter(|_| open)
}

/// The input column on which rows can be dropped before `operator`, for a join above that would
/// drop them on `column`.
pub fn filter_column_below(operator: &Operator, column: ColumnId) -> Option<ColumnId> {
    match operator {
        Operator::Filter(_) | Operator::Divert(_) => Some(column),
        Operator::Project(columns) => match columns.iter().find(|output| output.0 == column)?.1 {
            Value::Column(source) => Some(source),
            Value::Expr(_) | Value::Null | Value::Number(_) => None,
        },
        Operator::PartialAggregate(aggregate) | Operator::FinalAggregate(aggregate) => {
            (aggregate.sets.is_none() && aggregate.keys.contains(&column)).then_some(column)
        }
        // A partition that loses any row is one that the join drops whole.
        Operator::Window(window) => window.partition.contains(&column).then_some(column),
        Operator::TopN(list) => list.partition.contains(&column).then_some(column),
        Operator::Sort { .. } | Operator::Limit { .. } | Operator::Unnest { .. } => None,
        Operator::HotKeyFilter(_) | Operator::Narrow(_) => None,
    }
}

/// Whether some row of its input can make `operator` raise an error.
pub fn can_fail(operator: &Operator, estimates: &Estimates) -> bool {
    let fallible = |expr: ExprId| estimates.expr(expr).fallible;
    match operator {
        Operator::Filter(expr) => fallible(*expr),
        Operator::Project(columns) => {
            columns.iter().any(|column| matches!(column.1, Value::Expr(expr) if fallible(expr)))
        }
        Operator::PartialAggregate(aggregate) => aggregate.calls.iter().any(|it| fallible(it.call)),
        Operator::Window(window) => window.calls.iter().any(|call| fallible(call.1)),
        Operator::FinalAggregate(_)
        | Operator::HotKeyFilter(_)
        | Operator::Narrow(_)
        | Operator::TopN(_)
        | Operator::Divert(_)
        | Operator::Sort { .. }
        | Operator::Limit { .. }
        | Operator::Unnest { .. } => false,
    }
}

/// Whether the join yields nothing if `side` is empty.
pub fn empty_if_empty(join: &Join, side: Side) -> bool {
    let other = crate::plan::other(side);
    let verdicts_elsewhere = other == Side::Build && join.marks.is_some();
    !join.kind.preserves(other) || matches!(join.kind, JoinKind::Semi(_)) || verdicts_elsewhere
}

/// Whether the operator yields a row even when its input has none.
pub fn yields_without_input(operator: &Operator) -> bool {
    match operator {
        Operator::PartialAggregate(aggregate) | Operator::FinalAggregate(aggregate) => {
            let mut sets = aggregate.sets.iter().flat_map(|sets| &sets.nulled);
            aggregate.keys.is_empty() || sets.any(|nulled| nulled.iter().all(|&null| null))
        }
        _ => false,
    }
}

/// Refuses a fragment that, cut in this way, could decide a row twice or miss its matches.
pub fn check(fragment: &Fragment, cut: Cut, estimates: &Estimates) -> Result<()> {
    for step in &fragment.steps {
        let legal = match step {
            Step::Join(join) => {
                let is_shuffle = join.strategy() == Strategy::Shuffle;
                let sees_all = is_shuffle && matches!(cut, Cut::Buckets | Cut::Whole);
                let decides_build = join.kind.preserves(Side::Build) && join.marks.is_none();
                let finds_matches = match cut {
                    _ if !is_shuffle => true,
                    Cut::Anywhere | Cut::Rows => false,
                    Cut::Keys => {
                        std::ptr::eq(step, &fragment.steps[0])
                            && join.residual.iter().any(|&it| estimates.expr(it).nearest.is_some())
                    }
                    Cut::Buckets | Cut::HotBuckets | Cut::Whole => true,
                };
                let mut residual = join.residual.iter().map(|&expr| estimates.expr(expr));
                let needs_all_matches = residual.any(|it| it.volatile || it.keeps_first_match);
                finds_matches
                    && (sees_all || !decides_build)
                    && !(needs_all_matches && join.marks.is_some())
            }
            Step::Apply(Operator::Window(window)) if cut == Cut::Keys => {
                window.division.is_some() && std::ptr::eq(step, &fragment.steps[0])
            }
            Step::Apply(Operator::FinalAggregate(_) | Operator::Window(_)) => {
                let mut before = fragment.steps.iter().take_while(|it| !std::ptr::eq(*it, step));
                matches!(cut, Cut::Buckets | Cut::Whole)
                    || before.any(|it| matches!(it, Step::Apply(Operator::Divert(_))))
            }
            Step::Apply(_) => true,
        };
        if !legal {
            return Err(Error::internal(format!("{step:?} cannot run in slices cut as {cut:?}")));
        }
    }
    Ok(())
}

/// Refuses slices that would cover their input only until some of it is computed again.
pub fn check_slices(stage: &Stage, estimates: &Estimates) -> Result<()> {
    let cuts_groups = |piece: &Piece| {
        matches!(piece, Piece::Blocks(blocks)
            if matches!(blocks.selection, Selection::Shares { .. })
                && estimates.exchange(blocks.exchange).is_partial)
    };
    match stage.slices.iter().flat_map(|planned| &planned.slice.pieces).any(cuts_groups) {
        true => Err(Error::internal("partial groups cannot be divided by their states")),
        false => Ok(()),
    }
}
