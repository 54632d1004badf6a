//! Keeps the trailing zeros of a choice among decimals, where that needs no plain `numeric` for each row.
//!
//! Such a choice is a decimal and a count of its decimals, and both are quick to compute:
//!
//! ```text
//! sum(coalesce(price, 0))  =  round(sum(coalesce(price, 0.00)), max(CASE WHEN price IS NOT NULL THEN 2 ELSE 0 END))
//! ```

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchemaRef, Result, ScalarValue};
use datafusion::functions::core::expr_fn::greatest;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::min_max::max_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, Case};
use datafusion::logical_expr::{
    EmptyRelation, Expr, ExprSchemable, LogicalPlan, Operator, Union, cast, lit, when,
};

use super::arithmetic::arithmetic;
use super::implicit::Meeting;
use super::sets::{Keeps, union_all};
use super::{numbers, varies};
use crate::aggregates::SUM;
use crate::algebra::{aggregate, columns, named, project, refresh, take, union};
use crate::barrier::hidden_view;
use crate::functions::{
    COALESCE, DIVIDE, FEW_DECIMALS, Number, TO_NUMBER, is_plain_numeric, numeric_type, of_decimals,
    operator_of, plain_numeric,
};
use crate::with::computed_once;

/// A typed sum or difference as a decimal, if it has one scale whatever is chosen in its operands.
pub fn as_decimal(typed: Expr, schema: &DFSchemaRef) -> Expr {
    let Expr::ScalarFunction(call) = &typed else { return typed };
    if !matches!(operator_of(&call.func), Some(Operator::Plus | Operator::Minus))
        || !typed.get_type(schema).is_ok_and(|it| is_plain_numeric(&it))
    {
        return typed;
    }
    let rows = EmptyRelation { produce_one_row: false, schema: schema.clone() };
    match Splitter::default().expr(&typed, &mut LogicalPlan::EmptyRelation(rows)) {
        Some(Scaled { value, scale: None, .. }) => value,
        _ => typed,
    }
}

/// Has a typed aggregate add up decimals, and gives each sum or average its zeros afterwards.
/// `finish` is the rest of the aggregate's typing.
pub fn add_up_decimals(
    plan: LogicalPlan,
    finish: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let (LogicalPlan::Aggregate(node), Some(round)) = (&plan, of_decimals("round", 2)) else {
        return finish(plan);
    };
    let (mut rows, mut splitter) = (node.input.as_ref().clone(), Splitter::default());
    let (mut calls, mut results) = (vec![], columns(&node.schema));
    let first_call = results.len() - node.aggr_expr.len();
    for (at, written) in (first_call..).zip(&node.aggr_expr) {
        let Some((call, item)) = splitter.total(written, &mut rows) else {
            calls.push(written.clone());
            continue;
        };
        let mut compute = |func, argument| {
            let (name, mut own) =
                (Column::from_name(format!("__total{}", calls.len())), call.clone());
            (own.func, own.params.args) = (func, vec![argument]);
            calls.push(named(Expr::AggregateFunction(own), &name));
            Expr::from(name)
        };
        let scale =
            compute(max_udaf(), when(item.value.clone().is_not_null(), item.scale()).end()?);
        let sum = compute(SUM.clone(), item.value.clone());
        let sum = TO_NUMBER.call(vec![sum, lit(ScalarValue::new_default(&plain_numeric())?)]);
        let exact = |whole| cast(whole, numeric_type(&DataType::Int64));
        let mut result = round.function.call(vec![sum, exact(scale)]);
        if call.func != *SUM {
            result = DIVIDE.call(vec![result, exact(compute(count_udaf(), item.value))]);
        }
        results[at] = named(result, &node.schema.qualified_field(at).into());
    }
    if calls.len() == node.aggr_expr.len() {
        return finish(plan);
    }
    project(finish(aggregate(rows, node.group_expr.clone(), calls)?)?, results)
}

/// A `numeric` in two parts.
struct Scaled {
    /// A decimal.
    value: Expr,
    /// The scale of that decimal's type.
    longest: i32,
    /// How many decimals each value shows, unless all show the `longest`.
    scale: Option<Expr>,
}

impl Scaled {
    /// With many decimals, a decimal could overflow where a plain `numeric` does not.
    fn new(value: Expr, scale: Option<Expr>, rows: &LogicalPlan) -> Option<Self> {
        let longest = match value.get_type(rows.schema()).ok()? {
            DataType::Decimal128(_, scale) => scale.into(),
            whole if whole.is_integer() => {
                return Self::new(numbers::to_numeric(value, &whole).ok()?, scale, rows);
            }
            _ => return None,
        };
        (0..=FEW_DECIMALS).contains(&longest).then_some(Self { value, longest, scale })
    }

    fn scale(&self) -> Expr {
        self.scale.clone().unwrap_or(lit(self.longest))
    }

    fn decides_scale_beside(&self, other: &Self) -> bool {
        self.scale.is_none() && self.longest >= other.longest
    }
}

/// Takes typed `numeric`s apart. Each method adds the columns that it needs to `rows`, and gives `None` for a
/// value that is not made of decimals. The `rows` are then of no more use.
#[derive(Default)]
struct Splitter {
    added_columns: usize,
}

impl Splitter {
    /// A sum or an average of plain `numeric`s, and its argument.
    fn total(
        &mut self,
        call: &Expr,
        rows: &mut LogicalPlan,
    ) -> Option<(AggregateFunction, Scaled)> {
        let Expr::AggregateFunction(call) = call.clone().unalias() else { return None };
        let ("sum" | "avg_numeric", [item]) = (call.func.name(), &call.params.args[..]) else {
            return None;
        };
        if call.params.distinct
            || call.params.filter.as_deref().is_some_and(varies)
            || !is_plain_numeric(&item.get_type(rows.schema()).ok()?)
        {
            return None;
        }
        let mut wider = rows.clone();
        let item = self.expr(item, &mut wider)?;
        *rows = wider;
        Some((call, item))
    }

    #[recursive::recursive]
    fn expr(&mut self, number: &Expr, rows: &mut LogicalPlan) -> Option<Scaled> {
        if varies(number) {
            return None;
        }
        if !is_plain_numeric(&number.get_type(rows.schema()).ok()?) {
            return Scaled::new(number.clone(), None, rows);
        }
        match number {
            Expr::Alias(alias) => self.expr(&alias.expr, rows),
            Expr::Column(column) => self.column(rows.schema().maybe_index_of_column(column)?, rows),
            Expr::Literal(null, _) if null.is_null() => {
                Scaled::new(lit(ScalarValue::Decimal128(None, 1, 0)), None, rows)
            }
            Expr::Literal(constant, _) => {
                Scaled::new(lit(Number::of_scalar(constant)?.to_scalar().ok()?), None, rows)
            }
            Expr::Case(case) => self.case(case, rows),
            Expr::ScalarFunction(call) if call.func == *TO_NUMBER => self.expr(&call.args[0], rows),
            Expr::ScalarFunction(call) if call.func == *COALESCE => self.coalesce(&call.args, rows),
            Expr::ScalarFunction(call) => {
                self.arithmetic(operator_of(&call.func)?, &call.args, rows)
            }
            _ => None,
        }
    }

    fn case(&mut self, case: &Case, rows: &mut LogicalPlan) -> Option<Scaled> {
        let results = case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref());
        let branches = self.branches(results, rows)?;
        let choice = |part: fn(&Scaled) -> Expr| {
            let mut own = case.clone();
            let results =
                own.when_then_expr.iter_mut().map(|it| &mut it.1).chain(&mut own.else_expr);
            results.zip(&branches).for_each(|(result, branch)| **result = part(branch));
            Expr::Case(own)
        };
        Scaled::new(choice(|it| it.value.clone()), Some(choice(Scaled::scale)), rows)
    }

    fn coalesce(&mut self, operands: &[Expr], rows: &mut LogicalPlan) -> Option<Scaled> {
        let branches = self.branches(operands, rows)?;
        let (last, earlier) = branches.split_last()?;
        let tests =
            earlier.iter().map(|it| (it.value.clone().is_not_null().into(), it.scale().into()));
        let scale = Expr::Case(Case::new(None, tests.collect(), Some(last.scale().into())));
        let value = COALESCE.call(branches.into_iter().map(|it| it.value).collect());
        Scaled::new(value, Some(scale), rows)
    }

    /// Their values are of one type.
    fn branches<'a>(
        &mut self,
        numbers: impl IntoIterator<Item = &'a Expr>,
        rows: &mut LogicalPlan,
    ) -> Option<Vec<Scaled>> {
        let mut all: Vec<_> =
            numbers.into_iter().map(|it| self.expr(it, rows)).collect::<Option<_>>()?;
        let types = all.iter().map(|it| it.value.get_type(rows.schema()).ok());
        let types: Vec<_> = types.collect::<Option<_>>()?;
        let mut values: Vec<_> = all.iter_mut().map(|it| &mut it.value).collect();
        numbers::unify(&mut values, &types, Meeting::Choice("CASE")).ok()?.then_some(all)
    }

    fn arithmetic(
        &mut self,
        op: Operator,
        operands: &[Expr],
        rows: &mut LogicalPlan,
    ) -> Option<Scaled> {
        let (left, right) =
            (self.expr(operands.first()?, rows)?, self.expr(operands.get(1)?, rows)?);
        let is_decided = left.decides_scale_beside(&right) || right.decides_scale_beside(&left);
        let scale = match op {
            Operator::Plus | Operator::Minus if is_decided => None,
            Operator::Plus | Operator::Minus => Some(greatest(vec![left.scale(), right.scale()])),
            Operator::Multiply => Some(left.scale() + right.scale()),
            _ => return None,
        };
        Scaled::new(arithmetic(left.value, op, right.value, rows.schema()).ok()?, scale, rows)
    }

    /// The parts are computed where the column is, and passed on beside it.
    #[recursive::recursive]
    fn column(&mut self, at: usize, rows: &mut LogicalPlan) -> Option<Scaled> {
        if computed_once(rows).or(hidden_view(rows)).is_some() {
            return None;
        }
        let column = Column::from(rows.schema().qualified_field(at));
        match rows {
            LogicalPlan::Projection(select) => {
                let parts = self.expr(&select.expr[at], Arc::make_mut(&mut select.input))?;
                self.added_columns += 1;
                select.expr.extend(self.as_columns(parts));
            }
            LogicalPlan::Filter(filter) => _ = self.column(at, Arc::make_mut(&mut filter.input))?,
            LogicalPlan::SubqueryAlias(alias) => {
                _ = self.column(at, Arc::make_mut(&mut alias.input))?
            }
            LogicalPlan::Join(join) => {
                let sides = [&mut join.left, &mut join.right];
                let side = sides.into_iter().find(|it| it.schema().has_column(&column))?;
                self.expr(&column.into(), Arc::make_mut(side))?;
            }
            LogicalPlan::Union(node) => *rows = self.union(at, node.clone())?,
            _ => return None,
        }
        *rows = refresh(std::mem::take(rows)).ok()?;
        let find = |name: String| rows.schema().qualified_field_with_unqualified_name(&name).ok();
        let [value, scale] = self.latest_names().map(find);
        Scaled::new(value?.into(), Some(scale?.into()), rows)
    }

    fn union(&mut self, at: usize, node: Union) -> Option<LogicalPlan> {
        let mut split = vec![];
        for mut input in node.inputs.into_iter().map(take) {
            split.push((columns(input.schema()), self.column(at, &mut input)?, input));
        }
        // DataFusion names a union's columns after those of its first input.
        self.added_columns += 1;
        let mut inputs = vec![];
        for (mut items, parts, input) in split {
            items.extend(self.as_columns(parts));
            inputs.push(Arc::new(project(input, items).ok()?));
        }
        let mut names = node.schema.columns();
        names.extend(self.latest_names().map(Column::from_name));
        let LogicalPlan::Union(wider) = union(inputs, &names).ok()? else { return None };
        union_all(wider, &Keeps::default()).ok()
    }

    fn as_columns(&self, parts: Scaled) -> [Expr; 2] {
        let [value, scale] = self.latest_names();
        [parts.value.clone().alias(value), parts.scale().alias(scale)]
    }

    fn latest_names(&self) -> [String; 2] {
        ["__decimal", "__scale"].map(|part| format!("{part}{}", self.added_columns))
    }
}
