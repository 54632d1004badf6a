//! An expression as a function of its own: so that an argument that it reads twice is computed once, or to
//! compute it for each item of a list, or to catch its errors.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, ListArray, RecordBatch, RecordBatchOptions, UInt32Array,
    new_empty_array,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{cast, concat, filter, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{DFSchema, Result, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, ident,
};
use itertools::Itertools;

use super::arrays::as_list;
use super::{Attempt, Definition, Function, Returns, as_given, item_type};

/// A row's other arguments are repeated for each of its items, in batches of about this size.
const REPEATED_BYTES: usize = 4 << 20;

/// How a body is applied to its first argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Application {
    Once,
    /// To each item of that list. The result lists the body's values.
    EachItem,
    /// The same for a condition. The result lists the items for which it holds.
    KeptItems,
    /// Once, and the result is NULL where the body fails.
    Attempted,
}

fn stand_in(name: &'static str, returns: Returns) -> Arc<ScalarUDF> {
    let kernel = |_: &[ArrayRef], _: &DataType| internal_err!("a macro's argument has no value");
    Definition { is_strict: false, ..Definition::new(name, as_given, returns, kernel) }.build()
}

fn like_first(types: &[DataType]) -> Result<DataType> {
    Ok(types[0].clone())
}

/// `__let(body, n, value)` is `body`, with `value` for its [`ARGUMENT`] number `n`. It is in no typed plan.
pub static LET: Function = LazyLock::new(|| stand_in("__let", like_first));
static EACH: Function =
    LazyLock::new(|| stand_in("__each", |types| Ok(DataType::new_list(types[0].clone(), true))));
static KEPT: Function = LazyLock::new(|| stand_in("__kept", |types| Ok(list_like(&types[2]))));
static TRY: Function = LazyLock::new(|| stand_in("__try", like_first));

/// `__argument(NULL, n)`, with a NULL of the type that the value has in the plan as written.
pub static ARGUMENT: Function = LazyLock::new(|| stand_in("__argument", like_first));

/// `__apply(body, argument, …)` is how an [`Applied`] call is sent to a worker.
static APPLY: Function = LazyLock::new(|| stand_in("__apply", like_first));
static APPLY_EACH: Function = LazyLock::new(|| stand_in("__apply_each", like_first));
static APPLY_KEPT: Function = LazyLock::new(|| stand_in("__apply_kept", like_first));
static APPLY_TRY: Function = LazyLock::new(|| stand_in("__apply_try", like_first));

pub const ALL: [&Function; 4] = [&APPLY, &APPLY_EACH, &APPLY_KEPT, &APPLY_TRY];

fn list_like(list: &DataType) -> DataType {
    DataType::new_list(item_type(list).cloned().unwrap_or(DataType::Null), true)
}

impl Application {
    pub const ALL: [Self; 4] = [Self::Once, Self::EachItem, Self::KeptItems, Self::Attempted];

    /// What stands for it in a plan as written, with the arguments of [`LET`].
    pub fn written(self) -> &'static Function {
        [&LET, &EACH, &KEPT, &TRY][self as usize]
    }

    fn sent(self) -> &'static Function {
        ALL[self as usize]
    }

    pub fn of_written(function: &ScalarUDF) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.written().name() == function.name())
    }

    pub fn takes_items(self) -> bool {
        matches!(self, Self::EachItem | Self::KeptItems)
    }

    /// The type of what the body reads, if the first argument has this one.
    pub fn parameter_type(self, first: &DataType) -> &DataType {
        item_type(first).filter(|_| self.takes_items()).unwrap_or(first)
    }
}

/// No rewrite looks into its body, which is typed and simplified, and reads only its [parameters](Self::parameter).
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Applied {
    how: Application,
    body: Expr,
    signature: Signature,
}

impl Applied {
    pub fn call(how: Application, body: Expr, args: Vec<Expr>) -> Expr {
        let signature = Signature::variadic_any(Volatility::Immutable);
        ScalarUDF::new_from_impl(Self { how, body, signature }).call(args)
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

    /// The kind, the body and the arguments of such a call.
    pub fn of(expr: &Expr) -> Option<(Application, &Expr, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let own = call.func.inner().downcast_ref::<Self>()?;
        Some((own.how, &own.body, &call.args))
    }

    /// Makes such a call one of a function that is known by its name.
    pub fn opened(expr: Expr) -> Expr {
        match Self::of(&expr) {
            Some((how, body, args)) => {
                how.sent().call([body].into_iter().chain(args).cloned().collect())
            }
            None => expr,
        }
    }

    /// Undoes [`Self::opened`].
    pub fn closed(expr: Expr) -> Expr {
        match expr {
            Expr::ScalarFunction(mut call)
                if let Some(how) =
                    Application::ALL.into_iter().find(|it| call.func == **it.sent())
                    && !call.args.is_empty() =>
            {
                Self::call(how, call.args.remove(0), call.args)
            }
            other => other,
        }
    }

    fn evaluate(&self, values: Vec<ArrayRef>, count: usize) -> Result<ArrayRef> {
        let parameters = Self::parameters(values.iter().map(|it| it.data_type()))?;
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        let rows = RecordBatch::try_new_with_options(parameters.inner().clone(), values, &options)?;
        let body = crate::session::physical(&self.body, &parameters)?;
        match self.how {
            Application::Attempted => Attempt::Value.evaluate(&*body, &rows),
            _ => body.evaluate(&rows)?.into_array(count),
        }
    }

    /// The first of the `values` are lists. The result has the type `to`.
    fn evaluate_items(&self, values: &[ArrayRef], to: &DataType) -> Result<ArrayRef> {
        let (_, offsets, items, nulls) = as_list(&values[0])?.into_parts();
        let others = &values[1..];
        let rows =
            offsets.lengths().zip(0..).flat_map(|(count, row)| std::iter::repeat_n(row, count));
        let rows = UInt32Array::from_iter_values(rows);
        let nested = others.iter().filter(|it| it.data_type().is_nested());
        let row_bytes: usize = nested.map(|it| it.get_buffer_memory_size() / it.len().max(1)).sum();
        let step = (REPEATED_BYTES / row_bytes.max(1)).clamp(1, 8192);
        let part = |start: usize| {
            let count = step.min(items.len() - start);
            let repeated = others.iter().map(|it| Ok(take(it, &rows.slice(start, count), None)?));
            let given = [Ok(items.slice(start, count))].into_iter().chain(repeated);
            self.evaluate(given.collect::<Result<_>>()?, count)
        };
        let parts: Vec<_> = (0..items.len()).step_by(step).map(part).try_collect()?;
        let DataType::List(field) = to else { return internal_err!("{to} is no list") };
        let parts = parts.iter().map(AsRef::as_ref).collect_vec();
        let (offsets, items) = match self.how {
            _ if parts.is_empty() => (offsets, new_empty_array(field.data_type())),
            Application::KeptItems => {
                let holds = cast(&concat(&parts)?, &DataType::Boolean)?;
                let holds = holds.as_boolean();
                let count = |ends: &[i32]| {
                    holds.slice(ends[0] as usize, (ends[1] - ends[0]) as usize).true_count()
                };
                (OffsetBuffer::from_lengths(offsets.windows(2).map(count)), filter(&items, holds)?)
            }
            _ => (offsets, concat(&parts)?),
        };
        Ok(Arc::new(ListArray::try_new(field.clone(), offsets, items, nulls)?))
    }
}

fn parameter_name(at: usize) -> String {
    format!("#{}", at + 1)
}

impl ScalarUDFImpl for Applied {
    fn name(&self) -> &str {
        self.how.sent().name()
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        let parts = [&self.body].into_iter().chain(args).map(|it| it.schema_name().to_string());
        Ok(format!("{}({})", self.name(), parts.format(", ")))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        let [first, others @ ..] = types else { return internal_err!("a body has no argument") };
        let parameters = [self.how.parameter_type(first)].into_iter().chain(others);
        let own = self.body.get_type(&Self::parameters(parameters)?)?;
        Ok(match self.how {
            Application::EachItem => DataType::new_list(own, true),
            Application::KeptItems => list_like(first),
            Application::Once | Application::Attempted => own,
        })
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let types = call.arg_fields.iter().map(|it| it.data_type().clone()).collect_vec();
        Ok(Arc::new(Field::new(self.name(), self.return_type(&types)?, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values: Vec<_> =
            call.args.iter().map(|it| it.to_array(call.number_rows)).try_collect()?;
        let result = match self.how.takes_items() {
            true => self.evaluate_items(&values, call.return_type()),
            false => self.evaluate(values, call.number_rows),
        };
        result.map(ColumnarValue::Array)
    }
}
