//! The tables that the stand-ins pretend to hold. Each is a thin, real table, stretched to full size.
//!
//! `benchmarks/rehearsal/tables.py` measures them. Row `n` of the full table stands for the thin row at
//! the same share of the way, and keys that grow with the scale are spread over their full range.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use pivotwell_protocol::Span;
use pivotwell_runtime::zones;
use serde::Deserialize;

pub struct Tables(HashMap<String, FullTable>);

#[derive(Deserialize)]
pub struct FullTable {
    pub rows: u64,
    /// As stored.
    pub bytes_a_row: f64,
    pub columns: Vec<FullColumn>,
    sample_file: PathBuf,
    /// Evenly spaced thin rows, in their order.
    #[serde(skip)]
    pub sample: Option<RecordBatch>,
}

#[derive(Deserialize)]
pub struct FullColumn {
    pub distinct: f64,
    pub null_share: f64,
    /// In memory.
    pub width: f64,
    /// Of integers, dates and times.
    pub range: Option<(i64, i64)>,
    /// Set if its values rise with the rows.
    order: Option<Order>,
    pub hot: Vec<HotValue>,
    #[serde(skip)]
    thin_span: Option<Span>,
}

#[derive(Deserialize)]
struct Order {
    /// The values at evenly spaced rows, from the first to the last.
    curve: Vec<f64>,
    /// How far a row's value may be from the curve.
    spread: f64,
}

#[derive(Clone, Copy, Deserialize)]
pub struct HotValue {
    pub hash: u64,
    pub number: Option<i64>,
    /// Of the rows between `from` and `to`, which are shares of the way through the table.
    pub share: f64,
    pub from: f64,
    pub to: f64,
}

impl Tables {
    pub fn read(file: &Path) -> Result<Self> {
        let mut tables: HashMap<String, FullTable> = serde_json::from_slice(&std::fs::read(file)?)?;
        for table in tables.values_mut() {
            let reader =
                ParquetRecordBatchReaderBuilder::try_new(std::fs::File::open(&table.sample_file)?)?;
            let schema = reader.schema().clone();
            let sample = concat_batches(&schema, &reader.build()?.collect::<Result<Vec<_>, _>>()?)?;
            for (column, values) in table.columns.iter_mut().zip(sample.columns()) {
                column.thin_span = zones::of_array(values).ok();
                column.distinct = column.distinct.min(table.rows.max(1) as f64);
            }
            table.sample = Some(sample);
        }
        Ok(Self(tables))
    }

    pub fn get(&self, name: &str) -> Result<&FullTable> {
        self.0.get(name).with_context(|| format!("no table {name} is described"))
    }
}

impl FullTable {
    /// These rows, as shares of the way through the table.
    pub fn way(&self, rows: &Range<u64>) -> Range<f64> {
        let share = |row: u64| (row as f64 / self.rows as f64).min(1.0);
        share(rows.start)..share(rows.end)
    }
}

impl FullColumn {
    pub fn is_ordered(&self) -> bool {
        self.order.is_some()
    }

    /// All values in this part of the table, but for hot ones that are out of order.
    pub fn span(&self, way: &Range<f64>) -> Span {
        let Some((least, most)) = self.range else { return self.thin_span.unwrap_or(Span::ALL) };
        let Some(Order { curve, spread }) = &self.order else { return numbers(least, most) };
        let value = |share: f64| {
            let at = share * (curve.len() - 1) as f64;
            let before = (at as usize).min(curve.len() - 2);
            curve[before] + (curve[before + 1] - curve[before]) * (at - before as f64)
        };
        let first = ((value(way.start) - spread).ceil() as i64).clamp(least, most);
        numbers(first, ((value(way.end) + spread).ceil() as i64 - 1).clamp(first, most))
    }

    /// Those that occur in this part of the table, each with its share of that part's rows.
    pub fn hot_in(&self, way: &Range<f64>) -> impl Iterator<Item = HotValue> {
        let Range { start, end } = *way;
        self.hot.iter().filter(move |it| it.from < end && start < it.to).map(move |it| {
            let overlap = (end.min(it.to) - start.max(it.from)) / (end - start).max(f64::EPSILON);
            HotValue { share: it.share * overlap, ..*it }
        })
    }
}

pub fn numbers(least: i64, most: i64) -> Span {
    let [least, most] = [least, most].map(|it| zones::ordinal_of_number(it.into()));
    Span { least, most }
}
