//! Functions whose arguments DataFusion's planner refuses, where SQL takes them.
//!
//! It finds no type for a list of decimals and an item of another scale, nor for a series of decimals, and
//! cannot print a row, a document or a UUID. Typing does, so these need only pass as a plan is written.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::type_coercion::functions::fields_with_udf;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use super::time::TIMESTAMP;
use super::{PROVISIONAL_NUMERIC, TEXT, is_printed, item_type};

const SERIES: &str = "generate_series";
const PRINTING: [&str; 3] = ["concat", "concat_ws", "format"];

/// Which arguments are lists (`L`) and items (`i`) of one item type.
pub fn stock_roles(function: &str) -> &'static str {
    match function {
        "array_distinct" => "L",
        "array_except" | "array_has_all" | "array_has_any" | "array_intersect" | "array_union" => {
            "LL"
        }
        "array_append" | "array_has" | "array_position" | "array_positions" => "Li",
        "array_remove" | "array_remove_all" | "array_remove_n" => "Li",
        "array_prepend" => "iL",
        "array_replace" | "array_replace_all" | "array_replace_n" => "Lii",
        "array_resize" => "L-i",
        _ => "",
    }
}

pub fn with_all_types(stock: &Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    if stock_roles(stock.name()).len() < 2
        && stock.name() != SERIES
        && !PRINTING.contains(&stock.name())
    {
        return stock.clone();
    }
    let signature = Signature::user_defined(stock.signature().volatility);
    Arc::new(ScalarUDF::new_from_impl(WithAllTypes { stock: stock.clone(), signature }))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct WithAllTypes {
    stock: Arc<ScalarUDF>,
    signature: Signature,
}

impl WithAllTypes {
    /// The type of the result, if these arguments pass as they are.
    fn provisional(&self, types: &[DataType]) -> Option<DataType> {
        match self.name() {
            SERIES if types.iter().any(DataType::is_decimal) => {
                Some(DataType::new_list(PROVISIONAL_NUMERIC, true))
            }
            // Typing brings its bounds to one type.
            SERIES if self.as_stock(types).is_err() => {
                let is_quoted = |it: &DataType| *it == DataType::Utf8;
                let item = match types {
                    [start, end, DataType::Interval(_)] => {
                        let is_time = |it: &&DataType| matches!(it, DataType::Timestamp(..));
                        [start, end].into_iter().find(is_time).unwrap_or(&TIMESTAMP).clone()
                    }
                    [_, _] | [_, _, _]
                        if types.iter().any(DataType::is_integer)
                            && types.iter().all(|it| it.is_integer() || is_quoted(it)) =>
                    {
                        DataType::Int64
                    }
                    _ => return None,
                };
                Some(DataType::new_list(item, true))
            }
            name if PRINTING.contains(&name) && types.iter().any(is_printed) => Some(TEXT),
            _ => None,
        }
    }

    /// With one type for all items, if they are numbers and some are decimals.
    fn alike(&self, types: &[DataType]) -> Option<Vec<DataType>> {
        let roles = || stock_roles(self.name()).chars().chain(std::iter::repeat('-'));
        let items = types.iter().zip(roles()).filter(|(own, role)| *role != '-' && !own.is_null());
        let items: Vec<_> = items.map(|(own, _)| item_type(own).unwrap_or(own)).collect();
        let are_numbers = items.iter().all(|it| it.is_numeric() || it.is_string() || it.is_null());
        (are_numbers && items.iter().any(|it| it.is_decimal())).then_some(())?;
        let common = match items.iter().find(|it| it.is_floating()) {
            Some(_) => DataType::Float64,
            None => PROVISIONAL_NUMERIC,
        };
        let with_common = |(own, role): (&DataType, char)| match (role, item_type(own)) {
            ('-', _) => own.clone(),
            ('i', None) => common.clone(),
            _ => DataType::new_list(common.clone(), true),
        };
        Some(types.iter().zip(roles()).map(with_common).collect())
    }

    fn as_stock(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let fields: Vec<_> =
            types.iter().map(|it| Field::new("", it.clone(), true).into()).collect();
        let fields = fields_with_udf(&fields, self.stock.as_ref())?;
        Ok(fields.iter().map(|field| field.data_type().clone()).collect())
    }
}

impl ScalarUDFImpl for WithAllTypes {
    fn name(&self) -> &str {
        self.stock.name()
    }

    fn aliases(&self) -> &[String] {
        self.stock.aliases()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        if self.provisional(types).is_some() {
            return Ok(types.to_vec());
        }
        self.as_stock(types).or_else(|refusal| self.as_stock(&self.alike(types).ok_or(refusal)?))
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.stock.return_type(types)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = call.arg_fields.iter().map(|it| it.data_type().clone()).collect();
        if let Some(result) = self.provisional(&types) {
            return Ok(Field::new(self.name(), result, true).into());
        }
        self.stock.return_field_from_args(call)
    }

    fn is_strict(&self) -> bool {
        self.stock.inner().is_strict()
    }

    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.stock.simplify(args, context)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.stock.invoke_with_args(call)
    }
}
