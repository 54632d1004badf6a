//! What the tables of `pg_catalog` have beyond their Arrow schemas: vectors, and the column `tableoid`.

use datafusion::common::{Column, Result};
use datafusion::logical_expr::{LogicalPlan, TableScan, lit};

use super::from::Relation;
use super::scope::Entry;
use crate::algebra::{extend, named, project};
use crate::catalog_joins::is_catalog_table;
use crate::functions::FromZero;

/// The columns of `pg_index` that are [vectors](super::vectors).
pub const VECTORS: [&str; 4] = ["indkey", "indoption", "indclass", "indcollation"];

/// The key of a table's oid in its schema's metadata, and the name in plans of the column that shows it.
pub const TABLE_OID: &str = "__tableoid";

pub(super) fn with_vectors_marked(table: LogicalPlan) -> Result<LogicalPlan> {
    let has_vectors = || table.schema().has_column_with_unqualified_name(VECTORS[0]);
    if !is_catalog_table(&table) || !has_vectors() {
        return Ok(table);
    }
    let value = |column: Column| match VECTORS.contains(&column.name()) {
        true => named(FromZero::Vector.mark(column.clone().into()), &column),
        false => column.into(),
    };
    let values = table.schema().columns().into_iter().map(value).collect();
    project(table, values)
}

/// If the `scan` that `table` reads states its oid, lets `tableoid` be named. No `*` shows it.
pub(super) fn with_table_oid(mut table: Relation, scan: &TableScan) -> Result<Relation> {
    let oid = scan.source.schema().metadata().get(TABLE_OID).and_then(|it| it.parse::<i32>().ok());
    let oid = oid.filter(|_| scan.table_name.schema() == Some("pg_catalog"));
    let (Some(oid), [(_, columns)]) = (oid, &mut table.scope.tables[..]) else { return Ok(table) };
    let column = Column::new(columns.first().and_then(|it| it.column.relation.clone()), TABLE_OID);
    table.plan = extend(table.plan, vec![named(lit(oid), &column)])?;
    let field = table.plan.schema().field(columns.len()).clone();
    let entry = Entry { name: "tableoid".into(), column, field };
    columns.push(entry.clone());
    table.scope.functions.push(entry);
    table.scope.read(&table.plan);
    Ok(table)
}
