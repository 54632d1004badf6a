//! Cuts a series into parts that each fit a row. `series.rs` puts it in plans.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, ListArray, make_array};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Int64Type, IntervalMonthDayNanoType};
use datafusion::common::Result;

use super::{
    Function, Number, Numbers, as_given, define, plain_numeric, plain_numerics, steps_of_series,
};

/// The items in each part but the last.
pub const PART_ITEMS: i64 = 8192;

/// `__part_bounds(start, stop, step, false)` lists the start of each part, and with `true` its stop.
pub static PART_BOUNDS: Function = LazyLock::new(|| {
    let returns = |types: &[DataType]| {
        let item = if are_counts(&types[..3]) { types[0].clone() } else { plain_numeric() };
        Ok(DataType::new_list(item, true))
    };
    define("__part_bounds", as_given, returns, |args, _| {
        let types: Vec<_> = args[..3].iter().map(|it| it.data_type().clone()).collect();
        let mut parts = Parts { args, lengths: vec![0; args[0].len()], total: 0 };
        let items = if are_counts(&types) { parts.of_counts()? } else { parts.of_numerics()? };
        let item = Field::new_list_field(items.data_type().clone(), true);
        let nulls = parts.lengths.iter().map(|it| *it > 0).collect();
        let offsets = OffsetBuffer::from_lengths(parts.lengths);
        Ok(Arc::new(ListArray::try_new(item.into(), offsets, items, Some(nulls))?))
    })
});

/// Whether a series of these types is of `bigint`s or of timestamps, which count microseconds.
fn are_counts(bounds: &[DataType]) -> bool {
    bounds.iter().all(|it| *it == DataType::Int64 || it.is_temporal())
}

struct Parts<'a> {
    args: &'a [ArrayRef],
    /// How many parts each row has. One with a NULL has none.
    lengths: Vec<usize>,
    total: usize,
}

impl Parts<'_> {
    fn known_rows(&self) -> Vec<usize> {
        (0..self.lengths.len()).filter(|&row| self.args.iter().all(|it| it.is_valid(row))).collect()
    }

    /// For each part of a series of so many `steps`, the steps from its start to the wanted bound. The
    /// last stop is the series' own, and so `None`.
    fn cut(
        &mut self,
        row: usize,
        steps: i128,
    ) -> Result<impl Iterator<Item = Option<i64>> + use<>> {
        const BOUND_BYTES: usize = 16;
        let count = (steps.max(0) / i128::from(PART_ITEMS) + 1) as i64;
        self.lengths[row] = count as usize;
        self.total += count as usize;
        crate::size::check(self.lengths.len(), self.total * BOUND_BYTES)?;
        let wants_stops = self.args[3].as_boolean().value(row);
        Ok((1..=count).map(move |part| match wants_stops {
            true => (part < count).then_some(part * PART_ITEMS - 1),
            false => Some((part - 1) * PART_ITEMS),
        }))
    }

    fn of_counts(&mut self) -> Result<ArrayRef> {
        let args = self.args;
        let (starts, stops) =
            (cast(&args[0], &DataType::Int64)?, cast(&args[1], &DataType::Int64)?);
        let whole = |all: &ArrayRef, row| i128::from(all.as_primitive::<Int64Type>().value(row));
        let mut bounds = vec![];
        for row in self.known_rows() {
            let (start, stop) = (whole(&starts, row), whole(&stops, row));
            let span =
                args[2].as_primitive_opt::<IntervalMonthDayNanoType>().map(|it| it.value(row));
            let step = match span {
                None => whole(&args[2], row),
                // Days and months differ in length, so such a series is one part.
                Some(span) if span.months != 0 || span.days != 0 => 0,
                Some(span) => (span.nanoseconds / 1000).into(),
            };
            let cuts = self.cut(row, (stop - start).checked_div(step).unwrap_or(0))?;
            bounds
                .extend(cuts.map(|it| it.map_or(stop, |it| start + i128::from(it) * step) as i64));
        }
        let bounds = Int64Array::from(bounds).into_data().into_builder();
        Ok(make_array(bounds.data_type(args[0].data_type().clone()).build()?))
    }

    fn of_numerics(&mut self) -> Result<ArrayRef> {
        let columns = self.args[..3].iter().map(Numbers::of).collect::<Result<Vec<_>>>()?;
        let mut bounds = vec![];
        for row in self.known_rows() {
            let series = [columns[0].get(row)?, columns[1].get(row)?, columns[2].get(row)?];
            let [start, stop, step] = series.clone();
            bounds.extend(self.cut(row, steps_of_series(series)?.into())?.map(
                |steps| match steps {
                    None => stop.clone(),
                    // The first item has the scale of the start.
                    Some(0) => start.clone(),
                    Some(steps) => {
                        start.clone().plus(Number { digits: steps.into(), scale: 0 }.times(&step))
                    }
                },
            ));
        }
        plain_numerics(bounds.into_iter().map(|it| Ok(Some(it))))
    }
}
