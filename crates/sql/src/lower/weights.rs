//! Tells the planner what it needs in order to group a side of a join before an aggregate above it.

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use pivotwell_dialect::Copies;
use pivotwell_planner::query::{CallTraits, Factor};
use pivotwell_protocol::ExprId;

use super::Lowering;
use crate::selectivity::Profile;

/// So many inputs of one aggregate's joins can have been grouped at once.
const WEIGHTS: usize = 8;

impl Lowering {
    /// A query that reads a view which hides rows gets none, since a call must not meet those rows.
    pub(super) fn define_weights(&mut self) -> Result<()> {
        let definitions = &mut self.definitions;
        if !self.has_joins || definitions.hides_rows {
            return Ok(());
        }
        let (call, _) = definitions.expr(&count(lit(1_i64)))?;
        definitions.exprs[call.index()].text = "count(*)".into();
        definitions.exprs[call.index()].call = Some(CallTraits {
            counts_copies: true,
            has_portable_states: true,
            skips_nulls: false,
            factors: None,
        });
        for _ in 0..WEIGHTS {
            let bigint = &DataType::Int64;
            let id = definitions.column("weight", bigint, Profile::of_type(bigint))?;
            definitions.columns[id.index()].weight_call = Some(call);
        }
        Ok(())
    }

    /// If the call `id` sums a product of decimals, which is exact, notes how each factor can be summed alone.
    pub(super) fn define_factors(&mut self, id: ExprId, written: &Expr) -> Result<()> {
        let definitions = &mut self.definitions;
        let (Expr::AggregateFunction(call), Some(traits)) =
            (written, definitions.exprs[id.index()].call)
        else {
            return Ok(());
        };
        let [Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right })] =
            &call.params.args[..]
        else {
            return Ok(());
        };
        let is_plain =
            call.func.name() == "sum" && traits.counts_copies && call.params.filter.is_none();
        if !self.has_joins
            || !is_plain
            || ![left, right].iter().all(|it| is_null_without_values(it))
        {
            return Ok(());
        }
        let unit = |factor: &Expr| match definitions.type_of(factor)? {
            DataType::Decimal128(digits, scale) => {
                Result::<_>::Ok(Some((lit(ScalarValue::Decimal128(Some(1), digits, scale)), scale)))
            }
            _ => Ok(None),
        };
        let (Some(left_unit), Some(right_unit)) = (unit(left)?, unit(right)?) else {
            return Ok(());
        };
        if !matches!(definitions.type_of(&call.params.args[0])?, DataType::Decimal128(_, scale) if scale == left_unit.1 + right_unit.1)
        {
            return Ok(());
        }
        // Times the other's last place, a factor keeps its digits and gets the type of the product.
        let mut factor = |value: &Expr, other_unit: Expr| {
            let mut alone = call.clone();
            alone.params.args = vec![value.clone() * other_unit];
            let (call, _) = definitions.expr(&Expr::AggregateFunction(alone))?;
            definitions.exprs[call.index()].call = Some(traits);
            Result::<_>::Ok(Factor { value: definitions.expr(value)?.0, call })
        };
        let factors = Some([factor(left, right_unit.0)?, factor(right, left_unit.0)?]);
        definitions.exprs[id.index()].call = Some(CallTraits { factors, ..traits });
        Ok(())
    }
}

/// `physical` is `call`, bound to the columns that it reads.
pub(super) fn call_traits(
    call: &Expr,
    physical: &AggregateFunctionExpr,
    input: &SchemaRef,
) -> Result<Option<CallTraits>> {
    let (Some(copies), Expr::AggregateFunction(call)) = (Copies::of(physical, input)?, call) else {
        return Ok(None);
    };
    let has_portable_states = match copies {
        Copies::Counted => true,
        // Which of 1.0 and 1.00 is the least would depend on the order of the rows.
        Copies::Ignored => !physical.field().data_type().is_nested(),
        Copies::Dropped => false,
    };
    let skips_nulls = call.params.args.iter().any(is_null_without_values);
    Ok(Some(CallTraits {
        counts_copies: copies == Copies::Counted,
        has_portable_states,
        skips_nulls,
        factors: None,
    }))
}

/// Whether it is surely NULL where all of its columns are.
fn is_null_without_values(expr: &Expr) -> bool {
    use Operator::{Divide, Minus, Multiply, Plus};
    match expr {
        Expr::Column(_) => true,
        Expr::Cast(cast) => is_null_without_values(&cast.expr),
        Expr::Negative(value) => is_null_without_values(value),
        Expr::BinaryExpr(binary) if matches!(binary.op, Plus | Minus | Multiply | Divide) => {
            is_null_without_values(&binary.left) || is_null_without_values(&binary.right)
        }
        _ => false,
    }
}
