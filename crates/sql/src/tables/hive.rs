//! Hive's partitions: columns whose values are in the names of folders, as in `year=2026/month=7`.
//!
//! Pruning only saves work. A folder is passed over if a filter is known to reject all of its rows,
//! and the scan still applies every filter to the rest.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use chrono::NaiveDate;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use pivotwell_formats::scan::NULL_OF_DUCKDB;
use pivotwell_protocol::File;

use pivotwell_executor::program::bind;

const NULL_FOLDER: &str = "__HIVE_DEFAULT_PARTITION__";

/// What the folders on the way to a file say.
pub type Constants = Arc<[(String, Option<String>)]>;

/// The column that a folder's name is about, and its value.
pub fn parse(folder: &str) -> Option<(String, Option<String>)> {
    let (name, value) = folder.split_once('=').filter(|(name, _)| !name.is_empty())?;
    let decode = |text: &str| {
        percent_decode_str(text).decode_utf8().map_or_else(|_| text.to_owned(), Into::into)
    };
    Some((decode(name), (value != NULL_FOLDER).then(|| decode(value))))
}

/// The opposite of [`parse`]. No text is taken for NULL, for a hidden name or for a file's.
pub fn folder_name(column: &str, value: Option<&str>) -> String {
    const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
    let encode = |text| utf8_percent_encode(text, RESERVED).to_string();
    let value = match value {
        None => NULL_FOLDER.into(),
        Some(text) if text == NULL_FOLDER || text.eq_ignore_ascii_case(NULL_OF_DUCKDB) => {
            format!("%{:02X}{}", text.as_bytes()[0], &text[1..])
        }
        Some(text) => encode(text),
    };
    format!("{}={value}", encode(column))
}

/// Which of these `columns` a folder means by `name`. Hive and Spark ignore capitals, so that does
/// unless it would leave a choice.
pub fn named_by<'a>(
    name: &str,
    columns: impl Iterator<Item = &'a String> + Clone,
) -> Option<&'a String> {
    columns.clone().find(|it| *it == name).or_else(|| {
        let name = name.to_lowercase();
        columns.filter(|it| it.trim().to_lowercase() == name).unique().exactly_one().ok()
    })
}

/// Gives one spelling to the names of folders that differ only in capitals: that of one of the
/// `columns`, or else the one with the fewest capitals. Two that are on one path, or that
/// `is_distinct` from a column, stay apart.
pub fn unify_names(
    files: &mut [File],
    columns: &[String],
    is_distinct: impl Fn(&str, &str) -> bool,
) {
    let paths: Vec<_> = files.iter().map(|file| file.constants.clone()).dedup().collect();
    let has = |path: &Constants, name: &str| path.iter().any(|it| it.0 == name);
    let names = paths.iter().flat_map(|path| path.iter().map(|it| &it.0));
    let names: Vec<_> = names.unique().sorted().rev().collect();
    for &name in &names {
        let alike = names.iter().copied().find(|it| it.to_lowercase() == name.to_lowercase());
        let meant = named_by(name, columns.iter()).or(alike).filter(|meant| {
            *meant != name
                && !is_distinct(name, meant)
                && !paths.iter().any(|path| has(path, name) && has(path, meant))
        });
        let Some(meant) = meant else { continue };
        for file in files
            .iter_mut()
            .filter(|file| has(&file.constants, name) && !has(&file.constants, meant))
        {
            let respelt = |(own, value): &(String, Option<String>)| {
                (if own == name { meant } else { own }.clone(), value.clone())
            };
            file.constants = file.constants.iter().map(respelt).collect();
        }
    }
}

/// Some programs write these for NULL. In a column of text they stand for themselves, but see [`NULL_OF_DUCKDB`].
pub fn may_mean_null(value: &str) -> bool {
    value.is_empty() || value == "NULL"
}

/// The columns that the folders of `files` name, each with a type that holds all of its values.
pub fn infer(files: &[File]) -> Vec<Field> {
    let constants = || files.iter().map(|file| &file.constants).dedup().flat_map(|it| it.iter());
    let field = |name: &String| {
        let values = constants().filter(|it| it.0 == *name).filter_map(|it| it.1.as_deref());
        let values: Vec<_> = values.filter(|value| !may_mean_null(value)).unique().collect();
        fn all_are<T: std::str::FromStr + ToString>(values: &[&str]) -> bool {
            let is_one = |text: &&str| text.parse::<T>().is_ok_and(|it| it.to_string() == *text);
            !values.is_empty() && values.iter().all(is_one)
        }
        let data_type = match () {
            () if all_are::<i64>(&values) => DataType::Int64,
            () if all_are::<NaiveDate>(&values) => DataType::Date32,
            () => DataType::Utf8View,
        };
        Field::new(name, data_type, true)
    };
    constants().map(|(name, _)| name).unique().map(field).collect()
}

/// Those of a scan's filters that read partition columns alone.
pub struct Conditions(Vec<Condition>);

struct Condition {
    /// Its position among the conjuncts of the scan's filters.
    position: usize,
    columns: SchemaRef,
    predicate: Arc<dyn PhysicalExpr>,
}

impl Conditions {
    pub fn of(filters: &[Expr], partitions: &Schema) -> Self {
        let condition = |(position, filter): (usize, &Expr)| {
            let columns = filter.column_refs().into_iter().map(|it| partitions.index_of(&it.name));
            let columns: Vec<_> = columns.try_collect().ok()?;
            let columns = Arc::new(partitions.project(&columns).ok()?);
            let predicate = bind(&unnormalize_col(filter.clone()), &columns).ok()?;
            let decides = !columns.fields().is_empty() && !filter.is_volatile();
            decides.then_some(Condition { position, columns, predicate })
        };
        Self(filters.iter().flat_map(split_conjunction).enumerate().filter_map(condition).collect())
    }

    pub fn positions(&self) -> Vec<usize> {
        self.0.iter().map(|condition| condition.position).collect()
    }

    /// Whether rows with these values may pass.
    pub fn admit(&self, known: &Constants) -> bool {
        self.0.iter().all(|condition| condition.verdict(known).unwrap_or(true))
    }

    /// Whether folders further down could still be ruled out.
    pub fn are_open(&self, known: &Constants) -> bool {
        self.0.iter().any(|condition| condition.verdict(known).is_none())
    }
}

impl Condition {
    /// `None` if a value is not known yet. So too on an error, which is for the scan to report.
    fn verdict(&self, known: &Constants) -> Option<bool> {
        let values = self.columns.fields().iter().map(|column| {
            let text = known.iter().find(|(name, _)| name == column.name())?.1.as_deref();
            // Only the files tell what their writer meant by it.
            if text == Some(NULL_OF_DUCKDB) {
                return None;
            }
            let text: ArrayRef = Arc::new(StringViewArray::from(vec![text]));
            super::cast(&text, column.data_type()).ok()
        });
        let row =
            RecordBatch::try_new(self.columns.clone(), values.collect::<Option<_>>()?).ok()?;
        let verdict = self.predicate.evaluate(&row).ok()?.into_array(1).ok()?;
        verdict.as_boolean_opt().map(|verdict| verdict.is_valid(0) && verdict.value(0))
    }
}
