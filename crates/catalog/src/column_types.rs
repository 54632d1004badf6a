//! Brings the column types of the tables that earlier versions made up to date, as each table is read.
//!
//! Today one entry of a field's metadata has the SQL type that its Arrow type does not tell, spelled as the
//! dialect's `SqlType` spells it. Earlier versions spread it over four entries and the table's layout.
//!
//! The earliest gave a plain `numeric` column 38 digits with 20 decimals. It is read as a plain `numeric` of
//! today, so it takes any value. Its old files stay as they are, and a scan converts their decimals.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};

use crate::{Constraints, Rounding};

const TYPE: &str = "pivotwell.type";
const DIMENSIONS: &str = "pivotwell.dimensions";
const EARLIER_NUMERIC: DataType = DataType::Decimal128(38, 20);

/// Only a stored table has `constraints`. A table of today stays as it is.
pub(crate) fn upgraded(schema: SchemaRef, constraints: Option<&Constraints>) -> SchemaRef {
    let fields = schema.fields().iter().enumerate().map(|(at, field)| {
        let length = constraints.and_then(|it| *it.lengths.get(at)?);
        let rounding = constraints.and_then(|it| it.conversions.roundings.get(at).copied());
        let mut field = with_one_mark(Field::clone(field), length, rounding.unwrap_or_default());
        let is_plain = field.metadata().get(TYPE).is_none_or(|it| it == "numeric");
        if constraints.is_some() && is_plain {
            field.set_data_type(with_plain_numerics(field.data_type()));
        }
        field
    });
    Arc::new(Schema::new_with_metadata(fields.collect::<Vec<_>>(), schema.metadata().clone()))
}

/// False if two values may be equal in SQL and yet differ in their files, as `char` does by its spaces.
pub fn is_equal_as_stored(field: &Field) -> bool {
    !field.data_type().is_string()
        || field.extension_type_name().is_none()
            && field.metadata().get(TYPE).is_none_or(|declared| declared.starts_with("varchar"))
}

fn with_one_mark(mut field: Field, length: Option<u32>, rounding: Rounding) -> Field {
    let [width, varying, kind, stated] =
        ["pivotwell.padded_width", "pivotwell.varying", "pivotwell.kind", "pivotwell:stated_scale"]
            .map(|key| field.metadata_mut().remove(key));
    if kind.as_deref() == Some("array") {
        field.metadata_mut().insert(DIMENSIONS.into(), String::new());
    }
    let declared = match (rounding, field.data_type()) {
        _ if field.metadata().contains_key(TYPE) => return field,
        _ if width.as_deref() == Some("0") => "bpchar".into(),
        _ if let Some(width) = width => format!("bpchar({width})"),
        _ if let Some(kind) = kind.filter(|it| it != "array") => kind,
        _ if let Some(length) = length => format!("varchar({length})"),
        _ if varying.is_some() => "varchar".into(),
        (Rounding::Within { precision, scale }, _) => format!("numeric({precision},{scale})"),
        // A negative scale is held as so many more digits.
        (Rounding::To(scale), &DataType::Decimal128(held, _)) => {
            format!("numeric({},{scale})", i16::from(held) + i16::from(scale))
        }
        (Rounding::To(decimals), DataType::Time64(_)) => format!("time({decimals})"),
        (Rounding::To(decimals), DataType::Interval(_)) => format!("interval({decimals})"),
        _ if stated.is_some() => "numeric(38,20)".into(),
        (Rounding::Never, held) if held.is_decimal() => "numeric".into(),
        _ => return field,
    };
    field.metadata_mut().insert(TYPE.into(), declared);
    field
}

fn with_plain_numerics(data_type: &DataType) -> DataType {
    match data_type {
        &EARLIER_NUMERIC => {
            DataType::Struct(vec![Field::new("__numeric", DataType::Utf8, true)].into())
        }
        DataType::List(item) => DataType::List(
            Field::clone(item).with_data_type(with_plain_numerics(item.data_type())).into(),
        ),
        other => other.clone(),
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::TimeUnit;

    use super::*;

    fn column(held: DataType, marks: &[(&str, &str)], length: Option<u32>, to: Rounding) -> Field {
        let marks = marks.iter().map(|(key, value)| (key.to_string(), value.to_string()));
        let field = Field::new("x", held, true).with_metadata(marks.collect());
        let mut constraints = Constraints { lengths: vec![length], ..Constraints::default() };
        constraints.conversions.roundings.push(to);
        let once = upgraded(Schema::new(vec![field]).into(), Some(&constraints));
        assert_eq!(upgraded(once.clone(), Some(&constraints)), once);
        once.field(0).clone()
    }

    #[test]
    fn only_a_column_of_an_earlier_version_becomes_plain() {
        let list = DataType::new_list(EARLIER_NUMERIC, true);
        let changes = |marks| {
            [EARLIER_NUMERIC, list.clone(), DataType::Decimal128(38, 2)]
                .map(|it| *column(it.clone(), marks, None, Rounding::ByType).data_type() != it)
        };
        assert_eq!(changes(&[]), [true, true, false]);
        assert_eq!(changes(&[("pivotwell:stated_scale", "")]), [false; 3]);
        assert_eq!(changes(&[(TYPE, "numeric(38,20)")]), [false; 3]);
    }

    #[test]
    fn the_earlier_marks_and_the_layout_become_one_type() {
        use Rounding::{ByType, To};
        let (text, time) = (DataType::Utf8View, DataType::Time64(TimeUnit::Nanosecond));
        let columns = [
            (
                column(text.clone(), &[("pivotwell.padded_width", "4")], Some(4), ByType),
                "bpchar(4)",
            ),
            (column(text.clone(), &[("pivotwell.padded_width", "0")], None, ByType), "bpchar"),
            (column(text.clone(), &[("pivotwell.varying", "9")], Some(9), ByType), "varchar(9)"),
            (column(text.clone(), &[("pivotwell.varying", "0")], None, ByType), "varchar"),
            (column(text.clone(), &[], Some(9), ByType), "varchar(9)"),
            (column(text, &[("pivotwell.kind", "name")], None, ByType), "name"),
            (column(time, &[], None, To(2)), "time(2)"),
            (column(DataType::Decimal128(7, 0), &[], None, To(-2)), "numeric(5,-2)"),
        ];
        for (field, declared) in columns {
            assert_eq!(*field.metadata(), [(TYPE.to_owned(), declared.to_owned())].into());
        }
    }
}
