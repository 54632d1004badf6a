//! DataFusion's `array_agg`, with a size that is cheap to ask for.
//!
//! Its accumulators keep every batch, and visit them all to tell their size. Operators ask after
//! each batch, so the time would grow with the square of the batches: minutes, once a shortage of
//! memory or a wide constant has made batches small.
//!
//! They also leave the strings of view arrays out of their size, so those are counted here.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, GenericByteViewArray, make_array,
};
use datafusion::arrow::datatypes::{
    BinaryViewType, ByteViewType, DataType, FieldRef, StringViewType,
};
use datafusion::common::scalar::copy_array_data;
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
    /// The bytes that its views point to, which no measurement includes.
    strings: usize,
}

impl<A: ?Sized> Weighed<A> {
    fn new(lists: Box<A>, size_of: fn(&A) -> usize) -> Self {
        Self { measured: size_of(&lists), added: 0, strings: 0, lists, size_of }
    }

    fn measure(&mut self) {
        (self.measured, self.added) = ((self.size_of)(&self.lists), 0);
    }

    /// What to keep of `input`.
    fn own(&mut self, input: &ArrayRef) -> Result<[ArrayRef; 1]> {
        Ok([with_own_strings(input, &mut self.strings)?])
    }

    /// The groups that are left are taken to have their share of the strings.
    fn note_emitted(&mut self) {
        let before = (self.measured + self.added).max(1);
        self.measure();
        self.strings =
            (self.strings as f64 * (self.measured as f64 / before as f64).min(1.0)) as usize;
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

/// The same values, which keep no strings of other rows alive. Adds their strings' size to `bytes`.
fn with_own_strings(array: &ArrayRef, bytes: &mut usize) -> Result<ArrayRef> {
    fn has_strings(data: &ArrayData) -> bool {
        let is_view = matches!(data.data_type(), DataType::Utf8View | DataType::BinaryView);
        is_view && data.buffers().len() > 1 || data.child_data().iter().any(has_strings)
    }
    fn shed<T: ByteViewType>(views: GenericByteViewArray<T>, bytes: &mut usize) -> ArrayData {
        let held: usize = views.data_buffers().iter().map(|buffer| buffer.capacity()).sum();
        let used = views.total_buffer_bytes_used();
        *bytes += used;
        if held > used + used / GROWTH_PARTS { views.gc() } else { views }.into_data()
    }
    fn shed_deeply(data: ArrayData, bytes: &mut usize) -> Result<ArrayData> {
        Ok(match data.data_type() {
            DataType::Utf8View => shed::<StringViewType>(data.into(), bytes),
            DataType::BinaryView => shed::<BinaryViewType>(data.into(), bytes),
            _ if !has_strings(&data) => data,
            _ => {
                let children = data.child_data().iter().map(|it| shed_deeply(it.clone(), bytes));
                let children = children.collect::<Result<_>>()?;
                data.into_builder().child_data(children).build()?
            }
        })
    }

    let data = match array.to_data() {
        data if !has_strings(&data) => return Ok(array.clone()),
        flat if flat.child_data().is_empty() => flat,
        // A slice of lists has the items of all rows.
        nested => copy_array_data(&nested),
    };
    shed_deeply(data, bytes).map(make_array)
}

impl Accumulator for Weighed<dyn Accumulator> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let values = &self.own(&values[0])?;
        self.lists.update_batch(values)?;
        self.add(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let states = &self.own(&states[0])?;
        self.lists.merge_batch(states)?;
        self.add(states)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let mut gone = 0;
        with_own_strings(&values[0], &mut gone)?;
        self.strings = self.strings.saturating_sub(gone);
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
        self.measured + self.added + self.strings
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
        if filter.is_some_and(|it| it.true_count() == 0) {
            return self.lists.update_batch(values, groups, filter, group_count);
        }
        let values = &self.own(&values[0])?;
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
        let states = &self.own(&states[0])?;
        self.lists.merge_batch(states, groups, group_count)?;
        self.added += ENTRY_BYTES * states[0].as_list::<i32>().offsets().lengths().sum::<usize>();
        self.add(states)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.lists.state(emit_to).inspect(|_| self.note_emitted())
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.lists.evaluate(emit_to).inspect(|_| self.note_emitted())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.lists.convert_to_state(values, filter)
    }

    fn size(&self) -> usize {
        self.measured + self.added + self.strings
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use datafusion::arrow::array::{Int64Array, StringViewArray};
    use datafusion::functions_aggregate::array_agg::ArrayAggAccumulator;

    use super::*;

    #[test]
    fn run7_the_size_has_the_strings_of_the_rows_that_are_kept() {
        let stock = ArrayAggAccumulator::try_new(&DataType::Utf8View, false).unwrap();
        let mut weighed = Weighed::<dyn Accumulator>::new(Box::new(stock), Accumulator::size);
        let all = StringViewArray::from_iter_values(std::iter::repeat_n("x".repeat(10_000), 100));
        let some: [ArrayRef; 1] = [Arc::new(all.slice(0, 10))];
        weighed.update_batch(&some).unwrap();
        let state = weighed.state().unwrap()[0].to_array().unwrap();
        weighed.merge_batch(&[state]).unwrap();
        assert_eq!(weighed.size() / 10_000, 20);
        weighed.retract_batch(&some).unwrap();
        assert_eq!(weighed.size() / 10_000, 10);
    }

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
