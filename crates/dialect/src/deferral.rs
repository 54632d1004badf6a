//! Has an error travel with its row, until it is known that the answer needs it.
//!
//! A plan computes many things earlier than the query says: a derived table's items before its joins, a
//! subquery for rows that no outer row asks for, a view's conditions before the join that hides rows. An
//! error there would be needless, and one of a hidden row would tell of that row.
//!
//! So such an expression is only [attempted](Attempt), and its error goes into a column beside it. That of
//! a *value* is raised by whatever reads the value. That of a *row*, whose condition has failed, is raised
//! once the row has passed the joins that could drop it. The rows of a plan that raises no error are the
//! same with this pass as without it.

mod groups;
mod joins;
mod rows;

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, SubqueryAlias, Union, lit, when};
use pivotwell_visit::PlanWalks;

use crate::algebra::{
    columns, extend, filter, map_inputs, mentions, named, project, reads_only, replace, take, union,
};
use crate::barrier::hidden_view;
use crate::barrier::isolation::is_isolated;
use crate::effects::{can_ever_fail, is_fallible};
use crate::functions::{Attempt, CHECKED, FIRST_PRESENT};
use crate::with::computed_once;

/// Whether some row of its input can make an expression raise an error.
type CanFail = fn(&Expr, &DFSchema) -> bool;

/// `plan` is optimized. If it will be run as it is, with all its columns, it `keeps_unused` ones.
pub fn defer_errors(plan: LogicalPlan, keeps_unused: bool) -> Result<LogicalPlan> {
    let mut deferral = Deferral { can_fail: is_fallible, keeps_unused, names_given: 0 };
    let place = Place { is_ordered: true, ..Place::default() };
    crate::limits::with_deep_stack(|| deferral.settled(plan, &place))
}

/// The same for a view that hides rows, as if nothing read its values. Also returns the positions of the
/// columns whose values can be errors.
pub(crate) fn defer_in_view(view: LogicalPlan) -> Result<(LogicalPlan, Vec<usize>)> {
    let mut deferral = Deferral { can_fail: can_ever_fail, keeps_unused: false, names_given: 0 };
    let own = columns(view.schema());
    let deferred = deferral.node(view, &Place { is_ordered: true, ..Place::of_whole_view() })?;
    let fallible = (0..own.len()).filter(|&at| deferred.error_of(&own[at]).is_some()).collect();
    Ok((deferred.plan, fallible))
}

struct Deferral {
    can_fail: CanFail,
    keeps_unused: bool,
    names_given: usize,
}

/// What lies above a node.
#[derive(Clone, Default)]
struct Place {
    /// Some of its values may never be read.
    defers_values: bool,
    /// It has rows that are not asked for, or that are hidden. No error of those may be raised.
    defers_rows: bool,
    /// It is below a barrier.
    is_hidden: bool,
    /// Its order reaches a limit or the client.
    is_ordered: bool,
    /// It is inside a tree of joins whose keys have been [split off](joins).
    is_split: bool,
    /// The columns that are needed for all of its rows, as the keys of a join are.
    needed: Vec<Column>,
    /// The columns that anything reads, unless that is all of them.
    used: Option<HashSet<Column>>,
}

impl Place {
    /// Of the top of a view that hides rows, whatever its reader does with them.
    fn of_whole_view() -> Self {
        Self { is_hidden: true, defers_values: true, used: Some(HashSet::new()), ..Self::default() }
    }

    /// Of an input from which no error comes up.
    fn anew(&self) -> Self {
        Self { is_hidden: self.is_hidden, is_split: self.is_split, ..Self::default() }
    }

    /// Of the input of a node that drops rows.
    fn below_test(&self) -> Self {
        let defers_rows = self.defers_rows || self.is_hidden;
        Self { defers_values: true, defers_rows, is_ordered: false, ..self.clone() }
    }

    /// Of the input from which the columns of `schema` are computed as these `values`.
    fn below(&self, schema: &DFSchema, values: &[Expr]) -> Self {
        let needed =
            self.needed.iter().filter_map(|it| values.get(schema.maybe_index_of_column(it)?));
        let needed = needed.flat_map(Expr::column_refs).cloned().collect();
        let is_used = |it: &Column| self.used.as_ref().is_none_or(|used| used.contains(it));
        let used = values.iter().zip(schema.columns()).filter(|it| is_used(&it.1));
        let used = Some(used.flat_map(|it| it.0.column_refs()).cloned().collect());
        Self { needed, used, ..*self }
    }

    /// With the columns that the node itself reads.
    fn reading(&self, node: &LogicalPlan) -> Self {
        let mut place = self.clone();
        let _ = node.apply_expressions_dyn(&mut |expr| {
            place
                .used
                .iter_mut()
                .for_each(|used| used.extend(expr.column_refs().into_iter().cloned()));
            Ok(TreeNodeRecursion::Continue)
        });
        place
    }
}

/// A node, with more columns for the errors that have not been raised.
struct Deferred {
    plan: LogicalPlan,
    /// Each column that can lack its value, and the column with the error.
    values: Vec<(Column, Column)>,
    /// The columns with errors of whole rows. There are none unless the place defers them.
    rows: Vec<Column>,
}

impl From<LogicalPlan> for Deferred {
    fn from(plan: LogicalPlan) -> Self {
        Self { plan, values: vec![], rows: vec![] }
    }
}

impl Deferred {
    fn is_clear(&self) -> bool {
        self.values.is_empty() && self.rows.is_empty()
    }

    fn error_of(&self, value: &Expr) -> Option<&Column> {
        let column = value.try_as_col()?;
        self.values.iter().find(|(own, _)| own == column).map(|(_, error)| error)
    }

    /// `expr`, which raises the errors of the values that it reads.
    fn read(&self, expr: Expr) -> Result<Expr> {
        if self.values.is_empty() {
            return Ok(expr);
        }
        replace(expr, |it| Some(CHECKED.call(vec![it.clone(), self.error_of(it)?.clone().into()])))
    }

    fn raise_rows(mut self) -> Self {
        let checks = self.rows.drain(..).map(|it| CHECKED.call(vec![lit(true), it.into()]));
        Self { plan: filter(self.plan, checks.collect()), ..self }
    }
}

impl Deferral {
    fn name(&mut self, kind: &str) -> Column {
        self.names_given += 1;
        Column::from_name(format!("__deferred_{kind}{}", self.names_given))
    }

    /// One that draws could not be computed again for its error, and a constant fails for every row.
    fn can_defer(&self, expr: &Expr, input: &DFSchema) -> bool {
        expr.any_column_refs() && !expr.is_volatile() && (self.can_fail)(expr, input)
    }

    /// The node with its own columns alone, which raise their errors if they are used.
    fn settled(&mut self, plan: LogicalPlan, place: &Place) -> Result<LogicalPlan> {
        let own = plan.schema().clone();
        let deferred = self.node(plan, place)?;
        if deferred.is_clear() && deferred.plan.schema().columns() == own.columns() {
            return Ok(deferred.plan);
        }
        let read = |column: Column| Ok(named(deferred.read(column.clone().into())?, &column));
        let values = own.columns().into_iter().map(read).collect::<Result<_>>()?;
        project(deferred.raise_rows().plan, values)
    }

    #[recursive::recursive]
    fn node(&mut self, plan: LogicalPlan, place: &Place) -> Result<Deferred> {
        if !place.is_split
            && let Some(split) = joins::split_keys(&plan, self.can_fail, place.is_hidden)?
        {
            return self.node(split, &Place { is_split: true, ..place.clone() });
        }
        match plan {
            LogicalPlan::SubqueryAlias(mark) if is_isolated(&plan) => self.isolated(mark),
            _ if computed_once(&plan).is_some() => {
                self.closed(plan, &Place { is_split: false, ..place.anew() })
            }
            _ if hidden_view(&plan).is_some() && !place.is_hidden => {
                let inside =
                    Place { is_hidden: true, is_ordered: place.is_ordered, ..place.anew() };
                let outside = std::mem::replace(&mut self.can_fail, can_ever_fail);
                let view = self.closed(plan, &inside);
                self.can_fail = outside;
                view
            }
            LogicalPlan::Projection(node) => self.projection(node, place),
            LogicalPlan::Filter(ref node) => {
                let below = place.reading(&plan).below_test();
                let input = self.node(node.input.as_ref().clone(), &below)?;
                let conjuncts = split_conjunction_owned(node.predicate.clone());
                self.tested(input, conjuncts, place, |rows, tests| Ok(filter(rows, tests)))
            }
            LogicalPlan::TableScan(mut scan)
                if scan.filters.iter().all(|it| reads_only(it, &scan.projected_schema)) =>
            {
                let conjuncts = std::mem::take(&mut scan.filters);
                let rows = LogicalPlan::TableScan(scan.clone()).into();
                self.tested(rows, conjuncts, place, |_, filters| {
                    scan.filters = filters;
                    Ok(LogicalPlan::TableScan(scan))
                })
            }
            LogicalPlan::SubqueryAlias(mut alias) => {
                let values = columns(alias.input.schema());
                let input = self.node(take(alias.input), &place.below(&alias.schema, &values))?;
                if input.is_clear() && columns(input.plan.schema()) == values {
                    alias.input = Arc::new(input.plan);
                    return Ok(LogicalPlan::SubqueryAlias(alias).into());
                }
                self.computed(input, values.into_iter().zip(alias.schema.columns()), |_| true)
            }
            LogicalPlan::Union(node) => self.union(node, place),
            LogicalPlan::Join(ref node) => self.join(node.clone(), &place.reading(&plan)),
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => self.calls(plan, place),
            LogicalPlan::Sort(node) => self.sort(node, place),
            LogicalPlan::Limit(node) => self.limit(node, place),
            LogicalPlan::Unnest(node) => self.unnest(node, place),
            _ => self.closed(plan, &place.anew()),
        }
    }

    /// An isolated view stores the errors of its values, so that only the rows that are read raise them.
    fn isolated(&mut self, mark: SubqueryAlias) -> Result<Deferred> {
        let view = self.node(take(mark.input), &Place::of_whole_view())?;
        let own = view.plan.schema().clone();
        let marked = SubqueryAlias::try_new(Arc::new(view.plan), mark.alias)?;
        let outside = |column: &Column| -> Result<Column> {
            Ok(marked.schema.qualified_field(own.index_of_column(column)?).into())
        };
        let values =
            view.values.iter().map(|(value, error)| Ok((outside(value)?, outside(error)?)));
        let values = values.collect::<Result<_>>()?;
        Ok(Deferred { plan: LogicalPlan::SubqueryAlias(marked), values, rows: vec![] })
    }

    /// A node through which no error passes.
    fn closed(&mut self, plan: LogicalPlan, inside: &Place) -> Result<Deferred> {
        Ok(map_inputs(plan, |input| self.settled(input, inside))?.into())
    }

    /// Whether a node may leave some values of its input unread.
    fn skips_values(&self, node: &LogicalPlan) -> bool {
        self.keeps_unused
            || mentions(node, |part| match part {
                Expr::Case(_) => true,
                Expr::BinaryExpr(pair) => pair.op.is_logic_operator(),
                _ => false,
            })
    }

    fn projection(&mut self, node: Projection, place: &Place) -> Result<Deferred> {
        let mut below = place.below(&node.schema, &node.expr);
        below.defers_values |= self.skips_values(&LogicalPlan::Projection(node.clone()));
        let input = self.node(take(node.input), &below)?;
        let is_deferred = |column: &Column| place.defers_values && !place.needed.contains(column);
        let values = node.expr.iter().zip(node.schema.columns());
        let can_fail = |(value, column): (&Expr, Column)| {
            is_deferred(&column) && self.can_defer(value, input.plan.schema())
        };
        if input.is_clear() && !values.clone().any(can_fail) {
            return Ok(LogicalPlan::Projection(Projection::try_new_with_schema(
                node.expr,
                input.plan.into(),
                node.schema,
            )?)
            .into());
        }
        self.computed(
            input,
            values.map(|(value, name)| (value.clone().unalias(), name)),
            is_deferred,
        )
    }

    /// These columns in the place of the input's.
    fn computed(
        &mut self,
        input: Deferred,
        columns: impl Iterator<Item = (Expr, Column)>,
        is_deferred: impl Fn(&Column) -> bool,
    ) -> Result<Deferred> {
        let (mut attempts, mut exprs, mut errors, mut values) = (vec![], vec![], vec![], vec![]);
        for (written, column) in columns {
            let value = input.read(written.clone())?;
            if !is_deferred(&column) || !self.can_defer(&value, input.plan.schema()) {
                exprs.push(named(value, &column));
                continue;
            }
            let (value, error) = match input.error_of(&written) {
                Some(error) => (written.clone(), error.clone().into()),
                None => {
                    // Only where the value is missing is it computed again.
                    let name = self.name("value");
                    attempts.push(named(Attempt::Value.at(value.clone()), &name));
                    let is_missing = Expr::from(name.clone()).is_null();
                    (name.into(), when(is_missing, Attempt::Error.at(value)).end()?)
                }
            };
            let name = self.name("error");
            exprs.push(named(value, &column));
            errors.push(named(error, &name));
            values.push((column, name));
        }
        exprs.extend(errors.into_iter().chain(input.rows.iter().cloned().map(Expr::from)));
        Ok(Deferred {
            plan: project(extend(input.plan, attempts)?, exprs)?,
            values,
            rows: input.rows,
        })
    }

    /// The rows that pass the conjuncts, which `apply` tests in order. Those that cannot fail come first.
    fn tested(
        &mut self,
        input: Deferred,
        conjuncts: Vec<Expr>,
        place: &Place,
        apply: impl FnOnce(LogicalPlan, Vec<Expr>) -> Result<LogicalPlan>,
    ) -> Result<Deferred> {
        let (mut tests, fallible) = self.by_risk(&input, conjuncts)?;
        // One of them may be what hides the rows on which another fails.
        let is_attempted = place.defers_rows || place.is_hidden && fallible.len() > 1;
        tests.extend(
            fallible.iter().filter(|_| is_attempted).cloned().map(|it| Attempt::MayHold.at(it)),
        );
        if place.defers_rows {
            return self
                .with_errors(Deferred { plan: apply(input.plan, tests)?, ..input }, fallible);
        }
        if input.rows.is_empty() {
            tests.extend(fallible);
            return Ok(Deferred { plan: apply(input.plan, tests)?, ..input });
        }
        // The rows' errors are raised here, but only for those that no condition drops.
        tests.extend(
            fallible.iter().filter(|_| !is_attempted).cloned().map(|it| Attempt::MayHold.at(it)),
        );
        let passed = Deferred { plan: apply(input.plan, tests)?, ..input };
        Ok(self.with_errors(passed, fallible)?.raise_rows())
    }

    /// The conjuncts that are tested as they are, and those whose errors can be deferred.
    fn by_risk(&self, input: &Deferred, conjuncts: Vec<Expr>) -> Result<(Vec<Expr>, Vec<Expr>)> {
        let conjuncts =
            conjuncts.into_iter().map(|it| input.read(it)).collect::<Result<Vec<_>>>()?;
        // One that draws must come after all that were before it.
        if conjuncts.iter().any(Expr::is_volatile) {
            return Ok((conjuncts, vec![]));
        }
        Ok(conjuncts.into_iter().partition(|it| !self.can_defer(it, input.plan.schema())))
    }

    /// Adds the errors of these conditions to those of the rows.
    fn with_errors(&mut self, mut rows: Deferred, conditions: Vec<Expr>) -> Result<Deferred> {
        let Some(error) = first_of(conditions.into_iter().map(|it| Attempt::Error.at(it))) else {
            return Ok(rows);
        };
        let name = self.name("error");
        rows.plan = extend(rows.plan, vec![named(error, &name)])?;
        rows.rows.push(name);
        Ok(rows)
    }

    fn union(&mut self, node: Union, place: &Place) -> Result<Deferred> {
        let mut inputs = vec![];
        for input in node.inputs {
            let own = columns(input.schema());
            let below = Place { is_ordered: false, ..place.below(&node.schema, &own) };
            inputs.push((self.node(take(input), &below)?, own));
        }
        let mut names = node.schema.columns();
        let is_deferred =
            |at: &usize| inputs.iter().any(|(it, own)| it.error_of(&own[*at]).is_some());
        let deferred: Vec<_> = (0..names.len()).filter(is_deferred).collect();
        let values: Vec<_> =
            deferred.iter().map(|&at| (names[at].clone(), self.name("error"))).collect();
        let has_rows = inputs.iter().any(|(it, _)| !it.rows.is_empty());
        let rows: Vec<_> = has_rows.then(|| self.name("error")).into_iter().collect();
        names.extend(values.iter().map(|it| &it.1).chain(&rows).cloned());

        let conformed = inputs.into_iter().map(|(input, own)| {
            if names.len() == own.len() && columns(input.plan.schema()) == own {
                return Ok(Arc::new(input.plan));
            }
            let errors =
                deferred.iter().map(|&at| input.error_of(&own[at]).cloned().map(Expr::from));
            let of_row = has_rows.then(|| first_of(input.rows.iter().cloned().map(Expr::from)));
            let errors =
                errors.chain(of_row).map(|it| it.unwrap_or(lit(ScalarValue::Utf8View(None))));
            let exprs =
                own.iter().cloned().chain(errors).zip(&names).map(|(it, name)| named(it, name));
            project(input.plan.clone(), exprs.collect()).map(Arc::new)
        });
        Ok(Deferred { plan: union(conformed.collect::<Result<_>>()?, &names)?, values, rows })
    }
}

/// The first of these errors that there is.
fn first_of(errors: impl Iterator<Item = Expr>) -> Option<Expr> {
    crate::algebra::balanced(errors.collect(), |first, later| {
        FIRST_PRESENT.call(vec![first, later])
    })
}
