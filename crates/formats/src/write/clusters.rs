//! Finds wide gaps among the integers of each row group, which a footer's least and greatest hide.
//!
//! One hot key, or one sentinel such as -1, would otherwise stretch the bounds of an ordered column
//! over much of its table. So would the two rows of a late `INSERT`, and a join in place reads the
//! other table as far as those bounds reach.

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use parquet::file::metadata::RowGroupMetaData;
use pivotwell_protocol::{FieldId, Span};
use pivotwell_runtime::zones;
use pivotwell_snapshot::few_spans;

use super::shape::bounded_columns;

/// A range of fewer values is quicker to read than its gaps are to keep.
const FEWEST_VALUES: u64 = 1024;
/// A batch is divided at its widest gap, and each part once more.
const DIVISIONS: u32 = 2;

pub(super) struct Clusters {
    columns: Vec<(usize, FieldId)>,
    /// For each row group that is complete, the spans of each column.
    complete: Vec<Vec<Vec<Span>>>,
    open: Vec<Vec<Span>>,
    open_rows: usize,
}

impl Clusters {
    pub fn new(schema: &Schema) -> Self {
        use DataType::{Date32, Int32, Int64, Timestamp};
        let columns = bounded_columns(schema).map(|(at, id, _)| (at, id)).filter(|&(at, _)| {
            matches!(schema.field(at).data_type(), Int32 | Int64 | Date32 | Timestamp(..))
        });
        let columns = Vec::from_iter(columns);
        let open = vec![Vec::new(); columns.len()];
        Self { columns, complete: Vec::new(), open, open_rows: 0 }
    }

    /// `batch` has been written, and the file now has these complete `groups`.
    pub fn observe(&mut self, batch: &RecordBatch, groups: &[RowGroupMetaData]) -> Result<()> {
        let mut latest = Vec::new();
        for (&(at, _), open) in self.columns.iter().zip(&mut self.open) {
            let spans = spans_of(cast(batch.column(at), &DataType::Int64)?.as_primitive());
            *open = few_spans(open.iter().chain(&spans).copied());
            latest.push(spans);
        }
        self.open_rows += batch.num_rows();
        for group in &groups[self.complete.len()..] {
            self.open_rows -= group.num_rows() as usize;
            // A row group may end inside the batch, whose spans then count for both.
            if self.open_rows == 0 {
                latest.iter_mut().for_each(Vec::clear);
            }
            self.complete.push(std::mem::replace(&mut self.open, latest.clone()));
        }
        Ok(())
    }

    /// Spans that hold all values of the column in the row group with this number, if any are known.
    pub fn spans(&self, group: usize, field: FieldId) -> Option<Vec<Span>> {
        let column = self.columns.iter().position(|it| it.1 == field)?;
        let group = self.complete.get(group).unwrap_or(&self.open);
        Some(group[column].clone())
    }
}

fn spans_of(values: &Int64Array) -> Vec<Span> {
    let mut spans = Vec::new();
    if let Some((least, most)) = min(values).zip(max(values)) {
        divide(values, least, most, DIVISIONS, &mut spans);
    }
    spans
}

/// A gap of over half of a range holds its middle. So one pass finds it, and where there is none, the
/// first few values usually show that.
fn divide(values: &Int64Array, least: i64, most: i64, divisions: u32, spans: &mut Vec<Span>) {
    let (middle, half) = (least.midpoint(most), most.abs_diff(least) / 2);
    let narrowed = |(below, above): (i64, i64), value: i64| {
        let gap =
            if value <= middle { (below.max(value), above) } else { (below, above.min(value)) };
        (gap.1.abs_diff(gap.0) > half).then_some(gap)
    };
    let is_worth_a_look = divisions > 0 && half >= FEWEST_VALUES / 2;
    match is_worth_a_look
        .then(|| values.iter().flatten().try_fold((least, most), narrowed))
        .flatten()
    {
        Some((below, above)) => {
            divide(values, least, below, divisions - 1, spans);
            divide(values, above, most, divisions - 1, spans);
        }
        None => {
            let [least, most] = [least, most].map(|it| zones::ordinal(&it.into()));
            spans.push(least.zip(most).map_or(Span::ALL, |(least, most)| Span { least, most }));
        }
    }
}
