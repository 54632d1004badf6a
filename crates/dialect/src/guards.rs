//! Keeps what a `FILTER`, a `CASE` or a `COALESCE` guards from the rows that it leaves out.
//!
//! DataFusion evaluates a `CASE` lazily, so that is what the others become. `AND` and `OR` are
//! guarded where they are evaluated, in `pivotwell_operators::kernels`.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, Result};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Case, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, lit, when,
};
use pivotwell_visit::{PlanWalks, TreeNode};

use crate::algebra::{
    any_node, balanced, contains, map_exprs, map_inputs, mentions, refresh, replace, take,
};
use crate::functions::{ROW, is_division};
use crate::pushdown::cannot_fail;
use crate::subquery::{is_outer, is_subquery, may_be_lateral, reference_to};
use crate::typing::input_schema;

/// An aggregate's arguments are evaluated for all rows, and only then filtered.
#[recursive::recursive]
pub fn guard_filtered(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = map_inputs(plan, guard_filtered)?;
    let is_filtered = |part: &Expr| match part {
        Expr::AggregateFunction(call) => call.params.filter.is_some(),
        Expr::WindowFunction(call) => call.params.filter.is_some(),
        _ => false,
    };
    if !matches!(plan, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))
        || !mentions(&plan, is_filtered)
    {
        return Ok(plan);
    }
    map_exprs(plan, |mut call| {
        let (filter, operands): (_, Vec<&mut Expr>) = match &mut call {
            Expr::AggregateFunction(call) => {
                let keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
                (call.params.filter.as_deref(), call.params.args.iter_mut().chain(keys).collect())
            }
            Expr::WindowFunction(call) => {
                (call.params.filter.as_deref(), call.params.args.iter_mut().collect())
            }
            _ => (None, vec![]),
        };
        if let Some(filter) = filter.and_then(repeatable) {
            for operand in operands.into_iter().filter(|it| can_fail_on_a_row(it)) {
                *operand = when(filter.clone(), std::mem::take(operand)).end()?;
            }
        }
        Ok(call)
    })
}

/// What is true wherever `condition` is, and can be computed again. A volatile part would choose other
/// rows the second time, and a subquery would run twice.
#[recursive::recursive]
fn repeatable(condition: &Expr) -> Option<Expr> {
    match condition {
        _ if !condition.is_volatile() && !contains(condition, is_subquery) => {
            Some(condition.clone())
        }
        Expr::BinaryExpr(pair) if pair.op == Operator::And => {
            repeatable(&pair.left).into_iter().chain(repeatable(&pair.right)).reduce(Expr::and)
        }
        Expr::BinaryExpr(pair) if pair.op == Operator::Or => {
            Some(repeatable(&pair.left)?.or(repeatable(&pair.right)?))
        }
        _ => None,
    }
}

/// Aggregates widen their arguments, which never fails.
fn can_fail_on_a_row(operand: &Expr) -> bool {
    match operand {
        Expr::Cast(widened) if widened.field.data_type().is_numeric() => {
            !cannot_fail(&widened.expr)
        }
        other => !cannot_fail(other),
    }
}

/// A subquery becomes a join, which is computed for every outer row. So the conditions under which
/// it was written are repeated around whatever it computes from an outer row, and could fail on.
pub fn guard_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !any_node(&plan, |node| mentions(node, |it| is_subquery(it) || is_outer(it))) {
        return Ok(plan);
    }
    let guarded = plan.transform_up_with_subqueries_dyn(&mut |node| {
        let is_correlated = matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_))
            && mentions(&node, is_outer);
        let node = if is_correlated { map_exprs(node, guard_keys)? } else { node };
        if !mentions(&node, is_subquery) {
            return Ok(Transformed::new_transformed(node, is_correlated));
        }
        // A `WHERE` tests its other conjuncts before any subquery.
        let is_where = matches!(node, LogicalPlan::Filter(_));
        let schema = input_schema(&node)?;
        let mut guards = Guards { schema: &schema, conditions: vec![] };
        map_exprs(node, |expr| guards.apply(expr, is_where)).map(Transformed::yes)
    });
    Ok(guarded?.data)
}

/// What a subquery's condition computes from the outer row becomes the key of a join. So the earlier
/// conjuncts that test only that row are repeated around it.
fn guard_keys(condition: Expr) -> Result<Expr> {
    let is_of_outer_row = |it: &Expr| contains(it, is_outer) && !it.any_column_refs();
    let (mut guards, mut conjuncts) = (vec![], vec![]);
    for conjunct in split_conjunction_owned(condition) {
        let guard = balanced(guards.clone(), Expr::and).filter(|_| conjunct.any_column_refs());
        guards.extend(repeatable(&conjunct).filter(is_of_outer_row));
        conjuncts.push(match guard {
            Some(guard) => protected(conjunct, &guard, is_of_outer_row)?,
            None => conjunct,
        });
    }
    Ok(balanced(conjuncts, Expr::and).unwrap_or(lit(true)))
}

struct Guards<'a> {
    schema: &'a DFSchema,
    /// All are true wherever the expression at hand is evaluated.
    conditions: Vec<Expr>,
}

impl Guards<'_> {
    fn assume(&mut self, condition: Expr) {
        self.conditions
            .extend(repeatable(&condition).into_iter().flat_map(split_conjunction_owned));
    }

    fn within(&mut self, operand: &mut Expr) -> Result<()> {
        *operand = self.apply(std::mem::take(operand), false)?;
        Ok(())
    }

    #[recursive::recursive]
    fn apply(&mut self, mut expr: Expr, is_conjunct: bool) -> Result<Expr> {
        if !contains(&expr, is_subquery) {
            return Ok(expr);
        }
        let enclosing = self.conditions.len();
        match &mut expr {
            Expr::Case(case) => {
                case.expr.iter_mut().try_for_each(|operand| self.within(operand))?;
                for (test, result) in &mut case.when_then_expr {
                    self.within(test)?;
                    let taken = match &case.expr {
                        Some(operand) => operand.as_ref().clone().eq(test.as_ref().clone()),
                        None => test.as_ref().clone(),
                    };
                    let earlier = self.conditions.len();
                    self.assume(taken.clone());
                    self.within(result)?;
                    self.conditions.truncate(earlier);
                    self.assume(taken.is_not_true());
                }
                case.else_expr.iter_mut().try_for_each(|result| self.within(result))?;
            }
            Expr::ScalarFunction(call) if call.name() == "coalesce" => {
                for operand in &mut call.args {
                    self.within(operand)?;
                    self.assume(operand.clone().is_null());
                }
            }
            Expr::BinaryExpr(pair) if pair.op == Operator::And && is_conjunct => {
                for side in [&mut pair.left, &mut pair.right] {
                    **side = self.apply(std::mem::take(side), true)?;
                }
            }
            Expr::BinaryExpr(pair) if pair.op.is_logic_operator() => {
                self.within(&mut pair.left)?;
                let left = pair.left.as_ref().clone();
                self.assume(if pair.op == Operator::And {
                    left.is_not_false()
                } else {
                    left.is_not_true()
                });
                self.within(&mut pair.right)?;
            }
            _ => {
                if let Expr::AggregateFunction(call) = &expr {
                    call.params
                        .filter
                        .iter()
                        .for_each(|filter| self.assume(filter.as_ref().clone()));
                }
                expr = expr.map_children(|it| self.apply(it, false).map(Transformed::yes))?.data;
                expr = self.protect_subquery(expr)?;
            }
        }
        self.conditions.truncate(enclosing);
        Ok(expr)
    }

    fn protect_subquery(&self, mut expr: Expr) -> Result<Expr> {
        let Some((operand, subquery)) = parts_of_subquery(&mut expr) else { return Ok(expr) };
        let Some(guard) = balanced(self.conditions.clone(), Expr::and) else { return Ok(expr) };
        if let Some(operand) = operand {
            **operand = protected(std::mem::take(operand), &guard, Expr::any_column_refs)?;
        }
        let from_within = |condition: &Expr| {
            replace(condition.clone(), |part| {
                let column = part.try_as_col()?;
                let field =
                    self.schema.qualified_field_from_column(column).ok()?.1.as_ref().clone();
                Some(Expr::OuterReferenceColumn(field.with_nullable(true).into(), column.clone()))
            })
        };
        let conditions = self.conditions.iter().map(from_within).collect::<Result<Vec<_>>>()?;
        let plan = take(std::mem::take(&mut subquery.subquery));
        subquery.subquery = protect_plan(plan, &conditions, &[])?.into();
        Ok(expr)
    }
}

/// The value that is looked up in it, if any, and the subquery.
fn parts_of_subquery(expr: &mut Expr) -> Option<(Option<&mut Box<Expr>>, &mut Subquery)> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some((None, subquery)),
        Expr::Exists(test) => Some((None, &mut test.subquery)),
        Expr::InSubquery(test) => Some((Some(&mut test.expr), &mut test.subquery)),
        Expr::SetComparison(test) => Some((Some(&mut test.expr), &mut test.subquery)),
        _ => None,
    }
}

/// Guards what a subquery computes from the outer row. Inside a `LATERAL` item of the subquery, a
/// reference means first of all one of the `nearer` tables, to the left of that item.
#[recursive::recursive]
fn protect_plan(
    plan: LogicalPlan,
    conditions: &[Expr],
    nearer: &[DFSchemaRef],
) -> Result<LogicalPlan> {
    let plan = match plan {
        LogicalPlan::Join(mut join) if may_be_lateral(&join, 1) => {
            let beside = [nearer, &[join.left.schema().clone()]].concat();
            join.left = protect_plan(take(join.left), conditions, nearer)?.into();
            join.right = protect_plan(take(join.right), conditions, &beside)?.into();
            LogicalPlan::Join(join)
        }
        other => map_inputs(other, |input| protect_plan(input, conditions, nearer))?,
    };
    let plan = match mentions(&plan, is_subquery) {
        true => {
            let beside = [nearer, &[input_schema(&plan)?]].concat();
            let protect = |mut part: Expr| {
                let Some((_, inner)) = parts_of_subquery(&mut part) else {
                    return Ok(Transformed::no(part));
                };
                let rows = take(std::mem::take(&mut inner.subquery));
                inner.subquery = protect_plan(rows, conditions, &beside)?.into();
                Ok(Transformed::yes(part))
            };
            map_exprs(plan, |expr| Ok(expr.transform_down(protect)?.data))?
        }
        false => plan,
    };
    let is_near = |part: &Expr| nearer.iter().any(|table| reference_to(part, table).is_some());
    let leaves = |part: &Expr| is_outer(part) && !is_near(part);
    let in_reach = conditions.iter().filter(|it| !contains(it, is_near));
    match mentions(&plan, leaves).then(|| balanced(in_reach.cloned().collect(), Expr::and)) {
        Some(Some(guard)) => {
            refresh(map_exprs(plan, |expr| protected(expr, &guard, |it| contains(it, leaves)))?)
        }
        _ => Ok(plan),
    }
}

/// Puts each outermost division or call that `is_exposed` under the guard.
fn protected(expr: Expr, guard: &Expr, is_exposed: impl Fn(&Expr) -> bool) -> Result<Expr> {
    let is_opaque = |part: &Expr| {
        is_subquery(part) || matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_))
    };
    let protected = expr.transform_down(|part| {
        let can_fail = match &part {
            Expr::Cast(cast) => !cast.field.data_type().is_numeric(),
            Expr::ScalarFunction(call) => call.func != *ROW,
            other => is_division(other),
        };
        Ok(match can_fail && is_exposed(&part) && !contains(&part, is_opaque) {
            true => {
                Transformed::new(when(guard.clone(), part).end()?, true, TreeNodeRecursion::Jump)
            }
            false => Transformed::no(part),
        })
    });
    Ok(protected?.data)
}

/// DataFusion's simplifier turns a boolean `CASE` into `AND` and `OR`, with each result before the
/// tests that guard it. It makes one of a `COALESCE` too, and of a `CASE` of constants that is
/// compared with another. It leaves `CASE true WHEN …` alone.
pub fn hide_case(expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    let is_boolean = |expr: &Expr| expr.get_type(schema).is_ok_and(|it| it == DataType::Boolean);
    let case = match &expr {
        Expr::Case(case) if case.expr.is_none() && !cannot_fail(&expr) => {
            let has_constants = case.when_then_expr.len() > 1
                && case.when_then_expr.iter().all(|(_, result)| !result.any_column_refs());
            (has_constants || is_boolean(&expr)).then(|| case.clone())
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" && is_boolean(&expr) => {
            let branch = |it: &Expr| (Box::new(it.clone().is_not_null()), Box::new(it.clone()));
            let split = call.args.split_last().filter(|(_, others)| !others.is_empty());
            split.filter(|_| !call.args.iter().all(cannot_fail)).map(|(last, others)| {
                Case::new(None, others.iter().map(branch).collect(), Some(last.clone().into()))
            })
        }
        _ => None,
    };
    match case {
        Some(case) => Transformed::yes(Expr::Case(Case { expr: Some(lit(true).into()), ..case })),
        None => Transformed::no(expr),
    }
}

/// Undoes [`hide_case`].
pub fn show_case(mut expr: Expr) -> Expr {
    if let Expr::Case(case) = &mut expr {
        case.expr.take_if(|operand| **operand == lit(true));
    }
    expr
}
