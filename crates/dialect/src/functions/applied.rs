//! An expression as a function of its own, so that an argument that it reads twice is computed once.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{DFSchema, Result, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, ident,
};
use itertools::Itertools;

use super::{Definition, Function, as_given};

fn stand_in(name: &'static str) -> Arc<ScalarUDF> {
    let definition = Definition::new(
        name,
        as_given,
        |types| Ok(types[0].clone()),
        |_, _| internal_err!("the argument of a macro has no value"),
    );
    Definition { is_strict: false, ..definition }.build()
}

/// `__let(body, n, value)` is `body`, with `value` for its [`ARGUMENT`] number `n`. It is in no typed plan.
pub static LET: Function = LazyLock::new(|| stand_in("__let"));

/// `__argument(NULL, n)`, with a NULL of the type that the value has in the plan as written.
pub static ARGUMENT: Function = LazyLock::new(|| stand_in("__argument"));

/// `__apply(body, argument, …)` is how an [`Applied`] call is sent to a worker.
pub static APPLY: Function = LazyLock::new(|| stand_in("__apply"));

/// No rewrite looks into its body, which is typed and simplified, and reads only its [parameters](Self::parameter).
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Applied {
    body: Expr,
    signature: Signature,
}

impl Applied {
    pub fn call(body: Expr, args: Vec<Expr>) -> Expr {
        let signature = Signature::variadic_any(Volatility::Immutable);
        ScalarUDF::new_from_impl(Self { body, signature }).call(args)
    }

    /// The column by which a body reads the argument at this position.
    pub fn parameter(at: usize) -> Expr {
        ident(parameter_name(at))
    }

    pub fn parameters<'t>(types: impl IntoIterator<Item = &'t DataType>) -> Result<DFSchema> {
        let field =
            |(at, own): (usize, &DataType)| Field::new(parameter_name(at), own.clone(), true);
        DFSchema::try_from(Schema::new(types.into_iter().enumerate().map(field).collect_vec()))
    }

    /// The body and the arguments of such a call.
    pub fn of(expr: &Expr) -> Option<(&Expr, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((&call.func.inner().downcast_ref::<Self>()?.body, &call.args))
    }

    /// Makes such a call one of a function that is known by its name.
    pub fn opened(expr: Expr) -> Expr {
        match Self::of(&expr) {
            Some((body, args)) => APPLY.call([body].into_iter().chain(args).cloned().collect()),
            None => expr,
        }
    }

    /// Undoes [`Self::opened`].
    pub fn closed(expr: Expr) -> Expr {
        match expr {
            Expr::ScalarFunction(mut call) if call.func == *APPLY && !call.args.is_empty() => {
                Self::call(call.args.remove(0), call.args)
            }
            other => other,
        }
    }
}

fn parameter_name(at: usize) -> String {
    format!("#{}", at + 1)
}

impl ScalarUDFImpl for Applied {
    fn name(&self) -> &str {
        APPLY.name()
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        let parts = [&self.body].into_iter().chain(args).map(|it| it.schema_name().to_string());
        Ok(format!("{}({})", self.name(), parts.format(", ")))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.body.get_type(&Self::parameters(types)?)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let parameters = Self::parameters(call.arg_fields.iter().map(|it| it.data_type()))?;
        Ok(Arc::new(Field::new(self.name(), self.body.get_type(&parameters)?, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values: Vec<_> =
            call.args.iter().map(|it| it.to_array(call.number_rows)).try_collect()?;
        let parameters = Self::parameters(values.iter().map(|it| it.data_type()))?;
        let options = RecordBatchOptions::new().with_row_count(Some(call.number_rows));
        let rows = RecordBatch::try_new_with_options(parameters.inner().clone(), values, &options)?;
        crate::session::physical(&self.body, &parameters)?.evaluate(&rows)
    }
}
