//! `COPY table FROM`: an insertion, whose rows come from an external table that has no name.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::ObjectName;
use pivotwell_catalog::{Table, TableDefinition};
use pivotwell_dialect::{Json, UUID, to_error};
use pivotwell_protocol::{Format, Result};

use super::ddl::parse_name;
use super::{Insertion, PinnedTable, Tables, create};

impl Tables {
    /// The insertion, and the plan of its rows as written. The files' columns are `columns`, or all
    /// of the table's: by name in Parquet, and in CSV by position unless the files' headers differ.
    pub async fn load(
        &self,
        table: &ObjectName,
        columns: &[String],
        location: &str,
        format: Format,
        is_in_utc: bool,
    ) -> Result<(Insertion, SessionState, LogicalPlan)> {
        let insertion = Insertion::new(self.stored_table(&parse_name(table)?)?, columns)?;
        let TableDefinition { name, schema, .. } = &insertion.table.definition;
        let schema = match columns {
            [] => Arc::clone(schema),
            _ => {
                let fields = columns.iter().filter_map(|name| schema.field_with_name(name).ok());
                Arc::new(Schema::new(fields.cloned().collect::<Vec<_>>()))
            }
        };
        let schema = as_written(&schema, matches!(format, Format::Csv(_)), is_in_utc);
        let lister = self.lister_with(Arc::default());
        let location = lister.places.locate(location)?.to_string();
        let name = format!("the files for {name}");
        let mut definition = TableDefinition { name, location, schema, declared: true, format };
        let statistics = create::define(&mut definition, &[], &lister).await?;
        let files = Arc::new(Table { id: 0, definition, statistics, analyzed_at: None });
        let files = provider_as_source(Arc::new(PinnedTable::in_folder(files, lister)));
        let plan = LogicalPlanBuilder::scan("files", files, None).and_then(|it| it.build());
        Ok((insertion, SessionState::clone(&self.0.base), plan.map_err(to_error)?))
    }
}

/// What only a cast can check or read is left as the text that the files have.
fn as_written(schema: &Schema, is_csv: bool, is_in_utc: bool) -> Arc<Schema> {
    // The reader moves a time with an offset to UTC, which is right only for an instant.
    let needs_cast = |own: &DataType| match own {
        DataType::Timestamp(_, Some(_)) => !is_in_utc,
        other => other.is_temporal(),
    };
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        own if Json::of(own).is_some()
            || is_csv && (own.is_nested() || *own == UUID || needs_cast(own)) =>
        {
            Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8View))
        }
        _ => field.clone(),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
