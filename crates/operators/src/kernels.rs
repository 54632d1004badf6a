//! Our own kernels, for the common expressions on which Arrow's or DataFusion's waste most time,
//! and for `AND` and `OR`, which in DataFusion evaluate what they should guard.

mod decimals;
mod division;
mod logic;
mod moments;
mod narrow_decimals;
mod row_list;
#[cfg(test)]
mod tests;
mod text;
mod text_parts;

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, LikeExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use pivotwell_visit::TreeNode;

pub(crate) use self::decimals::widen_digits;
pub use self::logic::never_fails;
pub use self::moments::micros_a_tick;
use self::text_parts::Part;
use crate::narrow_form::widen;

type Expr = Arc<dyn PhysicalExpr>;

/// An expression with the same values, and no more errors. No test that a scan could skip by is
/// replaced, but for long lists of rows, and casts that [`with_stock_casts`] puts back.
pub fn accelerated(expr: Expr, input: &Schema) -> Result<Expr> {
    let with_lookups = expr.transform_down(|expr| {
        Ok(row_list::lookup(&expr, input).map_or(Transformed::no(expr), Transformed::yes))
    })?;
    let rewritten = with_lookups.data.transform_up(|expr| {
        let own = arithmetic(&expr, input)
            .or_else(|| division(&expr, input))
            .or_else(|| search(&expr, input))
            .or_else(|| part_of_text(&expr, input))
            .or_else(|| cast_of_moment(&expr, input))
            .or_else(|| logic::guard(&expr, input));
        Ok(match own {
            Some((kernel, operands)) => {
                let data_type = expr.data_type(input)?;
                Transformed::yes(Arc::new(KernelExpr { kernel, operands, data_type }) as Expr)
            }
            None => Transformed::no(expr),
        })
    });
    Ok(rewritten?.data)
}

/// Statistics are read only through DataFusion's casts. Of an infinite bound those fail, so that nothing
/// is skipped, or give a time beyond all finite ones. That is not infinite, so beside an infinite constant
/// the casts stay ours.
pub fn with_stock_casts(expr: Expr) -> Result<Expr> {
    if expr.exists(|part| Ok(moments::is_infinite_constant(part)))? {
        return Ok(expr);
    }
    let rewritten = expr.transform_up(|expr| {
        Ok(match expr.downcast_ref::<KernelExpr>() {
            Some(KernelExpr { kernel: Kernel::Moment, operands, data_type }) => {
                let cast = CastExpr::new(operands[0].clone(), data_type.clone(), None);
                Transformed::yes(Arc::new(cast) as Expr)
            }
            _ => Transformed::no(expr),
        })
    });
    Ok(rewritten?.data)
}

/// Marks the columns that must be wide for [`evaluate_narrow`] to be given `expr`.
pub fn mark_wide_columns(expr: &Expr, is_wide: &mut [bool]) -> Result<()> {
    if expr.is::<Column>() {
        return Ok(());
    }
    expr.apply(|part| {
        if let Some(KernelExpr { kernel: Kernel::Widen, operands, .. }) = part.downcast_ref()
            && operands[0].is::<Column>()
        {
            return Ok(TreeNodeRecursion::Jump);
        }
        part.downcast_ref::<Column>().into_iter().for_each(|it| is_wide[it.index()] = true);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(())
}

/// Whether [`evaluate_narrow`] may leave the values of `expr` narrow.
pub fn may_be_narrow(expr: &Expr) -> bool {
    expr.is::<Column>()
        || matches!(expr.downcast_ref(), Some(KernelExpr { kernel: Kernel::Arithmetic(_), .. }))
}

/// The values of `expr`, which may be [narrow](crate::narrow_form).
pub fn evaluate_narrow(expr: &Expr, batch: &RecordBatch) -> Result<ArrayRef> {
    if let Some(KernelExpr { kernel: Kernel::Arithmetic(op), operands, data_type }) =
        expr.downcast_ref()
        && let [left, right] = &operands[..]
    {
        return narrow_decimals::evaluate_narrow([left, right], *op, data_type, batch);
    }
    expr.evaluate(batch)?.into_array(batch.num_rows())
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct KernelExpr {
    kernel: Kernel,
    operands: Vec<Expr>,
    data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Kernel {
    /// Of decimals: a product, or a sum or difference of two with the same scale.
    Arithmetic(Operator),
    /// Of an integer, to a decimal that has room for any. Or of a column of decimals, which may be narrow.
    Widen,
    /// Of an integer, by this constant.
    Quotient(u64),
    Remainder(u64),
    /// A cast among dates and timestamps.
    Moment,
    Like {
        pieces: Vec<String>,
        negated: bool,
    },
    Position,
    PositionOf(String),
    Cut(Part),
    Guard {
        op: Operator,
        tries_all_rows: bool,
    },
}

fn arithmetic(expr: &Expr, input: &Schema) -> Option<(Kernel, Vec<Expr>)> {
    use DataType::Decimal128;
    let pair = expr.downcast_ref::<BinaryExpr>().filter(|it| it.op().is_numerical_operators())?;
    match (pair.left().data_type(input).ok()?, pair.op(), pair.right().data_type(input).ok()?) {
        (Decimal128(..), Operator::Multiply, Decimal128(..)) => {}
        (Decimal128(_, a), Operator::Plus | Operator::Minus, Decimal128(_, b)) if a == b => {}
        _ => return None,
    }
    let operand = |it: &Expr| widening(it, input).unwrap_or_else(|| it.clone());
    Some((Kernel::Arithmetic(*pair.op()), vec![operand(pair.left()), operand(pair.right())]))
}

fn widening(expr: &Expr, input: &Schema) -> Option<Expr> {
    use DataType::{Decimal128, Int32, Int64};
    if expr.is::<Column>() {
        let (operands, data_type) = (vec![expr.clone()], expr.data_type(input).ok()?);
        return Some(Arc::new(KernelExpr { kernel: Kernel::Widen, operands, data_type }));
    }
    let cast = expr.downcast_ref::<CastExpr>()?;
    let (operands, data_type) = (vec![cast.expr().clone()], cast.cast_type().clone());
    let types = (cast.expr().data_type(input).ok()?, &data_type);
    let fits = matches!(types, (Int32, Decimal128(10.., 0)) | (Int64, Decimal128(19.., 0)));
    fits.then(|| Arc::new(KernelExpr { kernel: Kernel::Widen, operands, data_type }) as Expr)
}

fn division(expr: &Expr, input: &Schema) -> Option<(Kernel, Vec<Expr>)> {
    let pair = expr.downcast_ref::<BinaryExpr>()?;
    let divisor = match *pair.right().downcast_ref::<Literal>()?.value() {
        ScalarValue::Int32(Some(divisor @ 2..)) => divisor as u64,
        ScalarValue::Int64(Some(divisor @ 2..)) => divisor as u64,
        _ => return None,
    };
    let has_same_type = pair.left().data_type(input).ok()? == pair.right().data_type(input).ok()?;
    let kernel = match pair.op() {
        Operator::Divide => Kernel::Quotient(divisor),
        Operator::Modulo => Kernel::Remainder(divisor),
        _ => return None,
    };
    has_same_type.then(|| (kernel, vec![pair.left().clone()]))
}

fn cast_of_moment(expr: &Expr, input: &Schema) -> Option<(Kernel, Vec<Expr>)> {
    let cast = expr.downcast_ref::<CastExpr>()?;
    moments::converts(&cast.expr().data_type(input).ok()?, cast.cast_type())
        .then(|| (Kernel::Moment, vec![cast.expr().clone()]))
}

fn search(expr: &Expr, input: &Schema) -> Option<(Kernel, Vec<Expr>)> {
    let is_text = |it: &Expr| it.data_type(input).is_ok_and(|it| it == DataType::Utf8View);
    if let Some(like) = expr.downcast_ref::<LikeExpr>() {
        let pattern = like.pattern().downcast_ref::<Literal>()?.value().try_as_str()??;
        let kernel = Kernel::Like { pieces: text::pieces(pattern)?, negated: like.negated() };
        let suits = !like.case_insensitive() && is_text(like.expr());
        return suits.then(|| (kernel, vec![like.expr().clone()]));
    }
    let call = expr.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == "strpos")?;
    let [texts, wanted] = call.args() else { return None };
    if call.return_type() != &DataType::Int32 || !is_text(texts) || texts.is::<Literal>() {
        return None;
    }
    match wanted.downcast_ref::<Literal>() {
        Some(it) => {
            Some((Kernel::PositionOf(it.value().try_as_str()??.into()), vec![texts.clone()]))
        }
        None => is_text(wanted).then(|| (Kernel::Position, call.args().to_vec())),
    }
}

fn part_of_text(expr: &Expr, input: &Schema) -> Option<(Kernel, Vec<Expr>)> {
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    let (texts, others) = call.args().split_first()?;
    let constants = others.iter().map(|it| it.downcast_ref().map(Literal::value));
    let part = Part::of_call(call.name(), &constants.collect::<Option<Vec<_>>>()?)?;
    let are_views = [call.return_type(), &texts.data_type(input).ok()?] == [&DataType::Utf8View; 2];
    (are_views && !texts.is::<Literal>()).then(|| (Kernel::Cut(part), vec![texts.clone()]))
}

impl PhysicalExpr for KernelExpr {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(self.data_type.clone())
    }

    fn nullable(&self, input: &Schema) -> Result<bool> {
        self.operands.iter().try_fold(false, |any, operand| Ok(any || operand.nullable(input)?))
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        match (&self.kernel, &self.operands[..]) {
            (&Kernel::Guard { op, tries_all_rows }, [left, right]) => {
                return logic::evaluate([left, right], op, tries_all_rows, batch);
            }
            (&Kernel::Arithmetic(op), [left, right]) => {
                return narrow_decimals::evaluate([left, right], op, &self.data_type, batch);
            }
            _ => {}
        }
        let values = self.operands.iter().map(|operand| operand.evaluate(batch));
        let array = |value: &ColumnarValue| value.to_array(batch.num_rows());
        let result = match (&self.kernel, &values.collect::<Result<Vec<_>>>()?[..]) {
            (Kernel::Cut(part), [texts]) => part.of_each(&array(texts)?),
            (Kernel::Widen, [integers]) => widen(&array(integers)?, &self.data_type)?,
            (&Kernel::Quotient(by), [it]) => division::by_constant::<false>(&array(it)?, by),
            (&Kernel::Remainder(by), [it]) => division::by_constant::<true>(&array(it)?, by),
            (Kernel::Moment, [moments]) => moments::convert(&array(moments)?, &self.data_type)?,
            (Kernel::Like { pieces, negated }, [it]) => text::like(&array(it)?, pieces, *negated),
            (Kernel::PositionOf(wanted), [it]) => text::positions_of_constant(&array(it)?, wanted),
            (Kernel::Position, [texts, wanted]) => text::positions(&array(texts)?, &array(wanted)?),
            _ => return internal_err!("{self} has the wrong number of operands"),
        };
        Ok(ColumnarValue::Array(result))
    }

    fn children(&self) -> Vec<&Expr> {
        self.operands.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, operands: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(Self { operands, ..Self::clone(&self) }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for KernelExpr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let operands: Vec<_> = self.operands.iter().map(ToString::to_string).collect();
        write!(f, "{:?}({})", self.kernel, operands.join(", "))
    }
}
