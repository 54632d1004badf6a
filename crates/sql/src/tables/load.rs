//! `COPY table FROM`: an insertion, whose rows come from an external table that has no name.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::ObjectName;
use pivotwell_catalog::{Table, TableDefinition};
use pivotwell_dialect::{Json, UUID, to_error};
use pivotwell_formats::scan::Rules;
use pivotwell_protocol::{Error, Format, Result, SqlState};

use super::csv::has_text;
use super::ddl::parse_name;
use super::remote::RemoteTables;
use super::schema::IN_A_ZONE;
use super::{Insertion, PinnedTable, Tables, create};

/// The id of the table of a load's files.
pub(super) const NAMELESS: i64 = 0;

impl RemoteTables {
    /// The insertion, and the plan of its rows as written. The files' columns are `columns`, or all
    /// of the table's: by name in Parquet, and in CSV by position unless the files' headers differ.
    pub fn load(
        &self,
        table: &ObjectName,
        columns: &[String],
        force_null: &[String],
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
        let schema = match format {
            Format::Csv(_) => with_rules(&schema, &insertion, force_null)?,
            _ => schema,
        };
        let (name, location) = (format!("the files for {name}"), location.into());
        let files =
            self.pin_files(TableDefinition { name, location, schema, declared: true, format })?;
        let plan = LogicalPlanBuilder::scan("files", provider_as_source(files), None)
            .and_then(|it| it.build());
        Ok((insertion, self.state_for(&[])?, plan.map_err(to_error)?))
    }
}

impl Tables {
    /// A table that is in no catalog.
    pub(super) async fn pin_files(&self, mut definition: TableDefinition) -> Result<PinnedTable> {
        let lister = self.lister_with(Arc::default());
        definition.location = lister.places.locate(&definition.location)?.to_string();
        let statistics =
            create::define(&mut definition, create::Stated::default(), &lister).await?;
        let files = Arc::new(Table { id: NAMELESS, definition, statistics, analyzed_at: None });
        Ok(PinnedTable::in_folder(files, lister))
    }
}

/// Marks the columns that `FORCE_NULL` `names`. The reader is also told of the table's limits, since
/// only it knows the line that breaks one.
fn with_rules(schema: &Schema, into: &Insertion, names: &[String]) -> Result<Arc<Schema>> {
    if let Some(name) = names.iter().find(|name| schema.fields().find(name).is_none()) {
        let message = format!("FORCE_NULL column \"{name}\" not referenced by COPY");
        return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    let fields = schema.fields().iter().map(|field| {
        let at = into.table.definition.schema.index_of(field.name()).ok();
        let length = at.and_then(|at| *into.layout.constraints.lengths.get(at)?);
        let rules = Rules {
            forces_null: names.contains(field.name()),
            is_required: at.is_some_and(|at| into.layout.rules[at].required),
            length: length.filter(|_| field.data_type().is_string()),
            ..Rules::default()
        };
        rules.on(field)
    });
    Ok(Arc::new(Schema::new(fields.collect::<Vec<_>>())))
}

/// What only a cast can check or read is left as the text that the files have.
fn as_written(schema: &Schema, is_csv: bool, is_in_utc: bool) -> Arc<Schema> {
    // The reader moves a time with an offset to UTC, which is right only for an instant.
    let needs_cast = |own: &DataType| match own {
        DataType::Timestamp(_, Some(_)) => !is_in_utc,
        other => other.is_temporal(),
    };
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        own if is_csv && has_text(own) && (own.is_nested() || *own == UUID || needs_cast(own)) => {
            Arc::new(Rules { stays_text: true, ..Rules::default() }.on(field))
        }
        own if Json::of(own).is_some() || is_csv && own.is_nested() => {
            Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8View))
        }
        _ if !is_csv && !is_in_utc => {
            let mut field = field.as_ref().clone();
            field.metadata_mut().insert(IN_A_ZONE.into(), String::new());
            Arc::new(field)
        }
        _ => field.clone(),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
