//! An expression that is compiled by itself, and is a function of its columns to those around it.
//!
//! That is how an [`Attempt`] gets to see an error, and how our kernels get into DataFusion's plans.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use pivotwell_dialect::Attempt;
use pivotwell_runtime::batch::batch_of;
use pivotwell_visit::TreeNode;

/// `expr`, with each attempt in it ready to be evaluated.
pub fn with_attempts(expr: Expr, input: &DFSchema) -> Result<Expr> {
    let compiled = expr.transform_down(|part| match Attempt::of(&part) {
        Some((attempt, tried)) => {
            let returns = part.get_type(input)?;
            Enclosed::call(tried, Some((attempt, returns)), input).map(Transformed::yes)
        }
        None => Ok(Transformed::no(part)),
    });
    Ok(compiled?.data)
}

/// `expr`, evaluated as a worker would.
pub fn enclose(expr: &Expr, input: &DFSchema) -> Result<Expr> {
    Enclosed::call(expr, None, input)
}

pub fn is_enclosed(function: &ScalarUDF) -> bool {
    function.inner().is::<Enclosed>()
}

#[derive(Debug)]
struct Enclosed {
    name: String,
    attempt: Option<Attempt>,
    expr: Arc<dyn PhysicalExpr>,
    columns: SchemaRef,
    returns: DataType,
    signature: Signature,
}

impl Enclosed {
    fn call(expr: &Expr, attempt: Option<(Attempt, DataType)>, input: &DFSchema) -> Result<Expr> {
        let read = expr.column_refs().into_iter().sorted().collect_vec();
        let field = |(at, column): (usize, &&Column)| {
            Ok(Field::new(at.to_string(), input.data_type(column)?.clone(), true))
        };
        let fields = read.iter().enumerate().map(field).collect::<Result<Vec<_>>>()?;
        let by_position = expr.clone().transform_up(|part| {
            let at = part.try_as_col().and_then(|it| read.iter().position(|own| *own == it));
            let renamed = at.map(|at| Column::new_unqualified(at.to_string()).into());
            Ok(renamed.map_or(Transformed::no(part), Transformed::yes))
        });
        let columns = Arc::new(Schema::new(fields));
        let bound = super::bind(&by_position?.data, &columns)?;
        let (attempt, returns) = attempt.unzip();
        let returns = match attempt {
            Some(Attempt::Error | Attempt::MayHold) => returns,
            Some(Attempt::Value) | None => None,
        };
        let returns = returns.map_or_else(|| bound.data_type(&columns), Ok)?;
        let volatility =
            if expr.is_volatile() { Volatility::Volatile } else { Volatility::Immutable };
        // DataFusion tells the keys of a join apart by their names.
        let name = attempt.map_or_else(|| format!("enclosed {expr}"), |it| it.name().into());
        let signature = Signature::any(read.len(), volatility);
        let function = Self { name, attempt, expr: bound, columns, returns, signature };
        Ok(ScalarUDF::new_from_impl(function).call(read.into_iter().cloned().map_into().collect()))
    }
}

impl PartialEq for Enclosed {
    fn eq(&self, other: &Self) -> bool {
        self.attempt == other.attempt && *self.expr == *other.expr
    }
}

impl Eq for Enclosed {}

impl Hash for Enclosed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.attempt, &self.expr).hash(state);
    }
}

impl ScalarUDFImpl for Enclosed {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.returns.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.iter().map(|it| it.to_array(call.number_rows)).try_collect()?;
        let rows = batch_of(self.columns.clone(), columns, call.number_rows)?;
        match self.attempt {
            Some(attempt) => attempt.evaluate(&*self.expr, &rows).map(ColumnarValue::Array),
            None => {
                self.expr.evaluate(&rows)?.into_array(rows.num_rows()).map(ColumnarValue::Array)
            }
        }
    }
}
