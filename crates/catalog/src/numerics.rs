//! The plain `numeric` columns of stored tables that earlier versions made.
//!
//! Those gave such a column 38 digits with 20 decimals. It is read as a plain `numeric` of today, so it takes
//! any value. Its old files stay as they are, and a scan converts their decimals.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};

const EARLIER: DataType = DataType::Decimal128(38, 20);
/// In the metadata of a column that really is a `numeric(38, 20)`.
const STATED: &str = "pivotwell:stated_scale";

/// For the schema of a new table.
pub(crate) fn marked(schema: SchemaRef) -> SchemaRef {
    changed(schema, |mut field| {
        field.metadata_mut().insert(STATED.into(), String::new());
        field
    })
}

/// For the schema of any table.
pub(crate) fn upgraded(schema: SchemaRef) -> SchemaRef {
    changed(schema, |field| {
        let plain = with_plain_numerics(field.data_type());
        field.with_data_type(plain)
    })
}

fn with_plain_numerics(data_type: &DataType) -> DataType {
    match data_type {
        &EARLIER => DataType::Struct(vec![Field::new("__numeric", DataType::Utf8, true)].into()),
        DataType::List(item) => DataType::List(
            Field::clone(item).with_data_type(with_plain_numerics(item.data_type())).into(),
        ),
        other => other.clone(),
    }
}

fn changed(schema: SchemaRef, change: impl Fn(Field) -> Field) -> SchemaRef {
    let is_earlier = |it: &FieldRef| {
        with_plain_numerics(it.data_type()) != *it.data_type()
            && !it.metadata().contains_key(STATED)
    };
    if !schema.fields().iter().any(is_earlier) {
        return schema;
    }
    let each =
        |it: &FieldRef| if is_earlier(it) { change(Field::clone(it)).into() } else { it.clone() };
    let fields: Vec<_> = schema.fields().iter().map(each).collect();
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_column_of_an_earlier_version_becomes_plain() {
        let types = [EARLIER, DataType::new_list(EARLIER, true), DataType::Decimal128(38, 2)];
        let schema = Arc::new(Schema::new(types.map(|it| Field::new("x", it, true)).to_vec()));
        let changes = |from: SchemaRef| -> Vec<_> {
            let to = upgraded(from.clone());
            from.fields().iter().zip(to.fields()).map(|(from, to)| from != to).collect()
        };
        assert_eq!(changes(schema.clone()), [true, true, false]);
        assert_eq!(changes(marked(schema)), [false; 3]);
    }
}
