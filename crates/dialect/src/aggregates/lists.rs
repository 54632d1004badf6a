//! DataFusion's `array_agg`, with a size that is cheap to ask for.
//!
//! Its accumulators keep every batch, and visit them all to tell their size. Operators ask after
//! each batch, so the time would grow with the square of the batches: minutes, once a shortage of
//! memory or a wide constant has made batches small.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::array_agg::ArrayAgg;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Documentation, EmitTo, GroupsAccumulator,
    ReversedUDAF, Signature,
};

/// An accumulator is measured again once it may have grown by one part in so many.
const GROWTH_PARTS: usize = 8;
/// With groups, DataFusion notes the group and the place of each value.
const ENTRY_BYTES: usize = 8;

pub static ARRAY_AGG: LazyLock<Arc<AggregateUDF>> =
    LazyLock::new(|| Arc::new(AggregateUDF::new_from_impl(Listing(ArrayAgg::default().into()))));

#[derive(Debug, PartialEq, Eq, Hash)]
struct Listing(AggregateUDF);

impl AggregateUDFImpl for Listing {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        is_ordered: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        let changed = self.0.clone().with_beneficial_ordering(is_ordered)?;
        Ok(changed.map(|it| Arc::new(Self(it)) as _))
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        // These keep each value as an object of its own, which is far larger than their input.
        if call.is_distinct || !call.order_bys.is_empty() {
            return self.0.accumulator(call);
        }
        Ok(Box::new(Weighed::new(self.0.accumulator(call)?, Accumulator::size)))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Reversed(ARRAY_AGG.clone())
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Weighed::new(self.0.create_groups_accumulator(call)?, GroupsAccumulator::size)))
    }

    fn supports_null_handling_clause(&self) -> bool {
        true
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.0.documentation()
    }
}

/// Either kind of accumulator. Its size is the last measurement, and all its input since then.
#[derive(Debug)]
struct Weighed<A: ?Sized> {
    lists: Box<A>,
    size_of: fn(&A) -> usize,
    measured: usize,
    added: usize,
}

impl<A: ?Sized> Weighed<A> {
    fn new(lists: Box<A>, size_of: fn(&A) -> usize) -> Self {
        Self { measured: size_of(&lists), added: 0, lists, size_of }
    }

    fn measure(&mut self) {
        (self.measured, self.added) = ((self.size_of)(&self.lists), 0);
    }

    fn add(&mut self, input: &[ArrayRef]) -> Result<()> {
        for array in input {
            self.added += size_of::<ArrayRef>() + array.to_data().get_slice_memory_size()?;
        }
        if self.added > self.measured / GROWTH_PARTS {
            self.measure();
        }
        Ok(())
    }
}

impl Accumulator for Weighed<dyn Accumulator> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.lists.update_batch(values)?;
        self.add(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.lists.merge_batch(states)?;
        self.add(states)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.lists.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.lists.supports_retract_batch()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.lists.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.lists.evaluate()
    }

    fn size(&self) -> usize {
        self.measured + self.added
    }
}

impl GroupsAccumulator for Weighed<dyn GroupsAccumulator> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.lists.update_batch(values, groups, filter, group_count)?;
        self.added += ENTRY_BYTES * groups.len();
        self.add(values)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.lists.merge_batch(states, groups, group_count)?;
        self.added += ENTRY_BYTES * states[0].as_list::<i32>().offsets().lengths().sum::<usize>();
        self.add(states)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.lists.state(emit_to).inspect(|_| self.measure())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.lists.evaluate(emit_to).inspect(|_| self.measure())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.lists.convert_to_state(values, filter)
    }

    fn size(&self) -> usize {
        self.measured + self.added
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use datafusion::arrow::array::Int64Array;
    use datafusion::functions_aggregate::array_agg::ArrayAggAccumulator;

    use super::*;

    #[test]
    fn n36_many_small_batches_are_seldom_measured_and_their_size_stays_near_the_truth() {
        static MEASUREMENTS: AtomicUsize = AtomicUsize::new(0);
        let stock = ArrayAggAccumulator::try_new(&DataType::Int64, false).unwrap();
        let mut weighed = Weighed::<dyn Accumulator>::new(Box::new(stock), |lists| {
            MEASUREMENTS.fetch_add(1, Relaxed);
            lists.size()
        });
        for batches in 1..=20_000 {
            weighed.update_batch(&[Arc::new(Int64Array::from_iter_values(0..32))]).unwrap();
            if batches % 1000 == 0 {
                let truth = weighed.lists.size();
                assert!(weighed.size().abs_diff(truth) < truth / 10, "after {batches} batches");
            }
        }
        assert!(MEASUREMENTS.load(Relaxed) < 100);
    }
}
