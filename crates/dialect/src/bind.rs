//! Resolves the names in a query, and builds its plan as written.
//!
//! DataFusion's SQL planner finds columns, keys and calls by their printed names, which mistakes one
//! for another. So it is given only single tables, and expressions whose names are resolved already.
//!
//! Two invariants hold for every plan that is built here:
//!
//! - The columns of a query have distinct names. One that repeats an earlier one is
//!   [numbered](crate::names::numbered).
//! - No table between an outer reference and its own has a column of the same qualified name, so later
//!   passes can find its column by that name.

mod as_of;
mod catalog;
mod draws;
mod expr;
mod from;
mod keys;
mod kinds;
mod output;
mod pipe;
mod reshape;
mod scope;
mod select;
mod vectors;

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::{DataFusionError, Result, TableReference, not_impl_err};
use datafusion::logical_expr::planner::RelationPlannerContext;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, RecursiveQuery};
use datafusion::sql::sqlparser::ast::{
    self, LimitClause, OrderBy, OrderByKind, Query, SetExpr, SetOperator, SetQuantifier,
    TableAlias, With,
};
use pivotwell_protocol::SqlState;

pub use self::catalog::{TABLE_OID, VECTORS};
use self::from::{Relation, renamed};
pub use self::keys::TableKeys;
pub use self::kinds::printed;
use self::scope::Scope;
use self::select::Clauses;
pub use self::vectors::{print_vectors, vector_columns};
use crate::algebra::{any_node, values};
use crate::functions::failure;
use crate::names::{folded, numbered};
use crate::with::materialized;

pub fn bind(query: Query, context: &mut dyn RelationPlannerContext) -> Result<LogicalPlan> {
    let mut binder = Binder::new(context, false);
    let plan = binder.query(query.clone())?;
    match binder.is_captured {
        true => Binder::new(context, true).query(query),
        false => Ok(plan),
    }
}

struct Binder<'a> {
    context: &'a mut dyn RelationPlannerContext,
    /// What names can mean, outermost first. An expression belongs to the last.
    scopes: Vec<Scope>,
    /// Every outer reference so far, with the position of its scope.
    references: Vec<(usize, Expr)>,
    /// Those that are in scope. Their names are unique in the statement.
    with_queries: Vec<WithQuery>,
    /// The values of the macros' arguments that are in scope, by their numbers, outermost first.
    arguments: Vec<(usize, Expr)>,
    /// An outer reference has passed a table with a column of the same qualified name.
    is_captured: bool,
    /// Whether each table's name in the plan has the depth of its query, which rules that out.
    numbers_tables: bool,
}

struct WithQuery {
    name: String,
    plan: LogicalPlan,
    /// Its outer references, which each reader makes again.
    references: Vec<(usize, Expr)>,
    is_read: bool,
}

impl<'a> Binder<'a> {
    fn new(context: &'a mut dyn RelationPlannerContext, numbers_tables: bool) -> Self {
        let (scopes, references, with_queries, arguments) = Default::default();
        Self {
            context,
            scopes,
            references,
            with_queries,
            arguments,
            is_captured: false,
            numbers_tables,
        }
    }

    fn within<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(scope);
        let bound = bind(self).and_then(|bound| self.refuse_inner_aggregates().map(|()| bound));
        self.scopes.pop();
        bound
    }

    /// The references that were made after the first `since`, to a scope that is still open.
    fn open_references(&self, since: usize) -> impl Iterator<Item = &(usize, Expr)> {
        self.references[since..].iter().filter(|(scope, _)| *scope < self.scopes.len())
    }

    fn query(&mut self, query: Query) -> Result<LogicalPlan> {
        self.query_named(query, None)
    }

    /// A query of `WITH RECURSIVE` can read itself by its `own` name.
    #[recursive::recursive]
    fn query_named(&mut self, query: Query, own: Option<&TableAlias>) -> Result<LogicalPlan> {
        let Query { with, body, order_by, mut limit_clause, pipe_operators, .. } = query;
        let enclosing = self.with_queries.len();
        with.into_iter().try_for_each(|with| self.with(with))?;
        let plan = match (*body, own) {
            (SetExpr::Select(select), _) => self.select(*select, sort_keys(order_by))?,
            // The clauses after a query's brackets are its own, as if they stood inside.
            (SetExpr::Query(inner), _) if lacks(&inner, &order_by, &limit_clause) => {
                let [inside, outside] = [inner.limit_clause, limit_clause.take()].map(counts);
                let (offset, limit) = (inside.0.or(outside.0), inside.1.or(outside.1));
                let offset = offset.map(|value| ast::Offset { value, rows: ast::OffsetRows::None });
                let limit_clause = (offset.is_some() || limit.is_some())
                    .then_some(LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
                let order_by = order_by.or(inner.order_by);
                self.query_named(Query { order_by, limit_clause, ..*inner }, own)?
            }
            (
                SetExpr::SetOperation { op: SetOperator::Union, set_quantifier, left, right },
                Some(own),
            ) => {
                let union = self.recursive_union(own, *left, set_quantifier, *right)?;
                let is_cut = order_by.is_some() || limit_clause.is_some();
                if is_cut && matches!(union, LogicalPlan::RecursiveQuery(_)) {
                    return not_impl_err!(
                        "ORDER BY or LIMIT in a recursive query is not supported"
                    );
                }
                self.sorted(union, sort_keys(order_by))?
            }
            (other, _) => {
                let rows = self.operand(other)?;
                self.sorted(rows, sort_keys(order_by))?
            }
        };
        let (skip, fetch) = counts(limit_clause);
        let plan = self.limit(plan, skip, fetch)?;
        let plan = self.pipes(plan, pipe_operators)?;
        self.with_queries.truncate(enclosing);
        Ok(plan)
    }

    fn with(&mut self, with: With) -> Result<()> {
        for table in with.cte_tables {
            let (name, since) = (folded(&table.alias.name), self.references.len());
            let plan = self.query_named(*table.query, with.recursive.then_some(&table.alias))?;
            let plan = match table.materialized {
                Some(_) => materialized(plan, &name)?,
                None => plan,
            };
            let plan = LogicalPlanBuilder::from(renamed(plan, &table.alias)?);
            let plan = plan.alias(TableReference::bare(&*name))?.build()?;
            let references = self.open_references(since).cloned().collect();
            self.with_queries.push(WithQuery { name, plan, references, is_read: false });
        }
        Ok(())
    }

    /// It is a plain union unless its `step` reads it.
    fn recursive_union(
        &mut self,
        own: &TableAlias,
        seed: SetExpr,
        quantifier: SetQuantifier,
        step: SetExpr,
    ) -> Result<LogicalPlan> {
        let (name, seed) = (folded(&own.name), renamed(self.operand(seed)?, own)?);
        let fields = seed.schema().fields().iter();
        let fields = fields.map(|field| Field::clone(field).with_nullable(true));
        let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        let last_round = self.context.context_provider().create_cte_work_table(&name, schema)?;
        let plan = LogicalPlanBuilder::scan(TableReference::bare(&*name), last_round, None)?;
        let (plan, references) = (plan.build()?, vec![]);
        self.with_queries.push(WithQuery { name: name.clone(), plan, references, is_read: false });
        let step = self.operand(step)?;
        if !self.with_queries.pop().is_some_and(|own| own.is_read) {
            return set_operation(seed, SetOperator::Union, quantifier, step);
        }
        check_widths(&seed, SetOperator::Union, &step)?;
        let is_own = |it: &LogicalPlan| matches!(it, LogicalPlan::TableScan(it) if it.table_name.table() == name);
        if !any_node(&step, is_own) {
            return not_impl_err!("a recursive query cannot read itself in a subquery");
        }
        let is_distinct = match quantifier {
            SetQuantifier::All => false,
            SetQuantifier::Distinct | SetQuantifier::None => true,
            other => return not_impl_err!("a recursive UNION {other} is not supported"),
        };
        RecursiveQuery::try_new(name, seed.into(), step.into(), is_distinct)
            .map(LogicalPlan::RecursiveQuery)
    }

    #[recursive::recursive]
    fn operand(&mut self, body: SetExpr) -> Result<LogicalPlan> {
        match body {
            SetExpr::Select(select) => self.select(*select, vec![]),
            SetExpr::Query(query) => self.query(*query),
            SetExpr::SetOperation { op, set_quantifier, left, right } => {
                set_operation(self.operand(*left)?, op, set_quantifier, self.operand(*right)?)
            }
            SetExpr::Values(written) if !written.value_keyword => {
                let rows = written.rows.into_iter().map(|row| row.content);
                self.values(rows.collect())
            }
            other => not_impl_err!("the query {other} is not supported"),
        }
    }

    /// The cells stay as they are. Typing gives each column one type, unless an `INSERT` does first.
    fn values(&mut self, rows: Vec<Vec<ast::Expr>>) -> Result<LogicalPlan> {
        if rows.iter().any(|row| row.is_empty() || row.len() != rows[0].len()) {
            return Err(syntax_error("VALUES lists must all be the same length, and not empty"));
        }
        values(self.within(Scope::default(), |binder| {
            let row = |row: Vec<_>| row.into_iter().map(|it| binder.scalar(it, "VALUES")).collect();
            rows.into_iter().map(row).collect()
        })?)
        .and_then(vectors::with_marks_of_cells)
    }

    fn sorted(
        &mut self,
        rows: LogicalPlan,
        order_by: Vec<ast::OrderByExpr>,
    ) -> Result<LogicalPlan> {
        match order_by.is_empty() {
            true => Ok(rows),
            false => self.select_from(Relation::of(rows), Clauses { order_by, ..Clauses::all() }),
        }
    }

    fn limit(
        &mut self,
        rows: LogicalPlan,
        skip: Option<ast::Expr>,
        fetch: Option<ast::Expr>,
    ) -> Result<LogicalPlan> {
        if skip.is_none() && fetch.is_none() {
            return Ok(rows);
        }
        self.within(Scope::default(), |binder| {
            let mut count = |it: Option<_>| it.map(|it| binder.scalar(it, "LIMIT")).transpose();
            LogicalPlanBuilder::from(rows).limit_by_expr(count(skip)?, count(fetch)?)?.build()
        })
    }
}

/// Whether a query has none of these clauses yet. PostgreSQL refuses one that is given twice, and here
/// the outer ones then apply to the query's result.
fn lacks(query: &Query, order_by: &Option<OrderBy>, limit: &Option<LimitClause>) -> bool {
    let [inside, outside] = [query.limit_clause.clone(), limit.clone()].map(counts);
    query.pipe_operators.is_empty()
        && (query.order_by.is_none() || order_by.is_none())
        && inside.0.and(outside.0).is_none()
        && inside.1.and(outside.1).is_none()
        && !matches!(&*query.body, SetExpr::Query(inner) if !lacks(inner, order_by, limit))
}

/// How many rows are skipped, and how many are then taken.
fn counts(clause: Option<LimitClause>) -> (Option<ast::Expr>, Option<ast::Expr>) {
    match clause {
        Some(LimitClause::LimitOffset { limit, offset, .. }) => (offset.map(|it| it.value), limit),
        Some(LimitClause::OffsetCommaLimit { offset, limit }) => (Some(offset), Some(limit)),
        None => (None, None),
    }
}

fn sort_keys(order_by: Option<OrderBy>) -> Vec<ast::OrderByExpr> {
    match order_by {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys,
        _ => vec![],
    }
}

fn set_operation(
    left: LogicalPlan,
    op: SetOperator,
    quantifier: SetQuantifier,
    right: LogicalPlan,
) -> Result<LogicalPlan> {
    use SetQuantifier::{All, AllByName, ByName, DistinctByName};
    let by_name = matches!(quantifier, ByName | AllByName | DistinctByName);
    let keeps_copies = matches!(quantifier, All | AllByName);
    if !by_name {
        check_widths(&left, op, &right)?;
    }
    let union = match op {
        SetOperator::Union if by_name => LogicalPlanBuilder::from(left).union_by_name(right)?,
        SetOperator::Union => {
            let [left, right] = vectors::with_common_marks([left, right])?;
            LogicalPlanBuilder::from(left).union(right)?
        }
        SetOperator::Intersect if !by_name => {
            return LogicalPlanBuilder::intersect(left, right, keeps_copies);
        }
        SetOperator::Except if !by_name => {
            return LogicalPlanBuilder::except(left, right, keeps_copies);
        }
        _ => return not_impl_err!("{op} {quantifier} is not supported"),
    };
    if keeps_copies { union.build() } else { union.distinct()?.build() }
}

fn check_widths(left: &LogicalPlan, op: SetOperator, right: &LogicalPlan) -> Result<()> {
    match left.schema().fields().len() == right.schema().fields().len() {
        true => Ok(()),
        false => Err(syntax_error(format!("each {op} query must have the same number of columns"))),
    }
}

fn syntax_error(message: impl Into<String>) -> DataFusionError {
    failure(SqlState::SYNTAX_ERROR, message.into())
}

/// The values as the columns of a query, each under its name.
fn distinctly_named(items: impl IntoIterator<Item = (String, Expr)>) -> Vec<Expr> {
    let mut taken = HashSet::new();
    let named = items.into_iter().enumerate().map(|(at, (name, value))| {
        let name = if taken.insert(name.clone()) { name } else { numbered(&name, at + 1) };
        match value.try_as_col().is_some_and(|column| column.name == name) {
            true => value,
            false => value.alias(name),
        }
    });
    named.collect()
}
