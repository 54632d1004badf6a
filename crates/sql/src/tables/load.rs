//! `COPY table FROM`: an insertion, whose rows come from an external table that has no name.

mod chosen;
mod uploaded;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema, TimeUnit};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, ident};
use pivotwell_calendar::Zone;
use pivotwell_catalog::{Statistics, Table, TableDefinition};
use pivotwell_dialect::{Json, is_plain_numeric, to_error};
use pivotwell_formats::csv::report_columns;
use pivotwell_formats::scan::Rules;
use pivotwell_planner::query::TableSnapshot;
use pivotwell_protocol::{BadRows, Bytes, Error, File, Format, Result, SqlState};
use pivotwell_runtime::numerics::plain_numeric;
use serde::{Deserialize, Serialize};

pub use self::chosen::{ChangedFiles, ChosenFiles};
pub use self::uploaded::UploadedColumns;
use super::csv::has_text;
use super::listing::Lister;
use super::remote::RemoteTables;
use super::schema::IN_A_ZONE;
use super::{Insertion, PinnedTable, Tables, create, csv};
use crate::statistics::from_footers;

/// The id of the table of a load's files.
pub(super) const NAMELESS: i64 = 0;

/// The columns that `FORCE_NULL` and `FORCE_NOT_NULL` name. `*` stands for all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ForcedColumns {
    pub null: Vec<String>,
    pub not_null: Vec<String>,
}

impl RemoteTables {
    /// The plan of the rows for an `insertion`, as written. The files' columns are those that it fills: by name
    /// in Parquet, and in CSV by position unless the files' headers differ. With no `location`, they are
    /// the files that the client has `uploaded`.
    ///
    /// If the format asks for a [report](BadRows::Report), the plan has the columns of that instead.
    pub fn load(
        &self,
        insertion: &Insertion,
        forced: &ForcedColumns,
        location: Option<&str>,
        uploaded: Option<&UploadedColumns>,
        mut format: Format,
        zone: &Zone,
    ) -> Result<(SessionState, LogicalPlan)> {
        let table = &insertion.table.definition;
        let (columns, positions) = match uploaded {
            Some(it) => (it.declared.0.clone(), it.positions(&insertion.layout)),
            None => (insertion.columns(), insertion.positions.iter().copied().map(Some).collect()),
        };
        let mut schema = as_written(&columns, matches!(format, Format::Csv(_)), zone.is_utc());
        if let Format::Csv(csv) = &mut format {
            (csv.time_zone, csv.day_first) = (zone.name().into(), zone.day_first);
            schema = with_rules(&schema, insertion, &positions, forced)?;
            if let Some(sent) = uploaded.and_then(|it| it.sent.as_ref()) {
                schema = as_sent(&schema, &sent.0);
            }
        }
        let (name, is_uploaded) = (format!("the files for {}", table.name), location.is_none());
        let location = location.unwrap_or_default().into();
        let files = TableDefinition { name, location, schema, declared: true, format };
        let kept = columns.fields().iter().zip(&positions).filter(|(_, at)| at.is_some());
        let wanted: Option<Vec<_>> = match is_report(&files) {
            true => Some(report_columns().map(|it| ident(it.name())).into()),
            false => positions.contains(&None).then(|| kept.map(|it| ident(it.0.name())).collect()),
        };
        let files = self.pin_files(files, is_uploaded)?;
        let plan = LogicalPlanBuilder::scan("files", provider_as_source(files), None)
            .and_then(|all| wanted.into_iter().try_fold(all, LogicalPlanBuilder::project)?.build());
        Ok((self.state_without_tables()?, plan.map_err(to_error)?))
    }
}

/// A table of the `files` that a client has sent.
pub(super) fn pin_uploaded(mut definition: TableDefinition, files: &[File]) -> Result<PinnedTable> {
    let rows = |file: &File| file.nominal_rows.unwrap_or_default();
    definition.schema = csv::readable(&definition.schema)?;
    let size: Bytes = files.iter().map(|it| it.size).sum();
    let widths = std::iter::repeat(Bytes(size.0 / definition.schema.fields().len().max(1) as u64));
    let statistics = from_footers(&definition.schema, files.iter().map(rows).sum(), widths);
    let listed: Vec<_> = files.iter().map(|it| csv::listed(rows(it), it.clone())).collect();
    Ok(PinnedTable::new(nameless(definition, statistics), TableSnapshot::of_listing(&listed)))
}

fn nameless(definition: TableDefinition, statistics: Statistics) -> Arc<Table> {
    let files = Table::new(NAMELESS, definition, statistics);
    if !is_report(&files.definition) {
        return Arc::new(files);
    }
    let schema = Schema::new([&files.definition.schema.fields()[..], &report_columns()].concat());
    let statistics = crate::statistics::for_columns(&files, &schema);
    let definition = TableDefinition { schema: schema.into(), ..files.definition };
    Arc::new(Table::new(NAMELESS, definition, statistics))
}

fn is_report(files: &TableDefinition) -> bool {
    matches!(&files.format, Format::Csv(csv) if csv.bad_rows == BadRows::Report)
}

impl Tables {
    /// A table that is in no catalog.
    pub(super) async fn pin_files(
        &self,
        mut definition: TableDefinition,
        chosen: Option<Arc<ChosenFiles>>,
    ) -> Result<PinnedTable> {
        let stated =
            create::Stated::for_load(chosen.as_ref().is_some_and(|it| it.loaded_before.is_some()));
        let lister = Lister { chosen, ..self.lister_with(Arc::default()) };
        definition.location = lister.places.locate(&definition.location)?.to_string();
        let statistics = create::define(&mut definition, stated, &lister).await?;
        Ok(PinnedTable::in_folder(nameless(definition, statistics), lister))
    }
}

/// Gives the columns of CSV their rules. The insertion checks `NOT NULL` and lengths too, but only the reader
/// can name the line.
fn with_rules(
    schema: &Schema,
    into: &Insertion,
    positions: &[Option<usize>],
    forced: &ForcedColumns,
) -> Result<Arc<Schema>> {
    for (option, names) in [("FORCE_NULL", &forced.null), ("FORCE_NOT_NULL", &forced.not_null)] {
        if let Some(name) = names.iter().find(|it| *it != "*" && schema.fields().find(it).is_none())
        {
            let message = format!("{option} column \"{name}\" not referenced by COPY");
            return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
    }
    let fields = schema.fields().iter().zip(positions).map(|(field, at)| {
        let Some(at) = *at else { return Field::clone(field) };
        let is_among = |names: &[String]| names.iter().any(|it| it == "*" || it == field.name());
        let length = into.layout.constraints.lengths.get(at).copied().flatten();
        let rules = Rules {
            is_required: into.layout.rules.get(at).is_some_and(|it| it.required),
            length: length
                .filter(|_| into.table.definition.schema.field(at).data_type().is_string()),
            forces_null: is_among(&forced.null),
            forces_not_null: is_among(&forced.not_null),
            ..Rules::default()
        };
        rules.on(field)
    });
    Ok(Arc::new(Schema::new(fields.collect::<Vec<_>>())))
}

/// Reads each value in the type that it was `sent` in, so that the insertion converts it as it does a parameter.
/// Its text would not do: the clock in that of an instant is not the session's, and a `real` has too few digits.
fn as_sent(columns: &Schema, sent: &Schema) -> Arc<Schema> {
    let fields = columns.fields().iter().zip(sent.fields()).map(|(column, sent)| {
        match own_type(sent.data_type()).filter(|it| !is_read_alike(it, column.data_type())) {
            Some(own) => {
                let rules =
                    Rules { is_required: Rules::of(column).is_required, ..Rules::default() };
                Arc::new(rules.on(&Field::new(column.name(), own, true)))
            }
            None => column.clone(),
        }
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// The type of ours that holds a client's values. `None` for a text, which takes the type of its column.
fn own_type(sent: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match sent {
        Dictionary(_, values) => return own_type(values),
        List(item) | LargeList(item) | FixedSizeList(item, _) => {
            Some(DataType::new_list(own_type(item.data_type())?, true)).filter(has_text)?
        }
        Boolean | Int16 | Int32 | Float64 => sent.clone(),
        Float16 | Float32 => Float32,
        _ if *sent == UInt64 || sent.is_decimal() => plain_numeric(),
        _ if sent.is_integer() => Int64,
        Date32 | Date64 => Date32,
        Time32(_) | Time64(_) => Time64(TimeUnit::Microsecond),
        Timestamp(unit, zone) => {
            Timestamp(*unit.max(&TimeUnit::Microsecond), zone.as_ref().map(|_| "UTC".into()))
        }
        Interval(_) | Duration(_) => Interval(IntervalUnit::MonthDayNano),
        _ if *sent == pivotwell_dialect::UUID => sent.clone(),
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => BinaryView,
        _ => return None,
    })
}

/// Whether a value's text, read in the type of its `column`, is what a conversion gives. That is faster, and an
/// error can name the row.
fn is_read_alike(own: &DataType, column: &DataType) -> bool {
    let is_decimal = |it: &DataType| it.is_decimal() || is_plain_numeric(it);
    match (own, column) {
        (DataType::List(own), DataType::List(item)) => {
            is_read_alike(own.data_type(), item.data_type())
        }
        // Nanoseconds are rounded in a text, and cut off by a cast.
        (DataType::Timestamp(TimeUnit::Microsecond, own), DataType::Timestamp(_, zone)) => {
            own.is_some() == zone.is_some()
        }
        _ if own.is_integer() => column.is_integer() || is_decimal(column),
        _ => own == column || is_decimal(own) && is_decimal(column),
    }
}

/// What only a cast can check or read is left as the text that the files have.
fn as_written(schema: &Schema, is_csv: bool, is_in_utc: bool) -> Arc<Schema> {
    // The reader knows the session's zone only for microseconds.
    let needs_cast = |own: &DataType| matches!(own, DataType::Timestamp(unit, _) if *unit != TimeUnit::Microsecond);
    let is_composite =
        |own: &DataType| own.is_nested() && Json::of(own).is_none() && !is_plain_numeric(own);
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        own if is_csv && (needs_cast(own) || is_composite(own)) && has_text(own) => {
            Arc::new(Rules { stays_text: true, ..Rules::default() }.on(field))
        }
        own if is_csv && is_composite(own) || !is_csv && Json::of(own).is_some() => {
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
