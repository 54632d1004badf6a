//! The keys, checks and defaults of stored tables, as `pg_index`, `pg_constraint` and `pg_attrdef` show them.
//!
//! Tools find a key through its index, so each key is shown with one, although none is stored. A
//! constraint has the oid and the name of its index.

use std::sync::Arc;

use arrow::array::{ArrayRef, ListArray};
use arrow::datatypes::Int16Type;
use itertools::Itertools;
use pivotwell_dialect::quote_name;
use pivotwell_sql::tables::checked_columns;

use super::columns::{Columns, numbers, texts};
use super::snapshot::{Key, KeyKind, Relation, Snapshot};

fn quoted_columns(index: &Relation) -> Vec<String> {
    index.schema.fields().iter().map(|field| quote_name(field.name())).collect()
}

/// For `pg_get_constraintdef`.
pub fn constraint_definition(index: &Relation) -> Option<String> {
    let kind = if index.key.as_ref()?.kind == KeyKind::Primary { "PRIMARY KEY" } else { "UNIQUE" };
    Some(format!("{kind} ({})", quoted_columns(index).join(", ")))
}

/// For `pg_get_indexdef`. A `column` from 1 asks only for the name of that column.
pub fn index_definition(snapshot: &Snapshot, index: &Relation, column: usize) -> Option<String> {
    let (table, columns) = (&snapshot.relations[&index.key.as_ref()?.table], quoted_columns(index));
    if let Some(at) = column.checked_sub(1) {
        return Some(columns.get(at).cloned().unwrap_or_default());
    }
    Some(format!(
        "CREATE {}INDEX {} ON {}.{} USING btree ({})",
        if index.key.as_ref()?.kind == KeyKind::Index { "" } else { "UNIQUE " },
        quote_name(&index.name),
        quote_name(&table.namespace.1),
        quote_name(&table.name),
        columns.join(", ")
    ))
}

/// For `pg_index_column_has_property`: what PostgreSQL says of a `column`, from 1, of a key's B-tree.
pub fn column_has_property(index: &Relation, column: i64, property: &str) -> Option<bool> {
    index.key.as_ref()?.columns.get(usize::try_from(column).ok()?.checked_sub(1)?)?;
    match &*property.to_lowercase() {
        "asc" | "nulls_last" | "orderable" | "returnable" | "search_array" | "search_nulls" => {
            Some(true)
        }
        "desc" | "nulls_first" | "distance_orderable" => Some(false),
        _ => None,
    }
}

fn all_keys(snapshot: &Snapshot) -> impl Iterator<Item = (i32, &Relation, &Key)> {
    snapshot.relations.iter().filter_map(|(oid, index)| Some((*oid, index, index.key.as_ref()?)))
}

/// For each key, a list with the `item` of each of its columns' positions.
fn lists<'a>(
    keys: impl Iterator<Item = (i32, &'a Relation, &'a Key)>,
    item: fn(usize) -> usize,
) -> ArrayRef {
    let items = |key: &Key| key.columns.iter().map(|&at| Some(item(at) as i16)).collect_vec();
    let lists = keys.map(|(.., key)| Some(items(key)));
    Arc::new(ListArray::from_iter_primitive::<Int16Type, _, _>(lists))
}

pub fn indexes(snapshot: &Snapshot) -> Columns {
    let all = || all_keys(snapshot);
    let widths = numbers(all().map(|(.., key)| key.columns.len() as i64));
    vec![
        ("indexrelid", numbers(all().map(|(oid, ..)| oid))),
        ("indrelid", numbers(all().map(|(.., key)| key.table))),
        ("indnatts", widths.clone()),
        ("indnkeyatts", widths),
        ("indisprimary", numbers(all().map(|(.., key)| key.kind == KeyKind::Primary))),
        ("indkey", lists(all(), |at| at + 1)),
        ("indoption", lists(all(), |_| 0)),
        ("indclass", lists(all(), |_| 0)),
        ("indcollation", lists(all(), |_| 0)),
        ("indisunique", numbers(all().map(|(.., key)| key.kind != KeyKind::Index))),
        ("indimmediate", numbers([true])),
        ("indisvalid", numbers([true])),
        ("indisready", numbers([true])),
        ("indislive", numbers([true])),
    ]
}

pub fn constraints(snapshot: &Snapshot) -> Columns {
    let keys = all_keys(snapshot).filter_map(|(oid, index, key)| {
        let kind = match key.kind {
            KeyKind::Primary => "p",
            KeyKind::Unique => "u",
            KeyKind::UniqueIndex | KeyKind::Index => return None,
        };
        Some((oid, oid, &index.name, kind, key.clone()))
    });
    let checks = snapshot.checks.iter().map(|(oid, (table, check))| {
        let schema = &snapshot.relations[table].schema;
        let columns =
            checked_columns(check).iter().filter_map(|it| schema.index_of(it).ok()).collect();
        (*oid, 0, &check.name, "c", Key { table: *table, columns, kind: KeyKind::Index })
    });
    let (oids, indexes, names, kinds, keys): (Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
        keys.chain(checks).multiunzip();
    let tables = || keys.iter().map(|key| (0, &snapshot.relations[&key.table], key));
    vec![
        ("oid", numbers(oids)),
        ("conindid", numbers(indexes)),
        ("conname", texts(names)),
        ("connamespace", numbers(tables().map(|(_, table, _)| table.namespace.0))),
        ("connoinherit", numbers(kinds.iter().map(|it| *it != "c"))),
        ("contype", texts(kinds)),
        ("conrelid", numbers(keys.iter().map(|key| key.table))),
        ("conkey", lists(tables(), |at| at + 1)),
        ("convalidated", numbers([true])),
        ("conislocal", numbers([true])),
        ("contypid", numbers([0])),
        ("conparentid", numbers([0])),
        ("confrelid", numbers([0])),
    ]
}

/// `adbin` is the default as it was written, which `pg_get_expr` returns.
pub fn defaults(snapshot: &Snapshot) -> Columns {
    let all = || {
        snapshot.relations.iter().flat_map(|(oid, table)| {
            let rules = table.layout.rules.iter().zip(1_i64..);
            rules.filter_map(|(rule, number)| Some((*oid, number, rule.default.as_ref()?)))
        })
    };
    vec![
        ("oid", numbers(1..=all().count() as i64)),
        ("adrelid", numbers(all().map(|(table, ..)| table))),
        ("adnum", numbers(all().map(|(_, number, _)| number))),
        ("adbin", texts(all().map(|(.., written)| written))),
    ]
}
