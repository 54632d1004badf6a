//! Gives a table the columns, and the fields inside columns, that new files have added, unless
//! its columns were declared.
//!
//! A footer is remembered only once the table has all of its columns, so none is ever overlooked.
//! No value changes its type this way, and nothing goes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::datatypes::SchemaRef;
use pivotwell_catalog::{Catalog, Table, TableDefinition};
use pivotwell_executor::program::{self, SentTable};
use pivotwell_protocol::{Csv, Error, Format, Result, SqlState};

use super::footer::Footer;
use super::listing::Columns;
use super::{Tables, schema};
use crate::statistics;

pub struct Growth {
    catalog: Catalog,
    times: Arc<AtomicU64>,
}

impl Growth {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, times: Arc::default() }
    }

    /// For a transaction, whose handle on the catalog this is.
    pub fn within(&self, catalog: Catalog) -> Self {
        Self { catalog, times: self.times.clone() }
    }

    /// Checks the `footers` of new files, and takes up their columns for later plans.
    pub async fn admit(&self, table: &Arc<Table>, footers: &[Arc<Footer>]) -> Result<()> {
        let grown = |before: &TableDefinition| {
            let schema = schema::grown(before, footers)?;
            let grown = schema.clone().map(|schema| TableDefinition { schema, ..before.clone() });
            let table = grown.as_ref().unwrap_or(before);
            footers.iter().try_for_each(|footer| schema::check_fit(before, table, footer))?;
            Ok(schema)
        };
        self.take_up(table, grown).await
    }

    /// `grown` gives the new columns of the table as it is by then, unless they are the same.
    pub async fn take_up(
        &self,
        table: &Arc<Table>,
        grown: impl Fn(&TableDefinition) -> Result<Option<SchemaRef>>,
    ) -> Result<()> {
        let mut table = table.clone();
        loop {
            let Some(schema) = grown(&table.definition)? else { return Ok(()) };
            check_depth(&TableDefinition { schema: schema.clone(), ..table.definition.clone() })?;
            let (catalog, known) = (self.catalog.clone(), table.clone());
            let revise = move || {
                let revised =
                    catalog.revise_columns(&known, move |now| with_columns(now, schema.clone()));
                catalog.refresh().and(revised)
            };
            let revised = tokio::task::spawn_blocking(revise).await.map_err(Error::internal)?;
            self.times.fetch_add(1, Relaxed);
            match self.catalog.table(&table.definition.name).filter(|it| it.id == table.id) {
                // Another statement may have been first, with other columns or other types.
                Some(latest) if latest.definition != table.definition => table = latest,
                Some(_) => return revised,
                None => return Ok(()),
            }
        }
    }
}

/// Fails unless the workers could decode the table's columns. They take fewer levels than the catalog does.
pub fn check_depth(TableDefinition { name, schema, .. }: &TableDefinition) -> Result<()> {
    let table = program::Table::Parquet { name: name.clone(), schema: schema.clone() };
    SentTable::of(&table).and_then(|it| it.decode()).map(drop).map_err(|_| {
        let message = format!("a column in the files of \"{name}\" is nested too deeply");
        Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("A column has at most 32 levels. Declare just the table's other columns.")
    })
}

pub fn with_columns(table: &Table, schema: SchemaRef) -> Table {
    let mut grown = Table { statistics: statistics::for_columns(table, &schema), ..table.clone() };
    if let Format::Csv(csv) = &mut grown.definition.format
        && csv.header
    {
        csv.names = schema.fields().iter().map(|column| column.name().clone()).collect();
    }
    grown.definition.schema = schema;
    grown
}

impl Tables {
    /// Rises whenever a table gains a column here. A plan from before may lack it.
    pub fn times_grown(&self) -> u64 {
        self.0.growth.times.load(Relaxed)
    }

    /// A table that cannot be read stays as it is. Whatever reads it next will say why.
    pub(super) async fn grow(&self, table: &Arc<Table>) {
        if can_grow(&table.definition) {
            drop(self.lister(table).select(table, &[&[]], Columns::All).await);
        }
    }
}

pub(super) fn can_grow(table: &TableDefinition) -> bool {
    matches!(table.format, Format::Parquet { .. } | Format::Csv(Csv { is_inferred: true, .. }))
        && !table.declared
        && !table.is_stored()
        && table.check_readable().is_ok()
}
