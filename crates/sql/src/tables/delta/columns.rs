//! A Delta table's columns, and how each is found in a file: by its id, or by the name that it has there.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef, TimeUnit};
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use pivotwell_formats::scan::{MAPPED_NAMES, NO_FIELD_ID};
use pivotwell_protocol::{Error, Result};
use serde::Deserialize;

use super::actions::{Add, Metadata, Protocol};
use super::nonsense;
use crate::tables::hive::Constants;
use crate::tables::schema::column_type;

pub struct Columns {
    pub shown: SchemaRef,
    pub with_ids: SchemaRef,
    pub partitions: Schema,
    /// What the log calls each of the `partitions`.
    logged_names: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Mapping {
    None,
    ByName,
    ById,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Type {
    Named(String),
    Struct {
        fields: Vec<Column>,
    },
    #[serde(rename_all = "camelCase")]
    Array {
        element_type: Box<Type>,
    },
    #[serde(rename_all = "camelCase")]
    Map {
        key_type: Box<Type>,
        value_type: Box<Type>,
    },
}

#[derive(Deserialize)]
struct Column {
    name: String,
    r#type: Type,
    #[serde(default)]
    metadata: Notes,
}

#[derive(Default, Deserialize)]
struct Notes {
    #[serde(rename = "delta.columnMapping.id")]
    id: Option<i64>,
    #[serde(rename = "delta.columnMapping.physicalName")]
    physical_name: Option<String>,
}

impl Columns {
    pub fn of(metadata: &Metadata, protocol: &Protocol, root: &str) -> Result<Self> {
        if !metadata.format.provider.eq_ignore_ascii_case("parquet") {
            let format = &metadata.format.provider;
            return Err(Error::unsupported(format!("data in the format {format}")));
        }
        let mode = metadata.configuration.get("delta.columnMapping.mode").cloned().flatten();
        let mapping = match mode.filter(|_| protocol.maps_columns()).map(|it| it.to_lowercase()) {
            None => Mapping::None,
            Some(mode) if mode == "none" => Mapping::None,
            Some(mode) if mode == "name" => Mapping::ByName,
            Some(mode) if mode == "id" => Mapping::ById,
            Some(other) => return Err(Error::unsupported(format!("the column mapping {other}"))),
        };
        let parsed = serde_json::from_str(&metadata.schema_string);
        let Type::Struct { fields } = parsed.map_err(|it| nonsense(root, it))? else {
            return Err(nonsense(root, "Its schema is no struct."));
        };
        let shown = as_fields(&fields, None)?;
        let shown = shown.iter().map(|it| Field::new(it.name(), column_type(it.data_type()), true));
        let shown = Schema::new(shown.collect_vec());
        let with_ids = as_fields(&fields, Some(mapping))?;
        let with_ids = with_ids.iter().map(|it| match it.data_type().is_nested() {
            true => Field::clone(it),
            false => Field::clone(it).with_data_type(column_type(it.data_type())),
        });
        let position = |name: &String| {
            let found = fields.iter().position(|it| it.name.to_lowercase() == name.to_lowercase());
            match found.ok_or_else(|| nonsense(root, format!("It has no column \"{name}\".")))? {
                at if shown.field(at).data_type().is_binary() => {
                    Err(Error::unsupported(format!("partitioning by the bytes of \"{name}\"")))
                }
                at => Ok(at),
            }
        };
        let positions: Vec<_> = metadata.partition_columns.iter().map(position).try_collect()?;
        let logged_names = positions.iter().map(|&at| fields[at].name_in_files(mapping).cloned());
        Ok(Self {
            logged_names: logged_names.try_collect()?,
            partitions: shown.project(&positions).map_err(Error::internal)?,
            with_ids: Arc::new(Schema::new(with_ids.collect_vec())),
            shown: Arc::new(shown),
        })
    }

    /// An empty value is NULL, whatever the type.
    pub fn constants(&self, file: &Add) -> Constants {
        let value = |name: &String| {
            let values = &file.partition_values;
            let loosely = || values.iter().find(|it| it.0.eq_ignore_ascii_case(name));
            values.get_key_value(name).or_else(loosely)?.1.clone().filter(|it| !it.is_empty())
        };
        let names = self.partitions.fields().iter().map(|it| it.name().clone());
        names.zip(self.logged_names.iter().map(value)).collect()
    }
}

impl Column {
    fn name_in_files(&self, mapping: Mapping) -> Result<&String> {
        match mapping {
            Mapping::None => Ok(&self.name),
            _ => self.metadata.physical_name.as_ref().ok_or_else(|| self.is_unmapped()),
        }
    }

    fn is_unmapped(&self) -> Error {
        nonsense("the table", format!("Column \"{}\" lacks its mapping.", self.name))
    }
}

/// With a `mapping`, each says how it is found.
fn as_fields(columns: &[Column], mapping: Option<Mapping>) -> Result<Fields> {
    let field = |column: &Column| {
        let field = Field::new(&column.name, arrow_type(&column.r#type, column, mapping)?, true);
        let Some(mapping) = mapping else { return Ok(field) };
        let id = match mapping {
            Mapping::ById => column.metadata.id.ok_or_else(|| column.is_unmapped())?.to_string(),
            _ => NO_FIELD_ID.into(),
        };
        let name = column.name_in_files(mapping)?.clone();
        let notes = [(PARQUET_FIELD_ID_META_KEY.into(), id), (MAPPED_NAMES.into(), name)];
        Ok(field.with_metadata(notes.into()))
    };
    columns.iter().map(field).collect()
}

fn arrow_type(own: &Type, of: &Column, mapping: Option<Mapping>) -> Result<DataType> {
    let inner = |it| arrow_type(it, of, mapping);
    Ok(match own {
        Type::Named(name) => named_type(name).ok_or_else(|| {
            Error::unsupported(format!("the type {name} of column \"{}\"", of.name))
        })?,
        Type::Struct { fields } => DataType::Struct(as_fields(fields, mapping)?),
        Type::Array { element_type } => DataType::new_list(inner(element_type)?, true),
        Type::Map { key_type, value_type } => {
            let key = Field::new("key", inner(key_type)?, false);
            let value = Field::new("value", inner(value_type)?, true);
            Field::new_map("", "key_value", key, value, false, true).data_type().clone()
        }
    })
}

fn named_type(name: &str) -> Option<DataType> {
    Some(match name {
        "boolean" => DataType::Boolean,
        "byte" | "short" => DataType::Int16,
        "integer" => DataType::Int32,
        "long" => DataType::Int64,
        "float" => DataType::Float32,
        "double" => DataType::Float64,
        // No file has a column of `void`.
        "string" | "void" => DataType::Utf8,
        "binary" => DataType::Binary,
        "date" => DataType::Date32,
        "timestamp" => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        "timestamp_ntz" => DataType::Timestamp(TimeUnit::Microsecond, None),
        _ => {
            let digits = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
            let [precision, scale] = [digits.0, digits.1].map(|it| it.trim().parse::<u8>().ok());
            let precision = precision.filter(|it| (1..=38).contains(it))?;
            DataType::Decimal128(precision, scale.filter(|it| *it <= precision)? as i8)
        }
    })
}
