//! Moves every predicate as far down as it keeps its meaning, in one pass from the root.
//!
//! Joins stay in their written order. Each node keeps its columns and its schema, which may go on
//! calling a column nullable that no longer is. A volatile predicate stays where it was written.

mod join;
mod predicate;

use std::collections::HashSet;

use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    EmptyRelation, Expr, FetchType, LogicalPlan, Projection, SkipType, Sort,
    TableProviderFilterPushDown, TableScan,
};

pub use self::predicate::{cannot_fail, factored_conjuncts};
use crate::algebra::{columns, contains, filter, inline, map_inputs, reads_only, take};
use crate::barrier::{hidden_view, is_leakproof};
use crate::simplify::Simplifier;
use crate::with::computed_once;

pub fn push_down(
    plan: LogicalPlan,
    simplifier: &Simplifier,
    fallible_columns: &HashSet<Column>,
) -> Result<LogicalPlan> {
    Pushdown { simplifier, fallible_columns, is_hidden: false }.push(plan, vec![])
}

struct Pushdown<'a> {
    simplifier: &'a Simplifier,
    /// The columns of barriers whose values can be errors.
    fallible_columns: &'a HashSet<Column>,
    /// The node at hand is below a barrier.
    is_hidden: bool,
}

impl Pushdown<'_> {
    /// `plan`, filtered by the `conjuncts`.
    #[recursive::recursive]
    fn push(&self, plan: LogicalPlan, conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
        let Some(conjuncts) = satisfiable(conjuncts) else {
            let schema = plan.schema().clone();
            return Ok(LogicalPlan::EmptyRelation(EmptyRelation {
                produce_one_row: false,
                schema,
            }));
        };
        match plan {
            LogicalPlan::Filter(node) => {
                let (volatile, own): (Vec<_>, Vec<_>) =
                    factored_conjuncts(node.predicate).into_iter().partition(Expr::is_volatile);
                Ok(filter(self.push(take(node.input), [own, conjuncts].concat())?, volatile))
            }
            LogicalPlan::Projection(node) => self.projection(node, conjuncts),
            LogicalPlan::Join(node) => self.join(node, conjuncts),
            LogicalPlan::TableScan(node) => scan(node, conjuncts),
            LogicalPlan::Limit(mut node) => {
                if let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
                    (node.get_skip_type()?, node.get_fetch_type()?)
                {
                    node.input =
                        keep_first(take(node.input), skip.saturating_add(fetch).max(1))?.into();
                }
                self.split(LogicalPlan::Limit(node), vec![], conjuncts)
            }
            _ if computed_once(&plan).is_some() => self.split(plan, vec![], conjuncts),
            _ if hidden_view(&plan).is_some() && !self.is_hidden => self.barrier(plan, conjuncts),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                let schema = plan.schema().clone();
                map_inputs(plan, |input| {
                    let renamed = inline_all(conjuncts.clone(), &schema, &columns(input.schema()))?;
                    self.push(input, renamed)
                })
            }
            LogicalPlan::Aggregate(ref node)
                if !conjuncts.is_empty() && has_plain_groups(&node.group_expr) =>
            {
                let (schema, groups) = (node.schema.clone(), node.group_expr.clone());
                let (below, above) = conjuncts
                    .into_iter()
                    .partition(|it| self.may_inline(it, &schema, &groups, node.input.schema()));
                self.split(plan, inline_all(below, &schema, &groups)?, above)
            }
            _ => {
                let (below, above) =
                    conjuncts.into_iter().partition(|conjunct| passes(&plan, conjunct));
                self.split(plan, below, above)
            }
        }
    }

    /// Only leakproof conjuncts enter. One that reads a column whose value can be an error stays at the
    /// top of the view, since it would raise that error for a row that the view has yet to drop.
    fn barrier(&self, plan: LogicalPlan, conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
        let schema = plan.schema().clone();
        let (inside, above): (Vec<_>, _) =
            conjuncts.into_iter().partition(|it| is_leakproof(it, &schema));
        let (on_top, below): (Vec<_>, Vec<_>) = inside.into_iter().partition(|it| {
            it.column_refs().into_iter().any(|column| self.fallible_columns.contains(column))
        });
        let view = map_inputs(plan, |view| {
            let own = columns(view.schema());
            let renamed = |conjuncts: &[Expr]| inline_all(conjuncts.to_vec(), &schema, &own);
            let view = Self { is_hidden: true, ..*self }.push(view, renamed(&below)?)?;
            Ok(filter(view, renamed(&on_top)?))
        })?;
        Ok(filter(view, above))
    }

    /// Below a barrier, a predicate does not carry down with it the view's own expressions that can
    /// fail. They would meet rows that the view has yet to drop.
    fn may_inline(
        &self,
        expr: &Expr,
        schema: &DFSchema,
        values: &[Expr],
        input: &DFSchema,
    ) -> bool {
        reads_only_such(expr, schema, values, |value| {
            !value.is_volatile() && (!self.is_hidden || is_leakproof(value, input))
        })
    }

    fn split(
        &self,
        plan: LogicalPlan,
        mut below: Vec<Expr>,
        above: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        Ok(filter(map_inputs(plan, |input| self.push(input, std::mem::take(&mut below)))?, above))
    }

    fn projection(&self, node: Projection, conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
        let (mut below, mut above) = (vec![], vec![]);
        for conjunct in conjuncts {
            if !self.may_inline(&conjunct, &node.schema, &node.expr, node.input.schema()) {
                above.push(conjunct);
                continue;
            }
            let inlined = inline(conjunct.clone(), &node.schema, &node.expr)?;
            match predicate::size(&inlined) {
                size if size > predicate::size(&conjunct) + LARGEST_GROWTH => above.push(conjunct),
                _ if inlined == conjunct => below.push(inlined),
                _ => below.extend(factored_conjuncts(
                    self.simplifier.expr(inlined, node.input.schema())?,
                )),
            }
        }
        self.split(LogicalPlan::Projection(node), below, above)
    }
}

/// Inlining a column that is read twice doubles a predicate, at each of any number of projections.
const LARGEST_GROWTH: usize = 200;

/// The conjuncts without repeats and without `true`, or `None` if one can never hold.
fn satisfiable(conjuncts: Vec<Expr>) -> Option<Vec<Expr>> {
    let mut seen = HashSet::new();
    let is_new: Vec<bool> = conjuncts.iter().map(|conjunct| seen.insert(conjunct)).collect();
    let mut kept = Vec::with_capacity(conjuncts.len());
    for (conjunct, is_new) in conjuncts.into_iter().zip(is_new) {
        match conjunct {
            Expr::Literal(ScalarValue::Boolean(Some(true)), _) => {}
            Expr::Literal(..) => return None,
            other => kept.extend(is_new.then_some(other)),
        }
    }
    Some(kept)
}

fn inline_all(exprs: Vec<Expr>, schema: &DFSchema, values: &[Expr]) -> Result<Vec<Expr>> {
    exprs.into_iter().map(|expr| inline(expr, schema, values)).collect()
}

fn has_plain_groups(groups: &[Expr]) -> bool {
    !matches!(groups, [] | [Expr::GroupingSet(_)])
}

/// Whether `expr` reads only columns that are among `values`, and that pass the `test`.
fn reads_only_such(
    expr: &Expr,
    schema: &DFSchema,
    values: &[Expr],
    test: impl Fn(&Expr) -> bool,
) -> bool {
    !contains(expr, |part| {
        let position = part.try_as_col().and_then(|column| schema.maybe_index_of_column(column));
        position.is_some_and(|at| values.get(at).is_none_or(|value| !test(value)))
    })
}

/// Whether a conjunct on a node's output may as well be applied to its input.
fn passes(plan: &LogicalPlan, conjunct: &Expr) -> bool {
    let reads = |test: &dyn Fn(&Expr) -> bool| {
        contains(conjunct, |part| part.try_as_col().is_some() && test(part))
    };
    match plan {
        LogicalPlan::Sort(sort) => sort.fetch.is_none(),
        LogicalPlan::Window(window) => {
            window.window_expr.iter().all(|call| match call.clone().unalias() {
                Expr::WindowFunction(call) => {
                    !reads(&|column| !call.params.partition_by.contains(column))
                }
                _ => false,
            })
        }
        LogicalPlan::Unnest(unnest) => {
            let is_unnested =
                |column: &Expr| unnest.exec_columns.iter().any(|c| column.try_as_col() == Some(c));
            reads_only(conjunct, unnest.input.schema()) && !reads(&is_unnested)
        }
        _ => false,
    }
}

/// Tells the sort below a limit how many rows are wanted.
#[recursive::recursive]
fn keep_first(plan: LogicalPlan, rows: usize) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Sort(sort) => Ok(LogicalPlan::Sort(Sort {
            fetch: Some(rows.min(sort.fetch.unwrap_or(rows))),
            ..sort
        })),
        _ if computed_once(&plan).is_some() => Ok(plan),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            map_inputs(plan, |input| keep_first(input, rows))
        }
        other => Ok(other),
    }
}

fn scan(mut scan: TableScan, conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
    let support = scan.source.supports_filters_pushdown(&conjuncts.iter().collect::<Vec<_>>())?;
    let mut above = vec![];
    for (conjunct, support) in conjuncts.into_iter().zip(support) {
        if support != TableProviderFilterPushDown::Unsupported {
            scan.filters.push(conjunct.clone());
        }
        if support != TableProviderFilterPushDown::Exact {
            above.push(conjunct);
        }
    }
    Ok(filter(LogicalPlan::TableScan(scan), above))
}
