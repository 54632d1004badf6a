//! Finds a table's columns in one of its files.
//!
//! A column is found by its field id, if both the table and the file have ids, and else by its name.
//! One that is not found has the constant that the file's listing gives it, or its initial value, or is NULL. A partition
//! column has that constant even if it is found, unless it is found by its id, and a file in
//! a folder [must agree](super::partition).

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, Fields, SchemaRef};
use arrow::ipc::reader::StreamReader;
use base64::prelude::{BASE64_STANDARD, Engine};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use pivotwell_protocol::{Error, File, SqlState};

use super::files::fail;
use super::julian::Calendar;
use super::names::{Renamed, check_belongs, check_distinct};
use super::partition::Partition;
use super::rules::Rules;
use crate::footer::{meant, meant_as_clocks};
use crate::pandas::RangeIndex;

/// In the metadata of a column that has an id: its names in files that have none, one a line.
pub const MAPPED_NAMES: &str = "pivotwell:mapped_names";

/// The id of a column that is found by its mapped name, whatever ids a file has, and in any case.
pub const NO_FIELD_ID: &str = "none";

/// In the metadata of a column whose values are in the names of folders.
pub const PARTITION: &str = "pivotwell:partition";

/// In the metadata of a column whose type was not taken from the files, which are cast to it.
pub const DECLARED: &str = "pivotwell:declared";

/// In the metadata of a column that was added to a stored table: its value in the files that lack it. That
/// is an Arrow IPC stream, in Base64.
const INITIAL_VALUE: &str = "pivotwell:initial_value";

/// The entry for a column's metadata, given an Arrow IPC `stream` of one value.
pub fn initial_value_note(stream: &[u8]) -> (String, String) {
    (INITIAL_VALUE.into(), BASE64_STANDARD.encode(stream))
}

/// Gives values another type, as SQL does.
pub type Cast = fn(&ArrayRef, &DataType) -> Result<ArrayRef>;

/// The scan's fields as their table defines them.
pub struct Stored {
    pub columns: SchemaRef,
    /// All of the table's columns, also those that the scan does not read.
    pub table: SchemaRef,
    /// Whether a column can be read from values of this type. It is asked only about files whose
    /// footers the coordinator has not seen.
    pub fits: fn(&Field, &DataType) -> bool,
    pub cast: Cast,
}

/// Each list has an entry for each of the scan's fields.
pub(super) struct Binding {
    /// Its position among the file's top-level columns, if it is read from there.
    pub roots: Vec<Option<usize>>,
    /// Its value in every row, if it is not.
    pub constants: Vec<ScalarValue>,
    /// Set if it is a constant, and is read only to see that the file agrees.
    pub unproven: Vec<Option<Partition>>,
    /// Set if its values follow from the rows' positions.
    pub indexes: Vec<Option<RangeIndex>>,
    /// The calendars of its leaves. None, if all are Gregorian.
    pub calendars: Vec<Vec<Calendar>>,
    pub rules: Vec<Rules>,
    pub stored: Arc<Stored>,
}

impl Binding {
    pub fn new(stored: &Arc<Stored>, file: &File, footer: &ArrowReaderMetadata) -> Result<Self> {
        let (own, noted) = (meant(footer), RangeIndex::all_of(footer));
        if file.nominal_rows.is_some() {
            check_names(stored.table.fields(), own.fields(), file)?;
        }
        let (mut roots, mut constants, mut unproven, mut indexes) =
            (vec![], vec![], vec![], vec![]);
        for column in stored.columns.fields() {
            let given = file.constants.iter().find(|(name, _)| name == column.name());
            let unfit = |cause: &str| fail(mismatch(column.name(), &file.location, cause));
            let is_partition = given.is_some()
                && (column.metadata().contains_key(PARTITION)
                    || (column.metadata().contains_key(MAPPED_NAMES) && !has_ids(own.fields())));
            let root = find(column, own.fields()).map_err(unfit)?;
            // Iceberg's specification says that the partition's value counts.
            let root = root.filter(|_| !is_partition || id(column).is_none());
            // A column that has no type has no values either.
            let root = root.filter(|&at| given.is_none() || !own.field(at).data_type().is_null());
            if let Some(root) = root.filter(|_| file.nominal_rows.is_some() && !is_partition) {
                let fits = |own: &SchemaRef| (stored.fits)(column, own.field(root).data_type());
                if !fits(&own) && !meant_as_clocks(footer).is_some_and(|own| fits(&own)) {
                    let (found, wanted) = (own.field(root).data_type(), column.data_type());
                    return Err(unfit(&format!("It is {found}, and the table has {wanted}.")));
                }
            }
            let root = root.filter(|&at| at < footer.schema().fields().len());
            let index = noted.iter().find(|it| it.name == *column.name() && id(column).is_none());
            let index = index.filter(|it| it.is_whole || given.is_none());
            let is_in_file = root.is_some() || index.is_some();
            let text = given.filter(|_| is_partition || !is_in_file).and_then(|it| it.1.as_deref());
            let partition = Partition::of(text, footer, root.filter(|_| is_partition));
            let constant = match column.metadata().get(INITIAL_VALUE).filter(|_| !is_in_file) {
                Some(note) => initial_value(note, column.data_type(), stored.cast),
                None => partition.value(column.data_type(), stored.cast),
            };
            let constant = constant.map_err(|cause| unfit(&cause.strip_backtrace()))?;
            if Rules::of(column).is_inferred_from_folders
                && !is_in_file
                && let Some(text) = partition.text().filter(|text| *text != constant.to_string())
            {
                return Err(unfit(&format!("Its folder says {text}, which would be {constant}.")));
            }
            partition.check_bounds(column, stored.cast, &file.location).map_err(fail)?;
            let is_proven = is_partition && partition.is_uniform && index.is_none();
            constants.push(constant);
            roots.push(root.filter(|_| !is_proven));
            unproven.push((is_partition && !is_proven).then_some(partition));
            indexes.push(index.cloned());
        }
        let calendars = roots.iter().map(|&root| calendars(footer, root)).collect();
        let rules = stored.columns.fields().iter().map(|column| Rules::of(column)).collect();
        Ok(Self { roots, constants, unproven, indexes, calendars, rules, stored: stored.clone() })
    }
}

/// The column may have been widened since it was added.
fn initial_value(note: &str, to: &DataType, cast: Cast) -> Result<ScalarValue> {
    let stream =
        BASE64_STANDARD.decode(note).map_err(|cause| internal_datafusion_err!("{cause}"))?;
    let batch = StreamReader::try_new(&stream[..], None)?.next();
    let value = batch
        .ok_or_else(|| internal_datafusion_err!("a column has no initial value"))??
        .column(0)
        .clone();
    ScalarValue::try_from_array(&if value.data_type() == to { value } else { cast(&value, to)? }, 0)
}

/// The coordinator does this for the files whose footers it has seen.
fn check_names(table: &Fields, own: &Fields, file: &File) -> Result<()> {
    if has_ids(table) {
        return Ok(());
    }
    check_distinct(own, &file.location).map_err(fail)?;
    let given = |column: &Field| file.constants.iter().any(|it| it.0 == *column.name());
    let is_same = |it: &Renamed, has_both: bool| !has_both && it.differs_only_in_spelling();
    let renamed = Renamed::find(table, own, &given, &is_same);
    renamed.map_or(Ok(()), |it| Err(fail(it.other_spelling_in(&file.location))))?;
    check_belongs(table, own, &file.location).map_err(fail)
}

fn calendars(footer: &ArrowReaderMetadata, root: Option<usize>) -> Vec<Calendar> {
    let (file, schema) = (footer.metadata().file_metadata(), footer.parquet_schema());
    let leaves =
        (0..schema.num_columns()).filter(|&it| Some(schema.get_column_root_idx(it)) == root);
    let all: Vec<_> = leaves.map(|leaf| Calendar::of(&schema.columns()[leaf], file)).collect();
    if all.iter().all(|it| *it == Calendar::Gregorian) { Vec::new() } else { all }
}

/// The position of a column, or of a field inside one, among the file's `own`.
pub(super) fn find(column: &Field, own: &Fields) -> Result<Option<usize>, &'static str> {
    let named = |name: &str| own.find(name).map(|(position, _)| position);
    if id(column).is_none() {
        return Ok(named(column.name()));
    }
    if id(column).is_some_and(|it| it == NO_FIELD_ID) {
        let name = column.metadata().get(MAPPED_NAMES).unwrap_or(column.name());
        let is_alike = |it: &Arc<Field>| it.name().to_lowercase() == name.to_lowercase();
        return Ok(named(name).or_else(|| own.iter().position(is_alike)));
    }
    if has_ids(own) {
        return Ok(own.iter().position(|field| id(field) == id(column)));
    }
    match column.metadata().get(MAPPED_NAMES) {
        Some(names) => Ok(names.lines().find_map(named)),
        None => Err("The file has no field ids, and the table no mapping of names."),
    }
}

fn id(field: &Field) -> Option<&String> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)
}

fn has_ids(fields: &Fields) -> bool {
    fields.iter().any(|field| id(field).is_some())
}

pub(super) fn mismatch(column: &str, location: &str, cause: &str) -> Error {
    let message = format!("column \"{column}\" of {location} does not fit the table");
    Error::new(SqlState::DATATYPE_MISMATCH, message)
        .with_detail(cause)
        .with_hint("Create the table again with a type that fits all of its files.")
}
