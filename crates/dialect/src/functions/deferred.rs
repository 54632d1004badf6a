//! Errors as values, for [`crate::deferral`].
//!
//! A function gets its arguments only once they have been computed. So those that catch an error are
//! only names, and whoever compiles a plan puts an [`Attempt`] in their place.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, RecordBatch, StringViewArray, new_null_array,
};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::PhysicalExpr;
use pivotwell_protocol::Error;

use super::arguments::TEXT;
use super::{Definition, Function, Returns, as_given};
use crate::error::{raise, translate};

pub const ALL: [&Function; 4] = [&VALUE_OF, &ERROR_OF, &MAY_HOLD, &CHECKED];

/// The classes of errors that tell of connections, retries, resources, cancels and disks. Any other can
/// depend on a row's values.
const NOT_OF_A_VALUE: [&str; 5] = ["08", "40", "53", "57", "58"];

/// What is asked of an expression that may fail on some rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Attempt {
    /// Its value, which is NULL where it fails.
    Value,
    /// Its error, which is NULL where it has a value.
    Error,
    /// Of a condition: its value, which is true where it fails.
    MayHold,
}

fn stand_in(name: &'static str, returns: Returns) -> Arc<super::ScalarUDF> {
    let kernel = |_: &[ArrayRef], _: &DataType| internal_err!("an attempt was not compiled");
    Definition { is_strict: false, ..Definition::new(name, as_given, returns, kernel) }.build()
}

static VALUE_OF: Function = LazyLock::new(|| stand_in("__value_of", |types| Ok(types[0].clone())));
static ERROR_OF: Function = LazyLock::new(|| stand_in("__error_of", |_| Ok(TEXT)));
static MAY_HOLD: Function = LazyLock::new(|| stand_in("__may_hold", |_| Ok(DataType::Boolean)));

/// `__checked(value, error)` is `value`, and raises the error if there is one.
pub static CHECKED: Function = LazyLock::new(|| {
    let definition = Definition::new(
        "__checked",
        as_given,
        |types| Ok(types[0].clone()),
        |args, _| match args[1].as_string_view().iter().flatten().next() {
            Some(error) => Err(raise(serde_json::from_str(error).unwrap_or_else(Error::internal))),
            None => Ok(args[0].clone()),
        },
    );
    Definition { is_strict: false, ..definition }.build()
});

impl Attempt {
    fn function(self) -> &'static Function {
        match self {
            Self::Value => &VALUE_OF,
            Self::Error => &ERROR_OF,
            Self::MayHold => &MAY_HOLD,
        }
    }

    pub fn name(self) -> &'static str {
        self.function().name()
    }

    pub fn at(self, expr: Expr) -> Expr {
        self.function().call(vec![expr])
    }

    /// The attempt that `expr` is, and what is attempted.
    pub fn of(expr: &Expr) -> Option<(Self, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let mut all = [Self::Value, Self::Error, Self::MayHold].into_iter();
        all.find(|it| it.name() == call.name()).zip(call.args.first())
    }

    /// Halves the rows until each that fails is alone. An error that is not about a value is raised.
    pub fn evaluate(self, expr: &dyn PhysicalExpr, rows: &RecordBatch) -> Result<ArrayRef> {
        let count = rows.num_rows();
        let raised = match expr.evaluate(rows).and_then(|it| it.into_array(count)) {
            Ok(_) if self == Self::Error => return Ok(new_null_array(&TEXT, count)),
            Ok(values) => return Ok(values),
            Err(raised) => raised,
        };
        let error = translate(&raised);
        if NOT_OF_A_VALUE.iter().any(|class| error.state.as_str().starts_with(class)) || count == 0
        {
            // As it is, since it may say how to try again: with fewer rows, or with more memory.
            return Err(raised);
        }
        if count > 1 {
            let halves = [rows.slice(0, count / 2), rows.slice(count / 2, count - count / 2)];
            let [first, second] = halves.map(|half| self.evaluate(expr, &half));
            return Ok(concat(&[first?.as_ref() as &dyn Array, second?.as_ref()])?);
        }
        Ok(match self {
            Self::Value => new_null_array(&expr.data_type(rows.schema_ref())?, 1),
            Self::MayHold => Arc::new(BooleanArray::from(vec![true])),
            Self::Error => {
                let text =
                    serde_json::to_string(&error).map_err(|it| raise(Error::internal(it)))?;
                Arc::new(StringViewArray::from(vec![text]))
            }
        })
    }
}
