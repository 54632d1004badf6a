//! DataFusion's two kinds of accumulator, over any exact [`Total`].

use std::fmt::Debug;
use std::iter::repeat;

use datafusion::arrow::array::{ArrayRef, BooleanArray};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use pivotwell_runtime::lanes::are_few;

use super::Kind;

/// What one group has seen so far.
pub trait Total: Clone + Debug + Default + Send + Sync + 'static {
    fn state_types(kind: Kind) -> Vec<DataType>;

    /// Adds each `(row, group)`, or takes it out. Returns how many bytes that has allocated.
    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize>;

    /// Adds the `counted` rows of a batch that has [few groups](pivotwell_runtime::lanes), if it has a
    /// faster way for these values. Says whether it had.
    fn add_to_few(
        _totals: &mut [Self],
        _values: &[ArrayRef],
        _counted: Option<BooleanBuffer>,
        _groups: &[usize],
    ) -> Result<bool> {
        Ok(false)
    }

    /// Adds the state in each `(row, group)`. Returns how many bytes that has allocated.
    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize>;

    fn state(totals: &[Self], call: &Call) -> Vec<ArrayRef>;

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef>;

    fn allocated_bytes(&self) -> usize;
}

/// A total that can stand for several copies of its rows.
pub trait Scalable: Total {
    fn multiply(&mut self, copies: u64) -> Result<()>;

    /// Gives it the one form that all totals of the same rows have, in whatever order those came.
    fn normalize(&mut self) {}
}

#[derive(Debug)]
pub struct Call {
    pub kind: Kind,
    pub input: DataType,
    pub output: DataType,
}

#[derive(Debug)]
pub struct Groups<T> {
    call: Call,
    totals: Vec<T>,
    allocated_bytes: usize,
}

impl<T: Total> Groups<T> {
    pub fn new(kind: Kind, input: &DataType, output: &DataType) -> Self {
        let call = Call { kind, input: input.clone(), output: output.clone() };
        Self { call, totals: vec![], allocated_bytes: 0 }
    }

    fn emit(&mut self, emit_to: EmitTo) -> Vec<T> {
        let emitted = emit_to.take_needed(&mut self.totals);
        if self.allocated_bytes > 0 {
            self.allocated_bytes -= emitted.iter().map(T::allocated_bytes).sum::<usize>();
        }
        emitted
    }

    fn only_total(&mut self) -> &mut [T] {
        self.totals.resize_with(1, T::default);
        &mut self.totals
    }
}

/// The rows that pass the filter and have no NULL, unless all do.
fn counted_rows(values: &[ArrayRef], filter: Option<&BooleanArray>) -> Option<BooleanBuffer> {
    let nulls = values
        .iter()
        .map(|array| array.nulls())
        .chain(filter.map(|filter| datafusion::arrow::array::Array::nulls(filter)));
    let masks = nulls.flatten().filter(|nulls| nulls.null_count() > 0).map(NullBuffer::inner);
    let mut masks = masks.chain(filter.map(BooleanArray::values));
    let first = masks.next()?.clone();
    Some(masks.fold(first, |both, next| &both & next))
}

fn add<T: Total, const RETRACT: bool>(
    totals: &mut [T],
    values: &[ArrayRef],
    filter: Option<&BooleanArray>,
    group_of: impl Fn(usize) -> usize,
) -> Result<usize> {
    let with_group = |row| (row, group_of(row));
    match counted_rows(values, filter) {
        None => T::add::<RETRACT>(totals, values, (0..values[0].len()).map(with_group)),
        Some(counted) => T::add::<RETRACT>(totals, values, counted.set_indices().map(with_group)),
    }
}

impl<T: Total> GroupsAccumulator for Groups<T> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.totals.resize_with(group_count, T::default);
        if are_few(group_count, groups.len())
            && T::add_to_few(&mut self.totals, values, counted_rows(values, filter), groups)?
        {
            return Ok(());
        }
        self.allocated_bytes +=
            add::<T, false>(&mut self.totals, values, filter, |row| groups[row])?;
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.totals.resize_with(group_count, T::default);
        self.allocated_bytes +=
            T::merge(&mut self.totals, states, groups.iter().copied().enumerate())?;
        Ok(())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(T::state(&self.emit(emit_to), &self.call))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        T::finish(&mut self.emit(emit_to), &self.call)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let mut totals = vec![T::default(); values[0].len()];
        add::<T, false>(&mut totals, values, filter, |row| row)?;
        Ok(T::state(&totals, &self.call))
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<T>() + self.allocated_bytes
    }
}

/// For an aggregate without groups, or a window.
#[derive(Debug)]
pub struct Single<T>(pub Groups<T>);

impl<T: Total> Accumulator for Single<T> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.allocated_bytes += add::<T, false>(self.0.only_total(), values, None, |_| 0)?;
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.allocated_bytes += add::<T, true>(self.0.only_total(), values, None, |_| 0)?;
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.allocated_bytes +=
            T::merge(self.0.only_total(), states, (0..states[0].len()).zip(repeat(0)))?;
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.only_total();
        T::state(&self.0.totals, &self.0.call)
            .iter()
            .map(|array| ScalarValue::try_from_array(array, 0))
            .collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.0.only_total();
        ScalarValue::try_from_array(&T::finish(&mut self.0.totals, &self.0.call)?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.0.size()
    }
}
