//! Turns every subquery into joins, innermost first.
//!
//! [`lift`] rewrites a correlated subquery as an uncorrelated plan plus join conditions. [`scalar`]
//! and [`quantified`] join that to the outer rows. Neither ever adds or repeats an outer row.

mod domain;
mod items;
mod lift;
mod lookup;
mod quantified;
pub mod rounds;
mod scalar;

use std::mem;
use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, JoinType, Result, not_impl_err};
use datafusion::functions::string::expr_fn::uuid;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Expr, Filter, Join, LogicalPlan, Operator, Sort, SortExpr, Subquery, SubqueryAlias,
};
use pivotwell_visit::{PlanWalks, TreeNode};

pub use self::lift::can_raise;
use crate::algebra::{
    any_node, balanced, columns, contains, extend, filter, inline, join, map_exprs, map_inputs,
    mentions, named, narrow, number_rows, project, reads_only, refresh, replace, take,
};
use crate::barrier::hidden_view;
use crate::limits::check_plan;
use crate::with::computed_once;

/// Leaves a typed plan with no subquery and no outer reference.
pub fn unnest(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_node(&plan, |node| mentions(node, |expr| is_subquery(expr) || is_outer(expr))) {
        return Ok(plan);
    }
    let plan = Unnester::default().plan(plan)?;
    if any_node(&plan, |node| mentions(node, is_outer)) {
        return not_impl_err!(
            "a subquery refers to a column that is not available where it is used"
        );
    }
    Ok(plan)
}

#[derive(Default)]
struct Unnester {
    names_given: usize,
    /// How many subqueries enclose the node at hand.
    depth: usize,
    /// Whether a join or a subquery above the node at hand may drop its rows.
    is_joined_later: bool,
    /// Whether a limit lies above the node at hand.
    is_limited: bool,
    /// Rows that the node at hand reads twice, and that could come out differently.
    repeated: Vec<LogicalPlan>,
}

/// The rows that subqueries are evaluated for.
struct Outer {
    /// Those rows, with the columns of the subqueries joined so far.
    plan: LogicalPlan,
    /// Those rows before any subquery was joined. Outer references name its columns.
    source: LogicalPlan,
}

impl Outer {
    fn new(plan: LogicalPlan) -> Self {
        Self { source: plan.clone(), plan }
    }

    fn join(&mut self, kind: JoinType, inner: LogicalPlan, conditions: Vec<Expr>) -> Result<()> {
        let conditions = conditions.into_iter().map(|condition| self.resolve(condition));
        let conditions = conditions.collect::<Result<_>>()?;
        self.plan = join(mem::take(&mut self.plan), kind, inner, conditions)?;
        Ok(())
    }

    /// Makes the references to these rows plain columns.
    fn resolve(&self, expr: Expr) -> Result<Expr> {
        replace(expr, |part| reference_to(part, self.source.schema()).cloned().map(Expr::Column))
    }
}

/// Begins the name of a column that tells each outer row from all others.
const IDENTITY: &str = "identity";

/// The first key of an aggregate with `DISTINCT`, if that is its first argument.
fn sorted_by_argument(call: &mut Expr) -> Option<&mut SortExpr> {
    let Expr::AggregateFunction(call) = call else { return None };
    let (value, is_distinct) = (call.params.args.first()?, call.params.distinct);
    call.params.order_by.first_mut().filter(|key| is_distinct && key.expr == *value)
}

/// Whether a subquery calls a volatile function where it depends on the outer row.
fn draws_for_each_row(inner: &LogicalPlan, outer: &DFSchema) -> bool {
    let draws = |node: &LogicalPlan| match node {
        LogicalPlan::Union(branches) => branches.inputs.iter().any(|it| selects_draws(it)),
        _ => mentions(node, Expr::is_volatile_node),
    };
    any_node(inner, |node| draws(node) && refers_to(node, outer))
}

/// Whether a select list, or a row of `VALUES`, calls a volatile function.
#[recursive::recursive]
fn selects_draws(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Projection(select)
        if select.expr.iter().any(Expr::is_volatile) || selects_draws(&select.input))
}

impl Unnester {
    /// A subquery is evaluated once for equal outer values. So if it draws for each row, the rows are
    /// given values that differ.
    fn identify(&mut self, outer: &mut Outer, inner: &LogicalPlan) -> Result<()> {
        if draws_for_each_row(inner, outer.source.schema()) {
            let (name, rows) = (self.name(IDENTITY), mem::take(&mut outer.plan));
            // Random ones need no worker to count all rows, but a recursive step could not keep them.
            *outer = Outer::new(match crate::with::changes_each_round(&rows) {
                true => number_rows(rows, vec![], vec![], &name.name)?,
                false => extend(rows, vec![named(uuid(), &name)])?,
            });
        }
        Ok(())
    }

    fn name(&mut self, kind: &str) -> Column {
        self.names_given += 1;
        Column::from_name(format!("__{kind}{}", self.names_given))
    }

    /// A copy of `rows`, which will agree with them.
    fn read_twice(&mut self, rows: &LogicalPlan) -> LogicalPlan {
        let can_vary = crate::with::can_vary(rows) || self.limited_rounds(rows).is_some();
        if can_vary && !self.repeated.contains(rows) {
            self.repeated.push(rows.clone());
        }
        rows.clone()
    }

    /// The number of each row's round, if a limit may end the recursion that `rows` come from. Such rows
    /// are computed once, and a subquery is evaluated for each round, so that it waits for no later one.
    fn limited_rounds(&self, rows: &LogicalPlan) -> Option<Column> {
        let number = self.is_limited.then(|| rounds::round_column(rows))?;
        number.filter(|_| !crate::with::changes_each_round(rows))
    }

    /// Runs one step, and makes the copies of rows in its result agree.
    fn reconciled(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let enclosing = mem::take(&mut self.repeated);
        let mut plan = step(self)?;
        // Rows that contain others must be found before those change.
        self.repeated.sort_by_cached_key(|rows| domain::count_nodes(rows, |_| true));
        for original in mem::replace(&mut self.repeated, enclosing).into_iter().rev() {
            let name = self.name("repeated").name;
            let agreed = match self.limited_rounds(&original) {
                Some(_) => crate::with::marked(original.clone(), &name)?,
                None => crate::with::repeatable(original.clone(), &name)?,
            };
            plan = crate::with::reconcile(plan, &original, &agreed)?;
        }
        Ok(plan)
    }

    fn plan(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        self.reconciled(|unnester| unnester.node(plan))
    }

    #[recursive::recursive]
    fn node(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = match plan {
            LogicalPlan::Filter(node) => {
                filter_before_lateral(take(node.input), split_conjunction_owned(node.predicate))?
            }
            LogicalPlan::Join(_) => filter_before_lateral(plan, vec![])?,
            other => other,
        };
        let lateral = matches!(&plan, LogicalPlan::Join(join) if may_be_lateral(join, self.depth));
        if let LogicalPlan::Subquery(subquery) = plan {
            return self.subquery(subquery);
        }
        let (is_joined_later, is_limited) = (self.is_joined_later, self.is_limited);
        self.is_limited |= matches!(plan, LogicalPlan::Limit(_));
        self.is_joined_later |=
            matches!(plan, LogicalPlan::Join(_)) || mentions(&plan, is_subquery);
        let plan = map_inputs(plan, |input| self.plan(input))?;
        (self.is_joined_later, self.is_limited) = (is_joined_later, is_limited);
        match plan {
            LogicalPlan::Join(join) if lateral && refers_to(&join.right, join.left.schema()) => {
                self.lateral(join)
            }
            _ if !mentions(&plan, is_subquery) => refresh(plan),
            LogicalPlan::Filter(Filter { predicate, input, .. }) => {
                self.filter(take(input), predicate)
            }
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) => self.values(plan),
            LogicalPlan::Window(_) => {
                let schema = plan.schema().clone();
                narrow(self.values(plan)?, &schema)
            }
            _ => not_impl_err!("a subquery is not supported in LIMIT or OFFSET"),
        }
    }

    fn subquery(&mut self, subquery: Subquery) -> Result<LogicalPlan> {
        self.depth += 1;
        let plan = self.plan(take(subquery.subquery));
        self.depth -= 1;
        plan.and_then(|plan| check_plan(&plan).map(|()| plan))
    }

    /// Joins the subqueries of a node's expressions to its only input.
    fn values(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut outer = Outer::new(plan.inputs()[0].clone());
        let plan = map_exprs(plan, |mut expr| {
            // A key that is the argument must stay so, and not get a join of its own.
            let own_order = sorted_by_argument(&mut expr).map(|key| mem::take(&mut key.expr));
            let mut expr = self.value(&mut outer, expr)?;
            if let (Some(_), Expr::AggregateFunction(call)) = (own_order, &mut expr) {
                call.params.order_by[0].expr = call.params.args[0].clone();
            }
            Ok(expr)
        })?;
        refresh(map_inputs(plan, |_| Ok(mem::take(&mut outer.plan)))?)
    }

    /// `expr` without subqueries, over the columns that this joins to `outer`.
    fn value(&mut self, outer: &mut Outer, expr: Expr) -> Result<Expr> {
        let is_choice = |part: &Expr| match part {
            Expr::Case(_) => contains(part, is_subquery),
            Expr::ScalarFunction(call) => call.name() == "coalesce" && contains(part, is_subquery),
            _ => false,
        };
        let is_guarded = contains(&expr, is_choice);
        let replaced = expr.transform_up(|part| match part {
            Expr::ScalarSubquery(subquery) => {
                let inner = self.subquery(subquery)?;
                self.scalar(outer, inner, is_guarded).map(Transformed::yes)
            }
            _ if is_subquery(&part) => {
                let test = self.test(outer, part)?;
                self.truth_value(outer, test).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(part)),
        })?;
        Ok(replaced.data)
    }

    /// Like [`Self::value`] where NULL is as good as false, which takes fewer joins.
    #[recursive::recursive]
    fn condition(&mut self, outer: &mut Outer, expr: Expr) -> Result<Expr> {
        match expr {
            Expr::BinaryExpr(mut both) if matches!(both.op, Operator::And | Operator::Or) => {
                *both.left = self.condition(outer, *both.left)?;
                *both.right = self.condition(outer, *both.right)?;
                Ok(Expr::BinaryExpr(both))
            }
            _ if quantified::is_test(&expr) => {
                let test = self.test(outer, expr)?;
                self.is_true(outer, test)
            }
            _ => self.value(outer, expr),
        }
    }

    fn filter(&mut self, input: LogicalPlan, predicate: Expr) -> Result<LogicalPlan> {
        let schema = input.schema().clone();
        let (nested, plain): (Vec<_>, Vec<_>) = (split_conjunction_owned(predicate).into_iter())
            .partition(|conjunct| contains(conjunct, is_subquery));
        let (volatile, stable) = plain.into_iter().partition(Expr::is_volatile);
        let mut outer = Outer::new(filter(input, stable));
        outer.plan = filter(outer.plan, volatile);
        for conjunct in nested {
            if quantified::is_test(&conjunct) {
                let test = self.test(&mut outer, conjunct)?;
                self.keep_where_true(&mut outer, test)?;
            } else {
                let condition = self.condition(&mut outer, conjunct)?;
                outer.plan = filter(outer.plan, vec![condition]);
            }
        }
        narrow(outer.plan, &schema)
    }

    fn join(&mut self, mut written: Join) -> Result<LogicalPlan> {
        let conjuncts = written.filter.take().map(split_conjunction_owned).unwrap_or_default();
        let kind = written.join_type;
        let (left, right) = (take(written.left), take(written.right));
        if kind == JoinType::Inner {
            let predicate = balanced(conjuncts, Expr::and).unwrap_or_default();
            return self.filter(join(left, kind, right, vec![])?, predicate);
        }
        let joined = match kind {
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti => {
                self.preserving_join(right, kind.swap(), left, conjuncts)?
            }
            _ => self.preserving_join(left, kind, right, conjuncts)?,
        };
        narrow(joined, &written.schema)
    }

    /// A subquery that needs only one side is joined to that side. One that needs both becomes a
    /// filter on the right side, which is then evaluated for each left row.
    fn preserving_join(
        &mut self,
        left: LogicalPlan,
        kind: JoinType,
        right: LogicalPlan,
        conjuncts: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let (mut left, mut right) = (Outer::new(left), Outer::new(right));
        let mut conditions = vec![];
        for conjunct in conjuncts {
            let replaced = conjunct.transform_up(|part| {
                let side = match is_subquery(&part) {
                    true if stays_within(&part, &left, &right)? => &mut left,
                    true if stays_within(&part, &right, &left)? => &mut right,
                    _ => return Ok(Transformed::no(part)),
                };
                self.value(side, part).map(Transformed::yes)
            })?;
            conditions.push(replaced.data);
        }
        if !conditions.iter().any(|condition| contains(condition, is_subquery)) {
            return join(left.plan, kind, right.plan, conditions);
        }
        if kind == JoinType::Full {
            return not_impl_err!(
                "a subquery in the condition of a FULL JOIN cannot use both sides"
            );
        }
        let predicate = balanced(conditions, Expr::and).unwrap_or_default();
        let predicate = as_references(predicate, left.plan.schema())?;
        let matches = self.reconciled(|unnester| unnester.filter(right.plan, predicate))?;
        self.join_for_each_row(left.plan, kind, matches, None)
    }

    fn lateral(&mut self, mut written: Join) -> Result<LogicalPlan> {
        let (left, right) = (take(written.left), take(written.right));
        let mut condition = written.filter.take();
        let right = match condition.take_if(|condition| contains(condition, is_subquery)) {
            Some(nested) => {
                let nested = as_references(nested, left.schema())?;
                self.reconciled(|unnester| unnester.filter(right, nested))?
            }
            None => right,
        };
        narrow(self.join_for_each_row(left, written.join_type, right, condition)?, &written.schema)
    }

    fn join_for_each_row(
        &mut self,
        left: LogicalPlan,
        kind: JoinType,
        right: LogicalPlan,
        condition: Option<Expr>,
    ) -> Result<LogicalPlan> {
        use JoinType::{Inner, Left, LeftAnti, LeftSemi};
        if !matches!(kind, Inner | Left | LeftSemi | LeftAnti) {
            return not_impl_err!("the join of a LATERAL reference must be INNER or LEFT");
        }
        let mut outer = Outer::new(left);
        let is_always = condition.as_ref().is_none_or(|on| *on == datafusion::prelude::lit(true));
        if (kind == Inner || kind == Left && is_always)
            && let Some(rows) = self.lateral_items(&outer, &right, kind == Left)?
        {
            let condition = condition.filter(|_| !is_always).map(|it| outer.resolve(it));
            return Ok(filter(rows, condition.transpose()?.into_iter().collect()));
        }
        self.identify(&mut outer, &right)?;
        if is_always
            && matches!(kind, Inner | Left)
            && let Some(values) = self.lateral_row(&mut outer, &right)?
        {
            let exprs = columns(outer.source.schema()).into_iter().chain(values).collect();
            return project(outer.plan, exprs);
        }
        if (kind == Inner || kind == Left && is_always)
            && let Some(first) = self.first_row(&outer.source, &right)?
        {
            let found = self.name("found");
            let rows = extend(first.plan, vec![named(datafusion::prelude::lit(true), &found)])?;
            outer.join(Left, rows, first.conditions)?;
            let condition = condition.map(|it| outer.resolve(it)).transpose()?;
            let tests = [Expr::from(found).is_not_null()].into_iter().chain(condition);
            return Ok(filter(outer.plan, tests.filter(|_| kind == Inner).collect()));
        }
        if (kind == Inner || kind == Left && is_always)
            && let Some((found, values)) = self.join_first_row(&mut outer, &right)?
        {
            let values = values.into_iter().zip(right.schema().columns());
            let values = values.map(|(value, name)| named(value, &name));
            let condition = condition.map(|it| outer.resolve(it)).transpose()?;
            let rows = filter(outer.plan, Vec::from_iter((kind == Inner).then_some(found)));
            let rows =
                project(rows, columns(outer.source.schema()).into_iter().chain(values).collect())?;
            return Ok(filter(rows, condition.filter(|_| !is_always).into_iter().collect()));
        }
        let mut lifted = self.lift(&outer.source, right)?;
        lifted.conditions.extend(condition);
        outer.join(kind, lifted.plan, lifted.conditions)?;
        Ok(outer.plan)
    }
}

/// Tests the rows to the left of a `LATERAL` item before that meets them, as in
/// `FROM t, jsonb_array_elements(j) WHERE jsonb_typeof(j) = 'array'`.
fn filter_before_lateral(rows: LogicalPlan, mut conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
    let mut join = match rows {
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::Inner | JoinType::Left)
                && (has_lateral(&join.left) || has_lateral(&join.right)) =>
        {
            join
        }
        other => return filter_derived_table(other, conjuncts),
    };
    let test = |side: Arc<LogicalPlan>, conjuncts: &mut Vec<Expr>| {
        let own = conjuncts.extract_if(.., |it| {
            it.any_column_refs()
                && reads_only(it, side.schema())
                && !contains(it, |part| is_subquery(part) || part.is_volatile_node())
        });
        let own = own.collect();
        Arc::new(filter(take(side), own))
    };
    if join.join_type == JoinType::Inner {
        let mut on = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
        join.left = test(join.left, &mut on);
        join.filter = balanced(on, Expr::and);
        if matches!(*join.right, LogicalPlan::Join(_)) {
            join.right = test(join.right, &mut conjuncts);
        }
    }
    join.left = test(join.left, &mut conjuncts);
    Ok(filter(LogicalPlan::Join(join), conjuncts))
}

fn has_lateral(rows: &LogicalPlan) -> bool {
    any_node(rows, |it| matches!(it, LogicalPlan::Subquery(_)))
}

/// Whether its select list has a subquery. That may read the rows a second time, where no later filter reaches.
#[recursive::recursive]
fn selects_subquery(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::Projection(_) if mentions(rows, is_subquery) => true,
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            selects_subquery(rows.inputs()[0])
        }
        _ => false,
    }
}

/// Moves the conditions on a derived table or a view one node nearer to the `LATERAL` item or the subquery inside it.
#[recursive::recursive]
fn filter_derived_table(rows: LogicalPlan, conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
    let sources = match &rows {
        _ if conjuncts.is_empty() || !has_lateral(&rows) && !selects_subquery(&rows) => vec![],
        _ if hidden_view(&rows).or(computed_once(&rows)).is_some() => vec![],
        LogicalPlan::Filter(node) if !contains(&node.predicate, is_subquery) => {
            let all = split_conjunction_owned(node.predicate.clone()).into_iter().chain(conjuncts);
            return filter_before_lateral(node.input.as_ref().clone(), all.collect());
        }
        LogicalPlan::SubqueryAlias(SubqueryAlias { input, .. })
        | LogicalPlan::Sort(Sort { input, fetch: None, .. }) => columns(input.schema()),
        LogicalPlan::Projection(select) => select.expr.clone(),
        LogicalPlan::Aggregate(node)
            if !node.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) =>
        {
            node.group_expr.clone()
        }
        _ => vec![],
    };
    let is_fixed = |part: &Expr| is_subquery(part) || is_outer(part) || part.is_volatile_node();
    let is_copied = |column: &Column| {
        let source = rows.schema().maybe_index_of_column(column).and_then(|at| sources.get(at));
        source.is_some_and(|it| it.clone().unalias().try_as_col().is_some())
    };
    let (moved, kept): (Vec<_>, _) = conjuncts.into_iter().partition(|it| {
        it.any_column_refs()
            && it.column_refs().into_iter().all(is_copied)
            && !contains(it, is_fixed)
    });
    let moved = moved.into_iter().map(|it| inline(it, rows.schema(), &sources));
    let moved = moved.collect::<Result<Vec<_>>>()?;
    Ok(filter(map_inputs(rows, |input| Ok(filter(input, moved.clone())))?, kept))
}

/// Whether outer references on the right of a join can mean its left side. Inside a subquery they
/// mean the enclosing query, unless the right side is marked `LATERAL`.
pub fn may_be_lateral(join: &Join, enclosing_subqueries: usize) -> bool {
    enclosing_subqueries == 0
        || any_node(&join.right, |node| matches!(node, LogicalPlan::Subquery(_)))
}

fn is_generated(name: &str, kind: &str) -> bool {
    let number = name.strip_prefix("__").and_then(|rest| rest.strip_prefix(kind));
    number.is_some_and(|it| it.parse::<usize>().is_ok())
}

/// Whether it reads a column by which outer rows find their own rows of a subquery.
pub fn reads_correlation(expr: &Expr) -> bool {
    let mut names = expr.column_refs().into_iter().map(Column::name);
    names.any(|name| is_generated(name, "key") || is_generated(name, "outer"))
}

pub fn is_correlation(plan: &LogicalPlan) -> bool {
    columns(plan.schema()).iter().any(reads_correlation)
}

/// Whether it is the distinct values that outer rows ask for.
pub fn is_domain(plan: &LogicalPlan) -> bool {
    let fields = plan.schema().fields();
    !fields.is_empty() && fields.iter().all(|field| is_generated(field.name(), "outer"))
}

pub fn subquery_of(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(exists) => Some(&exists.subquery),
        Expr::InSubquery(test) => Some(&test.subquery),
        Expr::SetComparison(test) => Some(&test.subquery),
        _ => None,
    }
}

pub fn is_subquery(expr: &Expr) -> bool {
    subquery_of(expr).is_some()
}

pub fn is_outer(expr: &Expr) -> bool {
    matches!(expr, Expr::OuterReferenceColumn(..))
}

/// The column of `schema` that `expr` is an outer reference to.
pub fn reference_to<'a>(expr: &'a Expr, schema: &DFSchema) -> Option<&'a Column> {
    match expr {
        Expr::OuterReferenceColumn(_, column) if schema.has_column(column) => Some(column),
        _ => None,
    }
}

fn refers_to(plan: &LogicalPlan, schema: &DFSchema) -> bool {
    any_node(plan, |node| mentions(node, |expr| reference_to(expr, schema).is_some()))
}

/// Every outer reference in the subqueries of `expr`, at any depth.
pub fn references_within(expr: &Expr) -> Result<Vec<Column>> {
    use datafusion::common::tree_node::TreeNodeRecursion::Continue;
    let mut found = vec![];
    expr.apply(|part| {
        let Some(subquery) = subquery_of(part) else { return Ok(Continue) };
        subquery.subquery.apply_with_subqueries_dyn(&mut |node| {
            node.apply_expressions_dyn(&mut |expr| {
                expr.apply(|part| {
                    if let Expr::OuterReferenceColumn(_, column) = part {
                        found.push(column.clone());
                    }
                    Ok(Continue)
                })
            })
        })
    })?;
    Ok(found)
}

fn stays_within(subquery: &Expr, side: &Outer, other: &Outer) -> Result<bool> {
    let needs_other = |column: &Column| other.source.schema().has_column(column);
    Ok(reads_only(subquery, side.plan.schema())
        && !references_within(subquery)?.iter().any(needs_other))
}

/// Makes the columns of `schema` outer references.
pub fn as_references(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    replace(expr, |part| {
        let column = part.try_as_col()?;
        let field = schema.field(schema.maybe_index_of_column(column)?);
        Some(Expr::OuterReferenceColumn(field.clone(), column.clone()))
    })
}
