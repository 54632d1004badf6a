//! Finds the columns of an answer whose numerics may be rounded to fit an Arrow or Parquet decimal.
//!
//! A value that was stored or written in the query must arrive with all its digits, or not at all.
//! A quotient has no last digit, and one times a price soon has over 20 decimals, so refusing those
//! would fail ordinary queries. The values do not show which kind they are, but the plan does.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{DFSchema, ScalarValue, TableReference};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator};
use pivotwell_dialect::{PROVISIONAL_NUMERIC, holds_plain_numeric};
use pivotwell_runtime::numerics::{Rounding, USUAL_SCALE};

/// The functions that make new decimals. Any other is taken to pass its arguments on.
const COMPUTING: [&str; 21] = [
    "avg",
    "mean",
    "median",
    "percentile_cont",
    "stddev",
    "stddev_pop",
    "stddev_samp",
    "var",
    "var_pop",
    "var_samp",
    "variance",
    "sqrt",
    "cbrt",
    "exp",
    "ln",
    "log",
    "log10",
    "log2",
    "pow",
    "power",
    "quantile_cont",
];

/// Where a column's values come from. Of several sources that it chooses among, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// It has at most so many decimals, which are too few for rounding to matter.
    Short(i8),
    /// A product of fractions, a quotient or the like, or a sum that has one.
    Computed,
    /// From a table, a constant or a parameter. Also whatever this module cannot trace.
    Given,
}

impl Origin {
    const WHOLE: Self = Self::Short(0);

    /// A whole factor makes no new decimals, so the other's are still those that were stored.
    fn times(self, other: Self) -> Self {
        match (self, other) {
            (Self::WHOLE, own) | (own, Self::WHOLE) => own,
            (Self::Short(a), Self::Short(b)) if a + b <= USUAL_SCALE => Self::Short(a + b),
            _ => Self::Computed,
        }
    }
}

/// One for each column of a plan as it was written.
pub fn roundings(written: &LogicalPlan) -> Vec<Rounding> {
    let rounding = |it| if it == Origin::Given { Rounding::Refused } else { Rounding::Allowed };
    origins(written).into_iter().map(rounding).collect()
}

pub fn marked(schema: &Schema, roundings: &[Rounding]) -> SchemaRef {
    let fields = schema.fields().iter().zip(roundings).map(|(field, rounding)| {
        match holds_plain_numeric(field.data_type()) {
            true => Arc::new(rounding.mark((**field).clone())),
            false => field.clone(),
        }
    });
    Arc::new(Schema::new_with_metadata(fields.collect::<Vec<_>>(), schema.metadata().clone()))
}

#[recursive::recursive]
fn origins(plan: &LogicalPlan) -> Vec<Origin> {
    let inputs =
        Inputs(plan.inputs().into_iter().map(|it| (&**it.schema(), origins(it))).collect());
    let columns = plan.schema().iter().enumerate();
    let origins = columns.map(|(at, (table, field))| match plan {
        LogicalPlan::Projection(it) => inputs.of_nth(&it.expr, at),
        LogicalPlan::Distinct(Distinct::On(it)) => inputs.of_nth(&it.select_expr, at),
        LogicalPlan::Values(it) => inputs.of_any(it.values.iter().filter_map(|row| row.get(at))),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
            let each = inputs.0.iter().filter_map(|(_, origins)| origins.get(at).copied());
            each.max().unwrap_or(Origin::Given)
        }
        LogicalPlan::Aggregate(it) => {
            let keys = plan.schema().fields().len() - it.aggr_expr.len();
            match at.checked_sub(keys) {
                Some(at) => inputs.of_nth(&it.aggr_expr, at),
                None => {
                    let keys = grouping_set_to_exprlist(&it.group_expr).unwrap_or_default();
                    keys.get(at).map_or(Origin::WHOLE, |key| inputs.of(key))
                }
            }
        }
        LogicalPlan::Window(it) if at >= it.input.schema().fields().len() => {
            inputs.of_nth(&it.window_expr, at - it.input.schema().fields().len())
        }
        LogicalPlan::Unnest(it) => {
            let source = it.dependency_indices.get(at).and_then(|&at| inputs.0[0].1.get(at));
            source.copied().unwrap_or(Origin::Given)
        }
        _ => inputs.of_column(table, field.name()).unwrap_or_else(|| of_type(field.data_type())),
    });
    origins.collect()
}

/// The columns of a node's inputs, with their origins.
struct Inputs<'a>(Vec<(&'a DFSchema, Vec<Origin>)>);

impl Inputs<'_> {
    fn of_column(&self, table: Option<&TableReference>, name: &str) -> Option<Origin> {
        let within = |(schema, origins): &(&DFSchema, Vec<Origin>)| {
            origins.get(schema.index_of_column_by_name(table, name)?).copied()
        };
        self.0.iter().find_map(within)
    }

    fn of_nth(&self, exprs: &[Expr], at: usize) -> Origin {
        exprs.get(at).map_or(Origin::Given, |it| self.of(it))
    }

    fn of_any<'a>(&self, choices: impl IntoIterator<Item = &'a Expr>) -> Origin {
        choices.into_iter().map(|it| self.of(it)).max().unwrap_or(Origin::WHOLE)
    }

    fn of_call(&self, name: &str, arguments: &[Expr]) -> Origin {
        match (name, arguments) {
            ("count" | "signum" | "ceil" | "floor", _) | ("round" | "trunc", [_]) => Origin::WHOLE,
            ("checked_mul", [left, right, ..]) => self.of(left).times(self.of(right)),
            _ if COMPUTING.contains(&name) => Origin::Computed,
            _ => self.of_any(arguments),
        }
    }

    #[recursive::recursive]
    fn of(&self, expr: &Expr) -> Origin {
        match expr {
            Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, .. }) | Expr::ScalarFunction(_)
                if self.0.iter().any(|it| expr.get_type(it.0).is_ok_and(|it| it.is_integer())) =>
            {
                Origin::WHOLE
            }
            Expr::Column(it) => {
                self.of_column(it.relation.as_ref(), &it.name).unwrap_or(Origin::Given)
            }
            Expr::OuterReferenceColumn(field, _) => of_type(field.data_type()),
            Expr::Literal(value, _) => of_constant(value),
            Expr::Alias(it) => self.of(&it.expr),
            Expr::Negative(it) => self.of(it),
            Expr::Cast(it) => self.of(&it.expr).min(of_type(it.field.data_type())),
            Expr::TryCast(it) => self.of(&it.expr).min(of_type(it.field.data_type())),
            Expr::BinaryExpr(it) => match (it.op, [self.of(&it.left), self.of(&it.right)]) {
                (Operator::Multiply, [left, right]) => left.times(right),
                (Operator::Divide, _) => Origin::Computed,
                (Operator::Plus | Operator::Minus, both) if both.contains(&Origin::Computed) => {
                    Origin::Computed
                }
                (_, [left, right]) => left.max(right),
            },
            Expr::Case(it) => {
                let results = it.when_then_expr.iter().map(|(_, then)| then).chain(&it.else_expr);
                self.of_any(results.map(|it| &**it))
            }
            Expr::ScalarFunction(it) => self.of_call(it.name(), &it.args),
            Expr::AggregateFunction(it) => self.of_call(it.func.name(), &it.params.args),
            Expr::WindowFunction(it) => self.of_call(it.fun.name(), &it.params.args),
            Expr::ScalarSubquery(it) => {
                origins(&it.subquery).into_iter().max().unwrap_or(Origin::Given)
            }
            _ => Origin::Given,
        }
    }
}

/// For a value of which only the type is known. Text can be cast to any numeric.
fn of_type(data_type: &DataType) -> Origin {
    match *data_type {
        _ if *data_type == PROVISIONAL_NUMERIC => Origin::Given,
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) if scale > USUAL_SCALE => {
            Origin::Given
        }
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => {
            Origin::Short(scale.max(0))
        }
        DataType::Null | DataType::Boolean => Origin::WHOLE,
        _ if data_type.is_integer() => Origin::WHOLE,
        _ if data_type.is_primitive() => Origin::Short(USUAL_SCALE),
        _ => Origin::Given,
    }
}

/// A text such as a struct's key or the `'0'` of a `coalesce` cannot have too many decimals.
fn of_constant(value: &ScalarValue) -> Origin {
    let is_short = |text: &str| {
        let digits = text.bytes().filter(u8::is_ascii_digit).count();
        digits == 0 || digits <= USUAL_SCALE as usize && !text.contains(['e', 'E'])
    };
    match value.try_as_str().flatten() {
        Some(text) if is_short(text) => {
            let decimals = text.bytes().skip_while(|it| *it != b'.').filter(u8::is_ascii_digit);
            Origin::Short(decimals.count() as i8)
        }
        _ if value.is_null() => Origin::WHOLE,
        _ => of_type(&value.data_type()),
    }
}
