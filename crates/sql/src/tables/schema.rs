//! A table's schema, from those of its files.
//!
//! Columns are matched by exact name, and one that a file lacks is NULL there, so all are nullable.
//! Each kind of value gets one Arrow type, whichever way its writer chose to encode it. Types are
//! merged only where no value can change.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef, TimeUnit};
use itertools::Itertools;
use pivotwell_catalog::TableDefinition;
pub use pivotwell_executor::file_types::{DECLARED, column_type};
use pivotwell_executor::file_types::{
    combine_nested, holds, merge, plain_type, share_no_field, with_field,
};
use pivotwell_formats::scan::{Renamed, check_belongs, check_distinct};
use pivotwell_protocol::{Error, Format, Result, SqlState};

use super::footer::Footer;

/// In that of a column which is loaded in a session's time zone. See [`before_zones`].
pub const IN_A_ZONE: &str = "pivotwell:in_a_zone";

/// The columns of all files, in the order in which they first appear.
pub fn infer(footers: &[Arc<Footer>]) -> Result<SchemaRef> {
    let mut fields: Vec<Field> = Vec::new();
    let mut first_seen: HashMap<&str, (usize, &Footer)> = HashMap::new();
    for footer in footers.iter().unique_by(|footer| &footer.schema) {
        check_names(footer)?;
        for field in footer.schema.fields() {
            let found = column_type(field.data_type());
            let Some(&(position, first)) = first_seen.get(field.name().as_str()) else {
                first_seen.insert(field.name(), (fields.len(), footer));
                fields.push(Field::new(field.name(), found, true));
                continue;
            };
            let merged = merge(fields[position].data_type(), &found)
                .ok_or_else(|| conflict(&fields[position], first.location(), field, footer))?;
            fields[position].set_data_type(merged);
        }
    }
    for footer in footers {
        for own in footer.beyond_nanoseconds.iter().map(|&at| footer.schema.field(at)) {
            let merged = &fields[first_seen[own.name().as_str()].0];
            if turns_to_nanoseconds(&column_type(own.data_type()), merged.data_type()) {
                return Err(conflict(merged, "another file", own, footer)
                    .with_detail("Nanoseconds reach only from 1677 to 2262."));
            }
        }
    }
    Ok(Arc::new(Schema::new(fields)))
}

/// A scan converts in UTC. So a column that is [`IN_A_ZONE`] keeps the files' type wherever the zone
/// would matter, and is cast later.
pub fn before_zones(
    given: &Schema,
    footers: &[Arc<Footer>],
    in_folders: &[Field],
) -> Result<SchemaRef> {
    let read = |field: &FieldRef| {
        let mut field = Field::clone(field);
        if field.metadata_mut().remove(IN_A_ZONE).is_none() {
            return Ok(field);
        }
        let in_files =
            footers.iter().filter_map(|it| Some(it.schema.fields().find(field.name())?.1));
        let found = in_files.map(|it| column_type(it.data_type())).filter(|it| !it.is_null());
        let is_in_all = found.clone().count() == footers.len();
        let named = in_folders.iter().find(|it| it.name() == field.name() && !is_in_all);
        let found = found.chain(named.map(|_| DataType::Utf8View));
        let wanted = field.data_type();
        let kinds = found.map(|own| before_zone(&own, wanted)).unique().collect_vec();
        let data_type = match &kinds[..] {
            [] => wanted.clone(),
            [only] => only.clone(),
            // Text tells an instant from a time of day, file by file.
            _ if is_instant(wanted) => DataType::Utf8View,
            _ => {
                let message = format!("only some files have a time zone in \"{}\"", field.name());
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("Load each kind of file by itself."));
            }
        };
        Ok(field.with_data_type(data_type))
    };
    Ok(Arc::new(Schema::new(given.fields().iter().map(read).collect::<Result<Vec<_>>>()?)))
}

/// `wanted`, but for the parts to which only a time zone leads from `own`.
fn before_zone(own: &DataType, wanted: &DataType) -> DataType {
    use DataType::*;
    let is_local = |it: &DataType| it.is_string() || it.is_temporal() && !is_instant(it);
    match (own, wanted) {
        (List(own), List(item)) => {
            let data_type = before_zone(own.data_type(), item.data_type());
            List(Field::clone(item).with_data_type(data_type).into())
        }
        (Struct(own), Struct(fields)) => Struct(Fields::from_iter(fields.iter().map(|field| {
            let (_, own) = own.find(field.name()).unwrap_or((0, field));
            Field::clone(field).with_data_type(before_zone(own.data_type(), field.data_type()))
        }))),
        (Timestamp(_, zone), _) if is_instant(own) && is_local(wanted) => {
            Timestamp(TimeUnit::Microsecond, zone.clone())
        }
        _ if is_local(own) && is_instant(wanted) => own.clone(),
        (List(item), text) | (text, List(item))
            if text.is_string() && is_instant(item.data_type()) =>
        {
            own.clone()
        }
        _ => wanted.clone(),
    }
}

fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(_)))
}

/// At any depth.
fn turns_to_nanoseconds(from: &DataType, to: &DataType) -> bool {
    let unless_so =
        |from: &DataType, to: &DataType| (!turns_to_nanoseconds(from, to)).then(|| to.clone());
    match (from, to) {
        (DataType::Timestamp(from, _), DataType::Timestamp(to, _)) => {
            from != to && *to == TimeUnit::Nanosecond
        }
        _ => from.is_nested() && combine_nested(from, to, unless_so).is_none(),
    }
}

/// The table's columns with all that these files add, if they add anything: columns, and fields inside
/// columns. One that has only held NULLs, and no type, waits for a file that gives it one.
pub fn grown(table: &TableDefinition, footers: &[Arc<Footer>]) -> Result<Option<SchemaRef>> {
    if table.declared {
        return Ok(None);
    }
    let mut fields = table.schema.fields().clone();
    for footer in footers.iter().unique_by(|footer| &footer.schema) {
        let typed = footer.schema.fields().iter().filter(|it| !it.data_type().is_null());
        for own in typed {
            let found = column_type(own.data_type());
            let data_type = match fields.find(own.name()) {
                None => found,
                Some((_, known)) if table.schema.fields().find(own.name()).is_some() => {
                    with_fields_of(known.data_type(), &found)
                }
                Some((_, known)) => merge(known.data_type(), &found)
                    .ok_or_else(|| conflict(known, "another new file", own, footer))?,
            };
            fields = with_field(&fields, own.name(), data_type);
        }
    }
    Ok((fields != *table.schema.fields()).then(|| Arc::new(Schema::new(fields))))
}

/// `known`, with the fields that only `found` has, at any depth. No value changes its type.
fn with_fields_of(known: &DataType, found: &DataType) -> DataType {
    let inner = |known: &DataType, found: &DataType| Some(with_fields_of(known, found));
    match known {
        DataType::Null => found.clone(),
        _ => combine_nested(known, found, inner).unwrap_or_else(|| known.clone()),
    }
}

/// The files' columns, and then the others of `in_folders`, in the types that were `given` if any.
pub fn with_partitions(in_files: &Schema, in_folders: &[Field], given: &Schema) -> SchemaRef {
    let fields = in_files.fields().iter().map(AsRef::as_ref).chain(in_folders);
    let typed = fields.unique_by(|field| field.name()).map(|field| {
        let field = given.field_with_name(field.name()).unwrap_or(field);
        Field::new(field.name(), column_type(field.data_type()), true)
    });
    Arc::new(Schema::new(typed.collect_vec()))
}

/// The schema that a statement gave. Each of its columns must be in some file or folder.
pub fn declare(
    declared: &Schema,
    footers: &[Arc<Footer>],
    in_folders: &[Field],
) -> Result<SchemaRef> {
    if let Some(field) = first_unknown(declared, footers, in_folders) {
        let names: Vec<_> = all_columns(footers, in_folders).map(Field::name).unique().collect();
        let message = match names.contains(&field.name()) {
            true => format!("the fields of column \"{}\" are in none of the files", field.name()),
            false => format!("column \"{}\" is in none of the files", field.name()),
        };
        return Err(Error::new(SqlState::UNDEFINED_COLUMN, message)
            .with_detail(format!("They have \"{}\".", names.iter().join("\", \"")))
            .with_hint("Write a name that has capital letters in double quotes."));
    }
    let plain = |field: &FieldRef| Field::new(field.name(), column_type(field.data_type()), true);
    Ok(Arc::new(Schema::new(declared.fields().iter().map(plain).collect_vec())))
}

/// A `declared` column that would be NULL in all of these files.
pub fn first_unknown<'a>(
    declared: &'a Schema,
    footers: &[Arc<Footer>],
    in_folders: &[Field],
) -> Option<&'a FieldRef> {
    let found = all_columns(footers, in_folders).into_group_map_by(|it| it.name());
    declared.fields().iter().find(|field| {
        let mut found = found.get(field.name()).into_iter().flatten();
        found
            .all(|own| share_no_field(&plain_type(field.data_type()), &plain_type(own.data_type())))
    })
}

fn all_columns<'a>(
    footers: &'a [Arc<Footer>],
    in_folders: &'a [Field],
) -> impl Iterator<Item = &'a Field> {
    let schemas = footers.iter().map(|footer| &footer.schema).unique();
    schemas.flat_map(|it| it.fields()).map(AsRef::as_ref).chain(in_folders)
}

/// Checks that a file's rows can be read as rows of the table, once it has grown from `before`.
pub fn check_fit(before: &TableDefinition, table: &TableDefinition, footer: &Footer) -> Result<()> {
    check_names(footer)?;
    // Only a statement can say that two spellings are two columns.
    let is_same = |it: &Renamed, has_both: bool| {
        !(has_both && table.declared) && it.differs_only_in_spelling()
    };
    if let Some(renamed) = renamed_in(footer, &table.schema, &is_same) {
        return Err(renamed.other_spelling_in(footer.location()));
    }
    for (at, field) in footer.schema.fields().iter().enumerate() {
        let Ok(column) = table.schema.field_with_name(field.name()) else { continue };
        let fits =
            |own: &SchemaRef| holds(column.data_type(), own.field(at).data_type(), table.declared);
        if matches!(&table.format, Format::Parquet { partitions } if partitions.contains(field.name()))
        {
            let mut named = footer.partitions.iter().filter(|it| it.0 == *field.name());
            named.try_for_each(|it| it.1.check_bounds(column, super::cast, footer.location()))?;
        } else if !fits(&footer.schema) && !footer.schema_of_clocks.as_ref().is_some_and(fits) {
            return Err(match table.declared {
                true => conflict(column, "the table", field, footer).with_hint(
                    "No cast leads from the file's type to the table's. Give the column another.",
                ),
                false => conflict(column, "the table", field, footer),
            });
        }
    }
    check_belongs(before.schema.fields(), footer.schema.fields(), footer.location())
}

/// A file to be loaded may lack columns, or have others. One that does both has more likely renamed
/// a column, whose values the load would lose for good.
pub fn check_load(columns: &Schema, in_folders: &[Field], footer: &Footer) -> Result<()> {
    let renamed = renamed_in(footer, columns, &|_, is_known| !is_known);
    let Some(Renamed { wanted, found }) =
        renamed.or_else(|| renamed_folder(columns, in_folders, footer))
    else {
        return Ok(());
    };
    let message =
        format!("{} lacks \"{wanted}\", and has the unknown \"{found}\"", footer.location());
    Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(
        "Columns are matched by name. List after the table's name those that the files have, or \
         insert from an external table.",
    ))
}

/// A column that other files have in a folder's name, if this file lacks it and is in a folder that
/// names no column.
fn renamed_folder<'a>(
    columns: &Schema,
    in_folders: &'a [Field],
    footer: &'a Footer,
) -> Option<Renamed<'a>> {
    let is_column = |name: &str| columns.fields().iter().any(|it| are_alike(it.name(), name));
    let is_missing = |name: &str| {
        is_column(name)
            && !is_in_folders(footer, name)
            && footer.schema.fields().find(name).is_none()
    };
    let wanted = in_folders.iter().map(Field::name).find(|name| is_missing(name))?;
    let found = footer.file.constants.iter().map(|it| &it.0).find(|name| !is_column(name))?;
    Some(Renamed { wanted, found })
}

/// `DAY=1` gives the column `day`, and a footer may have its folders as they are spelled.
fn is_in_folders(footer: &Footer, column: &str) -> bool {
    footer.file.constants.iter().any(|it| are_alike(&it.0, column))
}

fn are_alike(a: &str, b: &str) -> bool {
    a.to_lowercase() == b.to_lowercase()
}

fn renamed_in<'a>(
    footer: &'a Footer,
    columns: &'a Schema,
    may_stand_for: &dyn Fn(&Renamed<'a>, bool) -> bool,
) -> Option<Renamed<'a>> {
    let given = |column: &Field| is_in_folders(footer, column.name());
    Renamed::find(columns.fields(), footer.schema.fields(), &given, may_stand_for)
}

fn check_names(footer: &Footer) -> Result<()> {
    check_distinct(footer.schema.fields(), footer.location())
}

fn conflict(expected: &Field, source: &str, found: &Field, footer: &Footer) -> Error {
    let message = format!(
        "column \"{}\" has conflicting types: {} in {source}, and {} in {}",
        found.name(),
        plain_type(expected.data_type()),
        plain_type(found.data_type()),
        footer.location(),
    );
    Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(
        "Rewrite the file, or declare the columns in CREATE EXTERNAL TABLE to cast them.",
    )
}

#[cfg(test)]
mod tests {
    use DataType::*;
    use arrow::datatypes::TimeUnit::{Microsecond, Millisecond};

    use super::*;

    #[test]
    fn types_merge_only_where_no_value_can_change() {
        let utc = || Some("UTC".into());
        let cases = [
            (Int32, Int64, Some(Int64)),
            (UInt32, Int8, Some(Int64)),
            (UInt64, Int8, None),
            (Int64, Float64, None),
            (Null, Utf8View, Some(Utf8View)),
            (Decimal128(10, 2), Decimal128(6, 4), Some(Decimal128(12, 4))),
            (Decimal128(38, 0), Decimal128(6, 4), None),
            (Timestamp(Millisecond, None), Timestamp(Microsecond, utc()), None),
            (
                Timestamp(Millisecond, utc()),
                Timestamp(Microsecond, utc()),
                Some(Timestamp(Microsecond, utc())),
            ),
        ];
        for (a, b, merged) in cases {
            assert_eq!((merge(&a, &b), merge(&b, &a)), (merged.clone(), merged), "{a} and {b}");
        }
    }
}
