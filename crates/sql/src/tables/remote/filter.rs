//! A scan's filters, as the coordinator may have them to rule out folders and files.
//!
//! Comparisons of columns and constants travel as they are. Any other condition stays in the
//! planning process, and the coordinator gets a function that has it evaluated there.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, Operator, ScalarUDF, Signature, SimpleScalarUDF, Volatility,
    lit,
};
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_catalog::encoding::SentBatch;
use pivotwell_dialect::raise;
use pivotwell_protocol::Error;
use serde::{Deserialize, Serialize};

use super::{Link, Question, Reply};
use pivotwell_executor::program::{self, SentExpr};

#[derive(Serialize, Deserialize)]
pub enum Filter {
    And(Box<Filter>, Box<Filter>),
    Or(Box<Filter>, Box<Filter>),
    Comparison(SentExpr),
    Kept {
        number: usize,
        columns: Vec<String>,
    },
    /// It rules nothing out.
    Unknown,
}

impl Filter {
    /// Adds the conditions that stay here to `kept`.
    #[recursive::recursive]
    pub fn of<'a>(filter: &'a Expr, kept: &mut Vec<&'a Expr>) -> Self {
        match filter {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
                let connect = if *op == Operator::And { Self::And } else { Self::Or };
                connect(Self::of(left, kept).into(), Self::of(right, kept).into())
            }
            _ if is_comparison(filter) => {
                SentExpr::of(filter).map_or(Self::Unknown, Self::Comparison)
            }
            _ if filter.is_volatile() || !filter.any_column_refs() => Self::Unknown,
            _ => {
                kept.push(filter);
                let columns = filter.column_refs().into_iter().map(|it| it.name.clone());
                Self::Kept { number: kept.len() - 1, columns: columns.unique().collect() }
            }
        }
    }

    #[recursive::recursive]
    pub fn into_expr(self, link: &Link<Reply, Question>, functions: &TaskContext) -> Result<Expr> {
        let convert = |part: Box<Self>| part.into_expr(link, functions);
        Ok(match self {
            Self::And(left, right) => convert(left)?.and(convert(right)?),
            Self::Or(left, right) => convert(left)?.or(convert(right)?),
            Self::Comparison(comparison) => comparison.decode(functions)?,
            Self::Kept { number, columns } => remote_call(number, columns, link.clone()),
            Self::Unknown => lit(true),
        })
    }
}

fn is_comparison(filter: &Expr) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_operand = |operand: &Expr| match operand {
        Expr::Literal(value, _) => !value.data_type().is_nested(),
        other => other.try_as_col().is_some(),
    };
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            is_operand(left) && is_operand(right)
        }
        Expr::InList(list) => is_operand(&list.expr) && list.list.iter().all(is_operand),
        Expr::IsNull(operand) | Expr::IsNotNull(operand) | Expr::Not(operand) => {
            is_operand(operand)
        }
        other => is_operand(other),
    }
}

/// A listing asks about each folder several times, so the verdicts on single rows are remembered.
fn remote_call(filter: usize, columns: Vec<String>, link: Link<Reply, Question>) -> Expr {
    let arguments = columns.iter().map(|name| Column::new_unqualified(name).into()).collect();
    let signature = Signature::any(columns.len(), Volatility::Immutable);
    let verdicts = Mutex::new(HashMap::<Vec<ScalarValue>, ColumnarValue>::new());
    let call = move |values: &[ColumnarValue]| {
        let arrays = ColumnarValue::values_to_arrays(values)?;
        let only_row = arrays.iter().map(|it| ScalarValue::try_from_array(it, 0).ok());
        let is_one_row = arrays.iter().all(|it| it.len() == 1);
        let only_row = is_one_row.then(|| only_row.collect::<Option<Vec<_>>>()).flatten();
        if let Some(known) = only_row.as_ref().and_then(|row| verdicts.lock().get(row).cloned()) {
            return Ok(known);
        }
        let fields = columns.iter().zip(&arrays);
        let fields = fields.map(|(name, it)| Field::new(name, it.data_type().clone(), true));
        let rows = RecordBatch::try_new(Arc::new(Schema::new(fields.collect_vec())), arrays)?;
        let answer = link(Reply::Evaluate { filter, rows: SentBatch(rows) }).map_err(raise)?;
        let Question::Evaluated(answer) = answer else {
            return Err(raise(Error::internal("a filter was not evaluated")));
        };
        let verdict = ColumnarValue::Array(answer.map_err(raise)?.0.column(0).clone());
        verdicts.lock().extend(only_row.map(|row| (row, verdict.clone())));
        Ok(verdict)
    };
    let function =
        SimpleScalarUDF::new_with_signature("filter", signature, DataType::Boolean, Arc::new(call));
    ScalarUDF::from(function).call(arguments)
}

pub fn evaluate(filter: &Expr, rows: &RecordBatch) -> Result<RecordBatch> {
    let predicate = program::bind(&unnormalize_col(filter.clone()), rows.schema_ref())?;
    let verdicts = predicate.evaluate(rows)?.into_array(rows.num_rows())?;
    Ok(RecordBatch::try_from_iter([("verdict", verdicts)])?)
}
