//! The tables of `pg_catalog`. Their columns, and the rows of the constant ones, are those of
//! `datafusion-pg-catalog`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{cast, concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, Int32Type, Schema, SchemaRef};
use datafusion::catalog::{CatalogProviderList, MemoryCatalogProviderList};
use datafusion::common::ScalarValue;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{
    PG_CATALOG_TABLES, PgCatalogSchemaProvider, PgCatalogStaticTables, PgCatalogTable,
};
use pgwire::api::Type;
use pivotwell_dialect::{
    BaseType, CATALOG, Modifier, SqlType, VECTORS, is_internal, is_number, macro_names,
    session_state,
};
use pivotwell_protocol::{Error, Result};

use super::columns::{Columns, numbers, texts};
use super::names::{CONSTANT, LIVE, is_table};
use super::snapshot::{CATALOG_OID, OWNER, Relation, Snapshot};
use super::{activity, functions, keys, rights};
use crate::pg_types::{described, numeric_modifier, type_size};

const HEAP: i64 = 2;
const BTREE: i64 = 403;
const UTF8: i64 = 6;
const ANY_TYPE: i64 = 2276;
/// Two rows of `pg_language`.
const INTERNAL: i64 = 12;
const SQL: i64 = 14;
/// The columns of `pg_type` that hold a function. Here they have its name, and `-` for the oid 0.
pub const TYPE_FUNCTIONS: [&str; 4] = ["typinput", "typoutput", "typreceive", "typsend"];

/// Each table, with its rows if they are constant and otherwise with none.
static TEMPLATES: LazyLock<Result<BTreeMap<&str, RecordBatch>>> =
    LazyLock::new(|| templates().map_err(Error::internal));

pub fn layouts() -> Result<Vec<(&'static str, SchemaRef)>> {
    let all = TEMPLATES.as_ref().map_err(Error::clone)?;
    Ok(all.iter().map(|(name, rows)| (*name, rows.schema())).collect())
}

fn template(name: &str) -> Result<&'static RecordBatch> {
    let found = TEMPLATES.as_ref().map_err(Error::clone)?.get(name);
    found.ok_or_else(|| Error::internal(format!("{name} has no layout")))
}

/// Each type's oid, its name, and the oid of its elements if it is an array.
pub fn types() -> Result<impl Iterator<Item = (i32, &'static str, Option<i32>)>> {
    let types = template("pg_type")?;
    let (oids, names) =
        (types["oid"].as_primitive::<Int32Type>(), types["typname"].as_string::<i32>());
    let elements = types["typelem"].as_primitive::<Int32Type>();
    Ok((0..types.num_rows()).map(move |row| {
        let name = names.value(row);
        (oids.value(row), name, name.starts_with('_').then(|| elements.value(row)))
    }))
}

fn templates() -> datafusion::common::Result<BTreeMap<&'static str, RecordBatch>> {
    let stock = Arc::new(PgCatalogStaticTables::try_new()?);
    let nothing: Arc<dyn CatalogProviderList> = Arc::new(MemoryCatalogProviderList::new());
    let provider = PgCatalogSchemaProvider::try_new(nothing, stock.clone(), EmptyContextProvider)?;
    let texts = |names: &[&str]| {
        let fields = names.iter().map(|name| Field::new(*name, DataType::Utf8, false));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    };
    let names = [PG_CATALOG_TABLES, &CONSTANT, &LIVE].into_iter().flatten();
    let mut all = BTreeMap::new();
    for &name in names.filter(|name| is_table(name)) {
        let table = match name {
            "pg_get_keywords" => Some(PgCatalogTable::Static(stock.pg_get_keywords.clone())),
            "pg_stat_activity" => {
                all.insert(name, RecordBatch::new_empty(activity::layout()));
                continue;
            }
            _ => provider.build_table_by_name(name)?,
        };
        let rows = match table {
            Some(PgCatalogTable::Static(table)) if CONSTANT.contains(&name) => {
                let rows = concat_batches(&table.schema(), table.data())?;
                if name == "pg_type" { plain_types(&rows)? } else { rows }
            }
            Some(table) => RecordBatch::new_empty(table.schema()),
            None => RecordBatch::new_empty(texts(&["name", "statement"])),
        };
        all.insert(name, with_lists(name, &rows)?);
    }
    Ok(all)
}

/// Without the row types and domains of a real catalog.
fn plain_types(rows: &RecordBatch) -> datafusion::common::Result<RecordBatch> {
    let texts = |column: &str| rows[column].as_string::<i32>().iter().flatten();
    let named = || texts("typname").zip(texts("typtype"));
    let scalars = named().filter(|(name, kind)| !name.starts_with('_') && "bp".contains(kind));
    let scalars: BTreeSet<&str> = scalars.map(|(name, _)| name).collect();
    let kept = named().map(|(name, _)| Some(scalars.contains(name.trim_start_matches('_'))));
    Ok(filter_record_batch(rows, &kept.collect::<BooleanArray>())?)
}

/// The stock layouts have text for arrays, or lack them. Those of options are NULL here.
fn with_lists(table: &str, rows: &RecordBatch) -> datafusion::common::Result<RecordBatch> {
    let lists = new_null_array(&DataType::new_list(DataType::Utf8, true), rows.num_rows());
    let numbers = new_null_array(&DataType::new_list(DataType::Int16, true), rows.num_rows());
    let columns = rows.schema_ref().fields().iter().zip(rows.columns()).map(|(field, values)| {
        match field.name().as_str() {
            name if ["acl", "options", "config"].iter().any(|end| name.ends_with(end)) => {
                (name, lists.clone(), true)
            }
            name if VECTORS.contains(&name) || ["conkey", "confkey"].contains(&name) => {
                (name, numbers.clone(), true)
            }
            name => (name, values.clone(), field.is_nullable()),
        }
    });
    let lacking = ["relacl", "reloptions"].into_iter().filter(|_| table == "pg_class");
    let lacking = lacking.map(|name| (name, lists.clone(), true));
    Ok(RecordBatch::try_from_iter_with_nullable(columns.chain(lacking))?)
}

pub fn read(name: &str, snapshot: &Snapshot) -> Result<RecordBatch> {
    let viewer = &snapshot.viewer;
    let columns = match name {
        "pg_attrdef" => keys::defaults(snapshot),
        "pg_attribute" => attributes(snapshot),
        "pg_class" => classes(snapshot),
        "pg_constraint" => keys::constraints(snapshot),
        "pg_index" => keys::indexes(snapshot),
        "pg_cursors" => vec![("name", texts(&viewer.cursors))],
        "pg_database" => database(),
        "pg_namespace" => rights::namespaces(snapshot),
        "pg_auth_members" => rights::members(snapshot),
        "pg_description" => rights::descriptions(snapshot),
        "pg_rewrite" => rights::view_rules(snapshot),
        "pg_depend" => rights::dependencies(snapshot),
        "pg_prepared_statements" => {
            let own =
                snapshot.host.prepared()?.into_iter().filter(|_| snapshot.viewer.login.is_none());
            let (names, statements): (Vec<_>, Vec<_>) = own.unzip();
            vec![("name", texts(names)), ("statement", texts(statements))]
        }
        "pg_proc" => procedures(),
        "pg_roles" => rights::roles(snapshot),
        "pg_stat_activity" => activity::columns(snapshot)?,
        "pg_settings" => settings(snapshot),
        _ => return template(name).cloned(),
    };
    fill(template(name)?.schema(), columns).map_err(Error::internal)
}

/// The first of the columns `given` has every row, and another may have one value for all. Those
/// that are not given are NULL, or else zero, false or empty.
fn fill(layout: SchemaRef, given: Columns) -> datafusion::common::Result<RecordBatch> {
    let rows = given.first().map_or(0, |(_, values)| values.len());
    let columns = layout.fields().iter().map(|field| {
        let to = field.data_type();
        match given.iter().find(|(name, _)| name == field.name()) {
            Some((_, values)) if values.len() == rows => Ok(cast(values, to)?),
            Some((_, one)) => {
                ScalarValue::try_from_array(&cast(one, to)?, 0)?.to_array_of_size(rows)
            }
            None if field.is_nullable() && *to != DataType::Boolean => Ok(new_null_array(to, rows)),
            None => ScalarValue::new_default(to)?.to_array_of_size(rows),
        }
    });
    Ok(RecordBatch::try_new(
        layout.clone(),
        columns.collect::<Result<_, datafusion::common::DataFusionError>>()?,
    )?)
}

fn database() -> Columns {
    vec![
        ("oid", numbers([1])),
        ("datname", texts([CATALOG])),
        ("datdba", numbers([OWNER])),
        ("encoding", numbers([UTF8])),
        ("datlocprovider", texts(["c"])),
        ("datcollate", texts(["C"])),
        ("datctype", texts(["C"])),
        ("datallowconn", numbers([true])),
        ("datconnlimit", numbers([-1])),
        ("dattablespace", numbers([1663])),
    ]
}

fn classes(snapshot: &Snapshot) -> Columns {
    let all = || snapshot.relations.values();
    let row_security =
        || all().map(|it| Some(&snapshot.entry(it).filter(|_| it.key.is_none())?.row_security));
    let kind_and_method = |relation: &Relation| match relation {
        Relation { key: Some(_), .. } => ("i", BTREE),
        Relation { is_view: true, .. } => ("v", 0),
        _ if snapshot.query_of(relation).is_some() => ("m", HEAP),
        _ => ("r", HEAP),
    };
    vec![
        ("oid", numbers(snapshot.relations.keys().copied())),
        ("relname", texts(all().map(|it| &it.name))),
        ("relnamespace", numbers(all().map(|it| it.namespace.0))),
        ("relowner", numbers(all().map(|it| it.owner))),
        ("relkind", texts(all().map(|it| kind_and_method(it).0))),
        ("relam", numbers(all().map(|it| kind_and_method(it).1))),
        ("relchecks", numbers(all().map(|it| it.layout.checks.len() as i64))),
        ("relhasindex", numbers(all().map(|it| it.has_keys))),
        ("reltuples", numbers(all().map(|it| it.rows as i64))),
        ("relnatts", numbers(all().map(|it| it.schema.fields().len() as i64))),
        (
            "relpersistence",
            texts(all().map(|it| {
                if pivotwell_catalog::is_temporary(&it.namespace.1) { "t" } else { "p" }
            })),
        ),
        ("relacl", rights::of_relations(snapshot)),
        ("relrowsecurity", numbers(row_security().map(|it| it.is_some_and(|it| it.is_enabled)))),
        (
            "relforcerowsecurity",
            numbers(row_security().map(|it| it.is_some_and(|it| it.is_forced))),
        ),
        ("relispopulated", numbers([true])),
        ("relreplident", texts(["d"])),
    ]
}

/// A column's type and its modifier as they were declared. A client gets the values of some as `text`.
pub fn declared(field: &Field) -> (Type, i32) {
    let (sent, own) = (described(field), SqlType::of(field));
    let length = |more: i32| own.length().map_or(-1, |it| (it as i32).saturating_add(more));
    match (own.base, own.modifier) {
        (BaseType::Varchar, _) if sent.0 == Type::TEXT => (Type::VARCHAR, length(4)),
        (BaseType::Varchar, _) => (Type::VARCHAR_ARRAY, length(4)),
        (BaseType::Time | BaseType::Timestamp | BaseType::Timestamptz, _) => (sent.0, length(0)),
        (_, Modifier::Digits { precision, scale })
            if is_number(field.data_type()) && SqlType::marked_on(field).is_some() =>
        {
            (sent.0, numeric_modifier(precision, scale))
        }
        _ => sent,
    }
}

fn attributes(snapshot: &Snapshot) -> Columns {
    let all = || {
        let relations = snapshot.relations.iter();
        relations.flat_map(|(oid, it)| it.schema.fields().iter().zip(1..).map(|it| (*oid, it)))
    };
    let types = || all().map(|(_, (field, _))| declared(field).0);
    let modifiers = all().map(|(_, (field, _))| declared(field).1);
    let rules = || {
        all().map(|(oid, (_, number))| {
            snapshot.relations[&oid].layout.rules.get(number as usize - 1)
        })
    };
    vec![
        ("attrelid", numbers(all().map(|(oid, _)| oid))),
        ("attname", texts(all().map(|(_, (field, _))| field.name()))),
        ("attnum", numbers(all().map(|(_, (_, number)): (_, (_, i64))| number))),
        ("atttypid", numbers(types().map(|it| it.oid()))),
        ("atttypmod", numbers(modifiers)),
        ("attlen", numbers(types().map(|it| type_size(&it)))),
        ("attndims", numbers(types().map(|it| it.name().starts_with('_')))),
        ("attnotnull", numbers(rules().map(|rule| rule.is_some_and(|it| it.required)))),
        ("atthasdef", numbers(rules().map(|rule| rule.is_some_and(|it| it.default.is_some())))),
        ("attstorage", texts(["p"])),
        ("attislocal", numbers([true])),
        ("attidentity", texts([""])),
        ("attgenerated", texts([""])),
        ("attcompression", texts([""])),
    ]
}

fn settings(snapshot: &Snapshot) -> Columns {
    let (names, values): (Vec<_>, Vec<_>) = snapshot.viewer.variables.all().unzip();
    vec![
        ("name", texts(names)),
        ("setting", texts(&values)),
        ("reset_val", texts(&values)),
        ("vartype", texts(["string"])),
        ("context", texts(["user"])),
    ]
}

/// A function that queries can call, or that `pg_type` names. Its oid is its position among all, from 1.
pub struct Procedure {
    pub name: String,
    /// [`INTERNAL`] if it cannot be called. Npgsql tells an array by the name of such a function.
    language: i64,
    /// As `prokind` has it.
    kind: &'static str,
    pub arguments: String,
    pub description: Option<String>,
}

pub static PROCEDURES: LazyLock<Vec<Procedure>> = LazyLock::new(|| {
    let state = session_state();
    let scalars =
        state.scalar_functions().iter().map(|(name, it)| (&**name, "f", it.documentation()));
    let totals =
        state.aggregate_functions().iter().map(|(name, it)| (&**name, "a", it.documentation()));
    let windows =
        state.window_functions().iter().map(|(name, it)| (&**name, "w", it.documentation()));
    let others = macro_names().chain(functions::names()).map(|name| (name, "f", None));
    let all = others.chain(scalars).chain(windows).chain(totals);
    let by_name: BTreeMap<_, _> = all.map(|(name, kind, about)| (name, (kind, about))).collect();
    let public = by_name.into_iter().filter(|(name, _)| !is_internal(name));
    let described = public.map(|(name, (kind, about))| {
        let inside = about.and_then(|it| it.syntax_example.split_once('(')?.1.rsplit_once(')'));
        Procedure {
            name: name.into(),
            kind,
            language: SQL,
            arguments: inside.map_or("…", |(arguments, _)| arguments).into(),
            description: about.map(|about| about.description.clone()),
        }
    });
    let of_types =
        TYPE_FUNCTIONS.iter().filter_map(|it| template("pg_type").ok()?.column_by_name(it));
    let of_types = of_types.flat_map(|it| it.as_string::<i32>().iter().flatten());
    let of_types = BTreeSet::from_iter(of_types.filter(|it| *it != "-")).into_iter();
    let of_types = of_types.map(|name| Procedure {
        name: name.into(),
        kind: "f",
        language: INTERNAL,
        arguments: "internal".into(),
        description: None,
    });
    described.chain(of_types).collect()
});

pub fn procedure_oid(name: &str) -> Option<i32> {
    PROCEDURES.iter().zip(1..).find(|(it, _)| it.name == name).map(|(_, oid)| oid)
}

fn procedures() -> Columns {
    vec![
        ("oid", numbers(1..=PROCEDURES.len() as i64)),
        ("proname", texts(PROCEDURES.iter().map(|it| &it.name))),
        ("prokind", texts(PROCEDURES.iter().map(|it| it.kind))),
        ("prolang", numbers(PROCEDURES.iter().map(|it| it.language))),
        ("pronamespace", numbers([CATALOG_OID])),
        ("proowner", numbers([OWNER])),
        ("prorettype", numbers([ANY_TYPE])),
    ]
}
