//! From the bound clauses of a `SELECT` to its plan, in the order in which SQL evaluates them.
//!
//! Each step computes some expressions, and the later clauses then read those as columns. They are
//! matched by what they are, and never by their names.

use std::collections::HashSet;
use std::mem;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{
    Column, DFSchema, NullHandling, RecursionUnnestOption, Result, UnnestOptions, not_impl_err,
};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::utils::{
    find_aggregate_exprs, find_window_exprs, grouping_set_to_exprlist,
};
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, GroupingSet, LogicalPlan, LogicalPlanBuilder, Sort,
    SortExpr, Window, cast, lit,
};
use itertools::Itertools;
use pivotwell_protocol::{Error, SqlState};
use pivotwell_visit::TreeNode;

use super::distinctly_named;
use super::expr::{Call, refuse};
use super::keys::Dependency;
use crate::algebra::{
    aggregate, columns, contains, extend, filter, named, number_rows, project, reads_only, replace,
};
use crate::error::{position, raise};
use crate::functions::{Json, PRINT, failure, item_type};
use crate::names::numbered;
use crate::subquery::{is_outer, is_subquery, subquery_of};

pub struct Output {
    /// The rows so far. Every expression is in terms of their columns.
    pub plan: LogicalPlan,
    pub items: Vec<(String, Expr)>,
    pub group_by: Vec<Expr>,
    pub having: Option<Expr>,
    pub qualify: Option<Expr>,
    pub distinct: Distinctness,
    pub order_by: Vec<SortExpr>,
    /// The aggregates of these rows that subqueries hold, and the columns by which they read them.
    pub inner_aggregates: Vec<(Expr, Column)>,
    pub dependencies: Vec<Dependency>,
}

pub enum Distinctness {
    None,
    Rows,
    On(Vec<Expr>),
}

impl Output {
    pub fn build(mut self) -> Result<LogicalPlan> {
        let shared = shared_columns(&self.plan);
        self.read_as_columns(&shared)?;
        self.group(shared)?;
        self.plan = filter(self.plan, self.having.take().into_iter().collect());
        self.windows()?;
        self.plan = filter(self.plan, self.qualify.take().into_iter().collect());
        self.choose_before_unnesting()?;
        while self.unnest(|output| output.exprs().collect())? {}
        self.finish()
    }

    /// Under an `ORDER BY`, `DISTINCT ON` chooses its rows before they are unnested, unless a key is.
    fn choose_before_unnesting(&mut self) -> Result<()> {
        let Distinctness::On(on) = &self.distinct else { return Ok(()) };
        let unnests = |it: &Expr| contains(it, |part| matches!(part, Expr::Unnest(_)));
        let keys: Vec<_> = on.iter().chain(self.order_by.iter().map(|it| &it.expr)).collect();
        if self.order_by.is_empty()
            || keys.iter().any(|key| unnests(key))
            || !self.items.iter().any(|(_, value)| unnests(value))
        {
            return Ok(());
        }
        let name = |at| Column::from_name(numbered("__choice", at));
        let computed: Vec<_> = keys.into_iter().cloned().zip((0..).map(name)).collect();
        let values = computed.iter().map(|(key, name)| named(key.clone(), name));
        self.plan = extend(mem::take(&mut self.plan), values.collect())?;
        self.read_as_columns(&computed)?;
        if let Distinctness::On(keys) = mem::replace(&mut self.distinct, Distinctness::None) {
            self.plan = first_of_each(mem::take(&mut self.plan), keys, &self.order_by)?;
        }
        Ok(())
    }

    fn exprs(&mut self) -> impl Iterator<Item = &mut Expr> {
        let on =
            if let Distinctness::On(keys) = &mut self.distinct { &mut keys[..] } else { &mut [] };
        (self.items.iter_mut().map(|(_, value)| value))
            .chain(&mut self.group_by)
            .chain(&mut self.having)
            .chain(&mut self.qualify)
            .chain(self.order_by.iter_mut().map(|key| &mut key.expr))
            .chain(on)
    }

    fn read_as_columns(&mut self, computed: &[(Expr, Column)]) -> Result<()> {
        self.exprs().try_for_each(|expr| as_columns(mem::take(expr), computed).map(|it| *expr = it))
    }

    fn group(&mut self, mut shared: Vec<(Expr, Column)>) -> Result<()> {
        for key in &self.group_by {
            refuse(key, "GROUP BY", &[Call::Aggregate, Call::Window])?;
        }
        while self.unnest(|output| output.group_by.iter_mut().collect())? {}
        let mut names = self.name_keys()?;
        let inner = mem::take(&mut self.inner_aggregates);
        let own = self.exprs().map(|it| &*it);
        let calls = find_aggregate_exprs(own.chain(inner.iter().map(|(value, _)| value)));
        if self.group_by.is_empty() && calls.is_empty() && self.having.is_none() {
            return Ok(());
        }
        let input = self.plan.schema().clone();
        calls.iter().try_for_each(check_aggregate)?;
        let (mut keys, decided) = self.keys(&calls)?;
        for value in decided {
            // `json` has no equality, but its text has.
            keys.push(match (value.get_type(&input)?, value) {
                (own, Expr::Column(column)) if Json::of(&own) == Some(Json::Text) => {
                    let text = PRINT.call(vec![column.clone().into()]);
                    shared.push((cast(text.clone(), own), column));
                    text
                }
                (_, other) => other,
            });
        }
        let mut totals: Vec<_> = calls.iter().map(|call| names.give(call)).collect();
        if totals.is_empty() && keys.is_empty() {
            totals.push(count(lit(1_i64)));
        }
        self.plan = aggregate(mem::take(&mut self.plan), keys, totals)?;

        let LogicalPlan::Aggregate(node) = &self.plan else { return Ok(()) };
        let results = node.schema.columns();
        let keys = grouping_set_to_exprlist(&node.group_expr)?.into_iter().cloned();
        let calls = calls.into_iter().rev().zip(results.iter().rev().cloned());
        let computed: Vec<_> = keys.zip(results.iter().cloned()).chain(calls).collect();
        self.read_as_columns(&computed)?;
        // The groups have these columns too, if they have what these are computed from.
        for (value, column) in shared.into_iter().chain(inner) {
            let (value, groups) = (as_columns(value, &computed)?, self.plan.schema());
            if !groups.has_column(&column) && reads_only(&value, groups) {
                let kept = groups.columns().into_iter();
                let kept = kept.filter(|it| it.name != Aggregate::INTERNAL_GROUPING_ID);
                let values = kept.map(Expr::from).chain([named(value, &column)]).collect();
                self.plan = project(mem::take(&mut self.plan), values)?;
            }
        }
        let groups = self.plan.schema().clone();
        self.exprs().try_for_each(|expr| check_grouped(expr, &input, &groups))
    }

    /// A key cannot have an alias inside grouping sets. So one whose name is taken, as that of a cast
    /// is by its operand, is computed beforehand. So is a subquery, or each set would have its own. Returns the names of all.
    fn name_keys(&mut self) -> Result<Names> {
        let mut keys: Vec<Expr> = vec![];
        for key in self.group_by.iter().flat_map(keys_in) {
            if !keys.contains(key) {
                keys.push(key.clone());
            }
        }
        let mut names = Names::of(keys.iter().filter_map(Expr::try_as_col));
        let (mut clashing, mut computed) = (vec![], vec![]);
        let has_sets = self.group_by.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
        for key in keys.into_iter().filter(|key| key.try_as_col().is_none()) {
            let mut named = names.give(&key);
            if has_sets && contains(&key, is_subquery) {
                named = key.clone().alias(numbered("__group", names.0.len()));
            }
            if let Expr::Alias(alias) = named {
                computed.push((key, Column::from_name(&alias.name)));
                clashing.push(Expr::Alias(alias));
            }
        }
        self.plan = extend(mem::take(&mut self.plan), clashing)?;
        self.read_as_columns(&computed).map(|()| names)
    }

    /// Each once, and the columns that are read without being keys, since the keys decide them.
    fn keys(&mut self, calls: &[Expr]) -> Result<(Vec<Expr>, Vec<Expr>)> {
        let mut keys = vec![];
        for key in mem::take(&mut self.group_by) {
            if matches!(key, Expr::GroupingSet(_)) || !keys.contains(&key) {
                keys.push(key);
            }
        }
        let mut decided = self.decided_by(&keys);
        let mut read = vec![];
        let named: Vec<_> = keys.iter().flat_map(keys_in).collect();
        for expr in self.exprs().filter(|_| !decided.is_empty()) {
            expr.apply(|part| {
                if named.contains(&part) || calls.contains(part) {
                    return Ok(TreeNodeRecursion::Jump);
                }
                read.extend(columns_read_by(part).cloned());
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        decided.retain(|it| {
            !named.contains(&it) && it.try_as_col().is_some_and(|column| read.contains(column))
        });
        Ok((keys, decided))
    }

    /// The columns that have one value in each group.
    fn decided_by(&self, keys: &[Expr]) -> Vec<Expr> {
        let of_every_set = |key: &Expr| match key {
            Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => {
                let is_common = |it: &&Expr| sets.iter().all(|set| set.contains(it));
                keys_in(key).into_iter().filter(is_common).cloned().collect()
            }
            Expr::GroupingSet(_) => vec![],
            plain => vec![plain.clone()],
        };
        let keys: Vec<_> = keys.iter().flat_map(of_every_set).collect();
        let is_key = |column: &Column| keys.iter().any(|key| key.try_as_col() == Some(column));
        let tables = self.dependencies.iter().filter(|it| it.key.iter().all(is_key));
        let of_tables = tables.flat_map(|it| it.columns.iter().cloned().map(Expr::from));
        of_tables.unique().collect()
    }

    fn windows(&mut self) -> Result<()> {
        let calls = find_window_exprs(self.exprs().map(|it| &*it));
        if calls.is_empty() {
            return match self.qualify {
                Some(_) => Err(super::syntax_error("QUALIFY needs a window function")),
                None => Ok(()),
            };
        }
        calls.iter().try_for_each(|it| refuse(it, "window functions", &[Call::Rows]))?;
        let mut names = Names::of(&self.plan.schema().columns());
        let named: Vec<_> = calls.iter().map(|call| names.give(call)).collect();
        let results = named.iter().map(|call| Column::from_name(call.schema_name().to_string()));
        let computed: Vec<_> = calls.into_iter().zip(results).collect();
        let (clashing, plain): (Vec<_>, _) =
            named.into_iter().partition(|call| matches!(call, Expr::Alias(_)));
        self.plan = LogicalPlanBuilder::window_plan(mem::take(&mut self.plan), plain)?;
        for call in clashing {
            let input = Arc::new(mem::take(&mut self.plan));
            self.plan = LogicalPlan::Window(Window::try_new(vec![call], input)?);
        }
        self.read_as_columns(&computed)
    }

    /// Makes rows of the innermost calls of `unnest` in some clauses, side by side. All else is computed
    /// later, for each of these rows. Returns whether there was any.
    fn unnest(&mut self, clauses: fn(&mut Self) -> Vec<&mut Expr>) -> Result<bool> {
        let mut calls: Vec<Expr> = vec![];
        for expr in clauses(self) {
            expr.apply(|part| {
                let (list, depth) = list_of(part);
                if depth == 0 || contains(list, |it| matches!(it, Expr::Unnest(_))) {
                    return Ok(TreeNodeRecursion::Continue);
                }
                calls.extend((!calls.contains(part)).then(|| part.clone()));
                Ok(TreeNodeRecursion::Jump)
            })?;
        }
        if calls.is_empty() {
            return Ok(false);
        }
        let mut options = UnnestOptions::new().with_null_handling(NullHandling::Drop);
        let (mut lists, mut computed, schema) = (vec![], vec![], self.plan.schema());
        for call in calls {
            let (list, depth) = list_of(&call);
            if contains(&call, |it| matches!(it, Expr::Unnest(it) if it.outer)) {
                return not_impl_err!("an UNNEST that keeps empty lists is not supported");
            }
            if item_type(&list.get_type(schema)?).is_none() {
                let message = "unnest takes an array. For JSON there is jsonb_array_elements";
                return Err(failure(SqlState::UNDEFINED_FUNCTION, message));
            }
            let name = Column::from_name(numbered("unnest", schema.fields().len() + lists.len()));
            let (input_column, output_column) = (name.clone(), name.clone());
            options = options.with_recursions(RecursionUnnestOption {
                input_column,
                output_column,
                depth,
            });
            lists.push(named(list.clone(), &name));
            computed.push((call, name));
        }
        let names = computed.iter().map(|(_, name)| name.clone()).collect();
        self.plan = unnest_with_options(extend(mem::take(&mut self.plan), lists)?, names, options)?;
        self.read_as_columns(&computed).map(|()| true)
    }

    /// The select list, then `DISTINCT`, then `ORDER BY`. What only their keys read is selected too, and
    /// dropped at the end.
    fn finish(self) -> Result<LogicalPlan> {
        let values: Vec<_> = self.items.iter().map(|(_, value)| value.clone()).collect();
        let mut list = SelectList { exprs: distinctly_named(self.items), computed: vec![] };
        list.computed = values.into_iter().zip(list.exprs.iter().map(column_of)).collect();
        let shown: Vec<Expr> = list.computed.iter().map(|(_, it)| it.clone().into()).collect();
        let mut distinct = self.distinct;
        if let Distinctness::On(keys) = &mut distinct {
            keys.iter_mut().for_each(|key| *key = list.column(key));
        }
        let order = self.order_by.into_iter().map(|key| Ok(key.with_expr(list.key(&key.expr)?)));
        let order = order.collect::<Result<Vec<_>>>()?;
        let has_more = list.exprs.len() > shown.len();
        let rows = project(self.plan, list.exprs)?;
        let rows = match distinct {
            Distinctness::None => rows,
            Distinctness::Rows if has_more => {
                let message =
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
                return Err(failure(SqlState::INVALID_COLUMN_REFERENCE, message));
            }
            Distinctness::Rows => LogicalPlan::Distinct(Distinct::All(Arc::new(rows))),
            Distinctness::On(keys) => first_of_each(rows, keys, &order)?,
        };
        let rows = match order.is_empty() {
            true => rows,
            false => LogicalPlan::Sort(Sort { expr: order, input: Arc::new(rows), fetch: None }),
        };
        if columns(rows.schema()) == shown { Ok(rows) } else { project(rows, shown) }
    }
}

/// The projection of a `SELECT`, and the column that it makes of each value.
struct SelectList {
    exprs: Vec<Expr>,
    computed: Vec<(Expr, Column)>,
}

impl SelectList {
    fn find(&self, value: &Expr) -> Option<Expr> {
        self.computed.iter().find(|(own, _)| own == value).map(|(_, it)| it.clone().into())
    }

    /// Selects the value, unless that is done already.
    fn column(&mut self, value: &Expr) -> Expr {
        self.find(value).unwrap_or_else(|| {
            let is_free = |it: &&Column| self.computed.iter().all(|(_, own)| own.name != it.name);
            let own = value.try_as_col().filter(is_free).cloned();
            let column = own.unwrap_or(Column::from_name(numbered("__key", self.exprs.len())));
            self.exprs.push(named(value.clone(), &column));
            self.computed.push((value.clone(), column.clone()));
            column.into()
        })
    }

    /// A sort key, over the selected columns.
    fn key(&mut self, key: &Expr) -> Result<Expr> {
        // A subquery can be guarded by what is around it, and reads the rows below the select list.
        let has_subquery = contains(key, is_subquery) && !key.is_volatile();
        if has_subquery || self.find(key).is_some() {
            return Ok(self.column(key));
        }
        replace(key.clone(), |part| match part {
            Expr::Column(_) => Some(self.column(part)),
            _ if is_subquery(part) => Some(self.column(part)),
            _ => self.find(part).filter(|_| !is_constant(part)),
        })
    }
}

/// The shared columns of `USING` that the joins of one `FROM` compute, each after those that it reads.
fn shared_columns(from: &LogicalPlan) -> Vec<(Expr, Column)> {
    let mut shared = vec![];
    let _ = from.apply(|node| {
        Ok(match node {
            LogicalPlan::Join(_) | LogicalPlan::Filter(_) => TreeNodeRecursion::Continue,
            LogicalPlan::Projection(select) => {
                let is_shared = |it: &&Expr| matches!(it, Expr::Alias(it) if it.relation.is_some());
                let values = select.expr.iter().filter(is_shared);
                shared.extend(values.map(|it| (it.clone().unalias(), column_of(it))));
                TreeNodeRecursion::Continue
            }
            _ => TreeNodeRecursion::Jump,
        })
    });
    shared.reverse();
    shared
}

fn column_of(item: &Expr) -> Column {
    let (table, name) = item.qualified_name();
    Column::new(table, name)
}

/// `DISTINCT ON` takes all of its columns from one row, also where the order has ties.
fn first_of_each(rows: LogicalPlan, keys: Vec<Expr>, order: &[SortExpr]) -> Result<LogicalPlan> {
    let (leading, within_group) =
        order.split_at(order.iter().take_while(|it| keys.contains(&it.expr)).count());
    let is_leading = |key: &Expr| leading.iter().any(|it| it.expr == *key);
    if !within_group.is_empty() && !keys.iter().all(is_leading) {
        let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
        return Err(failure(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    let position = numbered("__position", rows.schema().fields().len());
    let numbered = number_rows(rows, keys, within_group.to_vec(), &position)?;
    Ok(filter(numbered, vec![Expr::Column(Column::from_name(position)).eq(lit(1_u64))]))
}

/// The names that the columns of one step have so far.
struct Names(HashSet<String>);

impl Names {
    fn of<'c>(columns: impl IntoIterator<Item = &'c Column>) -> Self {
        Self(columns.into_iter().flat_map(|it| [it.flat_name(), it.name.clone()]).collect())
    }

    /// An expression is named by its text, less casts, brackets and subqueries. So it needs an alias if
    /// it differs from another only in those.
    fn give(&mut self, value: &Expr) -> Expr {
        let name = value.schema_name().to_string();
        if self.0.insert(name.clone()) {
            return value.clone();
        }
        let name = numbered(&name, self.0.len());
        self.0.insert(name.clone());
        value.clone().alias(name)
    }
}

/// `expr`, with each part that has been computed read from its column. A constant inside it stays one.
fn as_columns(expr: Expr, computed: &[(Expr, Column)]) -> Result<Expr> {
    let mut is_whole = true;
    replace(expr, |part| {
        let may_be_constant = mem::take(&mut is_whole);
        let (_, column) = computed.iter().find(|(value, _)| value == part)?;
        (may_be_constant || !is_constant(part)).then(|| column.clone().into())
    })
}

fn is_constant(expr: &Expr) -> bool {
    !contains(expr, |part| {
        matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_))
            || matches!(part, Expr::Column(_))
            || is_subquery(part)
            || is_outer(part)
            || part.is_volatile_node()
    })
}

fn keys_in(key: &Expr) -> Vec<&Expr> {
    match key {
        Expr::GroupingSet(sets) => sets.distinct_expr(),
        plain => vec![plain],
    }
}

/// The list in `unnest(unnest(list))`, and how many of these calls are around it.
fn list_of(mut call: &Expr) -> (&Expr, usize) {
    let mut depth = 0;
    while let Expr::Unnest(inner) = call {
        (call, depth) = (&inner.expr, depth + 1);
    }
    (call, depth)
}

/// The columns that an expression reads, also by an outer reference, and also in its subqueries.
fn columns_read(expr: &Expr) -> Result<Vec<&Column>> {
    let mut read = vec![];
    expr.apply(|part| {
        read.extend(columns_read_by(part));
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(read)
}

/// The same for one node, without its operands.
fn columns_read_by(part: &Expr) -> impl Iterator<Item = &Column> {
    let references = subquery_of(part).into_iter().flat_map(|it| &it.outer_ref_columns);
    references.chain([part]).filter_map(|it| match it {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => Some(column),
        _ => None,
    })
}

fn check_aggregate(call: &Expr) -> Result<()> {
    let check = |argument: &Expr| {
        refuse(argument, "an aggregate", &[Call::Aggregate, Call::Window, Call::Rows])?;
        Ok(TreeNodeRecursion::Continue)
    };
    call.apply_children(check).map(drop)
}

fn check_grouped(expr: &Expr, input: &DFSchema, groups: &DFSchema) -> Result<()> {
    let is_lost = |column: &&Column| input.has_column(column) && !groups.has_column(column);
    let Some(column) = columns_read(expr)?.into_iter().find(is_lost) else { return Ok(()) };
    let message = format!(
        "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
        column.flat_name()
    );
    let position = column.spans().first().and_then(|span| position(span.start.column));
    Err(raise(Error { position, ..Error::new(SqlState::GROUPING_ERROR, message) }))
}
