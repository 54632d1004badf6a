//! Lifts the correlation out of a plan, from its leaves up.
//!
//! Correlated filters are pulled up, and become join conditions. An aggregate, window or limit
//! lets equalities pass, by grouping or partitioning on their inner side. Whatever cannot pass is
//! evaluated against the *domain*, the distinct values of the outer references, as in Neumann and
//! Kemper's "Unnesting Arbitrary Queries". Above that, the only conditions are null-safe
//! equalities with the domain, and those pass everything.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, JoinType, Result, not_impl_err};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, FetchType, Join, Limit, LogicalPlan, Operator, SkipType,
    SortExpr, Union, Window, binary_expr, lit, when,
};
use pivotwell_visit::{PlanWalks, TreeNode};

use super::{IDENTITY, Unnester, draws_for_each_row, reference_to, refers_to, selects_draws};
use crate::algebra::{
    aggregate, any_node, columns, contains, extend, filter, inline, join, map_exprs, map_inputs,
    mentions, named, number_rows, project, replace, take, union,
};
use crate::functions::{float_bits, is_division, of_float_bits};
use crate::with::{computed_once, materialized, repeatable};

/// For each outer row, the subquery's rows are those of `plan` that meet the `conditions`.
#[derive(Clone)]
pub struct Lifted {
    /// Has the subquery's columns under their old names, and those that the conditions read.
    pub plan: LogicalPlan,
    /// Over outer references, and columns with generated names.
    pub conditions: Vec<Expr>,
    /// Once the domain is joined: the column that holds each outer reference's value, with floats as bits.
    domain: Option<Vec<Expr>>,
    /// After a sort: each row's position among those of its outer row.
    position: Option<Expr>,
}

impl Lifted {
    fn new(plan: LogicalPlan, conditions: Vec<Expr>) -> Self {
        Self { plan, conditions, domain: None, position: None }
    }

    fn map(self, build: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>) -> Result<Self> {
        Ok(Self { plan: build(self.plan)?, ..self })
    }

    /// The columns that the conditions read.
    pub fn keys(&self) -> Vec<Expr> {
        let mut keys = vec![];
        for condition in &self.conditions {
            let mut read: Vec<_> = condition.column_refs().into_iter().cloned().collect();
            read.sort();
            keys.extend(read.into_iter().map(Expr::Column));
        }
        keys
    }

    /// Whether all the rows that one outer row sees have the same keys.
    pub fn is_keyed(&self) -> bool {
        self.conditions.iter().all(|condition| match condition {
            Expr::BinaryExpr(pair)
                if matches!(pair.op, Operator::Eq | Operator::IsNotDistinctFrom) =>
            {
                let is_key = |inner: &Expr, outer: &Expr| {
                    !outer.any_column_refs()
                        && (inner.try_as_col().is_some() || !inner.any_column_refs())
                };
                is_key(&pair.left, &pair.right) || is_key(&pair.right, &pair.left)
            }
            other => !other.any_column_refs(),
        })
    }
}

impl Unnester {
    pub(super) fn lift(&mut self, outer: &LogicalPlan, inner: LogicalPlan) -> Result<Lifted> {
        Lifter::new(self, outer, &inner)?.lift(inner)
    }

    /// Lifts an aggregate without groups, but for the row that it yields on an empty input.
    pub(super) fn lift_groups(&mut self, outer: &LogicalPlan, inner: Aggregate) -> Result<Lifted> {
        Lifter::new(self, outer, &LogicalPlan::Aggregate(inner.clone()))?.groups(inner)
    }
}

struct Lifter<'a> {
    unnester: &'a mut Unnester,
    outer: &'a LogicalPlan,
    /// One reference to each outer column that the subquery uses.
    references: Vec<Expr>,
    /// Whether an outer value can make the subquery raise an error.
    can_fail: bool,
    /// The correlated queries that are computed once, by their marks. Each is lifted once.
    shared: HashMap<String, Lifted>,
}

impl<'a> Lifter<'a> {
    fn new(
        unnester: &'a mut Unnester,
        outer: &'a LogicalPlan,
        inner: &LogicalPlan,
    ) -> Result<Self> {
        let mut references: Vec<Expr> = vec![];
        let mut note = |part: &Expr| {
            let column = reference_to(part, outer.schema());
            if column.is_some()
                && !references.iter().any(|r| reference_to(r, outer.schema()) == column)
            {
                references.push(part.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        };
        inner.apply(|node| node.apply_expressions_dyn(&mut |expr| expr.apply(&mut note)))?;
        let identity = outer
            .schema()
            .iter()
            .filter(|it| it.1.name().starts_with(&format!("__{IDENTITY}")))
            .last();
        if let Some((table, field)) = identity.filter(|_| draws_for_each_row(inner, outer.schema()))
        {
            references.push(Expr::OuterReferenceColumn(field.clone(), (table, field).into()));
        }
        if let Some(number) = unnester.limited_rounds(outer) {
            let field = outer.schema().qualified_field_from_column(&number)?.1.clone();
            references.push(Expr::OuterReferenceColumn(field, number));
        }
        let can_fail = any_node(inner, super::domain::can_fail);
        Ok(Self { unnester, outer, references, can_fail, shared: HashMap::new() })
    }

    fn is_reference(&self, expr: &Expr) -> bool {
        reference_to(expr, self.outer.schema()).is_some()
    }

    fn is_correlated(&self, expr: &Expr) -> bool {
        contains(expr, |part| self.is_reference(part))
    }

    #[recursive::recursive]
    fn lift(&mut self, plan: LogicalPlan) -> Result<Lifted> {
        if !refers_to(&plan, self.outer.schema()) {
            return Ok(Lifted::new(plan, vec![]));
        }
        if let Some(mark) = computed_once(&plan) {
            return self.shared(mark, &plan);
        }
        match plan {
            LogicalPlan::Filter(node) => {
                let input = self.lift(take(node.input))?;
                self.filter(input, split_conjunction_owned(node.predicate))
            }
            LogicalPlan::Projection(_) => {
                let (input, node) = self.input_of(plan, false)?;
                select(input, node.expressions())
            }
            LogicalPlan::SubqueryAlias(alias) => {
                let pairs = columns(alias.input.schema()).into_iter().zip(alias.schema.columns());
                let exprs = pairs.map(|(column, name)| named(column, &name)).collect();
                select(self.lift(take(alias.input))?, exprs)
            }
            LogicalPlan::Aggregate(node) if node.group_expr.is_empty() => self.total(node),
            LogicalPlan::Aggregate(node) => self.groups(node),
            LogicalPlan::Window(_) => self.window(plan),
            LogicalPlan::Sort(_) => {
                let (input, node) = self.input_of(plan, true)?;
                let keys = if let LogicalPlan::Sort(sort) = node { sort.expr } else { vec![] };
                self.number(input, keys)
            }
            LogicalPlan::Limit(node) => self.limit(node),
            LogicalPlan::Join(node) => self.join(node),
            LogicalPlan::Union(node) => self.union(node),
            LogicalPlan::Unnest(node) => Lifted { position: None, ..self.lift(take(node.input))? }
                .map(|input| unnest_with_options(input, node.exec_columns, node.options)),
            _ => not_impl_err!("a recursive query cannot refer to an enclosing query"),
        }
    }

    /// One more reader of a query that is computed once, with its own names for the added columns.
    fn shared(&mut self, mark: &str, copy: &LogicalPlan) -> Result<Lifted> {
        if !self.shared.contains_key(mark) {
            let input = copy.inputs()[0];
            let lifted = self.lift(input.clone())?;
            let (lifted, _) = export(self.unnester, lifted, columns(input.schema()))?;
            let name = self.unnester.name("shared").name;
            self.shared.insert(mark.into(), lifted.map(|plan| repeatable(plan, &name))?);
        }
        let Lifted { plan, conditions, domain, .. } = self.shared[mark].clone();
        let (schema, mut names) = (plan.schema().clone(), copy.schema().columns());
        names.resize_with(schema.fields().len(), || self.unnester.name("key"));
        let renamed: Vec<Expr> = names.iter().cloned().map(Expr::Column).collect();
        let rename = |exprs: Vec<Expr>| -> Result<Vec<Expr>> {
            exprs.into_iter().map(|expr| inline(expr, &schema, &renamed)).collect()
        };
        let values = columns(&schema).into_iter().zip(&names);
        Ok(Lifted {
            plan: project(plan, values.map(|(value, name)| named(value, name)).collect())?,
            conditions: rename(conditions)?,
            domain: domain.map(rename).transpose()?,
            position: None,
        })
    }

    /// Lifts a node's only input, and returns the node with expressions that are valid over it.
    fn input_of(&mut self, node: LogicalPlan, keyed: bool) -> Result<(Lifted, LogicalPlan)> {
        let mut input = LogicalPlan::default();
        let node = map_inputs(node, |taken| Ok(std::mem::replace(&mut input, taken)))?;
        let input = self.lift(input)?;
        // What can fail must not meet the rows that no outer row asks for.
        let is_exposed = !input.conditions.is_empty()
            && mentions(&node, |it| can_raise(it, input.plan.schema()));
        if is_exposed
            || mentions(&node, |expr| self.is_reference(expr) || expr.is_volatile_node())
            || (keyed && !input.is_keyed())
        {
            let (mut input, domain) = self.bind(input)?;
            if is_exposed {
                let name = self.unnester.name("asked").name;
                input = input.map(|plan| materialized(plan, &name))?;
            }
            return Ok((input, map_exprs(node, |expr| self.substitute(expr, &domain))?));
        }
        Ok((input, node))
    }

    /// The distinct values of the outer references. Floats are their bits, or -0 would become 0.
    fn domain(&mut self) -> Result<(LogicalPlan, Vec<Expr>)> {
        let read = self.references.iter().filter_map(|it| reference_to(it, self.outer.schema()));
        let rows =
            self.unnester.rows_for_domain(self.outer, read.cloned().collect(), self.can_fail)?;
        let used = self.references.iter().filter_map(|reference| {
            let column = reference_to(reference, self.outer.schema())?;
            Some(float_bits(column.clone().into(), type_of(reference)))
        });
        let groups = used.map(|value| named(value, &self.unnester.name("outer")));
        let plan = aggregate(rows, groups.collect(), vec![])?;
        let values = columns(plan.schema());
        Ok((plan, values))
    }

    fn bound(&self, plan: LogicalPlan, domain: Vec<Expr>) -> Lifted {
        let asked = self.references.iter().map(|it| float_bits(it.clone(), type_of(it)));
        let conditions = same_values(&domain, &asked.collect::<Vec<_>>());
        Lifted { plan, conditions, domain: Some(domain), position: None }
    }

    /// Joins the domain, unless that is done already.
    fn bind(&mut self, lifted: Lifted) -> Result<(Lifted, Vec<Expr>)> {
        if let Some(domain) = lifted.domain.clone() {
            return Ok((lifted, domain));
        }
        let (values, domain) = self.domain()?;
        let conditions = self.substitute_all(lifted.conditions, &domain)?;
        let plan = join(lifted.plan, JoinType::Inner, values, conditions)?;
        Ok((Lifted { position: lifted.position, ..self.bound(plan, domain.clone()) }, domain))
    }

    fn substitute(&self, expr: Expr, domain: &[Expr]) -> Result<Expr> {
        let schema = self.outer.schema();
        let values = domain.iter().zip(&self.references);
        let values =
            values.map(|(bits, reference)| of_float_bits(bits.clone(), type_of(reference)));
        let values = values.collect::<Result<Vec<_>>>()?;
        replace(expr, |part| {
            let column = reference_to(part, schema)?;
            let at =
                self.references.iter().position(|r| reference_to(r, schema) == Some(column))?;
            values.get(at).cloned()
        })
    }

    fn substitute_all(&self, exprs: Vec<Expr>, domain: &[Expr]) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.substitute(expr, domain)).collect()
    }

    fn filter(&mut self, input: Lifted, conjuncts: Vec<Expr>) -> Result<Lifted> {
        let mut input = Lifted { position: None, ..input };
        if conjuncts.iter().any(Expr::is_volatile) {
            let (drawn, stable) = conjuncts.into_iter().partition(Expr::is_volatile);
            let input = self.filter(input, stable)?;
            let (input, domain) = self.bind(input)?;
            let drawn = self.substitute_all(drawn, &domain)?;
            return input.map(|plan| Ok(filter(plan, drawn)));
        }
        if let Some(domain) = &input.domain {
            let conjuncts = self.substitute_all(conjuncts, domain)?;
            return input.map(|plan| Ok(filter(plan, conjuncts)));
        }
        let conjuncts = conjuncts.into_iter().flat_map(crate::pushdown::factored_conjuncts);
        let (correlated, local): (Vec<_>, Vec<_>) = conjuncts.partition(|c| self.is_correlated(c));
        let mut exported = vec![];
        for conjunct in correlated {
            input.conditions.push(replace(conjunct, |part| {
                if !is_worth_exporting(part) || self.is_correlated(part) {
                    return None;
                }
                let name = self.unnester.name("key");
                exported.push(named(part.clone(), &name));
                Some(name.into())
            })?);
        }
        input.map(|plan| extend(filter(plan, local), exported))
    }

    fn groups(&mut self, node: Aggregate) -> Result<Lifted> {
        if matches!(node.group_expr.as_slice(), [Expr::GroupingSet(_)]) {
            return not_impl_err!("grouping sets cannot refer to an enclosing query");
        }
        let group_count = node.group_expr.len();
        let (input, node) = self.input_of(LogicalPlan::Aggregate(node), true)?;
        let mut groups = node.expressions();
        let calls = groups.split_off(group_count);
        groups.extend(input.keys());
        Lifted { position: None, ..input }.map(|plan| aggregate(plan, groups, calls))
    }

    /// An aggregate without groups has a row for every outer row, so it starts from the domain.
    fn total(&mut self, node: Aggregate) -> Result<Lifted> {
        let names = node.schema.columns();
        let groups = self.groups(node.clone())?;
        let (groups, results) = self.unnester.totals(&node, groups)?;
        let (values, domain) = self.domain()?;
        let on = self.substitute_all(groups.conditions, &domain)?;
        let joined = join(values, JoinType::Left, groups.plan, on)?;
        let exprs = results.into_iter().zip(&names).map(|(result, name)| named(result, name));
        let plan = project(joined, exprs.chain(domain.clone()).collect())?;
        Ok(self.bound(plan, domain))
    }

    fn window(&mut self, node: LogicalPlan) -> Result<Lifted> {
        let (input, node) = self.input_of(node, true)?;
        let keys = input.keys();
        let calls = map_exprs(node, |mut call| {
            if let Expr::WindowFunction(window) = &mut call {
                window.params.partition_by.splice(0..0, keys.clone());
            }
            Ok(call)
        })?;
        Lifted { position: None, ..input }.map(|plan| {
            Window::try_new(calls.expressions(), Arc::new(plan)).map(LogicalPlan::Window)
        })
    }

    fn number(&mut self, input: Lifted, order: Vec<SortExpr>) -> Result<Lifted> {
        let (name, keys) = (self.unnester.name("position"), input.keys());
        let numbered = input.map(|plan| number_rows(plan, keys, order, &name.name))?;
        Ok(Lifted { position: Some(name.into()), ..numbered })
    }

    fn limit(&mut self, node: Limit) -> Result<Lifted> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (node.get_skip_type()?, node.get_fetch_type()?)
        else {
            return not_impl_err!("LIMIT and OFFSET must be constants");
        };
        let (mut input, _) = self.input_of(LogicalPlan::Limit(node), true)?;
        if input.position.is_none() {
            input = self.number(input, vec![])?;
        }
        let position = input.position.take().unwrap_or_default();
        let after = (skip > 0).then(|| position.clone().gt(lit(skip as u64)));
        let until = fetch.map(|fetch| position.lt_eq(lit(skip.saturating_add(fetch) as u64)));
        input.map(|plan| Ok(filter(plan, after.into_iter().chain(until).collect())))
    }

    fn join(&mut self, node: Join) -> Result<Lifted> {
        let on = node.filter.map(split_conjunction_owned).unwrap_or_default();
        let (left, right) = (self.lift(take(node.left))?, self.lift(take(node.right))?);
        match node.join_type {
            JoinType::Inner => self.inner_join(left, right, on),
            JoinType::Full => self.full_join(left, right, on),
            kind @ (JoinType::Right | JoinType::RightSemi | JoinType::RightAnti) => {
                self.preserving_join(right, kind.swap(), left, on)
            }
            kind => self.preserving_join(left, kind, right, on),
        }
    }

    fn inner_join(&mut self, left: Lifted, right: Lifted, on: Vec<Expr>) -> Result<Lifted> {
        let joined = match (left.domain, right.domain) {
            (Some(domain), _) => {
                let on = self.substitute_all(right.conditions, &domain)?;
                self.bound(join(left.plan, JoinType::Inner, right.plan, on)?, domain)
            }
            (None, Some(domain)) => {
                let on = self.substitute_all(left.conditions, &domain)?;
                self.bound(join(left.plan, JoinType::Inner, right.plan, on)?, domain)
            }
            (None, None) => Lifted::new(
                join(left.plan, JoinType::Inner, right.plan, vec![])?,
                [left.conditions, right.conditions].concat(),
            ),
        };
        self.filter(joined, on)
    }

    fn preserving_join(
        &mut self,
        mut left: Lifted,
        kind: JoinType,
        right: Lifted,
        mut on: Vec<Expr>,
    ) -> Result<Lifted> {
        on.extend(right.conditions);
        if on.iter().any(|conjunct| self.is_correlated(conjunct) || conjunct.is_volatile()) {
            let domain;
            (left, domain) = self.bind(left)?;
            on = self.substitute_all(on, &domain)?;
        }
        Lifted { position: None, ..left }.map(|plan| join(plan, kind, right.plan, on))
    }

    fn full_join(&mut self, left: Lifted, right: Lifted, on: Vec<Expr>) -> Result<Lifted> {
        let ((left, left_domain), (right, right_domain)) = (self.bind(left)?, self.bind(right)?);
        let mut on = self.substitute_all(on, &left_domain)?;
        on.extend(same_values(&left_domain, &right_domain));
        let (mut either, mut domain) = (vec![], vec![]);
        for (left, right) in left_domain.into_iter().zip(right_domain) {
            let name = self.unnester.name("outer");
            either.push(named(when(left.clone().is_null(), right).otherwise(left)?, &name));
            domain.push(name.into());
        }
        Ok(self.bound(extend(join(left.plan, JoinType::Full, right.plan, on)?, either)?, domain))
    }

    /// A branch of a correlated union draws for each outer row, also if only the others read that row.
    #[recursive::recursive]
    fn branch(&mut self, plan: LogicalPlan) -> Result<Lifted> {
        if refers_to(&plan, self.outer.schema()) || !selects_draws(&plan) {
            return self.lift(plan);
        }
        let input = self.branch(plan.inputs()[0].clone())?;
        select(self.bind(input)?.0, plan.expressions())
    }

    fn union(&mut self, node: Union) -> Result<Lifted> {
        let domain: Vec<Column> =
            self.references.iter().map(|_| self.unnester.name("outer")).collect();
        let names = [node.schema.columns(), domain.clone()].concat();
        let mut inputs = vec![];
        for input in node.inputs {
            let own = columns(input.schema());
            let lifted = self.branch(take(input))?;
            let (bound, values) = self.bind(lifted)?;
            let exprs =
                own.into_iter().chain(values).zip(&names).map(|(value, name)| named(value, name));
            inputs.push(Arc::new(project(bound.plan, exprs.collect())?));
        }
        let plan = union(inputs, &names)?;
        Ok(self.bound(plan, domain.into_iter().map(Expr::Column).collect()))
    }
}

/// Projects `exprs`, and passes on the columns that lifting has added.
pub(super) fn select(input: Lifted, mut exprs: Vec<Expr>) -> Result<Lifted> {
    exprs.extend(input.keys());
    exprs.extend(input.position.clone());
    input.map(|plan| project(plan, exprs))
}

/// Computing an operand below the join makes `f(inner) = outer` a key. One that can fail stays
/// above, where only the rows that match reach it.
fn is_worth_exporting(expr: &Expr) -> bool {
    expr.any_column_refs() && !contains(expr, is_division)
}

/// Whether some ordinary values are errors to it. An overflow does not count.
pub fn can_raise(part: &Expr, input: &DFSchema) -> bool {
    let is_text = |value: &Expr| {
        value.any_column_refs() && value.get_type(input).is_ok_and(|it| it.is_string())
    };
    let is_divisor = |value: &Expr| value.as_literal().is_none();
    match part {
        Expr::BinaryExpr(pair) => is_division(part) && is_divisor(&pair.right),
        Expr::ScalarFunction(call) if is_division(part) => call.args.iter().skip(1).any(is_divisor),
        Expr::Cast(cast) => is_text(&cast.expr) && !cast.field.data_type().is_string(),
        Expr::ScalarFunction(call) => {
            let has_domain = ["ln", "log", "sqrt", "power", "acos", "asin", "single_value"];
            let reads = [
                "cast_number",
                "to_json",
                "to_uuid",
                "to_date",
                "to_timestamp",
                "to_number",
                "read_array",
            ];
            let is_among = |names: &[&str]| names.iter().any(|it| call.name().contains(it));
            is_among(&has_domain) || is_among(&reads) && call.args.first().is_some_and(is_text)
        }
        _ => false,
    }
}

/// Of an outer reference.
fn type_of(reference: &Expr) -> &DataType {
    match reference {
        Expr::OuterReferenceColumn(field, _) => field.data_type(),
        _ => &DataType::Null,
    }
}

fn same_values(left: &[Expr], right: &[Expr]) -> Vec<Expr> {
    let pairs = left.iter().cloned().zip(right.iter().cloned());
    pairs.map(|(left, right)| binary_expr(left, Operator::IsNotDistinctFrom, right)).collect()
}

/// Gives `values` generated names, and drops every other column but the keys.
pub(super) fn export(
    unnester: &mut Unnester,
    lifted: Lifted,
    values: Vec<Expr>,
) -> Result<(Lifted, Vec<Expr>)> {
    let names: Vec<Column> = values.iter().map(|_| unnester.name("value")).collect();
    let exprs = values.into_iter().zip(&names).map(|(value, name)| named(value, name)).collect();
    let lifted = select(Lifted { position: None, ..lifted }, exprs)?;
    Ok((lifted, names.into_iter().map(Expr::Column).collect()))
}
