//! Finds a table's columns in one of its files.
//!
//! A column is found by its field id, if both the table and the file have ids, and else by its name.
//! One that is not found has the constant that the file's listing gives it, or is NULL. A partition
//! column has that constant even if it is found, unless it is found by its id.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::{DataType, Field, Fields, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use pivotwell_protocol::{Error, File, SqlState};

use super::files::fail;
use super::julian::Calendar;
use super::names::Renamed;
use super::rules::Rules;

/// In the metadata of a column that has an id: its names in files that have none, one a line.
pub const MAPPED_NAMES: &str = "pivotwell:mapped_names";

/// In the metadata of a column whose values are in the names of folders.
pub const PARTITION: &str = "pivotwell:partition";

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
    /// The calendars of its leaves. None, if all are Gregorian.
    pub calendars: Vec<Vec<Calendar>>,
    pub rules: Vec<Rules>,
    pub stored: Arc<Stored>,
}

impl Binding {
    pub fn new(stored: &Arc<Stored>, file: &File, footer: &ArrowReaderMetadata) -> Result<Self> {
        let own = crate::footer::meant(footer);
        if file.nominal_rows.is_some() {
            check_capitals(stored.table.fields(), own.fields(), file)?;
        }
        let (mut roots, mut constants) = (Vec::new(), Vec::new());
        for column in stored.columns.fields() {
            let given = file.constants.iter().find(|(name, _)| name == column.name());
            let unfit = |cause: &str| fail(mismatch(column.name(), &file.location, cause));
            let is_partition = column.metadata().contains_key(PARTITION)
                || (column.metadata().contains_key(MAPPED_NAMES) && !has_ids(own.fields()));
            let root = match given.is_some() && is_partition {
                true => None,
                false => find(column, own.fields()).map_err(unfit)?,
            };
            // A column that has no type has no values either.
            let root = root.filter(|&at| given.is_none() || !own.field(at).data_type().is_null());
            if let Some(found) = root.map(|root| own.field(root).data_type())
                && file.nominal_rows.is_some()
                && !(stored.fits)(column, found)
            {
                let cause = format!("It is {found}, and the table has {}.", column.data_type());
                return Err(unfit(&cause));
            }
            let written = given.filter(|_| root.is_none()).and_then(|(_, text)| text.as_deref());
            let constant = match written {
                Some(text) => {
                    let text: ArrayRef = Arc::new(StringViewArray::from(vec![text]));
                    (stored.cast)(&text, column.data_type())
                        .and_then(|it| ScalarValue::try_from_array(&it, 0))
                }
                None => ScalarValue::try_new_null(column.data_type()),
            };
            let constant = constant.map_err(|cause| unfit(&cause.strip_backtrace()))?;
            if Rules::of(column).is_inferred_from_folders
                && let Some(text) = written.filter(|text| *text != constant.to_string())
            {
                return Err(unfit(&format!("Its folder says {text}, which would be {constant}.")));
            }
            constants.push(constant);
            roots.push(root);
        }
        let calendars = roots.iter().map(|&root| calendars(footer, root)).collect();
        let rules = stored.columns.fields().iter().map(|column| Rules::of(column)).collect();
        Ok(Self { roots, constants, calendars, rules, stored: stored.clone() })
    }
}

/// The coordinator does this for the files whose footers it has seen.
fn check_capitals(table: &Fields, own: &Fields, file: &File) -> Result<()> {
    if has_ids(table) {
        return Ok(());
    }
    let given = |column: &Field| file.constants.iter().any(|it| it.0 == *column.name());
    let is_same = |it: &Renamed, has_both: bool| !has_both && it.differs_only_in_capitals();
    let renamed = Renamed::find(table, own, &given, &is_same);
    renamed.map_or(Ok(()), |it| Err(fail(it.other_capitals_in(&file.location))))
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
