//! Types, with their lengths and precisions.

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CharLengthUnits, CharacterLength, DataType, ExactNumberInfo, StructField,
};
use pivotwell_protocol::{Error, Result};

use super::{refuse, unsupported};

const SERIALS: [&str; 6] = ["smallserial", "serial", "bigserial", "serial2", "serial4", "serial8"];

/// Where in a type the length of a text may be given.
#[derive(Clone, Copy, PartialEq)]
pub enum Lengths {
    Nowhere,
    Outermost,
}

#[recursive::recursive]
#[expect(clippy::wildcard_enum_match_arm, reason = "a new type is refused with the rest")]
pub fn data_type(written: &DataType, lengths: Lengths) -> Result<()> {
    use DataType as T;
    let is_obeyed = match written {
        T::Character(length)
        | T::Char(length)
        | T::CharacterVarying(length)
        | T::CharVarying(length)
        | T::Varchar(length) => match length {
            None | Some(CharacterLength::Max) => true,
            Some(CharacterLength::IntegerLength { length: _, unit }) => match unit {
                None | Some(CharLengthUnits::Characters) => lengths == Lengths::Outermost,
                Some(CharLengthUnits::Octets) => false,
            },
        },
        T::TinyInt(width)
        | T::TinyIntUnsigned(width)
        | T::Int2(width)
        | T::Int2Unsigned(width)
        | T::SmallInt(width)
        | T::SmallIntUnsigned(width)
        | T::Int(width)
        | T::Int4(width)
        | T::Integer(width)
        | T::IntUnsigned(width)
        | T::Int4Unsigned(width)
        | T::IntegerUnsigned(width)
        | T::Int8(width)
        | T::BigInt(width)
        | T::BigIntUnsigned(width)
        | T::Int8Unsigned(width)
        | T::String(width) => width.is_none(),
        T::Float(size) => match size {
            ExactNumberInfo::None => true,
            ExactNumberInfo::Precision(bits) => (1..=53).contains(bits),
            ExactNumberInfo::PrecisionAndScale(_, _) => false,
        },
        T::Custom(name, _) if SERIALS.contains(&&*name.to_string().to_lowercase()) => {
            return Err(Error::unsupported(format!("the type {name}")).with_hint(
                "Number rows with row_number(), or give a key DEFAULT gen_random_uuid().",
            ));
        }
        T::Custom(_, modifiers) => modifiers.is_empty(),
        T::Array(
            ArrayElemTypeDef::AngleBracket(item) | ArrayElemTypeDef::SquareBracket(item, _),
        ) => {
            return data_type(item, Lengths::Nowhere);
        }
        T::Array(ArrayElemTypeDef::Parenthesis(_) | ArrayElemTypeDef::None) => false,
        T::Struct(fields, _) => {
            return fields.iter().try_for_each(
                |StructField { field_name: _, field_type, options }| {
                    refuse([(options.is_some(), "OPTIONS of a struct's field")])?;
                    data_type(field_type, Lengths::Nowhere)
                },
            );
        }
        // Only a cast of one value rounds to tens.
        T::Numeric(ExactNumberInfo::PrecisionAndScale(_, ..0))
        | T::Decimal(ExactNumberInfo::PrecisionAndScale(_, ..0))
        | T::Dec(ExactNumberInfo::PrecisionAndScale(_, ..0)) => lengths != Lengths::Nowhere,
        T::Numeric(_)
        | T::Decimal(_)
        | T::Dec(_)
        | T::Double(_)
        | T::DoublePrecision
        | T::Real
        | T::Float4
        | T::Float8
        | T::Bool
        | T::Boolean
        | T::Date
        | T::Time(_, _)
        | T::Timestamp(_, _)
        | T::Interval { fields: _, precision: _ }
        | T::Text
        | T::Bytea
        | T::JSON
        | T::JSONB
        | T::Uuid
        | T::Regclass => true,
        _ => false,
    };
    if is_obeyed { Ok(()) } else { unsupported(format!("the type {written} here")) }
}
