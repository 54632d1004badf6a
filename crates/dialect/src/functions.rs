//! Scalar functions: those that typing puts in place of operators and casts, and those of
//! PostgreSQL that DataFusion lacks or defines otherwise.

mod applied;
mod arguments;
mod arrays;
mod bytes;
mod casts;
mod choices;
mod clock;
mod coalesce;
mod collections;
mod constraints;
mod conversion;
mod decimal;
mod deferred;
pub mod first_match;
mod float_bits;
mod identifiers;
mod json;
mod kinds;
mod math;
mod number;
mod numeric;
mod order;
mod padded;
pub mod partition;
mod pattern;
mod picture;
mod printing;
mod regex;
mod series_parts;
mod sorting;
mod stock;
mod strings;
mod text;
pub mod time;
mod vectors;

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt64Array};
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{is_not_null, max, partition, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TypeSignature, Volatility, col,
};
use pivotwell_protocol::{Error, SqlState};

pub use self::applied::{ARGUMENT, Application, Applied, LET};
pub use self::arguments::{BYTES, TEXT, failure};
pub use self::arrays::{
    ANY_ITEM, CAST_ITEMS, CONCATENATION, INCLUDES, ITEM, JOIN, OVERLAPS, READ_ARRAY,
    REPLACE_CHARACTERS, SLICE, array_items, item_type, read_items,
};
pub use self::bytes::{BYTE_LENGTH, TO_BYTEA, TO_UUID, UUID, is_bytea, read_bytea};
pub use self::casts::{
    FEW_DECIMALS, NARROW, TO_NUMBER, TO_NUMERIC, TRIMMED, TRY_NUMBER, as_cast, digits_of,
    fitting_type, numeric_type, to_number,
};
pub use self::choices::{GREATEST_FLOAT, LEAST_FLOAT, NULL_IF, NULL_IF_FLOAT};
pub use self::clock::{STATEMENT_TIMESTAMP, instant};
pub use self::coalesce::COALESCE;
pub use self::constraints::{
    CHECK_CHANGE, CHECK_POLICY, CHECK_ROW, CHECK_UNIQUE, FIT_DIGITS, FIT_LENGTH, FIT_SCALE,
};
pub use self::conversion::{TO_TEXT, float_text, prints_differently};
pub use self::decimal::{Computed, Decimal, Fault, MOST_DIGITS};
pub use self::deferred::{Attempt, CHECKED};
pub use self::float_bits::{float_bits, of_float_bits};
pub use self::json::build::JSON_OF;
pub use self::json::edit::JSON_WITHOUT;
pub use self::json::search::JSON_CONTAINS;
pub use self::json::{JSON_JOINED, JSON_SCALAR, Json, PATH as JSON_PATH, TO_JSON};
pub use self::kinds::{
    ARRAY_ORDER, BITS_NUMBER, BITS_TEXT, BYTE_NUMBER, DIMENSIONS, ITEMS, ITEMS_OF_KIND, TYPED,
    as_typed, cast_of_text, cut_to, has_dimensions, is_list_of_lists, with_dimensions, with_type,
};
pub use self::math::{of_decimals, of_double, rounded_type};
pub use self::number::{
    Extended, NUMERIC_SERIES, Number, Numbers, PROVISIONAL_NUMERIC, RANGE_KEY, holds_plain_numeric,
    is_fraction, is_number, is_plain_numeric, moved_range_keys, plain_numeric, plain_numerics,
    provisional_type, steps_of_series, type_as_written, with_replaced,
};
pub use self::numeric::{
    ADD, DIVIDE, MAGNITUDE, MULTIPLY, NEGATE, REMAINDER, SUBTRACT, lost_float, numbers,
};
pub use self::order::{
    KEYED, KEYED_CHARACTERS, OF_KEYED, ORDER_KEY, for_sorting, is_equal_by_key, is_ordered_by_key,
    is_padded, key_of, keyed, of_keyed,
};
pub use self::padded::{IN_ROW, TO_CHARACTER, TO_VARYING, TRIM_ITEMS, WITH_SPACES, padded_width};
pub use self::pattern::{LIKE_PATTERN, SIMILAR_PATTERN};
pub use self::printing::{PRINT, is_printed, is_row, print};
pub use self::regex::RESPELL_REGEX;
pub use self::series_parts::{PART_BOUNDS, PART_ITEMS};
pub use self::sorting::{
    INTERPOLATE, PERCENTILE_RANK, SORT_LIST, WITHOUT_REPEATS, check_fraction, direction,
    directions, discrete_rank, sort_keys, sort_lists,
};
pub use self::stock::{stock_roles, with_all_types};
pub use self::strings::OVERLAY;
pub use self::text::{AT_LEAST_ZERO, quote_name};
pub use self::vectors::{EACH_MINUS_ONE, FROM_ZERO, FromZero, STARTS_AS_VECTOR, SUBSCRIPTS};
use crate::error::raise;
use crate::sql_type::{BaseType, SqlType};

pub(crate) type Function = LazyLock<Arc<ScalarUDF>>;

pub fn all() -> Vec<Arc<ScalarUDF>> {
    let own = [&SINGLE_VALUE, &ROW, &NAMED_CAST, &MOST_FREQUENT, &BY_TEMPLATE, &FIRST_PRESENT]
        .into_iter();
    let all = own.chain(numeric::ALL).chain(conversion::ALL);
    let all = all.chain(text::ALL).chain(json::ALL).chain(picture::ALL).chain(pattern::ALL);
    let all = all.chain(json::build::ALL).chain(json::edit::ALL).chain(json::search::ALL);
    let all = all.chain(sorting::ALL).chain(casts::ALL).chain(constraints::ALL);
    let all = all.chain(arrays::ALL).chain(bytes::ALL).chain(order::ALL).chain(printing::ALL);
    let all = all
        .chain(choices::ALL)
        .chain(deferred::ALL)
        .chain([&first_match::FIRST_MATCH_BY, &identifiers::PARSE_IDENT])
        .chain(float_bits::ALL)
        .chain(kinds::ALL)
        .chain(regex::ALL)
        .chain(strings::ALL)
        .chain(vectors::ALL)
        .chain([&COALESCE, &UNTYPED, &OF_ARRAY, &TO_CHARACTER]);
    let all = all.chain([&PROVISIONAL, &LISTS, &WITH_SPACES, &TRIM_ITEMS, &TO_VARYING]);
    let all = all.chain([&OVERLAPS, &RANGE_KEY, &NUMERIC_SERIES, &PART_BOUNDS, &ROW_ID]);
    let all = all.chain([&crate::aggregates::SPREAD, &crate::aggregates::ZERO_LIKE]);
    let all = all.chain(applied::ALL).chain(collections::ALL);
    all.map(|function| Arc::clone(function))
        .chain(time::all())
        .chain(clock::all())
        .chain(math::all())
        .collect()
}

/// The operator that a function of two arguments stands for, if it is checked arithmetic.
pub fn operator_of(function: &ScalarUDF) -> Option<Operator> {
    let operators = [
        (&ADD, Operator::Plus),
        (&SUBTRACT, Operator::Minus),
        (&MULTIPLY, Operator::Multiply),
        (&DIVIDE, Operator::Divide),
        (&REMAINDER, Operator::Modulo),
    ];
    let mut named = operators.into_iter().map(|(own, op)| (own.name(), op)).chain(time::OPERATORS);
    named.find(|(name, _)| *name == function.name()).map(|(_, op)| op)
}

/// Whether only plans may call it. Such a function counts on the arguments that typing gives it.
pub fn is_internal(name: &str) -> bool {
    let own = [&SINGLE_VALUE, &MOST_FREQUENT, &CAST_ITEMS, &READ_ARRAY, &ANY_ITEM, &JSON_SCALAR];
    let own = own.into_iter().chain([&TO_JSON, &time::CAST_TIME, &time::TRY_CAST_TIME]);
    let own = own.chain(casts::ALL).chain(conversion::ALL).chain(numeric::ALL).chain(order::ALL);
    let mut own = own.chain(sorting::ALL).chain(time::OF_ORDER);
    name.starts_with("__") || own.any(|function| function.name() == name)
}

pub fn is_division(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(pair) => matches!(pair.op, Operator::Divide | Operator::Modulo),
        Expr::ScalarFunction(call) => {
            call.func == *DIVIDE
                || call.func == *REMAINDER
                || matches!(call.name(), "div" | "numeric_mod")
        }
        _ => false,
    }
}

/// `single_value(value, rows, …)` is the value of a scalar subquery that found so many rows.
pub static SINGLE_VALUE: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "single_value",
        as_given,
        |types| Ok(types[0].clone()),
        |args, _| {
            if args.get(1).and_then(|rows| max(rows.as_primitive_opt::<Int64Type>()?)) > Some(1) {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(raise(Error::new(SqlState::CARDINALITY_VIOLATION, message)));
            }
            Ok(args[0].clone())
        },
    );
    Definition { is_strict: false, ..definition }.build()
});

/// `__first_present(a, b)` is `coalesce(a, b)`, and computes each of them exactly once.
pub static FIRST_PRESENT: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__first_present",
        |types| as_given(types).filter(|types| types.len() == 2),
        |types| Ok(types[0].clone()),
        |args, _| Ok(zip(&is_not_null(&args[0])?, &args[0], &args[1])?),
    );
    Definition { is_strict: false, ..definition }.build()
});

/// `__round_number(column)` is the number of the round in which a recursion made the row that has this
/// column. It is a whole item of a projection, and whoever runs the plan puts that number in its place.
pub static ROUND_NUMBER: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__round_number",
        as_given,
        |_| Ok(DataType::Int64),
        |_, _| plan_err!("the rounds of a recursion were not numbered"),
    );
    Definition { is_strict: false, ..definition }.build()
});

pub fn is_round_number(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func == *ROUND_NUMBER)
}

/// `__row_id(column)` is a number that no other row has. It holds the items of one row's list together in a sort.
///
/// Nothing else reads it, so no rewrite has to treat it as volatile. The planner must: a slice that is
/// computed again has other numbers.
pub static ROW_ID: Function = LazyLock::new(|| {
    // Each process counts from a random place among 2^63.
    static NEXT: LazyLock<AtomicI64> =
        LazyLock::new(|| AtomicI64::new(RandomState::new().hash_one(0) as i64 >> 1));
    let kernel = |args: &[ArrayRef], _: &DataType| {
        let rows = args[0].len() as i64;
        let first = NEXT.fetch_add(rows, Ordering::Relaxed);
        Ok(Arc::new(Int64Array::from_iter_values(first..first + rows)) as ArrayRef)
    };
    let definition = Definition::new("__row_id", as_given, |_| Ok(DataType::Int64), kernel);
    Definition { is_strict: false, ..definition }.build()
});

pub fn is_row_id(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func == *ROW_ID)
}

/// Stands for several columns on either side of `IN`, until the subquery has become a join.
pub static ROW: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__row",
        as_given,
        |_| Ok(DataType::Null),
        |_, _| plan_err!("a row can only be compared with a subquery"),
    );
    let arguments = vec![TypeSignature::Nullary, TypeSignature::VariadicAny];
    Definition { signature: Signature::one_of(arguments, Volatility::Immutable), ..definition }
        .build()
});

/// `__cast(value, …)` is `value`. It tells equal expressions apart, or hides a cast from
/// DataFusion's simplifier, and is in no finished plan.
pub static NAMED_CAST: Function = LazyLock::new(|| {
    define("__cast", as_given, |types| Ok(types[0].clone()), |args, _| Ok(args[0].clone()))
});

/// `__untyped(constant)` is a quoted constant that will take the type of what it meets. The planner
/// would take it for text. It is in no finished plan.
pub static UNTYPED: Function = LazyLock::new(|| {
    define(
        "__untyped",
        as_given,
        |_| Ok(DataType::Null),
        |_, _| plan_err!("a constant has no type"),
    )
});

/// `__of_array(NULL)` ends the list of an `IN` that was written `= ANY (ARRAY[…])`, whose items meet in another
/// type. It is in no typed plan.
pub static OF_ARRAY: Function = LazyLock::new(|| {
    define("__of_array", as_given, |_| Ok(DataType::Null), |_, _| plan_err!("a list has no type"))
});

/// `__provisional(value)` is `value`, with the [type](type_as_written) that the planner can compute with.
/// It is in no finished plan.
pub static PROVISIONAL: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| Ok(type_as_written(&types[0]));
    define("__provisional", as_given, returns, |_, _| plan_err!("a value has no final type"))
});

/// A cast for a plan as written.
pub fn written_cast(value: Expr, to: DataType) -> Expr {
    match holds_plain_numeric(&to) {
        true => PROVISIONAL.call(vec![datafusion::logical_expr::cast(value, to)]),
        false => datafusion::logical_expr::cast(value, to),
    }
}

/// `__lists(value)` is `value`, which was written `[[…], …]`. PostgreSQL lacks that spelling, so it can
/// only mean a list of lists.
pub static LISTS: Function = LazyLock::new(|| {
    define("__lists", as_given, |types| Ok(types[0].clone()), |args, _| Ok(args[0].clone()))
});

/// `to_char` with one of PostgreSQL's templates. Typing leaves only numbers to it.
static BY_TEMPLATE: Function = LazyLock::new(|| {
    let accepts = |types: &[DataType]| Some(vec![types.first()?.clone(), DataType::Utf8View]);
    define("by_template", accepts, |_| Ok(DataType::Utf8View), |args, _| picture::print(args))
});

/// The value of a sorted list that repeats most, and of several such the first.
static MOST_FREQUENT: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| match &types[0] {
        DataType::List(item) => Ok(item.data_type().clone()),
        _ => plan_err!("no function matches the arguments of mode"),
    };
    define("most_frequent", as_given, returns, |args, _| {
        let lists = args[0].as_list::<i32>();
        let positions = lists.iter().zip(lists.offsets().iter()).map(|(values, start)| {
            let Some(values) = values.filter(|values| !values.is_empty()) else { return Ok(None) };
            let runs = partition(&[order::for_sorting(&values)?])?.ranges();
            let longest = runs.into_iter().rev().max_by_key(|run| run.len());
            Ok(longest.map(|run| *start as u64 + run.start as u64))
        });
        Ok(take(lists.values(), &positions.collect::<Result<UInt64Array>>()?, None)?)
    })
});

/// The types that the arguments are cast to, or `None` if the function does not take such.
type Accepts = fn(&[DataType]) -> Option<Vec<DataType>>;
type Returns = fn(&[DataType]) -> Result<DataType>;
/// Takes arrays of equal length, and the type that it must return.
type Kernel = fn(&[ArrayRef], &DataType) -> Result<ArrayRef>;

pub(crate) fn as_given(types: &[DataType]) -> Option<Vec<DataType>> {
    Some(types.to_vec())
}

/// A function, which is identified by its name.
#[derive(Debug)]
struct Definition {
    name: &'static str,
    signature: Signature,
    accepts: Accepts,
    returns: Returns,
    kernel: Kernel,
    /// A NULL argument makes the result NULL.
    is_strict: bool,
    /// If not, the kernel gets a constant as an array of one row.
    spreads_constants: bool,
}

impl Definition {
    fn new(name: &'static str, accepts: Accepts, returns: Returns, kernel: Kernel) -> Self {
        let signature = Signature::user_defined(Volatility::Immutable);
        Self { name, signature, accepts, returns, kernel, is_strict: true, spreads_constants: true }
    }

    fn build(self) -> Arc<ScalarUDF> {
        Arc::new(ScalarUDF::new_from_impl(self))
    }
}

pub(crate) fn define(
    name: &'static str,
    accepts: Accepts,
    returns: Returns,
    kernel: Kernel,
) -> Arc<ScalarUDF> {
    Definition::new(name, accepts, returns, kernel).build()
}

/// A cast, whose second argument is a NULL of the type that it returns.
fn cast_like(name: &'static str, kernel: Kernel) -> Arc<ScalarUDF> {
    let returns = |types: &[DataType]| Ok(types[types.len() - 1].clone());
    let accepts = |types: &[DataType]| as_given(types).filter(|types| types.len() == 2);
    Definition { is_strict: false, ..Definition::new(name, accepts, returns, kernel) }.build()
}

/// An expression of each value, for what is inside a list or a row, where no plan reaches.
fn evaluate(values: &ArrayRef, of: impl FnOnce(Expr) -> Expr) -> Result<ArrayRef> {
    let batch = RecordBatch::try_from_iter_with_nullable([("value", values.clone(), true)])?;
    let schema = DFSchema::try_from(batch.schema())?;
    let expr = crate::typing::coerce(of(col("value")), &schema)?;
    crate::session::physical(&expr, &schema)?.evaluate(&batch)?.into_array(values.len())
}

/// The values, each cast as SQL casts it.
fn converted(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    evaluate(values, |value| crate::typing::convert(value, values.data_type(), to))
}

impl PartialEq for Definition {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Definition {}

impl Hash for Definition {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Definition {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        match (self.accepts)(types) {
            Some(wanted) if !wanted.is_empty() && wanted.len() == types.len() => Ok(wanted),
            _ => plan_err!("no function matches the arguments of {}", self.name),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        (self.returns)(types)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = call.arg_fields.iter().map(|it| it.data_type().clone()).collect();
        let field = Field::new(self.name, self.return_type(&types)?, true);
        let declared = match call.scalar_arguments {
            _ if self.name == Application::KeptItems.written().name() => {
                return Ok(Arc::new(field.with_metadata(call.arg_fields[2].metadata().clone())));
            }
            _ if self.name == ARGUMENT.name()
                || self.name == CHECK_ROW.name()
                || self.name == CHECK_POLICY.name()
                || Application::ALL.iter().any(|it| it.written().name() == self.name) =>
            {
                return Ok(Arc::new(field.with_metadata(call.arg_fields[0].metadata().clone())));
            }
            _ if self.name == DIMENSIONS.name() => return Ok(Arc::new(with_dimensions(field))),
            [_, Some(name)]
                if self.name == FROM_ZERO.name()
                    && let Some(mark) = FromZero::called(&name.to_string()) =>
            {
                return Ok(Arc::new(mark.mark_field(field)));
            }
            [_, Some(name)] if self.name == TYPED.name() => SqlType::parse(&name.to_string()),
            [_, Some(_)] if self.name == TO_VARYING.name() => Some(BaseType::Varchar.into()),
            [_, Some(width)] if self.name == TO_CHARACTER.name() => {
                width.to_string().parse().ok().map(SqlType::character)
            }
            _ => None,
        };
        Ok(Arc::new(declared.into_iter().fold(field, |field, declared| declared.mark(field))))
    }

    fn is_strict(&self) -> bool {
        self.is_strict
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        let args = match self.spreads_constants {
            true => ColumnarValue::values_to_arrays(&call.args)?,
            false => call.args.iter().map(|arg| arg.to_array(1)).collect::<Result<_>>()?,
        };
        let result = (self.kernel)(&args, call.return_type())?;
        Ok(match is_constant {
            true => ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?),
            false => ColumnarValue::Array(result),
        })
    }
}
