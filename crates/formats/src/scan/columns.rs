//! Decodes a file's columns into the types of the table's fields, or into their
//! [narrow form](pivotwell_operators::narrow_form).

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Float32Type, Float64Type};
use datafusion::common::Result;
use pivotwell_protocol::Error;

use super::binding::{self, Stored};
use super::candidates::Decode;
use super::claims::Claims;
use super::conform::conform;
use super::files::{OpenFile, fail};
use super::flat::FlatColumn;
use super::library_column::LibraryColumn;
use super::prune::Wanted;
use super::row_list::{RowList, UnreadRows};
use super::{Rules, Shape, infinity, julian, positions};
use crate::pandas::check_is_no_period;
use pivotwell_operators::narrow_form::widen;
use pivotwell_runtime::batch::change_deeply;

/// The scan's fields in one row group. Each is opened when it is first read, and is then read for
/// rows of its own, which must come after those that it was read for before.
pub(super) struct Columns {
    row_group: usize,
    position: u64,
    /// All rows that may be asked for.
    wanted: UnreadRows,
    /// By field.
    open: Vec<Option<(Decoder, Option<Claims>)>>,
}

enum Decoder {
    Flat(Box<FlatColumn>),
    Library(Box<LibraryColumn>),
}

impl Columns {
    /// Also returns the wanted rows.
    pub fn new(file: &OpenFile, wanted: &Wanted) -> Result<(Self, UnreadRows)> {
        if u32::try_from(wanted.rows.row_count() + wanted.rows.skipped_row_count()).is_err() {
            let what = format!("a row group of over 2^32 rows in {}", file.handle.file().location);
            return Err(fail(Error::unsupported(what)));
        }
        let (rows, open) = (UnreadRows::of_selection(&wanted.rows), file.binding.roots.iter());
        let open = open.map(|_| None).collect();
        Ok((
            Self {
                row_group: wanted.row_group,
                position: wanted.position,
                wanted: rows.clone(),
                open,
            },
            rows,
        ))
    }

    /// Promises that only these `rows` will be asked of the fields that are not open yet.
    pub fn confine_to(&mut self, rows: &RowList) {
        self.wanted = UnreadRows::of_list(rows);
    }

    /// `rows` is not empty.
    pub fn read(
        &mut self,
        field: usize,
        rows: &RowList,
        file: &OpenFile,
        shape: &Shape,
    ) -> Result<ArrayRef> {
        if shape.scan.position_field == Some(field) {
            return Ok(Arc::new(positions::of_rows(self.position, rows)));
        }
        let data_type = shape.scan.fields.field(field).data_type();
        let name = file.binding.stored.columns.field(field).name();
        let (location, unproven) = (&file.handle.file().location, &file.binding.unproven[field]);
        let conform = |column| in_type(column, data_type, file, field);
        let constant = || conform(file.binding.constants[field].to_array_of_size(rows.len())?);
        let as_meant = |column| {
            let column = in_gregorian(column, file, field)?;
            let Some(partition) = unproven else { return conform(column) };
            let Stored { columns, cast, .. } = &*file.binding.stored;
            partition.check(&column, columns.field(field), *cast, location).map_err(fail)?;
            constant()
        };
        let obey_rules =
            |column| file.binding.rules[field].apply(column, name, location).map_err(fail);
        let Some(root) = file.binding.roots[field] else {
            return obey_rules(match &file.binding.indexes[field] {
                None => constant()?,
                Some(index) if !index.is_whole => return Err(fail(index.lost_in(location))),
                Some(index) => {
                    let earlier = &file.footer.metadata().row_groups()[..self.row_group];
                    let first = earlier.iter().map(|it| it.num_rows()).fold(0, i64::wrapping_add);
                    as_meant(Arc::new(index.keys_at(&positions::of_rows(first as u64, rows))))?
                }
            });
        };
        let open = match self.open[field].take() {
            Some(open) => open,
            None => {
                let (column, written) =
                    (file.binding.stored.columns.field(field), file.footer.schema().field(root));
                check_is_no_period(column, written, location).map_err(fail)?;
                (self.decoder(root, rows, file, shape)?, Claims::of(file, self.row_group, root))
            }
        };
        let (decoder, claims) = self.open[field].insert(open);
        let mut checked = |values: ArrayRef| {
            if let Some(claim) = claims.as_mut().map_or(Ok(None), |it| it.broken_by(&values))? {
                return Err(file.handle.undecodable(format!(
                    "The values of column \"{name}\" contradict its {claim} in the footer."
                )));
            }
            infinity::refuse(&values, data_type, name, file).map(|()| values).map_err(fail)
        };
        obey_rules(match decoder {
            Decoder::Library(column) => as_meant(checked(column.read(rows, file)?)?)?,
            Decoder::Flat(flat) => {
                let column = checked(file.handle.decode(|| flat.read(rows))?)?;
                match is_as_written(flat, data_type, file, field) {
                    true => column,
                    false => as_meant(widen(&column, flat.data_type())?)?,
                }
            }
        })
    }

    /// As [`FlatColumn::read_present`]. `None`, with nothing read, if the field has NULLs to check.
    fn read_present(
        &mut self,
        field: usize,
        rows: &RowList,
        file: &OpenFile,
        shape: &Shape,
    ) -> Result<Option<(ArrayRef, BooleanBuffer)>> {
        let data_type = shape.scan.fields.field(field).data_type();
        let Some((Decoder::Flat(flat), None)) = &mut self.open[field] else { return Ok(None) };
        if !is_as_written(flat, data_type, file, field)
            || file.binding.rules[field] != Rules::default()
        {
            return Ok(None);
        }
        let (values, present) = file.handle.decode(|| flat.read_present(rows))?;
        let name = file.binding.stored.columns.field(field).name();
        infinity::refuse(&values, data_type, name, file).map_err(fail)?;
        Ok(Some((values, present)))
    }

    fn decoder(
        &self,
        root: usize,
        first_rows: &RowList,
        file: &OpenFile,
        shape: &Shape,
    ) -> Result<Decoder> {
        let OpenFile { handle, footer, .. } = file;
        let flat = || FlatColumn::open(handle, footer, self.row_group, root, shape.pool_bytes);
        if !shape.splits_pages
            && let Some(mut column) = handle.decode(flat)?
        {
            if handle.ranges().is_near() {
                column.read_runs_of_pages(shape.pool_bytes);
            }
            if handle.file().stored.is_some() {
                // SAFETY: a stored file was written from Arrow's texts, and no byte of it is handed
                // out before its checksum has been verified.
                unsafe { column.trust_texts() };
            }
            return Ok(Decoder::Flat(Box::new(column)));
        }
        let rows = self.wanted.starting_at(first_rows.span().start);
        let open = || LibraryColumn::open(file, self.row_group, root, rows, shape);
        Ok(Decoder::Library(Box::new(handle.decode(open)?)))
    }
}

/// Whether the values of `field` need no conversion.
fn is_as_written(flat: &FlatColumn, wanted: &DataType, file: &OpenFile, field: usize) -> bool {
    flat.data_type() == wanted
        && !wanted.is_floating()
        && file.binding.calendars[field].is_empty()
        && file.binding.unproven[field].is_none()
}

/// The columns as a batch's candidates read them.
pub(super) struct Reader<'a>(pub &'a mut Columns, pub &'a OpenFile, pub &'a Shape);

impl Decode for Reader<'_> {
    fn read(&mut self, field: usize, rows: &RowList) -> Result<ArrayRef> {
        self.0.read(field, rows, self.1, self.2)
    }

    fn read_present(
        &mut self,
        field: usize,
        rows: &RowList,
    ) -> Result<Option<(ArrayRef, BooleanBuffer)>> {
        self.0.read_present(field, rows, self.1, self.2)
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
