//! Decodes a file's columns into the types of the table's fields.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::CastOptions;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type};
use datafusion::common::Result;
use datafusion::common::nested_struct::cast_column;
use parquet::arrow::arrow_reader::{
    ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder, RowSelection,
};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use pivotwell_protocol::Error;

use super::binding;
use super::deltas::may_need_mending;
use super::files::{OpenFile, fail};
use super::splitter::SplitRowGroup;
use super::{LARGEST_VALUES_IN_POOL, Shape};

/// Decodes some of the scan's fields for some rows of a row group. All batches but the last are
/// full, so two of these over the same rows stay in step.
pub(super) struct Columns {
    /// Each field, with its position in what `reader` yields if the file has it.
    fields: Vec<(usize, Option<usize>)>,
    reader: Option<ParquetRecordBatchReader>,
    pub remaining: usize,
}

impl Columns {
    pub fn new(
        file: &OpenFile,
        row_group: usize,
        rows: RowSelection,
        fields: &[usize],
        shape: &Shape,
    ) -> Result<Self> {
        let mut roots: Vec<_> =
            fields.iter().filter_map(|&field| file.binding.roots[field]).collect();
        roots.sort_unstable();
        roots.dedup();
        let position = |field: usize| roots.binary_search(&file.binding.roots[field]?).ok();
        let fields = fields.iter().map(|&field| (field, position(field))).collect();
        let remaining = rows.row_count();
        if roots.is_empty() {
            return Ok(Self { fields, reader: None, remaining });
        }
        let mask = ProjectionMask::roots(file.footer.parquet_schema(), roots);
        let chunks = file.footer.metadata().row_group(row_group).columns().iter().enumerate();
        let mut read = chunks.filter(|(leaf, _)| mask.leaf_included(*leaf));
        if shape.splits_pages || read.any(|(_, chunk)| may_need_mending(chunk)) {
            let reader = file.handle.decode(|| split_reader(file, row_group, mask, rows, shape))?;
            return Ok(Self { fields, reader: Some(reader), remaining });
        }
        let (handle, footer) = (file.handle.clone(), file.footer.clone());
        let mut builder = ParquetRecordBatchReaderBuilder::new_with_metadata(handle, footer)
            .with_projection(mask)
            .with_row_groups(vec![row_group])
            .with_batch_size(shape.batch_rows);
        if rows.skipped_row_count() > 0 {
            builder = builder.with_row_selection(rows);
        }
        Ok(Self { fields, reader: Some(file.handle.decode(|| builder.build())?), remaining })
    }

    /// The next batch, with an entry for each of the scan's fields, and its row count.
    pub fn next(
        &mut self,
        file: &OpenFile,
        shape: &Shape,
    ) -> Result<(Vec<Option<ArrayRef>>, usize)> {
        let rows = self.remaining.min(shape.batch_rows);
        self.remaining -= rows;
        let mut stored = Vec::new();
        if let Some(reader) = &mut self.reader {
            match file.handle.decode(|| reader.next().transpose())? {
                Some(batch) if batch.num_rows() == rows => stored = batch.into_parts().1,
                _ => return Err(file.handle.undecodable("Its row counts contradict its pages.")),
            }
        }
        let mut columns = vec![None; shape.scan.fields.fields().len()];
        for &(field, position) in &self.fields {
            let data_type = shape.scan.fields.field(field).data_type();
            let column = match position.map(|position| &stored[position]) {
                None => file.binding.constants[field].to_array_of_size(rows)?,
                Some(column) if column.data_type() == data_type => column.clone(),
                Some(column) => {
                    let strict = CastOptions { safe: false, ..CastOptions::default() };
                    cast_column(column, data_type, &strict)
                        .map_err(|cause| fail(mismatch(file, field, &cause.strip_backtrace())))?
                }
            };
            columns[field] = Some(match data_type {
                DataType::Float32 => with_one_nan::<Float32Type>(column, f32::is_nan, f32::NAN),
                DataType::Float64 => with_one_nan::<Float64Type>(column, f64::is_nan, f64::NAN),
                _ => column,
            });
        }
        Ok((columns, rows))
    }
}

fn split_reader(
    file: &OpenFile,
    row_group: usize,
    mask: ProjectionMask,
    rows: RowSelection,
    shape: &Shape,
) -> parquet::errors::Result<ParquetRecordBatchReader> {
    let OpenFile { handle, footer, .. } = file;
    let types = Some(footer.schema().fields());
    let levels = parquet_to_arrow_field_levels(footer.parquet_schema(), mask, types)?;
    let largest_value = shape.splits_pages.then_some(shape.pool_bytes / LARGEST_VALUES_IN_POOL);
    let pages = SplitRowGroup {
        handle,
        metadata: footer.metadata(),
        row_group,
        disk: &shape.disk,
        largest_value,
    };
    let rows = Some(rows).filter(|rows| rows.skipped_row_count() > 0);
    ParquetRecordBatchReader::try_new_with_row_groups(&levels, &pages, shape.batch_rows, rows)
}

/// Arrow orders floats by their bits, and SQL has one NaN, which is above every number.
fn with_one_nan<T: ArrowPrimitiveType>(
    column: ArrayRef,
    is_nan: impl Fn(T::Native) -> bool,
    nan: T::Native,
) -> ArrayRef {
    let floats = column.as_primitive::<T>();
    match floats.values().iter().fold(false, |found, &value| found | is_nan(value)) {
        true => Arc::new(floats.unary::<_, T>(|value| if is_nan(value) { nan } else { value })),
        false => column,
    }
}

fn mismatch(file: &OpenFile, field: usize, cause: &str) -> Error {
    let root = file.binding.roots[field];
    let name = root.map_or("", |root| file.footer.schema().field(root).name());
    binding::mismatch(name, &file.handle.file().location, cause)
}
