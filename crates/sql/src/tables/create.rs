//! `CREATE EXTERNAL TABLE`: learns a table's columns and first statistics from what is at its
//! location. It changes nothing unless all of that succeeds.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::logical_expr::{CreateExternalTable, DdlStatement, LogicalPlan};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{ColumnDef, ColumnOption};
use itertools::Itertools;
use pivotwell_catalog::{Actor, Statistics, TableDefinition};
use pivotwell_dialect::{BaseType, PROVISIONAL_NUMERIC, SqlType, UNSTATED_FORMAT, folded, plan};
use pivotwell_formats::scan::{Rules, names_a_period};
use pivotwell_protocol::{Bytes, Error, File, Format, JsonLines, Result, Rows, SqlState};

use super::ddl::written_name;
use super::footer::{Density, Footer};
use super::listing::Lister;
use super::options::Options;
use super::search::{Search, is_named_as_a_mark};
use super::{Tables, csv, delta, hive, iceberg, schema};
use crate::statistics;

/// Of a table with more files, the columns are those of the newest and of a sample of the rest.
const MOST_FOOTERS: usize = 4096;

/// An external table whose files have been looked at, and that is not in the catalog yet.
pub struct Surveyed {
    table: TableDefinition,
    first: Statistics,
    lister: Lister,
    or_replace: bool,
    if_not_exists: bool,
}

/// What a statement says beyond the table's definition.
#[derive(Default)]
pub struct Stated<'a> {
    partitioned_by: &'a [String],
    /// Whether it has these options, rather than leaving their defaults.
    pub delimiter: bool,
    pub header: bool,
    pub other_keys: bool,
    /// It loads only some of a folder's files, so their agreeing on an order of columns proves nothing.
    pub new_files: bool,
}

impl Stated<'_> {
    pub fn for_load(new_files: bool) -> Self {
        Self { new_files, ..Self::default() }
    }
}

impl Tables {
    /// It changes nothing, and so may be given up. `None` if the table exists, and may stay.
    /// A table of CSV keeps `day_first`, so that every session reads the same dates in it.
    pub async fn survey_external(
        &self,
        statement: Statement,
        actor: &Actor,
        day_first: bool,
    ) -> Result<Option<Surveyed>> {
        let planned = plan(&self.0.base, statement.clone()).await?;
        let (
            Statement::CreateExternalTable(written),
            LogicalPlan::Ddl(DdlStatement::CreateExternalTable(command)),
        ) = (&statement, &planned)
        else {
            return Err(Error::internal("a statement defines no table"));
        };
        let directory = self.0.catalog.directory()?;
        let name = directory
            .place(&directory.principal(actor)?, &written_name(&written.name)?, false)?
            .to_string();
        let location = supported_location(command)?;
        let mut format = format_of(command, location)?;
        if let Format::Csv(csv) = &mut format {
            csv.day_first = day_first;
        }
        if command.if_not_exists && self.0.catalog.table(&name).is_some() {
            return Ok(None);
        }
        let mut types = written.columns.iter().filter_map(|it| SqlType::written(&it.data_type));
        if types.any(|it| it.base == BaseType::Byte) {
            return Err(Error::unsupported("the type \"char\" in an external table")
                .with_hint("Declare the column as TEXT or CHAR(1)."));
        }
        let lister = self.lister_with(Arc::default());
        let location = match format {
            Format::Iceberg(_) => lister.places.catalog(location)?,
            _ => lister.places.locate(location)?.to_string(),
        };
        let schema = Arc::clone(command.schema.inner());
        let mut table = TableDefinition { name, location, schema, declared: false, format };
        let mut options = Options::new(command.options.clone());
        let stated = Stated {
            partitioned_by: &command.table_partition_cols,
            delimiter: options.take("delimiter").is_some(),
            header: options.take_header().is_some(),
            other_keys: options.take("other_keys").is_some(),
            new_files: false,
        };
        let first = define(&mut table, stated, &lister).await?;
        table.schema = with_rules(&table, &written.columns);
        super::growth::check_depth(&table)?;
        let (or_replace, if_not_exists) = (command.or_replace, command.if_not_exists);
        Ok(Some(Surveyed { table, first, lister, or_replace, if_not_exists }))
    }

    pub async fn create_external(&self, surveyed: Option<Surveyed>) -> Result<()> {
        let Some(Surveyed { table, first, lister, or_replace, if_not_exists }) = surveyed else {
            return Ok(());
        };
        self.off_the_runtime(move |shared| {
            let table = match shared.catalog.create_table(table, first, or_replace) {
                Err(it) if if_not_exists && it.state == SqlState::DUPLICATE_TABLE => return Ok(()),
                created => created?,
            };
            shared.remembered.lock().insert(table.id, lister.remembered);
            shared.forget_dropped();
            Ok(())
        })
        .await
    }
}

/// The table's columns, each with what its values are held to as they are read.
fn with_rules(table: &TableDefinition, written: &[ColumnDef]) -> SchemaRef {
    let is_partition = |name: &String| matches!(&table.format, Format::Parquet { partitions } if partitions.contains(name));
    let fields = table.schema.fields().iter().map(|field| {
        let column = written.iter().find(|it| folded(&it.name) == *field.name());
        let is_text = match field.data_type() {
            DataType::List(item) => item.data_type().is_string(),
            other => other.is_string(),
        };
        // A scan holds texts to their lengths, and tells a declared `numeric(38, 20)` from a plain one.
        let declared = column.and_then(|it| SqlType::written(&it.data_type)).filter(|it| {
            matches!(it.base, BaseType::Varchar | BaseType::Char | BaseType::Name) && is_text
                || *field.data_type() == PROVISIONAL_NUMERIC
        });
        let field = declared.into_iter().fold(Field::clone(field), |field, it| it.mark(field));
        let rules = match column {
            Some(column) => Rules {
                is_required: column.options.iter().any(|it| it.option == ColumnOption::NotNull),
                length: declared.and_then(SqlType::length),
                is_padded: declared.is_some_and(|it| it.base == BaseType::Char),
                is_name: declared.is_some_and(|it| it.base == BaseType::Name),
                ..Rules::default()
            },
            None => Rules {
                is_inferred_from_folders: is_partition(field.name())
                    && matches!(field.data_type(), DataType::Int64 | DataType::Date32),
                ..Rules::default()
            },
        };
        rules.on(&field)
    });
    Arc::new(Schema::new(fields.collect_vec()))
}

/// Completes `table`, which comes with the columns that the statement gave, if any.
pub async fn define(
    table: &mut TableDefinition,
    stated: Stated<'_>,
    lister: &Lister,
) -> Result<Statistics> {
    match table.format.clone() {
        Format::Iceberg(_) => iceberg::define(table, lister).await,
        Format::Delta { .. } => delta::define(table, lister).await,
        Format::Csv(dialect) => csv::define(table, dialect, &stated, lister).await,
        Format::Parquet { .. } => define_parquet(table, stated.partitioned_by, lister).await,
    }
}

async fn define_parquet(
    table: &mut TableDefinition,
    partitioned_by: &[String],
    lister: &Lister,
) -> Result<Statistics> {
    let search = Arc::new(Search::for_new_table(&table.format));
    let mut files = without_hidden_folders(
        lister.find(&table.location, &search).await?,
        &table.schema,
        partitioned_by,
    )?;
    if files.is_empty() {
        return Err(search.found_nothing(&table.location));
    }
    let footers = lister.remembered.footers.read_all(sample(&files), &lister.places).await?;
    let given = Arc::clone(&table.schema);
    unify_names(&mut files, &given, partitioned_by, &footers);
    let in_folders = partitions(&files, partitioned_by)?;
    let mut kinds = footers.clone();
    let is_load = table.declared;
    for some in files.chunks(MOST_FOOTERS) {
        // A load looks at every file, since its mistakes last.
        let is_settled = !is_load && schema::first_unknown(&given, &kinds, &in_folders).is_none();
        if is_settled || footers.len() == files.len() {
            break;
        }
        let read = lister.remembered.footers.read_all(some.to_vec(), &lister.places).await?;
        let columns = |footer: &Footer| (footer.schema.clone(), folder_columns(&footer.file));
        kinds = kinds.iter().chain(&read).unique_by(|it| columns(it)).cloned().collect();
    }
    let given = schema::before_zones(&given, &kinds, &in_folders)?;
    table.declared = given.fields().iter().any(|field| !partitioned_by.contains(field.name()));
    table.schema = match table.declared {
        true => schema::declare(&given, &kinds, &in_folders)?,
        false => schema::with_partitions(&*schema::infer(&footers)?, &in_folders, &given),
    };
    let is_partition = |it: &&Field| partitioned_by.contains(it.name()) || !is_coarser(it, &kinds);
    let names = in_folders.iter().filter(is_partition).map(Field::name);
    let names = names.filter(|it| table.schema.index_of(it).is_ok());
    // Hidden folders are entered only if they are among these, whether or not the table has the column.
    let all = files.iter().flat_map(|file| file.constants.iter()).map(|it| &it.0);
    let partitions = names.chain(all.filter(|it| it.starts_with('_'))).unique().cloned().collect();
    table.format = Format::Parquet { partitions };
    kinds
        .iter()
        .filter(|_| is_load)
        .try_for_each(|it| schema::check_load(&table.schema, &in_folders, it))?;
    footers.iter().try_for_each(|footer| schema::check_fit(table, table, footer))?;
    let first = first_statistics(&table.schema, &files, &footers);
    lister.remembered.footers.add(footers);
    Ok(first)
}

/// Whether folders name only the day, the month or the year of a time that their files have, as in
/// `at=2026-03-01`. The column is then read from the files.
fn is_coarser(in_folders: &Field, footers: &[Arc<Footer>]) -> bool {
    let name = in_folders.name();
    footers.iter().any(|footer| {
        let text =
            footer.file.constants.iter().find(|it| it.0 == *name).and_then(|it| it.1.as_ref());
        text.zip(footer.schema.fields().find(name)).is_some_and(|(text, (_, column))| {
            names_a_period(text, column.data_type()) && !hive::may_mean_null(text)
        })
    })
}

/// A folder such as `_day=1` is a partition if the statement names that column, or if every file with
/// bytes is in one of it. Otherwise it is hidden, as any other name that starts with `_`.
pub(super) fn without_hidden_folders(
    files: Vec<File>,
    given: &Schema,
    partitioned_by: &[String],
) -> Result<Vec<File>> {
    let named = given.fields().iter().map(|it| it.name()).chain(partitioned_by);
    let has_bytes = |file: &&File| file.size.0 > 0;
    let with_bytes = || files.iter().filter(has_bytes);
    let (counts, all) = (with_bytes().flat_map(folder_columns).counts(), with_bytes().count());
    let is_hidden = |name: &String| {
        name.starts_with('_')
            && counts.get(name).copied().unwrap_or(0) < all
            && hive::named_by(name, named.clone()).is_none()
    };
    let (hidden, shown): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| file.constants.iter().any(|it| is_hidden(&it.0)));
    if let (Some(inside), Some(mark)) =
        (hidden.iter().find(has_bytes), shown.iter().find(has_bytes))
        && shown.iter().filter(has_bytes).all(|it| is_named_as_a_mark(&it.location))
    {
        let message = format!(
            "{} may be a job's mark, or the data beside which {} is hidden",
            mark.location, inside.location
        );
        let hint = "Empty the mark, or give the data an extension.";
        return Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(hint));
    }
    Ok(shown)
}

fn folder_columns(file: &File) -> Vec<String> {
    file.constants.iter().map(|it| it.0.clone()).collect()
}

/// `DAY=1` names the column `day`, unless a file under it has that column and none was asked for.
fn unify_names(
    files: &mut [File],
    given: &Schema,
    partitioned_by: &[String],
    footers: &[Arc<Footer>],
) {
    let schemas = footers.iter().map(|footer| &*footer.schema).unique().chain([given]);
    let columns = schemas.flat_map(|it| it.fields()).map(|it| it.name()).chain(partitioned_by);
    hive::unify_names(files, &columns.unique().cloned().collect_vec(), |folder, column| {
        let has_both = |footer: &Arc<Footer>| {
            footer.file.constants.iter().any(|it| it.0 == folder)
                && footer.schema.fields().find(column).is_some()
        };
        !partitioned_by.iter().any(|it| it == column) && footers.iter().any(has_both)
    });
}

/// The columns in the names of the files' folders: those that are `wanted`, or else all.
fn partitions(files: &[File], wanted: &[String]) -> Result<Vec<Field>> {
    let mut found = hive::infer(files);
    if let Some(missing) = wanted.iter().find(|name| found.iter().all(|it| it.name() != *name)) {
        let message = format!("no folder under the location is named {missing}=…");
        return Err(Error::new(SqlState::UNDEFINED_COLUMN, message).with_hint(
            "PARTITIONED BY names columns that are in folders' names, as in year=2026.",
        ));
    }
    found.retain(|field| wanted.is_empty() || wanted.contains(field.name()));
    Ok(found)
}

fn sample(files: &[File]) -> Vec<File> {
    if files.len() <= MOST_FOOTERS {
        return files.to_vec();
    }
    let half = MOST_FOOTERS / 2;
    let newest = (0..files.len()).k_largest_by_key(half, |&at| (files[at].modified_ns, at));
    let spread = (0..half).map(|at| at * files.len() / half);
    newest.chain(spread).sorted().dedup().map(|at| files[at].clone()).collect()
}

fn first_statistics(schema: &Schema, files: &[File], footers: &[Arc<Footer>]) -> Statistics {
    let read: Rows = footers.iter().map(|footer| footer.rows()).sum();
    let size: Bytes = files.iter().map(|file| file.size).sum();
    let rows = match footers.len() == files.len() {
        true => read,
        false => Rows((size.0 as f64 * Density::of(footers.iter()).rows).round() as u64),
    };
    let value_bytes = schema.fields().iter().map(|field| {
        let in_files = footers.iter().filter_map(|footer| {
            footer.field_bytes.get(footer.schema.fields().find(field.name())?.0)
        });
        Bytes(
            (in_files.map(|bytes| bytes.0).sum::<u64>() as f64 * rows.0 as f64
                / read.0.max(1) as f64) as u64,
        )
    });
    statistics::from_footers(schema, rows, value_bytes)
}

fn format_of(command: &CreateExternalTable, location: &str) -> Result<Format> {
    let mut options = Options::new(command.options.clone());
    let file_type = match &*command.file_type {
        UNSTATED_FORMAT => options.format_by_extension(location).to_uppercase(),
        stated => stated.to_uppercase(),
    };
    let format = match &*file_type {
        "PARQUET" => Format::default(),
        "CSV" => Format::Csv(
            options.csv(pivotwell_protocol::Csv { header: true, ..Default::default() })?,
        ),
        "JSON" | "JSONL" | "NDJSON" => {
            let ignores_other_keys = !command.schema.fields().is_empty();
            Format::Csv(options.json(JsonLines { ignores_other_keys })?)
        }
        "DELTA" => options.delta()?,
        "ICEBERG" => Format::Iceberg(options.iceberg()?),
        other => {
            return Err(Error::unsupported(format!("STORED AS {other}"))
                .with_hint("External tables are STORED AS PARQUET, ICEBERG, DELTA, CSV or JSON."));
        }
    };
    if !command.table_partition_cols.is_empty() && format != Format::default() {
        return Err(Error::unsupported(format!("PARTITIONED BY for {file_type}")));
    }
    options.finish().map(|()| format)
}

fn supported_location(command: &CreateExternalTable) -> Result<&str> {
    let clauses =
        [(command.temporary, "a TEMPORARY table"), (command.unbounded, "an UNBOUNDED table")];
    match (clauses.iter().find(|(used, _)| *used), command.locations.as_slice()) {
        (Some((_, clause)), _) => Err(Error::unsupported(clause)),
        (None, [location]) => Ok(location),
        (None, _) => Err(Error::unsupported("more than one LOCATION")),
    }
}
