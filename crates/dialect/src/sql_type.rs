//! The declared SQL type of a column, a parameter or an expression, and the rule for where types meet.
//!
//! An Arrow type says how values are held. Several SQL types share one: `text`, `varchar(9)` and `name` are
//! all strings, and `timestamp` and `timestamp(6)` both count microseconds. Where the Arrow type does not tell
//! the SQL type, the field's metadata has it, as in `varchar(9)`. Stored tables keep that text.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use datafusion::arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::common::metadata::FieldMetadata;
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef, CharacterLength};
use serde::{Deserialize, Serialize};

use crate::functions::{PROVISIONAL_NUMERIC, is_bytea, is_fraction, item_type};
use crate::syntax::precision_and_scale;

/// The key of the type in a field's metadata. The catalog writes it too, for the tables of earlier versions.
const KEY: &str = "pivotwell.type";

/// Of an array, it is the type of the items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlType {
    pub base: BaseType,
    pub modifier: Modifier,
}

/// A type without its modifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BaseType {
    /// A quoted constant or a bare NULL, which takes the type of what it meets.
    Unknown,
    Text,
    /// It differs from `text` only beside a `char(n)` or a `name`.
    Varchar,
    /// `char(n)`, or `bpchar` without a length. `functions/padded.rs` says how its spaces are held.
    Char,
    /// A text of at most 63 bytes.
    Name,
    /// `"char"`: one byte, held as the text that it is printed as.
    Byte,
    /// A bit string of whole bytes, held as a `bytea`.
    Bits,
    Numeric,
    Time,
    /// `current_time`: a `time` in the session's zone.
    ZonedTime,
    Timestamp,
    Timestamptz,
    Interval,
    /// Any type that its Arrow type names.
    Other,
}

/// The numbers in brackets after the name of a type. Only a table or a cast states any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Modifier {
    None,
    /// The characters of a text, or the decimals of a second.
    Length(u32),
    Digits {
        precision: i16,
        scale: i16,
    },
    /// Of a struct or a map whose fields keep the modifiers that their Arrow types show.
    OfFields,
}

impl BaseType {
    const NAMES: [(Self, &str); 14] = [
        (Self::Unknown, "unknown"),
        (Self::Text, "text"),
        (Self::Varchar, "varchar"),
        (Self::Char, "bpchar"),
        (Self::Name, "name"),
        (Self::Byte, "char"),
        (Self::Bits, "bit"),
        (Self::Numeric, "numeric"),
        (Self::Time, "time"),
        (Self::ZonedTime, "timetz"),
        (Self::Timestamp, "timestamp"),
        (Self::Timestamptz, "timestamptz"),
        (Self::Interval, "interval"),
        (Self::Other, "other"),
    ];

    /// As PostgreSQL's catalog has it.
    pub fn name(self) -> &'static str {
        Self::NAMES.iter().find(|(base, _)| *base == self).map_or("", |(_, name)| name)
    }

    pub fn called(name: &str) -> Option<Self> {
        Self::NAMES.iter().find(|(_, own)| *own == name).map(|(base, _)| *base)
    }

    /// Whether it is held as a string.
    pub fn is_text(self) -> bool {
        matches!(self, Self::Text | Self::Varchar | Self::Char | Self::Name | Self::Byte)
    }

    /// Whether values of this type can be held in this Arrow type. DataFusion's casts hand on a field's
    /// metadata, so a mark counts only if they can.
    pub(crate) fn suits(self, data_type: &DataType) -> bool {
        match (self, SqlType::held_as(data_type).base) {
            (Self::Bits, _) => is_bytea(data_type),
            (Self::ZonedTime, held) => held == Self::Time && !data_type.is_nested(),
            (own, Self::Text) => own.is_text() || own == Self::Unknown,
            (own, held) => own == held,
        }
    }
}

impl From<BaseType> for SqlType {
    fn from(base: BaseType) -> Self {
        Self { base, modifier: Modifier::None }
    }
}

impl SqlType {
    /// The type in which values meet: in a choice, an array, a set operation, `VALUES` or `USING`.
    ///
    /// As in PostgreSQL, the first that has a type decides. Only a `name` overrules a `varchar` or a
    /// `char(n)`, since a `name` converts to neither unasked. A modifier stays if all have the very same type.
    /// Which number or which time is the widest is a matter of Arrow types: see `typing/unify.rs`.
    pub fn common(types: impl IntoIterator<Item = Self>) -> Self {
        use BaseType::{Char, Name, Unknown, Varchar};
        let meet = |earlier: Self, next: Self| match (earlier.base, next.base) {
            _ if earlier == next => earlier,
            (Unknown, base) | (Varchar | Char, base @ Name) | (base, _) => base.into(),
        };
        types.into_iter().reduce(meet).unwrap_or(Unknown.into())
    }

    pub fn with_length(base: BaseType, length: u32) -> Self {
        Self { base, modifier: Modifier::Length(length) }
    }

    pub fn numeric(precision: i16, scale: i16) -> Self {
        Self { base: BaseType::Numeric, modifier: Modifier::Digits { precision, scale } }
    }

    /// A `char(n)`, or with 0 a `bpchar`.
    pub fn character(width: u32) -> Self {
        if width == 0 { BaseType::Char.into() } else { Self::with_length(BaseType::Char, width) }
    }

    pub fn length(self) -> Option<u32> {
        if let Modifier::Length(length) = self.modifier { Some(length) } else { None }
    }

    /// The `n` of a `char(n)`, and 0 for a `bpchar`.
    pub fn padded_width(self) -> Option<u32> {
        (self.base == BaseType::Char).then(|| self.length().unwrap_or(0))
    }

    /// Of a table's column. The Arrow type of a computed value shows digits that nobody declared, so of
    /// such a field only the base counts. `typing/declared.rs` finds its modifier.
    pub fn of(field: &Field) -> Self {
        Self::marked_on(field).unwrap_or_else(|| Self::held_as(field.data_type()))
    }

    /// What the field's metadata says, if anything.
    pub fn marked_on(field: &Field) -> Option<Self> {
        Self::parse(field.metadata().get(KEY)?).filter(|it| it.base.suits(field.data_type()))
    }

    /// Of a column of this Arrow type that has no mark.
    pub fn held_as(data_type: &DataType) -> Self {
        use DataType::*;
        match data_type {
            list if let Some(item) = item_type(list) => Self::held_as(item),
            Null => BaseType::Unknown.into(),
            // Files have this type for a plain `numeric`.
            &PROVISIONAL_NUMERIC => BaseType::Numeric.into(),
            &(Decimal32(precision, scale)
            | Decimal64(precision, scale)
            | Decimal128(precision, scale)
            | Decimal256(precision, scale)) => Self::numeric(precision.into(), scale.into()),
            plain if is_fraction(plain) => BaseType::Numeric.into(),
            text if text.is_string() => BaseType::Text.into(),
            Time32(_) | Time64(_) => BaseType::Time.into(),
            Interval(_) | Duration(_) => BaseType::Interval.into(),
            Timestamp(unit, zone) => {
                let base = if zone.is_some() { BaseType::Timestamptz } else { BaseType::Timestamp };
                match unit {
                    TimeUnit::Second => Self::with_length(base, 0),
                    TimeUnit::Millisecond => Self::with_length(base, 3),
                    TimeUnit::Microsecond | TimeUnit::Nanosecond => base.into(),
                }
            }
            Struct(_) | Map(..) => Self { base: BaseType::Other, modifier: Modifier::OfFields },
            _ => BaseType::Other.into(),
        }
    }

    /// Of a type as a statement spells it, if it is one of text, a `numeric(p, s)`, a
    /// timestamp with a precision, or an array of such.
    pub fn written(data_type: &ast::DataType) -> Option<Self> {
        use ast::DataType::*;
        use ast::TimezoneInfo::{Tz, WithTimeZone};
        let length = |written: &Option<CharacterLength>| match written {
            Some(CharacterLength::IntegerLength { length, .. }) => u32::try_from(*length).ok(),
            _ => None,
        };
        Some(match data_type {
            Array(ArrayElemTypeDef::SquareBracket(item, _)) => return Self::written(item),
            Text => BaseType::Text.into(),
            Custom(name, _) => {
                let base = BaseType::called(&crate::folded(name.0.last()?.as_ident()?));
                base.filter(|it| it.is_text())?.into()
            }
            Char(width) | Character(width) => Self::character(length(width).unwrap_or(1)),
            Varchar(most) | CharVarying(most) | CharacterVarying(most) => {
                let modifier = length(most).map_or(Modifier::None, Modifier::Length);
                Self { base: BaseType::Varchar, modifier }
            }
            Numeric(digits) | Decimal(digits) | Dec(digits) => {
                let (precision, scale) = precision_and_scale(digits)?;
                Self::numeric(precision.try_into().ok()?, scale.try_into().ok()?)
            }
            Timestamp(Some(decimals), zone) => {
                let has_zone = matches!(zone, Tz | WithTimeZone);
                let base = if has_zone { BaseType::Timestamptz } else { BaseType::Timestamp };
                Self::with_length(base, u32::try_from(*decimals).ok()?)
            }
            _ => return None,
        })
    }

    /// The field with this type. It gets a mark only if its Arrow type says something else.
    pub fn mark(self, mut field: Field) -> Field {
        match self == Self::held_as(field.data_type()) {
            true => field.metadata_mut().remove(KEY),
            false => field.metadata_mut().insert(KEY.into(), self.to_string()),
        };
        field
    }

    /// The metadata of a constant of this type.
    pub(crate) fn as_metadata(self) -> FieldMetadata {
        BTreeMap::from([(KEY.to_owned(), self.to_string())]).into()
    }

    pub(crate) fn in_metadata(metadata: &FieldMetadata) -> Option<Self> {
        Self::parse(metadata.inner().get(KEY)?)
    }

    /// Reads what it displays as.
    pub fn parse(text: &str) -> Option<Self> {
        let Some((name, numbers)) = text.split_once('(') else {
            return BaseType::called(text).map(Self::from);
        };
        let numbers = numbers.strip_suffix(')')?;
        let modifier = match numbers.split_once(',') {
            Some((precision, scale)) => {
                Modifier::Digits { precision: precision.parse().ok()?, scale: scale.parse().ok()? }
            }
            None => Modifier::Length(numbers.parse().ok()?),
        };
        Some(Self { base: BaseType::called(name)?, modifier })
    }
}

impl Display for SqlType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.base.name();
        match self.modifier {
            Modifier::None | Modifier::OfFields => write!(f, "{name}"),
            Modifier::Length(length) => write!(f, "{name}({length})"),
            Modifier::Digits { precision, scale } => write!(f, "{name}({precision},{scale})"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn common(types: &str) -> String {
        SqlType::common(types.split(' ').map(|it| SqlType::parse(it).unwrap())).to_string()
    }

    #[test]
    fn the_first_type_decides_unless_a_name_overrules_it() {
        assert_eq!(common("unknown varchar(9) text bpchar(4)"), "varchar");
        assert_eq!(common("bpchar(4) text"), "bpchar");
        assert_eq!(common("varchar text name"), "name");
        assert_eq!(common("text varchar name"), "text");
        assert_eq!(common("name text"), "name");
    }

    #[test]
    fn a_modifier_stays_only_if_all_have_it() {
        assert_eq!(common("numeric(5,-2) numeric(5,-2)"), "numeric(5,-2)");
        assert_eq!(common("numeric(5,2) numeric(6,2) numeric(5,2)"), "numeric");
        assert_eq!(common("unknown bpchar(4) bpchar(4)"), "bpchar");
        assert_eq!(common("timestamp(0) timestamptz(0)"), "timestamp");
    }

    #[test]
    fn a_mark_that_a_cast_handed_on_does_not_count() {
        let precise = SqlType::with_length(BaseType::Timestamp, 6);
        let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
        let field = precise.mark(Field::new("at", micros, true));
        assert_eq!(SqlType::of(&field), precise);
        assert_eq!(SqlType::of(&field.with_data_type(DataType::Date32)), BaseType::Other.into());
    }
}
