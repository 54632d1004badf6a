//! Restates a table's metadata in a form in which the `iceberg` crate plans it rightly.
//!
//! The format identifies everything by id, and lets names and types change. The crate goes by name
//! and by exact type in several places:
//!
//! - It finds partition values by the field's name, which writers escape if Avro would refuse it.
//!   They are then all NULL, and filters rule out every file.
//! - It matches deletes to data by comparing partition values, where an `int` never equals a `long`.
//! - It gives Avro types of one size one name, which Avro refuses to see twice.
//! - It holds old partitionings to the rules for new ones, which dropped fields and columns break.
//! - In a manifest list of version 1 it finds the counts of files only under their old names.
//!
//! So it is shown one schema for all of time. That has every column that can bear on planning, dropped
//! or not, named after its id and in its widest type. Partition fields are named after their ids too.
//! Of a manifest only the header is rewritten, since Avro's records hold neither names nor types.

use std::collections::{BTreeMap, HashMap};

use apache_avro::types::Value as Avro;
use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use bytes::Bytes;
use iceberg::spec::{
    FormatVersion, PrimitiveType, Schema, Snapshot, TableMetadata, Transform, Type,
};
use itertools::Itertools;
use serde_json::{Value, json};

pub type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub const AVRO_MAGIC: &[u8] = b"Obj\x01";
pub const AVRO_SYNC_BYTES: usize = 16;
/// From here on ids are free for what is made up here.
const FIRST_SPARE_ID: i32 = 2_000_000_000;
/// Files that were added to a table as they were need this property.
const NAME_MAPPING: &str = "schema.name-mapping.default";

/// What becomes of the bounds of a manifest's files.
#[derive(Clone, Copy, PartialEq)]
pub enum Bounds {
    Kept,
    Dropped,
}

#[derive(Clone, Default)]
pub struct NormalForm {
    /// Those that the crate is shown, by id.
    columns: BTreeMap<i32, PrimitiveType>,
    /// Whether it may have files of any writer, whose bounds only their footers show to be sound.
    has_added_files: bool,
}

impl NormalForm {
    /// A table that is replaced uses its ids again, so the types are those of the schema that is `read`.
    pub fn of(table: &TableMetadata, read: &Schema) -> Self {
        let sources = table.partition_specs_iter().flat_map(|spec| spec.fields());
        let sources = sources.map(|field| field.source_id).collect_vec();
        let mut columns = BTreeMap::new();
        for schema in table
            .schemas_iter()
            .sorted_by_key(|it| (it.schema_id() == read.schema_id(), it.schema_id()))
        {
            columns.retain(|id, _| schema.field_by_id(*id).is_none());
            let fields = schema.as_struct().fields().iter();
            for field in fields.chain(sources.iter().filter_map(|id| schema.field_by_id(*id))) {
                let own = field.field_type.as_primitive_type().map(widest);
                columns.extend(own.map(|own| (field.id, own)));
            }
        }
        Self { columns, has_added_files: table.properties().contains_key(NAME_MAPPING) }
    }

    /// The name and the type by which a predicate refers to a column, if one may.
    pub fn column(&self, id: i32) -> Option<(String, &PrimitiveType)> {
        let is_fixed = |own: &&_| matches!(own, PrimitiveType::Uuid | PrimitiveType::Fixed(_));
        Some((column_name(id), self.columns.get(&id).filter(|own| !is_fixed(own))?))
    }

    /// The table with this `snapshot` alone.
    pub fn table(&self, table: &TableMetadata, snapshot: &Snapshot) -> Outcome<TableMetadata> {
        let (mut columns, mut specs) = (self.columns.clone(), Vec::new());
        for spec in table.partition_specs_iter() {
            let fields = spec.fields().iter().map(|field| {
                // Old schemas can be removed, and nothing then says what type a dropped source had.
                // A source that has been replaced may have a type that the old transform does not take.
                let source = self.columns.get(&field.source_id);
                let is_known = source
                    .is_some_and(|it| field.transform.result_type(&it.clone().into()).is_ok());
                columns.entry(field.source_id).or_insert(PrimitiveType::Long);
                let transform = if is_known { field.transform } else { Transform::Void };
                partition_field(field.field_id, field.source_id, transform)
            });
            specs.push(json!({ "spec-id": spec.spec_id(), "fields": fields.collect_vec() }));
        }
        // A snapshot may be older than version 3, which is needed only for its types.
        let is_new =
            |own: &_| matches!(own, PrimitiveType::TimestampNs | PrimitiveType::TimestamptzNs);
        let most = if columns.values().any(is_new) { FormatVersion::V3 } else { FormatVersion::V2 };
        Ok(serde_json::from_value(json!({
            "format-version": table.format_version().min(most),
            "table-uuid": table.uuid(),
            "location": table.location(),
            "last-sequence-number": table.last_sequence_number(),
            "last-updated-ms": table.last_updated_ms(),
            "last-column-id": table.last_column_id(),
            "next-row-id": table.next_row_id(),
            "schemas": [schema(&columns)],
            "current-schema-id": 0,
            "partition-specs": specs,
            "default-spec-id": table.default_partition_spec_id(),
            "last-partition-id": table.last_partition_id(),
            "sort-orders": [],
            "default-sort-order-id": 0,
            "snapshots": [{
                "snapshot-id": snapshot.snapshot_id(),
                "sequence-number": snapshot.sequence_number(),
                "timestamp-ms": snapshot.timestamp_ms(),
                "manifest-list": snapshot.manifest_list(),
                "summary": { "operation": "append" },
                "schema-id": 0,
            }],
        }))?)
    }

    /// `None` for an Avro file that is no manifest.
    pub fn manifest(&self, file: &[u8], bounds: Bounds) -> Outcome<Option<Bytes>> {
        let (mut header, records) = split(file)?;
        if !header.contains_key("partition-spec") {
            return Ok(None);
        }
        let written: Schema = serde_json::from_value(entry(&header, "schema")?)?;
        let old_fields: Vec<Value> = serde_json::from_value(entry(&header, "partition-spec")?)?;
        let mut avro = entry(&header, "avro.schema")?;
        let types = restate_values(&mut avro).filter(|types| types.len() == old_fields.len());
        let types = types.ok_or("its partition values are not as it says")?;
        if bounds == Bounds::Dropped || self.has_added_files || self.has_retyped(&written) {
            drop_bounds(&mut avro);
        }
        // The crate wants only the types of values from these, so each becomes a column's identity.
        let (mut columns, mut fields) = (self.columns.clone(), Vec::new());
        for (id, (field, physical)) in (FIRST_SPARE_ID..).zip(old_fields.iter().zip(types)) {
            let size = physical["size"].as_u64();
            let distinct = size.and_then(|size| decimal_of(size, fields.len() as u32));
            let own = || self.value_type(field, physical, &written);
            columns.insert(id, distinct.map_or_else(own, Ok)?);
            fields.push(partition_field(id, id, Transform::Identity));
        }
        for (key, value) in
            [("schema", schema(&columns)), ("partition-spec", fields.into()), ("avro.schema", avro)]
        {
            header.insert(key.into(), Avro::Bytes(serde_json::to_vec(&value)?));
        }
        joined(header, records).map(Some)
    }

    /// Whether bounds that were `written` in this schema would be decoded as those of another type.
    fn has_retyped(&self, written: &Schema) -> bool {
        use PrimitiveType::Decimal;
        self.columns.iter().any(|(id, now)| {
            match (written.field_by_id(*id).and_then(|it| it.field_type.as_primitive_type()), now) {
                (Some(Decimal { scale: then, .. }), Decimal { scale, .. }) => then != scale,
                (then, now) => then.is_some_and(|then| widest(then) != *now),
            }
        })
    }

    /// How the values of a partition `field` are to be read, from a manifest `written` in this schema.
    fn value_type(
        &self,
        field: &Value,
        physical: Value,
        written: &Schema,
    ) -> Outcome<PrimitiveType> {
        use PrimitiveType::*;
        let Some(transform) = transform_of(field) else {
            // Avro's other physical types have the same names here.
            return Ok(serde_json::from_value(physical).unwrap_or(Binary));
        };
        let source: i32 = serde_json::from_value(field["source-id"].clone())?;
        let then = written.field_by_id(source).and_then(|it| it.field_type.as_primitive_type());
        let source =
            then.map(widest).or_else(|| self.columns.get(&source).cloned()).unwrap_or(Long);
        Ok(match transform.result_type(&source.into())?.as_primitive_type() {
            Some(Date) => Int,
            Some(Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs) | None => Long,
            Some(other) => other.clone(),
        })
    }
}

/// With its counts of files under the names that the crate knows in every version.
pub fn manifest_list(file: &[u8]) -> Outcome<Bytes> {
    let (mut header, records) = split(file)?;
    let mut avro = entry(&header, "avro.schema")?;
    for kind in ["added", "existing", "deleted"] {
        if let Some(field) = field_of(&mut avro, &format!("{kind}_files_count")) {
            field["name"] = format!("{kind}_data_files_count").into();
        }
    }
    header.insert("avro.schema".into(), Avro::Bytes(serde_json::to_vec(&avro)?));
    joined(header, records)
}

/// An Avro file's header, and all that follows it.
fn split(file: &[u8]) -> Outcome<(HashMap<String, Avro>, &[u8])> {
    let layout = apache_avro::Schema::map(apache_avro::Schema::Bytes);
    let mut records = file.strip_prefix(AVRO_MAGIC).ok_or("it is not an Avro file")?;
    let Avro::Map(header) = apache_avro::from_avro_datum(&layout, &mut records, None)? else {
        return Err("it has no header".into());
    };
    // Avro's reader takes some truncated files for shorter ones.
    match records.get(..AVRO_SYNC_BYTES).is_some_and(|marker| records.ends_with(marker)) {
        true => Ok((header, records)),
        false => Err("it is cut short".into()),
    }
}

fn joined(header: HashMap<String, Avro>, records: &[u8]) -> Outcome<Bytes> {
    let layout = apache_avro::Schema::map(apache_avro::Schema::Bytes);
    let header = apache_avro::to_avro_datum(&layout, Avro::Map(header))?;
    Ok([AVRO_MAGIC, &header, records].concat().into())
}

/// The metadata in a catalog's answer that the crate would not take, if that is what `cause` is about.
///
/// The first version of the format never removes a partition field, and the crate insists that the
/// column of each still exists. It does so only for the partitioning of new files, which a reader can
/// do without. It also wants sequence numbers of snapshots that are older than those, and to know
/// every transform.
pub fn rejected_metadata(mut metadata: Value) -> Option<TableMetadata> {
    let metadata = metadata.as_object_mut()?;
    metadata.insert("default-spec-id".into(), FIRST_SPARE_ID.into());
    let unpartitioned = json!({ "spec-id": FIRST_SPARE_ID, "fields": [] });
    metadata.get_mut("partition-specs")?.as_array_mut()?.push(unpartitioned);
    let specs = metadata.get_mut("partition-specs")?.as_array_mut()?.iter_mut();
    for field in specs.filter_map(|spec| spec.get_mut("fields")?.as_array_mut()).flatten() {
        // Readers must pass over it, and `void` rules out no file.
        if transform_of(field).is_none() {
            let source = field.get("source-id").unwrap_or(&field["source-ids"][0]).clone();
            let restated = [("source-id".into(), source), ("transform".into(), "void".into())];
            field.as_object_mut()?.extend(restated);
        }
    }
    metadata.remove("partition-spec");
    metadata.insert("sort-orders".into(), json!([{ "order-id": 0, "fields": [] }]));
    metadata.insert("default-sort-order-id".into(), 0.into());
    let snapshots = metadata.get_mut("snapshots").and_then(Value::as_array_mut);
    for snapshot in snapshots.into_iter().flatten().filter_map(Value::as_object_mut) {
        snapshot.entry("sequence-number").or_insert(0.into());
    }
    serde_json::from_value(std::mem::take(metadata).into()).ok()
}

/// `None` if the crate does not know it.
fn transform_of(field: &Value) -> Option<Transform> {
    field["transform"].as_str()?.parse().ok()
}

/// A type for the partition value at `position`, which has `size` bytes. No predicate compares such a
/// value, so any type of that size will do, and the scale gives this one a name of its own.
fn decimal_of(size: u64, position: u32) -> Option<PrimitiveType> {
    let fits = |precision: &u32| {
        Type::decimal_required_bytes(*precision).is_ok_and(|it| u64::from(it) == size)
    };
    let precision = (1..=DECIMAL128_MAX_PRECISION.into()).rfind(fits)?;
    Some(PrimitiveType::Decimal { precision, scale: position % (precision + 1) })
}

fn widest(own: &PrimitiveType) -> PrimitiveType {
    match own {
        PrimitiveType::Int => PrimitiveType::Long,
        PrimitiveType::Float => PrimitiveType::Double,
        other => other.clone(),
    }
}

fn column_name(id: i32) -> String {
    format!("c{id}")
}

fn value_name(id: i32) -> String {
    format!("p{id}")
}

fn schema(columns: &BTreeMap<i32, PrimitiveType>) -> Value {
    let field =
        |(&id, own)| json!({ "id": id, "name": column_name(id), "required": false, "type": own });
    json!({ "type": "struct", "schema-id": 0, "fields": columns.iter().map(field).collect_vec() })
}

fn partition_field(id: i32, source: i32, transform: Transform) -> Value {
    json!({ "field-id": id, "name": value_name(id), "source-id": source, "transform": transform })
}

fn entry(header: &HashMap<String, Avro>, key: &str) -> Outcome<Value> {
    match header.get(key) {
        Some(Avro::Bytes(text)) => Ok(serde_json::from_slice(text)?),
        _ => Err(format!("it has no {key}").into()),
    }
}

fn field_of<'a>(record: &'a mut Value, name: &str) -> Option<&'a mut Value> {
    record.get_mut("fields")?.as_array_mut()?.iter_mut().find(|field| field["name"] == name)
}

fn type_of<'a>(record: &'a mut Value, name: &str) -> Option<&'a mut Value> {
    field_of(record, name)?.get_mut("type")
}

/// Gives them names in the Avro schema of a manifest by which the crate does not know them.
fn drop_bounds(avro: &mut Value) {
    for name in ["lower_bounds", "upper_bounds", "null_value_counts"] {
        if let Some(field) = type_of(avro, "data_file").and_then(|file| field_of(file, name)) {
            field["name"] = format!("false_{name}").into();
        }
    }
}

/// Renames the partition values in the Avro schema of a manifest, and strips them to their physical
/// types. Returns those.
fn restate_values(avro: &mut Value) -> Option<Vec<Value>> {
    let values = type_of(type_of(avro, "data_file")?, "partition")?.get_mut("fields")?;
    let (mut types, mut by_name) = (Vec::new(), HashMap::new());
    for (id, value) in (FIRST_SPARE_ID..).zip(values.as_array_mut()?) {
        *value.get_mut("name")? = value_name(id).into();
        let choices = match value.get_mut("type")? {
            Value::Array(choices) => choices.as_mut_slice(),
            only => std::slice::from_mut(only),
        };
        for choice in choices.iter_mut() {
            // A type that has been defined is referred to by its name.
            let name = choice["name"].as_str().or(choice.as_str()).unwrap_or_default().to_owned();
            if let Some(size) = choice["size"].as_u64().or(by_name.get(&name).copied()) {
                by_name.insert(name, size);
                *choice = json!({ "type": "fixed", "name": value_name(id), "size": size });
            } else if let Some(physical) = choice.get("type") {
                *choice = physical.clone();
            }
        }
        types.push(choices.iter().find(|it| **it != "null").cloned().unwrap_or_default());
    }
    Some(types)
}
