//! The arguments of a function that works on one row at a time.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DataFusionError, Result};
use pivotwell_protocol::{Error, SqlState};

use crate::error::raise;

pub const TEXT: DataType = DataType::Utf8View;
pub const INTEGER: DataType = DataType::Int64;
pub const BYTES: DataType = DataType::BinaryView;

/// The `wanted` types, if the `given` ones are of their kinds. Only the first are `required`.
pub fn taking(given: &[DataType], wanted: &[DataType], required: usize) -> Option<Vec<DataType>> {
    let wanted = wanted.get(..given.len()).filter(|_| given.len() >= required)?;
    given.iter().zip(wanted).all(|(given, wanted)| fits(given, wanted)).then(|| wanted.to_vec())
}

fn fits(given: &DataType, wanted: &DataType) -> bool {
    match given {
        DataType::Null => true,
        DataType::Dictionary(_, values) => fits(values, wanted),
        // The type of a quoted constant.
        DataType::Utf8 => true,
        _ if *wanted == TEXT => given.is_string(),
        _ if *wanted == BYTES => super::is_bytea(given),
        _ => given.is_integer(),
    }
}

/// One row of arguments, of which none is NULL.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    args: &'a [ArrayRef],
    pub at: usize,
}

impl<'a> Row<'a> {
    pub fn text(self, argument: usize) -> &'a str {
        self.args[argument].as_string_view().value(self.at)
    }

    pub fn bytes(self, argument: usize) -> &'a [u8] {
        self.args[argument].as_binary_view().value(self.at)
    }

    pub fn integer(self, argument: usize) -> i64 {
        self.args[argument].as_primitive::<Int64Type>().value(self.at)
    }

    /// The row, if it has so many arguments as to include this one.
    pub fn having(self, argument: usize) -> Option<Self> {
        (argument < self.args.len()).then_some(self)
    }
}

/// Each row, or `None` where an argument is NULL.
pub fn rows(args: &[ArrayRef]) -> impl Iterator<Item = Option<Row<'_>>> {
    (0..args[0].len()).map(|at| args.iter().all(|arg| arg.is_valid(at)).then_some(Row { args, at }))
}

/// The result of a function that is NULL where an argument is.
pub fn strictly<'a, A, T>(
    args: &'a [ArrayRef],
    mut value: impl FnMut(Row<'a>) -> Result<Option<T>>,
) -> Result<ArrayRef>
where
    A: Array + FromIterator<Option<T>> + 'static,
{
    let values = rows(args).map(|row| row.map_or(Ok(None), &mut value));
    Ok(Arc::new(values.collect::<Result<A>>()?))
}

pub fn failure(state: SqlState, message: impl Into<String>) -> DataFusionError {
    raise(Error::new(state, message))
}
