//! Floats as their bits, for keys that must tell -0 from 0. As keys of joins and groups the two are equal.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayData, ArrayRef, make_array};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};

use super::{Function, as_given, cast_like, define};

pub const ALL: [&Function; 2] = [&FLOAT_BITS, &OF_FLOAT_BITS];

static FLOAT_BITS: Function =
    LazyLock::new(|| define("__float_bits", as_given, |types| Ok(bits_type(&types[0])), retyped));

static OF_FLOAT_BITS: Function = LazyLock::new(|| cast_like("__of_float_bits", retyped));

/// `value`, with an integer in the place of each float, also inside lists and rows.
pub fn float_bits(value: Expr, own: &DataType) -> Expr {
    if bits_type(own) == *own { value } else { FLOAT_BITS.call(vec![value]) }
}

/// Undoes [`float_bits`].
pub fn of_float_bits(bits: Expr, own: &DataType) -> Result<Expr> {
    Ok(match bits_type(own) == *own {
        true => bits,
        false => OF_FLOAT_BITS.call(vec![bits, lit(ScalarValue::try_new_null(own)?)]),
    })
}

fn bits_type(own: &DataType) -> DataType {
    let field =
        |it: &FieldRef| Arc::new(it.as_ref().clone().with_data_type(bits_type(it.data_type())));
    match own {
        DataType::Float32 => DataType::Int32,
        DataType::Float64 => DataType::Int64,
        DataType::List(item) => DataType::List(field(item)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(field).collect()),
        other => other.clone(),
    }
}

fn retyped(args: &[ArrayRef], to: &DataType) -> Result<ArrayRef> {
    Ok(make_array(with_type(args[0].to_data(), to)?))
}

/// The same buffers, read as another type of the same layout.
fn with_type(data: ArrayData, to: &DataType) -> Result<ArrayData> {
    let fields = match to {
        _ if data.data_type() == to => return Ok(data),
        DataType::List(item) => std::slice::from_ref(item),
        DataType::Struct(fields) => fields,
        _ => &[],
    };
    let children = data.child_data().iter().zip(fields);
    let children = children.map(|(child, field)| with_type(child.clone(), field.data_type()));
    let children = children.collect::<Result<_>>()?;
    Ok(data.into_builder().data_type(to.clone()).child_data(children).build()?)
}
