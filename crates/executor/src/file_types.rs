//! Which type a file's column gets in a table, and which types it can be read as.

use arrow::compute::can_cast_types;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Fields};
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
pub use pivotwell_formats::scan::DECLARED;

/// Whether a worker may read a `column` of a query's program from values of the `stored` type.
pub fn fits(column: &Field, stored: &DataType) -> bool {
    // Names inside a column with an id say nothing. If its values do not fit, their cast will fail.
    column.metadata().contains_key(PARQUET_FIELD_ID_META_KEY)
        || holds(column.data_type(), stored, column.metadata().contains_key(DECLARED))
}

/// Fields that only one of the two has are no obstacle.
pub fn holds(wanted: &DataType, stored: &DataType, declared: bool) -> bool {
    let (wanted, found) = (column_type(wanted), column_type(stored));
    if wanted.is_nested() && found.is_nested() {
        if is_one_value(&wanted) || is_one_value(&found) {
            return wanted == found;
        }
        let inner = |wanted: &DataType, found: &DataType| {
            holds(wanted, found, declared).then(|| wanted.clone())
        };
        return combine_nested(&wanted, &found, inner).is_some();
    }
    // SQL has casts that Arrow lacks.
    let casts = || match (&found, &wanted) {
        (DataType::Time32(_) | DataType::Time64(_), DataType::Interval(_)) => true,
        (DataType::Interval(_) | DataType::Duration(_), DataType::Time64(_)) => true,
        (from, to) if *from == pivotwell_dialect::UUID && to.is_string() => true,
        (from, to) if pivotwell_dialect::is_plain_numeric(to) && from.is_numeric() => true,
        (from, to) => from.is_string() || can_cast_types(from, to),
    };
    widens(&found, &wanted) || (declared && casts())
}

/// JSON and the plain `numeric` are structs only in how they are held.
fn is_one_value(data_type: &DataType) -> bool {
    pivotwell_runtime::batch::is_json(data_type) || pivotwell_dialect::is_plain_numeric(data_type)
}

/// Whether they are structs, or lists or maps of such, and nothing of the one would be read as the other.
pub fn share_no_field(wanted: &DataType, found: &DataType) -> bool {
    use DataType::*;
    match (wanted, found) {
        _ if is_one_value(wanted) || is_one_value(found) => false,
        (Struct(wanted), Struct(found)) => wanted.iter().all(|field| {
            let same = found.find(field.name());
            same.is_none_or(|(_, same)| share_no_field(field.data_type(), same.data_type()))
        }),
        (List(wanted), List(found)) => share_no_field(wanted.data_type(), found.data_type()),
        (Map(wanted, _), Map(found, _)) => (key_and_value(wanted).zip(key_and_value(found)))
            .is_some_and(|([_, wanted], [_, found])| share_no_field(wanted, found)),
        _ => false,
    }
}

/// Whether every value of the one type is also one of the other.
pub fn widens(from: &DataType, to: &DataType) -> bool {
    let to = column_type(to);
    merge(&to, &column_type(from)) == Some(to)
}

pub fn column_type(stored: &DataType) -> DataType {
    match plain_type(stored) {
        DataType::Utf8 => DataType::Utf8View,
        DataType::Binary => DataType::BinaryView,
        other => other,
    }
}

pub fn plain_type(stored: &DataType) -> DataType {
    use DataType::*;
    match stored {
        Dictionary(_, values) => plain_type(values),
        RunEndEncoded(_, values) => plain_type(values.data_type()),
        LargeUtf8 | Utf8View => Utf8,
        uuid if *uuid == pivotwell_dialect::UUID => uuid.clone(),
        LargeBinary | BinaryView | FixedSizeBinary(_) => Binary,
        Float16 => Float32,
        Date64 => Date32,
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        Timestamp(unit, Some(_)) => Timestamp(*unit, Some("UTC".into())),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) => list_of(item),
        FixedSizeList(item, _) => list_of(item),
        Struct(fields) => {
            let plain = |it: &FieldRef| Field::new(it.name(), plain_type(it.data_type()), true);
            Struct(fields.iter().map(plain).collect())
        }
        Map(entries, _) if let Some([key, value]) = key_and_value(entries) => {
            map_of(plain_type(key), plain_type(value))
        }
        other => other.clone(),
    }
}

fn key_and_value(entries: &Field) -> Option<[&DataType; 2]> {
    let DataType::Struct(pair) = entries.data_type() else { return None };
    pair.iter().map(|it| it.data_type()).collect_array()
}

fn map_of(key: DataType, value: DataType) -> DataType {
    let (key, value) = (Field::new("key", key, false), Field::new("value", value, true));
    Field::new_map("", "entries", key, value, false, true).data_type().clone()
}

fn list_of(item: &Field) -> DataType {
    DataType::new_list(plain_type(item.data_type()), true)
}

/// The narrowest type that holds the values of both.
pub fn merge(a: &DataType, b: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match (a, b) {
        _ if a == b => a.clone(),
        (Null, other) | (other, Null) => other.clone(),
        _ if a.is_integer() && b.is_integer() => return merge_integers(a, b),
        _ if a.is_floating() && b.is_floating() => Float64,
        (Decimal128(p1, s1), Decimal128(p2, s2)) => {
            let whole = |precision: &u8, scale: &i8| i16::from(*precision) - i16::from(*scale);
            let scale = *s1.max(s2);
            let precision = u8::try_from(whole(p1, s1).max(whole(p2, s2)) + i16::from(scale));
            Decimal128(precision.ok().filter(|it| *it <= DECIMAL128_MAX_PRECISION)?, scale)
        }
        (Timestamp(u1, z1), Timestamp(u2, z2)) if z1 == z2 => Timestamp(*u1.max(u2), z1.clone()),
        _ => return combine_nested(a, b, merge),
    })
}

fn merge_integers(a: &DataType, b: &DataType) -> Option<DataType> {
    use DataType::*;
    let holds = |wide: &DataType, narrow: &DataType| match (
        wide.is_signed_integer(),
        narrow.is_signed_integer(),
    ) {
        (false, true) => false,
        (true, false) => wide.primitive_width() > narrow.primitive_width(),
        _ => wide.primitive_width() >= narrow.primitive_width(),
    };
    let by_width = [UInt8, Int8, UInt16, Int16, UInt32, Int32, UInt64, Int64];
    by_width.into_iter().find(|wide| holds(wide, a) && holds(wide, b))
}

/// The field of this name gets the type, in its place or else at the end.
pub fn with_field(fields: &Fields, name: &str, data_type: DataType) -> Fields {
    let mut all = fields.to_vec();
    match fields.find(name) {
        Some((_, same)) if *same.data_type() == data_type => return fields.clone(),
        Some((at, _)) => all[at] = Field::new(name, data_type, true).into(),
        None => all.push(Field::new(name, data_type, true).into()),
    }
    all.into()
}

/// Of two lists, maps or structs: one whose parts are those of both, `combined` where both have them.
pub fn combine_nested(
    a: &DataType,
    b: &DataType,
    combined: impl Fn(&DataType, &DataType) -> Option<DataType>,
) -> Option<DataType> {
    use DataType::*;
    Some(match (a, b) {
        (List(a), List(b)) => DataType::new_list(combined(a.data_type(), b.data_type())?, true),
        (Map(a, _), Map(b, _)) => {
            let ([a_key, a_value], [b_key, b_value]) = (key_and_value(a)?, key_and_value(b)?);
            map_of(combined(a_key, b_key)?, combined(a_value, b_value)?)
        }
        (Struct(a), Struct(b)) => Struct(b.iter().try_fold(a.clone(), |all, own| {
            let data_type = match a.find(own.name()) {
                Some((_, same)) => combined(same.data_type(), own.data_type())?,
                None => own.data_type().clone(),
            };
            Some(with_field(&all, own.name(), data_type))
        })?),
        _ => return None,
    })
}
