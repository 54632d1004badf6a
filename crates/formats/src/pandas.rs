//! What pandas keeps only in its note in a Parquet footer.

use arrow::array::Int64Array;
use arrow::datatypes::Field;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use pivotwell_protocol::{Error, SqlState};
use pivotwell_runtime::zones::is_period;
use serde::Deserialize;
use serde_json::Value;

use crate::footer::note;
use crate::scan::DECLARED;

#[derive(Deserialize)]
struct Note {
    index_columns: Vec<Value>,
}

/// An evenly spaced index, for which pandas writes no column. It makes one of any such keys by itself.
#[derive(Clone)]
pub struct RangeIndex {
    /// That which its column has in other files.
    pub name: String,
    pub is_named: bool,
    /// Whether it has a key for each row. The parts of a frame all get the note of the whole.
    pub is_whole: bool,
    start: i64,
    step: i64,
}

impl RangeIndex {
    /// Those whose names no column of the file has.
    pub fn all_of(footer: &ArrowReaderMetadata) -> Vec<Self> {
        let note = note(footer.metadata().file_metadata(), "pandas");
        let Some(Note { index_columns }) = note.and_then(|it| serde_json::from_str(it).ok()) else {
            return Vec::new();
        };
        let groups = footer.metadata().row_groups().iter();
        let rows: i128 = groups.map(|group| i128::from(group.num_rows())).sum();
        let index = |(level, noted): (usize, &Value)| {
            let number = |key: &str| noted[key].as_i64().filter(|_| noted["kind"] == "range");
            let (start, step) = (number("start")?, number("step").filter(|it| *it != 0)?);
            let span = noted["stop"].as_number()?.as_i128()? - i128::from(start);
            let keys = (span + i128::from(step - step.signum())) / i128::from(step);
            let name = match &noted["name"] {
                Value::Null => format!("__index_level_{level}__"),
                Value::String(name) => name.clone(),
                other => other.to_string(),
            };
            let (is_named, is_whole) = (!noted["name"].is_null(), keys.max(0) == rows);
            ((is_named || is_whole) && footer.schema().fields().find(&name).is_none())
                .then_some(Self { name, is_named, is_whole, start, step })
        };
        index_columns.iter().enumerate().filter_map(index).collect()
    }

    /// The keys of the rows at these `positions` in the file.
    pub fn keys_at(&self, positions: &Int64Array) -> Int64Array {
        positions.unary(|row| self.start.wrapping_add(row.wrapping_mul(self.step)))
    }

    /// For one that is not whole.
    pub fn lost_in(&self, location: &str) -> Error {
        let message = format!("{location} does not have the values of its index \"{}\"", self.name);
        Error::new(SqlState::DATATYPE_MISMATCH, message)
            .with_detail(
                "pandas noted only a range of keys, and the file has another number of rows.",
            )
            .with_hint("Write the frame again with index=True, or after reset_index().")
    }
}

/// pandas writes a period as a count of such periods since 1970, so January 2026 is 672. SQL has no such
/// type. Only a `column` that is declared as an integer is taken to want the count.
pub fn check_is_no_period(column: &Field, written: &Field, location: &str) -> Result<(), Error> {
    let wants_count = column.metadata().contains_key(DECLARED) && column.data_type().is_integer();
    if wants_count || !is_period(written) {
        return Ok(());
    }
    let what = format!("a period of pandas, in column \"{}\" of {location},", column.name());
    Err(Error::unsupported(what).with_hint(
        "Write the frame again after to_timestamp(), or declare the column BIGINT to count periods \
         since 1970.",
    ))
}
