//! The marks of arrays that count from 0, as the vectors of `pg_index` do. `bind/vectors.rs` reads them.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray};
use datafusion::arrow::datatypes::{DataType, Field, Int32Type};
use datafusion::logical_expr::{Expr, lit};
use pivotwell_protocol::Error;

use super::{Definition, Function, as_given, define, item_type};
use crate::error::raise;

/// In a field's metadata.
const KEY: &str = "pivotwell.from_zero";

pub const ALL: [&Function; 4] = [&FROM_ZERO, &SUBSCRIPTS, &EACH_MINUS_ONE, &STARTS_AS_VECTOR];

/// A list whose first subscript is 0.
#[derive(Clone, Copy, PartialEq)]
pub enum FromZero {
    /// An `int2vector` or an `oidvector`, which is printed with only spaces between its items.
    Vector,
    /// An array that was made of a vector.
    Array,
    /// In some rows it is such a list, and in others one that counts from 1.
    Sometimes,
}

impl FromZero {
    pub fn of(field: &Field) -> Option<Self> {
        item_type(field.data_type())?;
        Self::called(field.metadata().get(KEY)?)
    }

    pub fn called(name: &str) -> Option<Self> {
        [Self::Vector, Self::Array, Self::Sometimes].into_iter().find(|it| it.name() == name)
    }

    fn name(self) -> &'static str {
        match self {
            Self::Vector => "vector",
            Self::Array => "array",
            Self::Sometimes => "sometimes",
        }
    }

    /// The mark of a value that can be either of two lists.
    pub fn common(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        match (first, second) {
            _ if first == second => first,
            (Some(Self::Vector | Self::Array), Some(Self::Vector | Self::Array)) => {
                Some(Self::Array)
            }
            _ => Some(Self::Sometimes),
        }
    }

    pub fn mark(self, list: Expr) -> Expr {
        FROM_ZERO.call(vec![list, lit(self.name())])
    }

    pub fn mark_field(self, mut field: Field) -> Field {
        field.metadata_mut().insert(KEY.into(), self.name().into());
        field
    }
}

/// `__from_zero(list, 'vector')` is `list`, whose field has that mark. It is in no typed plan.
pub static FROM_ZERO: Function = LazyLock::new(|| {
    define("__from_zero", as_given, |types| Ok(types[0].clone()), |args, _| Ok(args[0].clone()))
});

/// `__subscripts(value)` is `value`, which tells subscripts of an array as if they began at 1. The binder
/// takes it out, and corrects them if they do not.
pub static SUBSCRIPTS: Function = LazyLock::new(|| {
    define("__subscripts", as_given, |types| Ok(types[0].clone()), |args, _| Ok(args[0].clone()))
});

pub static EACH_MINUS_ONE: Function = LazyLock::new(|| {
    let accepts = |_: &[DataType]| Some(vec![DataType::new_list(DataType::Int32, true)]);
    let kernel = |args: &[ArrayRef], _: &DataType| {
        let (item, offsets, items, nulls) = args[0].as_list::<i32>().clone().into_parts();
        let items =
            items.as_primitive::<Int32Type>().unary::<_, Int32Type>(|it| it.wrapping_sub(1));
        Ok(Arc::new(ListArray::try_new(item, offsets, Arc::new(items), nulls)?) as ArrayRef)
    };
    define("__each_minus_one", accepts, |types| Ok(types[0].clone()), kernel)
});

/// `__starts_as_vector(joined, vector)` is `joined`, a list that is marked as counting from 0 as `vector` does.
/// It fails in a row where that is untrue, since the vector has no items and the list has.
pub static STARTS_AS_VECTOR: Function = LazyLock::new(|| {
    let kernel = |args: &[ArrayRef], _: &DataType| {
        let has_items = |list: &ArrayRef, row| {
            list.as_list_opt::<i32>().is_some_and(|it| it.is_valid(row) && it.value_length(row) > 0)
        };
        if (0..args[0].len()).any(|row| has_items(&args[0], row) && !has_items(&args[1], row)) {
            let error = Error::unsupported("adding items to a vector that is NULL or empty");
            return Err(raise(error.with_hint("Make it a plain array first, with vector[:].")));
        }
        Ok(args[0].clone())
    };
    let definition =
        Definition::new("__starts_as_vector", as_given, |types| Ok(types[0].clone()), kernel);
    Definition { is_strict: false, ..definition }.build()
});
