//! Folds constants and simplifies expressions, with one value of `now()` for the whole query.

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Operator, Volatility, binary_expr, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use pivotwell_calendar::{Zone, date_from, is_infinite};
use pivotwell_visit::TreeNode;

use crate::StartTimes;
use crate::algebra::{contains, map_exprs, map_inputs, mentions};
use crate::functions::{NAMED_CAST, TYPED};
use crate::guards::{hide_case, show_case};
use crate::local_time::{LocalTime, on_the_column};
use crate::typing::input_schema;

pub struct Simplifier {
    options: Arc<ConfigOptions>,
    now: DateTime<Utc>,
    local: LocalTime,
}

impl Simplifier {
    pub fn new(options: Arc<ConfigOptions>, zone: Zone, times: StartTimes) -> Self {
        let now = chrono::SubsecRound::trunc_subsecs(times.transaction, 6);
        let statement_began = times.statement.timestamp_micros();
        Self {
            options,
            now,
            local: LocalTime { zone, now: now.timestamp_micros(), statement_began },
        }
    }

    #[recursive::recursive]
    pub fn plan(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = map_inputs(plan, |input| self.plan(input))?;
        if !mentions(&plan, may_simplify) {
            return Ok(plan);
        }
        let schema = input_schema(&plan)?;
        map_exprs(plan, |expr| self.expr(expr, &schema))
    }

    /// DataFusion merges `IN` lists across `AND` and `OR` without regard to NULLs, so it is shown
    /// only one operand at a time.
    #[recursive::recursive]
    pub fn expr(&self, expr: Expr, schema: &DFSchemaRef) -> Result<Expr> {
        match expr {
            Expr::BinaryExpr(pair) if pair.op.is_logic_operator() => Ok(connect(
                self.expr(*pair.left, schema)?,
                pair.op,
                self.expr(*pair.right, schema)?,
            )),
            Expr::Not(operand) => match *operand {
                Expr::BinaryExpr(pair) if pair.op.is_logic_operator() => {
                    let dual = if pair.op == Operator::And { Operator::Or } else { Operator::And };
                    self.expr(
                        binary_expr(Expr::Not(pair.left), dual, Expr::Not(pair.right)),
                        schema,
                    )
                }
                other => self.operand(Expr::Not(other.into()), schema),
            },
            other => self.operand(other, schema),
        }
    }

    fn operand(&self, expr: Expr, schema: &DFSchemaRef) -> Result<Expr> {
        if !contains(&expr, may_simplify) {
            return Ok(expr);
        }
        crate::limits::check_repeats(&expr)?;
        if contains(
            &expr,
            |it| matches!(it, Expr::ScalarFunction(call) if call.func.signature().volatility != Volatility::Immutable),
        ) {
            crate::single_use::note();
        }
        let context = SimplifyContext::builder()
            .with_schema(schema.clone())
            .with_config_options(self.options.clone())
            .with_query_execution_start_time(Some(self.now))
            .build();
        let expr = expr.transform_up(|part| self.local.part(part, schema))?.data;
        let guarded = expr.transform_up(|part| Ok(hide_case(part, schema)))?.data;
        let simplifier = ExprSimplifier::new(context);
        let guarded = guarded.transform_up(|part| keep_fraction(part, schema, &simplifier))?.data;
        let guarded = guarded.transform_up(|part| Ok(keep_attempt(part, schema)))?.data;
        let guarded = guarded.transform_up(keep_apart)?.data;
        let simplified =
            simplifier.simplify(guarded)?.transform_up(|part| Ok(unwrapped(part)))?.data;
        let compared = simplified.transform_up(|part| {
            let bounds = on_the_column(&part, &self.local.zone, schema);
            Ok(bounds
                .or_else(|| compare_as_dates(&part, schema))
                .map_or(Transformed::no(part), Transformed::yes))
        })?;
        Ok(compared.data)
    }
}

/// DataFusion drops a `TRY_CAST` that is compared with a constant, and with it the NULLs that it
/// yields. It does not look into a call. Only a count, which is unsigned, always fits.
fn keep_attempt(expr: Expr, schema: &DFSchemaRef) -> Transformed<Expr> {
    let may_yield_null = matches!(&expr, Expr::TryCast(cast) if expr.any_column_refs()
        && !matches!(cast.expr.get_type(schema), Ok(DataType::UInt64)));
    match may_yield_null {
        true => Transformed::yes(NAMED_CAST.call(vec![expr])),
        false => Transformed::no(expr),
    }
}

/// For the same reason as in [`Simplifier::expr`], where `AND` or `OR` is inside another expression.
fn keep_apart(expr: Expr) -> Result<Transformed<Expr>> {
    if !matches!(&expr, Expr::BinaryExpr(pair) if pair.op.is_logic_operator()) {
        return Ok(Transformed::no(expr));
    }
    expr.map_children(|operand| {
        let is_hidden = operand.any_column_refs();
        Ok(Transformed::yes(if is_hidden { NAMED_CAST.call(vec![operand]) } else { operand }))
    })
}

fn unwrapped(expr: Expr) -> Transformed<Expr> {
    match expr {
        Expr::ScalarFunction(mut call) if call.func == *NAMED_CAST || call.func == *TYPED => {
            Transformed::yes(call.args.swap_remove(0))
        }
        case @ Expr::Case(_) => Transformed::yes(show_case(case)),
        other => Transformed::no(other),
    }
}

/// DataFusion compares a timestamp in seconds or milliseconds with a finer constant by cutting the
/// constant short. So a constant that lies between two ticks is first rounded the right way.
fn keep_fraction(
    expr: Expr,
    schema: &DFSchemaRef,
    simplifier: &ExprSimplifier,
) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let tick_of = |operand: &Expr| tick_of(operand, schema);
    let Expr::BinaryExpr(pair) = &expr else { return hide_ticks(expr, schema, simplifier) };
    let (value, op, other, tick) = match (tick_of(&pair.left), tick_of(&pair.right), pair.op.swap())
    {
        (Some(tick), None, _) => (&pair.left, pair.op, &pair.right, tick),
        (None, Some(tick), Some(swapped)) => (&pair.right, swapped, &pair.left, tick),
        _ => return Ok(Transformed::no(expr)),
    };
    let (floor, zone) = match simplifier.simplify(other.as_ref().clone())? {
        Expr::Literal(ScalarValue::TimestampMicrosecond(Some(at), zone), _)
            if at % tick != 0 && !is_infinite(at) =>
        {
            (at - at.rem_euclid(tick), zone)
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let floor = lit(ScalarValue::TimestampMicrosecond(Some(floor), zone));
    let (before, after) =
        (value.as_ref().clone().lt_eq(floor.clone()), value.as_ref().clone().gt(floor));
    Ok(match op {
        Lt | LtEq => Transformed::yes(before),
        Gt | GtEq => Transformed::yes(after),
        Eq => Transformed::yes(before.and(after)),
        NotEq => Transformed::yes(before.or(after)),
        IsNotDistinctFrom => Transformed::yes(before.and(after).is_true()),
        IsDistinctFrom => Transformed::yes(before.and(after).is_not_true()),
        _ => Transformed::no(expr),
    })
}

/// The microseconds of which a cast's values are multiples, since they were once that coarse.
fn tick_of(value: &Expr, schema: &DFSchemaRef) -> Option<i64> {
    let Expr::Cast(cast) = value else { return None };
    let own = match cast.expr.get_type(schema) {
        Ok(DataType::Timestamp(TimeUnit::Second, _)) => Some(1_000_000),
        Ok(DataType::Timestamp(TimeUnit::Millisecond, _)) => Some(1_000),
        _ => None,
    };
    own.filter(|_| cast.expr.any_column_refs()).max(tick_of(&cast.expr, schema))
}

/// As [`keep_fraction`], for a value that meets several constants. Its cast is hidden instead.
fn hide_ticks(
    expr: Expr,
    schema: &DFSchemaRef,
    simplifier: &ExprSimplifier,
) -> Result<Transformed<Expr>> {
    let (value, others) = match &expr {
        Expr::InList(test) => (&*test.expr, test.list.iter().collect()),
        Expr::Between(test) => (&*test.expr, vec![&*test.low, &*test.high]),
        Expr::ScalarFunction(call) if call.name() == "array_has" && call.args.len() == 2 => {
            (&call.args[1], vec![&call.args[0]])
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let Some(tick) = tick_of(value, schema) else { return Ok(Transformed::no(expr)) };
    let is_whole = |other: &Expr| {
        matches!(simplifier.simplify(other.clone()),
            Ok(Expr::Literal(ScalarValue::TimestampMicrosecond(Some(at), _), _))
                if at % tick == 0 || is_infinite(at))
    };
    if others.into_iter().all(is_whole) {
        return Ok(Transformed::no(expr));
    }
    expr.map_children(|part| match tick_of(&part, schema) {
        Some(_) => Ok(Transformed::yes(NAMED_CAST.call(vec![part]))),
        None => Ok(Transformed::no(part)),
    })
}

/// `AND` or `OR`, unless a constant operand makes that needless.
fn connect(left: Expr, op: Operator, right: Expr) -> Expr {
    let (decisive, neutral) = (lit(op == Operator::Or), lit(op == Operator::And));
    match (left, right) {
        (left, right) if left == decisive || right == decisive => decisive,
        (constant, other) | (other, constant) if constant == neutral => other,
        (left, right) => binary_expr(left, op, right),
    }
}

/// Most nodes have only columns, aggregates of columns and equalities of columns.
fn may_simplify(expr: &Expr) -> bool {
    match expr {
        Expr::Column(_) | Expr::Alias(_) | Expr::Literal(..) => false,
        Expr::AggregateFunction(call) => call.func.simplify().is_some(),
        Expr::BinaryExpr(pair) => {
            pair.left.try_as_col().is_none() || pair.right.try_as_col().is_none()
        }
        _ => true,
    }
}

/// A date plus an interval is a timestamp. Comparing a date column with such a constant needs no
/// cast of the column, which would keep its statistics from skipping data.
fn compare_as_dates(expr: &Expr, schema: &DFSchemaRef) -> Option<Expr> {
    const MICROSECONDS_A_DAY: i64 = 86_400_000_000;
    let Expr::BinaryExpr(pair) = expr else { return None };
    let (cast, op, constant) = match (pair.left.as_ref(), pair.right.as_ref()) {
        (Expr::Cast(cast), Expr::Literal(constant, _)) => (cast, pair.op, constant),
        (Expr::Literal(constant, _), Expr::Cast(cast)) => (cast, pair.op.swap()?, constant),
        _ => return None,
    };
    let ScalarValue::TimestampMicrosecond(Some(instant), zone) = constant else { return None };
    let in_utc = zone.as_deref().is_none_or(|zone| matches!(zone, "UTC" | "+00:00"));
    let is_widened_date = cast.expr.get_type(schema).ok()? == DataType::Date32
        && matches!(cast.field.data_type(), DataType::Timestamp(TimeUnit::Microsecond, _));
    let time = if is_infinite(*instant) { 0 } else { instant.rem_euclid(MICROSECONDS_A_DAY) };
    let op = match (op, time) {
        (Operator::Lt | Operator::LtEq, 1..) => Operator::LtEq,
        (Operator::Gt | Operator::GtEq, 1..) => Operator::Gt,
        (op, 0) if op.negate().is_some() => op,
        _ => return None,
    };
    let day = ScalarValue::Date32(Some(
        date_from(*instant, |at| at.div_euclid(MICROSECONDS_A_DAY)).ok()?,
    ));
    (in_utc && is_widened_date).then(|| binary_expr(cast.expr.as_ref().clone(), op, lit(day)))
}
