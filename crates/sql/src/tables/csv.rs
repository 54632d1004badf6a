//! Files of CSV or of JSON lines as a table, which is how they are loaded.
//!
//! Files with headers are matched by name, by the worker that reads each.
//!
//! A record may span lines, so where one begins cannot be told from the middle of a file. The
//! coordinator reads each large file once, and cuts it into parts that workers decode in parallel.

mod empty;
mod folders;
mod growth;
mod header;
mod json;
mod title;

use std::collections::HashSet;
use std::future::ready;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use datafusion::sql::sqlparser::ast::Ident;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use pivotwell_catalog::{Statistics, Table, TableDefinition};
use pivotwell_formats::csv::{
    Candidates, OtherDelimiters, Records, for_each_field, is_blank, is_plain, names_in, places_in,
};
use pivotwell_formats::scan::Rules;
use pivotwell_formats::storage::to_error;
use pivotwell_planner::query::ListedFile;
use pivotwell_protocol::{Bytes, Csv, Error, File, Format, Result, Rows, SqlState, TextPart};
use pivotwell_runtime::batch::is_json;
use pivotwell_runtime::numerics::is_plain_numeric;

use super::access::Places;
use super::apart;
use super::create::{Stated, without_hidden_folders};
use super::listing::{Columns, Lister};
use super::schema::column_type;
use super::search::Search;
use crate::statistics;

const PART_BYTES: u64 = 16 << 20;
const SHOWN_CHARS: usize = 60;
const FILES_AT_ONCE: usize = 8;
/// The start of the first file tells how long a record is.
const SAMPLE_BYTES: u64 = 512 << 10;
/// The headers of so many files tell the columns, and so many of their bytes in all the types.
const MOST_SURVEYED_FILES: usize = 64;
const SURVEYED_BYTES: u64 = 64 << 20;
const COMPRESSED: [&str; 8] = ["zst", "bz2", "xz", "zip", "lz4", "snappy", "deflate", "br"];

/// Gives a new table its columns, unless the statement has, and their names in the files.
pub async fn define(
    table: &mut TableDefinition,
    mut csv: Csv,
    stated: &Stated<'_>,
    lister: &Lister,
) -> Result<Statistics> {
    let mut files = find(table, &csv, Search::for_new_table(&table.format), lister).await?;
    let sample = Sample::of(&files, &csv, &lister.places).await?;
    csv.is_inferred = table.schema.fields().is_empty();
    csv.quotes_whole_fields = !table.declared;
    csv.name_shapes = empty::shapes_of(&files).to_remember();
    table.schema = match csv.json {
        Some(_) => {
            let is_checked = !stated.other_keys && !table.declared;
            json::columns(&table.schema, is_checked, &mut files, &csv, &lister.places).await?
        }
        None => columns(table, &mut csv, stated, &mut files, lister).await?,
    };
    (table.schema, table.format) = (readable(&table.schema)?, Format::Csv(csv));
    let size: Bytes = files.iter().map(|file| file.size).sum();
    let columns = table.schema.fields().len() as u64;
    let value_bytes = std::iter::repeat(Bytes(size.0 / columns.max(1)));
    Ok(statistics::from_footers(&table.schema, sample.rows_in(size), value_bytes))
}

/// Also sets the names that the files have for them.
async fn columns(
    table: &TableDefinition,
    csv: &mut Csv,
    stated: &Stated<'_>,
    files: &mut [File],
    lister: &Lister,
) -> Result<SchemaRef> {
    let mut schema = table.schema.clone();
    // Whether a load goes by position depends on every header.
    let most = if table.declared && csv.header { usize::MAX } else { MOST_SURVEYED_FILES };
    let surveys = Survey::of_some(files, most, csv, &lister.places).await?;
    let in_folders = folders::columns(table, csv, files, &surveys)?;
    let in_files = schema.fields().iter().filter(|it| in_folders.find(it.name()).is_none());
    let mut in_files = Arc::new(Schema::new(in_files.cloned().collect_vec()));
    if csv.header {
        surveys.iter().try_for_each(|it| it.title.check_for(&in_files, &it.file))?;
    }
    if !stated.delimiter && !table.declared {
        let declared = in_files.fields().len();
        let unexplained = surveys.iter().filter(|it| it.names.len() != declared);
        unexplained.into_iter().try_for_each(Survey::check_delimiter)?;
    }
    if !stated.header && !table.declared {
        surveys.iter().filter(|_| csv.is_inferred).try_for_each(|it| it.title.check(&it.file))?;
        header::check(&in_files, &surveys, files, csv)?;
    }
    if csv.is_inferred {
        in_files = infer(Vec::new(), &surveys)?;
        schema = Arc::new(Schema::new([&in_files.fields()[..], &in_folders].concat()));
        lister.remembered.footers.note_seen(surveys.iter().map(|it| &*it.file));
    }
    schema = folders::mark(&schema, &in_folders);
    if csv.header {
        let names = names_in_files(&in_files, table.declared, stated.new_files, &surveys)?;
        csv.names = folders::among(names, &schema);
        let mut named = surveys.iter().filter(|_| !csv.names.is_empty());
        named.try_for_each(|it| places_in(&it.names, &csv.names, &[], &it.file).map(drop))?;
    }
    Ok(schema)
}

/// Each part of a large file is listed as a file of its own.
pub async fn list(
    pinned: &Arc<Table>,
    csv: &Csv,
    columns: Columns,
    lister: &Lister,
) -> Result<Vec<ListedFile>> {
    let table = &pinned.definition;
    let files = find(table, csv, Search::for_scans(table, &[]), lister).await?;
    if columns == Columns::All && csv.is_inferred && csv.json.is_none() {
        growth::look_for_columns(pinned, csv, &files, lister).await?;
    }
    let sample = Sample::of(&files, csv, &lister.places).await?;
    let (large, small): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|it| it.size.0 > PART_BYTES && is_plain(csv, it));
    // Each slice of a file that is not plain would unpack it from its start. One row cannot be sliced.
    let rows = |it: &File| if it.size.0 > PART_BYTES { Rows(1) } else { sample.rows_in(it.size) };
    let mut listed: Vec<_> = small.into_iter().map(|it| listed(rows(&it), it)).collect();
    let cutting =
        large.into_iter().map(|file| apart(cut(file, csv.clone(), lister.places.clone())));
    let cutting = futures::stream::iter(cutting.collect_vec()).buffered(FILES_AT_ONCE);
    listed.extend(cutting.try_concat().await?);
    Ok(listed)
}

async fn find(
    table: &TableDefinition,
    csv: &Csv,
    search: Search,
    lister: &Lister,
) -> Result<Vec<File>> {
    let search = Arc::new(search);
    let mut files = lister.find(&table.location, &search).await?;
    if search.is_first {
        files = without_hidden_folders(files, &table.schema, &[])?;
    }
    if files.is_empty() {
        return Err(search.found_nothing(&table.location));
    } else if csv.header {
        empty::check(&files, &table.location, csv, &search, &lister.places).await?;
    }
    let is_packed = |file: &&File| {
        let extension = file.location.rsplit('.').next().unwrap_or_default();
        COMPRESSED.iter().any(|it| extension.eq_ignore_ascii_case(it))
    };
    match files.iter().find(is_packed) {
        Some(file) => Err(Error::unsupported("this kind of compressed text")
            .with_hint(format!("Unpack {} first, or compress it with gzip.", file.location))),
        None => Ok(files),
    }
}

async fn cut(file: File, csv: Csv, places: Arc<Places>) -> Result<Vec<ListedFile>> {
    let file = Arc::new(file);
    let mut records = Records::new(&csv, file.clone(), places.open(&file)?);
    // The position, the line and the number of records of each part.
    let mut parts = vec![(0, 1, 0)];
    while records.fill().await.map_err(to_error)? {
        while let Some(record) = records.take() {
            match parts.last_mut().filter(|part| record.position < part.0 + PART_BYTES) {
                Some(part) => part.2 += 1,
                None => parts.push((record.position, record.line, 1)),
            }
        }
        tokio::task::yield_now().await;
    }
    let ends = parts.iter().skip(1).map(|part| part.0).chain([file.size.0]);
    let listed = parts.iter().zip(ends).map(|(&(start, first_line, rows), end)| {
        let part = Some(TextPart { bytes: start..end, first_line });
        listed(Rows(rows), File { part, ..File::clone(&file) })
    });
    Ok(listed.collect())
}

pub(super) fn listed(rows: Rows, file: File) -> ListedFile {
    let bytes = file.part.as_ref().map_or(file.size, |it| Bytes(it.bytes.end - it.bytes.start));
    let rows = rows.max(Rows(1));
    let file = Arc::new(File { nominal_rows: Some(rows), ..file });
    ListedFile { file, row_groups: vec![(rows, bytes)], zones: Arc::default() }
}

/// The same columns, in the types in which they are decoded.
pub(super) fn readable(schema: &Schema) -> Result<SchemaRef> {
    let fields = schema.fields().iter().map(|field| match column_type(field.data_type()) {
        nested if !has_text(&nested) => Err(Error::unsupported(format!(
            "the type of column \"{}\" in CSV or JSON",
            field.name()
        ))),
        plain => Ok(Rules::of(field).on(&Field::new(field.name(), plain, true))),
    });
    Ok(Arc::new(Schema::new(fields.collect::<Result<Vec<_>>>()?)))
}

/// Whether a text can be cast to it.
pub(super) fn has_text(data_type: &DataType) -> bool {
    let is_plain = |it: &DataType| !it.is_nested() || is_json(it) || is_plain_numeric(it);
    is_plain(data_type) || matches!(data_type, DataType::List(item) if is_plain(item.data_type()))
}

/// The size of some whole records.
#[derive(Default)]
struct Sample {
    bytes: u64,
    records: u64,
}

impl Sample {
    async fn of(files: &[File], csv: &Csv, places: &Places) -> Result<Self> {
        let mut sample = Self::default();
        let Some(file) = files.iter().find(|file| file.size.0 > 0) else { return Ok(sample) };
        let file = Arc::new(file.clone());
        let mut records = Records::new(csv, file.clone(), places.open(&file)?);
        while sample.bytes < SAMPLE_BYTES && records.fill().await.map_err(to_error)? {
            while let Some(record) = records.take() {
                sample.bytes += record.text.len() as u64 + 1;
                sample.records += 1;
            }
        }
        Ok(sample)
    }

    fn rows_in(&self, size: Bytes) -> Rows {
        Rows((size.0 as f64 * self.records as f64 / self.bytes.max(1) as f64).round() as u64)
    }
}

/// Files from all over the list, and the newest, which has any column that was added.
fn some_of(files: &[File], most: usize) -> Vec<Arc<File>> {
    let files = files.iter().filter(|file| file.size.0 > 0).collect_vec();
    let spread = files.iter().step_by(files.len().div_ceil(most).max(1));
    let newest = files.iter().max_by_key(|file| file.modified_ns);
    let chosen = spread.chain(newest).unique_by(|file| &file.location);
    chosen.map(|&file| Arc::new(file.clone())).collect()
}

/// The start of a file that is not empty.
struct Survey {
    file: Arc<File>,
    /// Those of its header, or else `column_1` and so on.
    names: Vec<String>,
    types: Vec<Candidates>,
    other_delimiters: Option<OtherDelimiters>,
    /// Whether a field of the first line is also among the values beneath it.
    repeats_a_name: bool,
    title: title::Signs,
}

impl Survey {
    async fn of_some(
        files: &[File],
        most: usize,
        csv: &Csv,
        places: &Arc<Places>,
    ) -> Result<Vec<Self>> {
        let chosen = some_of(files, most);
        let bytes = if csv.is_inferred { SURVEYED_BYTES / chosen.len().max(1) as u64 } else { 0 };
        let (csv, places) = (csv.clone(), places.clone());
        let is_inferred = csv.is_inferred;
        let survey = move |file| apart(Self::of(file, bytes, csv.clone(), places.clone()));
        let mut headers = HashSet::new();
        let is_new = move |it: &Self| ready(is_inferred || headers.insert(it.names.clone()));
        let surveys = futures::stream::iter(chosen).map(survey).buffered(FILES_AT_ONCE);
        surveys.try_filter(is_new).try_collect().await
    }

    async fn of(file: Arc<File>, bytes: u64, csv: Csv, places: Arc<Places>) -> Result<Self> {
        let mut records = Records::new(&csv, file.clone(), places.open(&file)?);
        let (mut survey, mut room) = (
            Self {
                file,
                names: Vec::new(),
                types: Vec::new(),
                other_delimiters: None,
                repeats_a_name: false,
                title: title::Signs::default(),
            },
            Vec::new(),
        );
        while records.fill().await.map_err(to_error)? {
            while let Some(record) = records.take() {
                if record.position == 0 {
                    survey.begin(names_in(&record, &csv, &survey.file)?, csv.header);
                    survey.other_delimiters = Some(OtherDelimiters::of(record.text, &csv));
                }
                survey.title.see(record.text, &csv);
                if record.position >= bytes {
                    while !survey.title.are_enough()
                        && let Some(record) = records.take()
                    {
                        survey.title.see(record.text, &csv);
                    }
                    return Ok(survey);
                } else if record.position > 0 || !csv.header {
                    // One column whose name has a delimiter is proof enough, whatever a last line of
                    // totals or a ragged row has.
                    if !csv.header || survey.names.len() > 1 {
                        survey.other_delimiters.iter_mut().for_each(|it| it.see(record.text));
                    }
                    let mut columns = survey.types.iter_mut().zip(&survey.names);
                    for_each_field(record.text, &csv, &mut room, |text| {
                        let text = text.filter(|text| !is_blank(text, &csv));
                        if let Some(((types, name), text)) = columns.next().zip(text) {
                            types.see(text);
                            survey.repeats_a_name |= text == name.as_bytes();
                        }
                    });
                }
            }
        }
        Ok(survey)
    }

    /// Fails if the file looks as if it had another delimiter. It would be read as too few columns.
    fn check_delimiter(&self) -> Result<()> {
        let Some((other, fields)) = self.other_delimiters.as_ref().and_then(|it| it.best()) else {
            return Ok(());
        };
        let message = format!(
            "{} seems to have {fields} columns with the DELIMITER {other}",
            self.file.location
        );
        Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message).with_hint(format!(
            "Add OPTIONS ('delimiter' {other}), or ('delimiter' ',') if only commas separate them."
        )))
    }

    fn begin(&mut self, first: Vec<String>, is_header: bool) {
        self.types = vec![Candidates::default(); first.len()];
        let numbered = (1..=first.len()).map(|number| format!("column_{number}"));
        self.names = if is_header { first } else { numbered.collect() };
    }
}

/// The `known` columns, and then the others of all files, in the order in which they first appear. Of the
/// known ones, only those that have no type yet get one.
fn infer(known: Vec<FieldRef>, surveys: &[Survey]) -> Result<SchemaRef> {
    let mut columns =
        known.iter().map(|it| (it.name().clone(), Candidates::default())).collect_vec();
    let mut added = known.iter().map(|it| Rules::of(it).is_added).collect_vec();
    for survey in surveys {
        let names = columns.iter().map(|it| it.0.clone()).collect_vec();
        let places = places_in(&survey.names, &names, &[], &survey.file)?;
        for ((name, types), place) in survey.names.iter().zip(&survey.types).zip(places) {
            match place {
                Some(place) => columns[place].1.narrow(types),
                None => columns.push((name.clone(), types.clone())),
            }
        }
        added.resize(columns.len(), !names.is_empty());
    }
    if columns.is_empty() || !columns.iter().map(|it| &it.0).all_unique() {
        let message = "the columns cannot be told: the first line has no names, or has one twice";
        return Err(Error::new(SqlState::BAD_COPY_FILE_FORMAT, message)
            .with_hint("List them in the statement."));
    }
    let settled = |at: usize| known.get(at).filter(|it| !Rules::of(it).is_untyped);
    let fields = columns.iter().enumerate().map(|(at, (name, types))| {
        let rules =
            Rules { is_untyped: types.is_undecided(), is_added: added[at], ..Rules::default() };
        settled(at)
            .cloned()
            .unwrap_or_else(|| rules.on(&Field::new(name, types.best(), true)).into())
    });
    // In a table that exists, such a column fails only the scans that use it.
    let mut inferred = columns.iter().filter(|_| known.is_empty());
    let schema = Schema::new(fields.collect_vec());
    match inferred.find_map(|(name, types)| Some((name, types.obstacle()?))) {
        Some((name, field)) => Err(ambiguous_type(name, &field, &schema)),
        None => Ok(Arc::new(schema)),
    }
}

fn ambiguous_type(name: &str, field: &str, inferred: &Schema) -> Error {
    let declared = inferred.fields().iter().map(|column| {
        let data_type = match column.data_type() {
            DataType::Boolean => "BOOLEAN".into(),
            DataType::Int64 => "BIGINT".into(),
            DataType::Float64 => "FLOAT8".into(),
            DataType::Decimal128(digits, scale) => format!("NUMERIC({digits}, {scale})"),
            DataType::Date32 => "DATE".into(),
            DataType::Timestamp(unit, zone) => {
                let digits = if *unit == TimeUnit::Nanosecond { "(9)" } else { "" };
                format!("TIMESTAMP{}{digits}", if zone.is_some() { "TZ" } else { "" })
            }
            plain if is_plain_numeric(plain) => "NUMERIC".into(),
            _ => "TEXT".into(),
        };
        format!("{} {data_type}", Ident::with_quote('"', column.name()))
    });
    let field: String = field.chars().take(SHOWN_CHARS).collect();
    let message = format!("column \"{name}\" looks like numbers or dates, but has \"{field}\"");
    Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        .with_detail("As text, its values would sort and compare letter by letter.")
        .with_hint(format!(
            "If that means NULL, give it as the option 'null'. Otherwise declare the columns, and \
             convert the text in queries: ({})",
            declared.collect_vec().join(", ")
        ))
}

/// What the headers call each of the table's columns. Declared names that are not the headers' own
/// stand for the first file's, in order. So do all in a load from files that agree, as in PostgreSQL.
/// A header that names each column once counts all the same if the load `prefers_names`.
fn names_in_files(
    columns: &Schema,
    is_load: bool,
    prefers_names: bool,
    surveys: &[Survey],
) -> Result<Vec<String>> {
    let columns = columns.fields().iter().map(|field| field.name()).collect_vec();
    let Some(first) = surveys.first() else { return Ok(columns.into_iter().cloned().collect()) };
    let all = || surveys.iter().flat_map(|survey| &survey.names);
    let own = |column: &&String| {
        let loosely = || all().find(|name| name.trim().eq_ignore_ascii_case(column));
        all().find(|name| name == column).or_else(loosely).cloned()
    };
    let found = columns.iter().map(own).collect_vec();
    let is_load = is_load && surveys.iter().all(|it| it.names == first.names);
    let is_renaming = first.names.len() == columns.len()
        && found.iter().zip(&first.names).all(|(own, it)| own.as_ref().is_none_or(|own| own == it));
    match found.iter().position(Option::is_none) {
        _ if is_load && first.names.len() != columns.len() => Ok(Vec::new()),
        None if prefers_names => Ok(found.into_iter().flatten().collect()),
        _ if is_load => Ok(first.names.clone()),
        None => Ok(found.into_iter().flatten().collect()),
        Some(_) if is_renaming => Ok(first.names.clone()),
        Some(at) => {
            let message = format!("column \"{}\" is in none of the files' headers", columns[at]);
            Err(Error::new(SqlState::UNDEFINED_COLUMN, message)
                .with_detail(format!("They have \"{}\".", all().unique().join("\", \""))))
        }
    }
}
