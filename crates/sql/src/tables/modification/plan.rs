//! From the bound query of a [`Modification`] to its changes.

use std::sync::Arc;

use datafusion::common::{Column, Result, ScalarValue, internal_err, not_impl_err};
use datafusion::datasource::{TableProvider, provider_as_source, source_as_provider};
use datafusion::logical_expr::{
    Case, Expr, Filter, LogicalPlan, LogicalPlanBuilder, SubqueryAlias, TableScan, ident, lit,
};
use itertools::Itertools;
use pivotwell_dialect::algebra::{
    columns, extend, filter, join, named, number_rows, project, take,
};
use pivotwell_dialect::{PROVISIONAL, apart_from, raise, type_as_written};
use pivotwell_protocol::{Error, SqlState};

use super::{Action, Effect, Match, Modification, Verb, Verdicts};
use crate::tables::PinnedTable;

/// Of the old row, in the query's snapshot of the table. NULL if there is none.
pub(super) const POSITION: &str = "__position";
/// The number of a row among those that an `INSERT` proposes.
pub(super) const ORDINAL: &str = "__ordinal";
/// The number of the action that a row takes.
const ACTION: &str = "__action";
/// NULL unless the row has a source.
const HAS_SOURCE: &str = "__has source";
/// Each of these begins the names of one hidden column for each of the table's.
pub(super) const OLD: &str = "__old";
pub(super) const PROPOSED: &str = "__proposed";
pub(super) const NEW: &str = "__new";

impl Modification {
    /// The plan of its changes. All plans are as written: those of its `query`, of the rows that an `INSERT`
    /// has `proposed`, of its target's `defaults`, and of the table's `existing` rows if it sets a key.
    pub fn changes(
        &self,
        query: LogicalPlan,
        proposed: Option<LogicalPlan>,
        defaults: Option<LogicalPlan>,
        existing: Option<LogicalPlan>,
        verdicts: Verdicts,
    ) -> Result<LogicalPlan> {
        let proposed =
            proposed.map(|rows| apart_from(rows, &query, self.query.with.is_some())).transpose()?;
        let LogicalPlan::Projection(select) = query else {
            return internal_err!("the query of a change has no select list");
        };
        let mut items = select.expr.into_iter().map(Expr::unalias).collect_vec();
        let returned = items.split_off(self.item_types.len());
        // Numbering takes one task, so rows are numbered only if their order can show. Object mappers rely on
        // getting them back in the order in which they were listed.
        let is_ordered = proposed.as_ref().is_some_and(has_order);
        let returns_in_order = is_ordered && !returned.is_empty();
        let proposed = match proposed {
            Some(rows) if returns_in_order || self.arbiters.len() > usize::from(!is_ordered) => {
                Some(number_rows(rows, vec![], vec![], ORDINAL)?)
            }
            unnumbered => unnumbered,
        };
        let mut rows = self.candidates(take(select.input), proposed, existing.as_ref())?;
        // Deleting a row twice does no harm, unless it is returned twice.
        if self.has_join && (self.verb == Verb::Update || !returned.is_empty()) {
            const PARTNER: &str = "__partner";
            rows = number_rows(rows, vec![ident(POSITION)], vec![], PARTNER)?;
            rows = filter(rows, vec![ident(PARTNER).eq(lit(1_i64))]);
        }
        rows = self.with_new_values(self.with_actions(rows, &items)?, &items, defaults)?;
        rows = self.check_policies(rows, verdicts)?;
        if self.actions.iter().any(Action::stores) {
            let (first, is_stored) =
                (rows.schema().fields().len() - self.width(), self.takes(Action::stores));
            rows = self.target.check_rows(rows, first, is_stored.as_ref()).map_err(raise)?;
        }
        rows = self.check_each_row_changed_once(rows)?;
        if returned.is_empty() {
            rows =
                project(rows, [self.hidden(NEW), vec![ident(POSITION), ident(ACTION)]].concat())?;
        }
        rows = self.check_keys(rows, existing)?;
        if returns_in_order {
            rows =
                LogicalPlanBuilder::from(rows).sort([ident(ORDINAL).sort(true, false)])?.build()?;
        }
        if !returned.is_empty() {
            // The table's columns come first. `RETURNING` reads the new values under their names.
            let mut new =
                (0..).zip(self.hidden(NEW)).map(|(at, it)| self.target.as_declared(it, at));
            let redefined =
                |it: Column| new.next().map_or(it.clone().into(), |new| named(new, &it));
            let values = rows.schema().columns().into_iter().map(redefined).collect();
            rows = project(rows, values)?;
        }
        let values = self.hidden(NEW).into_iter().take(self.summary().columns.values);
        let has_new_row = self.takes(Action::stores).unwrap_or(lit(true)).alias("__has new row");
        let returned =
            returned.into_iter().enumerate().map(|(at, it)| it.alias(format!("returned {at}")));
        project(rows, values.chain([ident(POSITION), has_new_row]).chain(returned).collect())
    }

    /// The hidden columns whose names begin with `prefix`.
    pub(super) fn hidden(&self, prefix: &str) -> Vec<Expr> {
        (0..self.width()).map(|column| ident(self.hidden_name(prefix, column))).collect()
    }

    fn hidden_name(&self, prefix: &str, column: usize) -> String {
        format!("{prefix} {}", self.target.field(column).name())
    }

    /// Whether a row that is changed takes an action that passes `test`. `None` if all do.
    pub(super) fn takes(&self, test: impl Fn(&Action) -> bool) -> Option<Expr> {
        let effective = (0_i64..).zip(&self.actions).filter(|it| it.1.effect != Effect::Nothing);
        let (passing, others): (Vec<_>, Vec<_>) = effective.partition(|it| test(it.1));
        let tests = passing.iter().map(|(number, _)| ident(ACTION).eq(lit(*number)));
        (!others.is_empty()).then(|| tests.reduce(Expr::or).unwrap_or(lit(false)))
    }

    /// The `rows` of the query's `FROM` and `WHERE`, with the hidden columns that the actions read.
    fn candidates(
        &self,
        rows: LogicalPlan,
        proposed: Option<LogicalPlan>,
        existing: Option<&LogicalPlan>,
    ) -> Result<LogicalPlan> {
        match (rows, proposed) {
            (LogicalPlan::Join(both), proposed) if self.is_upsert() || self.needs_source_mark() => {
                let source = match proposed {
                    Some(proposed) => self.with_proposed(take(both.right), proposed)?,
                    None => extend(take(both.right), vec![lit(true).alias(HAS_SOURCE)])?,
                };
                join(
                    self.with_old_rows(take(both.left))?,
                    both.join_type,
                    source,
                    Vec::from_iter(both.filter),
                )
            }
            (rows, Some(proposed)) => {
                let rows = self.with_proposed(rows, self.without_conflicts(proposed, existing)?)?;
                extend(rows, vec![lit(ScalarValue::Int64(None)).alias(POSITION)])
            }
            (rows, None) => self.with_old_rows(rows),
        }
    }

    fn needs_source_mark(&self) -> bool {
        self.actions.iter().any(|action| action.rows == Match::OnlyTarget)
    }

    /// The query was bound after the target was looked up, and an `ALTER TABLE` may have come between.
    fn as_target<'a>(&self, bound: &'a dyn TableProvider) -> Result<&'a PinnedTable> {
        let table = &self.target.table;
        bound
            .downcast_ref::<PinnedTable>()
            .filter(|it| it.table().version() == table.version())
            .ok_or_else(|| raise(pivotwell_catalog::conflict(&table.definition.name)))
    }

    /// `rows`, with the [`OLD`] values of its first table, and then their [`POSITION`].
    pub(super) fn with_old_rows(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        widen_first_table(rows, &mut |scan| {
            let provider = source_as_provider(&scan.source)?;
            let source = self.as_target(&*provider)?.with_positions(POSITION)?;
            let source = provider_as_source(Arc::new(source));
            let visible = columns(&scan.projected_schema);
            let old = scan.projected_schema.iter().enumerate().map(|(at, column)| {
                match type_as_written(column.1.data_type()) == *column.1.data_type() {
                    true => Expr::from(column),
                    false => PROVISIONAL.call(vec![column.into()]),
                }
                .alias(self.hidden_name(OLD, at))
            });
            let position =
                Expr::from(Column::new(Some(scan.table_name.clone()), POSITION)).alias(POSITION);
            let all = visible.into_iter().chain(old).chain([position]).collect();
            project(LogicalPlanBuilder::scan(scan.table_name, source, None)?.build()?, all)
        })
    }

    /// `rows`, in which the `proposed` ones take the place of the table. They are also its [`PROPOSED`] columns.
    fn with_proposed(&self, rows: LogicalPlan, proposed: LogicalPlan) -> Result<LogicalPlan> {
        let values = columns(proposed.schema());
        widen_first_table(rows, &mut |scan| {
            self.as_target(&*source_as_provider(&scan.source)?)?;
            let names = scan.projected_schema.columns();
            let visible = values.iter().zip(&names).map(|(value, name)| named(value.clone(), name));
            let hidden = values.iter().enumerate().map(|(at, it)| {
                if at < self.width() {
                    it.clone().alias(self.hidden_name(PROPOSED, at))
                } else {
                    it.clone()
                }
            });
            project(proposed.clone(), visible.chain(hidden).collect())
        })
    }

    /// The `rows` that an action changes, with its number as their [`ACTION`].
    fn with_actions(&self, rows: LogicalPlan, items: &[Expr]) -> Result<LogicalPlan> {
        if self.verb != Verb::Merge && !self.is_upsert() {
            return extend(rows, vec![lit(0_i64).alias(ACTION)]);
        }
        const NONE: i64 = -1;
        let branches = (0..).zip(&self.actions).map(|(number, action)| {
            let applies = match action.rows {
                Match::Both if self.needs_source_mark() => {
                    ident(POSITION).is_not_null().and(ident(HAS_SOURCE).is_not_null())
                }
                Match::Both => ident(POSITION).is_not_null(),
                Match::OnlySource => ident(POSITION).is_null(),
                Match::OnlyTarget => ident(HAS_SOURCE).is_null(),
            };
            let applies =
                action.condition.iter().fold(applies, |all, &at| all.and(items[at].clone()));
            (applies, lit(if action.effect == Effect::Nothing { NONE } else { number }))
        });
        let rows = extend(rows, vec![first_of(branches.collect(), lit(NONE)).alias(ACTION)])?;
        Ok(filter(rows, vec![ident(ACTION).not_eq(lit(NONE))]))
    }

    /// Adds the [`NEW`] columns. Those of a deleted row are its old ones.
    fn with_new_values(
        &self,
        rows: LogicalPlan,
        items: &[Expr],
        defaults: Option<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let (target, schema) = (&self.target, rows.schema().clone());
        let defaults = target.default_values(usize::MAX, defaults).map_err(raise)?;
        let value_of = |column: usize| {
            let kept =
                |prefix| target.convert(ident(self.hidden_name(prefix, column)), &schema, column);
            let mut branches = Vec::new();
            for (number, action) in (0_i64..).zip(&self.actions) {
                let value = match action.values.get(&column) {
                    None => continue,
                    Some(_) if (self.verb, action.effect) == (Verb::Insert, Effect::Insert) => {
                        kept(PROPOSED)
                    }
                    Some(Some(item)) => target.convert_given(items[*item].clone(), &schema, column),
                    Some(None) => {
                        let default =
                            defaults.get(&column).cloned().unwrap_or(lit(ScalarValue::Null));
                        target.convert(default, &schema, column)
                    }
                };
                branches.push((ident(ACTION).eq(lit(number)), target.fit_length(value?, column)));
            }
            let is_always_set = self.takes(|action| action.values.contains_key(&column)).is_none();
            let otherwise = match branches.pop_if(|_| is_always_set) {
                Some((_, last)) => last,
                None => target.fit_length(kept(OLD)?, column),
            };
            Ok(first_of(branches, otherwise).alias(self.hidden_name(NEW, column)))
        };
        let values: Result<_, Error> = (0..self.width()).map(value_of).collect();
        extend(rows, values.map_err(raise)?)
    }
}

/// Whether the statement has put its rows in an order, by listing or sorting them.
fn has_order(mut rows: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Limit, Projection, Sort, SubqueryAlias, Unnest, Values};
    while let Projection(_) | SubqueryAlias(_) | Limit(_) | Filter(_) = rows {
        rows = rows.inputs()[0];
    }
    matches!(rows, Sort(_) | Unnest(_)) || matches!(rows, Values(list) if list.values.len() > 1)
}

/// The value of the first of the `branches` whose condition holds.
fn first_of(branches: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    if branches.is_empty() {
        return otherwise;
    }
    let branches = branches.into_iter().map(|(condition, value)| (condition.into(), value.into()));
    Expr::Case(Case::new(None, branches.collect(), Some(otherwise.into())))
}

/// Replaces the first table of a `FROM` with a plan that has more columns after the table's. Those are passed
/// up, without a qualifier. The query was bound without them, so it cannot read them.
#[recursive::recursive]
pub(super) fn widen_first_table(
    rows: LogicalPlan,
    widened: &mut dyn FnMut(TableScan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let mut widen = |input: Arc<LogicalPlan>| {
        let width = input.schema().fields().len();
        let input = widen_first_table(take(input), widened)?;
        let added = input.schema().columns().split_off(width);
        Result::<_>::Ok((input, added))
    };
    let refusal = |state, calls| {
        Err(raise(Error::new(
            state,
            format!("{calls} are not allowed in SET, VALUES or RETURNING"),
        )))
    };
    match rows {
        LogicalPlan::TableScan(scan) => widened(scan),
        LogicalPlan::Projection(select) => {
            let known = select.input.schema().clone();
            let (input, _) = widen(select.input)?;
            let is_added = |it: &Column| it.relation.is_none() && !known.has_column(it);
            let added = input.schema().columns().into_iter().filter(is_added).map(Expr::from);
            project(input, select.expr.into_iter().chain(added).collect())
        }
        LogicalPlan::SubqueryAlias(alias) => {
            let (input, added) = widen(alias.input)?;
            let rows =
                LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), alias.alias)?);
            let names = alias.schema.columns().into_iter().chain(added);
            let values =
                columns(rows.schema()).into_iter().zip(names).map(|(it, name)| named(it, &name));
            project(rows, values.collect())
        }
        LogicalPlan::Filter(Filter { predicate, input, .. }) => {
            Ok(filter(widen(input)?.0, vec![predicate]))
        }
        LogicalPlan::Join(both) => {
            join(widen(both.left)?.0, both.join_type, take(both.right), Vec::from_iter(both.filter))
        }
        LogicalPlan::Aggregate(_) => refusal(SqlState::GROUPING_ERROR, "aggregate functions"),
        LogicalPlan::Window(_) => refusal(SqlState::WINDOWING_ERROR, "window functions"),
        LogicalPlan::Unnest(_) => {
            refusal(SqlState::FEATURE_NOT_SUPPORTED, "set-returning functions")
        }
        other => not_impl_err!("a change cannot contain {}", other.display()),
    }
}
