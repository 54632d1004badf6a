//! Decodes a file's columns into the types of the table's fields, or into their
//! [stored form](super::stored_form).

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type};
use datafusion::common::Result;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowSelection, RowSelector};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use pivotwell_protocol::Error;

use super::binding::{self, Stored};
use super::claims::Claims;
use super::conform::conform;
use super::files::{OpenFile, fail};
use super::flat::FlatColumn;
use super::splitter::SplitRowGroup;
use super::stored_form::expand;
use super::{LARGEST_VALUES_IN_POOL, Shape, infinity, julian};
use crate::pandas::{RangeIndex, check_is_no_period};
use pivotwell_runtime::batch::change_deeply;

/// Decodes some of the scan's fields for some rows of a row group. All batches but the last are
/// full, so two of these over the same rows stay in step.
pub(super) struct Columns {
    fields: Vec<(usize, Origin)>,
    /// For each of `fields`.
    claims: Vec<Option<Claims>>,
    /// The library's, for the columns that are not flat.
    reader: Option<ParquetRecordBatchReader>,
    unread: VecDeque<RowSelector>,
    pub remaining: usize,
}

enum Origin {
    Constant,
    Index(RangeIndex),
    Flat(Box<FlatColumn>),
    /// Its position in what the library's reader yields.
    Library(usize),
}

impl Columns {
    pub fn new(
        file: &OpenFile,
        row_group: usize,
        rows: RowSelection,
        wanted: &[usize],
        shape: &Shape,
    ) -> Result<Self> {
        let (mut fields, mut others) = (Vec::new(), Vec::new());
        for &field in wanted {
            let Some(root) = file.binding.roots[field] else {
                let index = file.binding.indexes[field].clone().map(|mut index| {
                    let earlier = &file.footer.metadata().row_groups()[..row_group];
                    earlier.iter().for_each(|group| index.skip(group.num_rows()));
                    Origin::Index(index)
                });
                fields.push((field, index.unwrap_or(Origin::Constant)));
                continue;
            };
            let (column, written) =
                (file.binding.stored.columns.field(field), file.footer.schema().field(root));
            check_is_no_period(column, written, &file.handle.file().location).map_err(fail)?;
            let open =
                || FlatColumn::open(&file.handle, &file.footer, row_group, root, shape.pool_bytes);
            match if shape.splits_pages { None } else { file.handle.decode(open)? } {
                Some(column) => fields.push((field, Origin::Flat(Box::new(column)))),
                None => others.push((field, root)),
            }
        }
        let mut roots: Vec<_> = others.iter().map(|other| other.1).collect();
        roots.sort_unstable();
        roots.dedup();
        let position = |root| Origin::Library(roots.partition_point(|&own| own < root));
        fields.extend(others.iter().map(|&(field, root)| (field, position(root))));
        let (remaining, unread) = (rows.row_count(), rows.clone().into());
        let mask = ProjectionMask::roots(file.footer.parquet_schema(), roots);
        let open = || library_reader(file, row_group, mask, rows, shape);
        let reader = (!others.is_empty()).then(|| file.handle.decode(open)).transpose()?;
        let claims = |field: usize| Claims::of(file, row_group, file.binding.roots[field]?);
        let claims = fields.iter().map(|(field, _)| claims(*field)).collect();
        Ok(Self { fields, claims, reader, unread, remaining })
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
        let runs = self.next_runs(rows);
        let mut columns = vec![None; shape.scan.fields.fields().len()];
        for ((field, origin), claims) in self.fields.iter_mut().zip(&mut self.claims) {
            let data_type = shape.scan.fields.field(*field).data_type();
            let name = file.binding.stored.columns.field(*field).name();
            let location = &file.handle.file().location;
            let mut checked = |values: ArrayRef| {
                if let Some(claim) = claims.as_mut().map_or(Ok(None), |it| it.broken_by(&values))? {
                    return Err(file.handle.undecodable(format!(
                        "The values of column \"{name}\" contradict its {claim} in the footer."
                    )));
                }
                infinity::refuse(&values, data_type, name, file).map(|()| values).map_err(fail)
            };
            let conform = |column| in_type(column, data_type, file, *field);
            let constant = || conform(file.binding.constants[*field].to_array_of_size(rows)?);
            let unproven = &file.binding.unproven[*field];
            let read = |column| {
                let column = in_gregorian(column, file, *field)?;
                let Some(partition) = unproven else { return conform(column) };
                let Stored { columns, cast, .. } = &*file.binding.stored;
                partition.check(&column, columns.field(*field), *cast, location).map_err(fail)?;
                constant()
            };
            let column = match origin {
                Origin::Constant => constant()?,
                Origin::Index(index) if !index.is_whole => {
                    return Err(fail(index.lost_in(location)));
                }
                Origin::Index(index) => read(Arc::new(index.read(&runs)))?,
                Origin::Library(position) => read(checked(stored[*position].clone())?)?,
                Origin::Flat(flat) => {
                    let column = checked(file.handle.decode(|| flat.read(&runs, rows))?)?;
                    let is_as_written = !data_type.is_floating()
                        && file.binding.calendars[*field].is_empty()
                        && unproven.is_none();
                    match flat.data_type() == data_type && is_as_written {
                        true => column,
                        false => read(expand(&column, flat.data_type())?)?,
                    }
                }
            };
            let column = file.binding.rules[*field].apply(column, name, location);
            columns[*field] = Some(column.map_err(fail)?);
        }
        Ok((columns, rows))
    }

    /// The runs up to the last of the next `rows` selected rows.
    fn next_runs(&mut self, mut rows: usize) -> Vec<RowSelector> {
        let mut runs = Vec::new();
        while rows > 0
            && let Some(mut run) = self.unread.pop_front()
        {
            if !run.skip && run.row_count > rows {
                self.unread.push_front(RowSelector::select(run.row_count - rows));
                run.row_count = rows;
            }
            rows -= if run.skip { 0 } else { run.row_count };
            runs.push(run);
        }
        runs
    }
}

fn in_gregorian(column: ArrayRef, file: &OpenFile, field: usize) -> Result<ArrayRef> {
    match &file.binding.calendars[field][..] {
        [] => Ok(column),
        leaves => julian::to_gregorian(&column, leaves).ok_or_else(|| {
            let what = format!(
                "a time before 1900 in the legacy calendar, or one of an unknown zone, in {}",
                file.handle.file().location
            );
            fail(Error::unsupported(what))
        }),
    }
}

fn in_type(column: ArrayRef, to: &DataType, file: &OpenFile, field: usize) -> Result<ArrayRef> {
    if let Some(intervals) = crate::intervals::from_stored(&column, to) {
        return Ok(intervals);
    }
    let Stored { columns, cast, .. } = &*file.binding.stored;
    let stored = columns.field(field).data_type();
    let column =
        match column.data_type() == to && (stored == to || file.binding.roots[field].is_none()) {
            true => column,
            false => conform(&column, stored, to, *cast)
                .map_err(|cause| fail(mismatch(file, field, &cause.strip_backtrace())))?,
        };
    change_deeply(&column, &|values| Ok(with_one_nan(values)))
}

fn library_reader(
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
        pool_bytes: shape.pool_bytes,
    };
    let rows = Some(rows).filter(|rows| rows.skipped_row_count() > 0);
    ParquetRecordBatchReader::try_new_with_row_groups(&levels, &pages, shape.batch_rows, rows)
}

/// Arrow orders floats by their bits, and SQL has one NaN, which is above every number.
pub(super) fn with_one_nan(values: ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Float32 => with_nan::<Float32Type>(values, f32::is_nan, f32::NAN),
        DataType::Float64 => with_nan::<Float64Type>(values, f64::is_nan, f64::NAN),
        _ => values,
    }
}

fn with_nan<T: ArrowPrimitiveType>(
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
