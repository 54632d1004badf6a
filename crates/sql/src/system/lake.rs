//! `system.catalogs` and `system.loaded_files`. They name places on the servers, so only administrators see their rows.

use arrow::array::RecordBatch;
use pivotwell_catalog::{AttachedCatalog, Catalog};
use pivotwell_protocol::{Identity, Result};

use super::rows::Columns;

pub fn catalogs(catalog: &Catalog, reader: &Identity) -> Result<RecordBatch> {
    let directory = catalog.directory()?;
    catalog_rows(&Vec::from_iter(directory.attached_catalogs().filter(|_| reader.admin)))
}

pub fn catalog_rows(rows: &[&AttachedCatalog]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("name", |it| Some(&it.name))
        .text("location", |it| Some(&it.location))
        .text("warehouse", |it| it.warehouse.as_ref())
        .text("prefix", |it| Some(&it.prefix))
        .real("refresh_seconds", |it| it.refresh_interval.as_secs_f64())
        .finish()
}

pub fn loaded_files(catalog: &Catalog, reader: &Identity) -> Result<RecordBatch> {
    let mut rows = Vec::new();
    for table in catalog.tables().iter().filter(|it| reader.admin && it.definition.is_stored()) {
        let files = catalog.loaded_files(table.id)?.into_iter();
        rows.extend(files.map(|(file, version)| [table.definition.name.clone(), file, version]));
    }
    loaded_file_rows(&rows)
}

pub fn loaded_file_rows(rows: &[[String; 3]]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("table_name", |it| Some(&it[0]))
        .text("file", |it| Some(&it[1]))
        .text("version", |it| Some(&it[2]))
        .finish()
}
