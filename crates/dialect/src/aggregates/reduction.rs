//! Aggregates that have the states of `array_agg`, and make a smaller result of each group's list.

use std::fmt::Debug;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, ListArray};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_expr::PhysicalExpr;

use super::ARRAY_AGG;

/// One call. Its first argument is listed, and the others are constants.
pub trait Reduction: Debug + Send + Sync + Sized + 'static {
    const NAME: &str;

    fn result_type(arguments: &[DataType]) -> Result<DataType>;
    fn of(arguments: &[Arc<dyn PhysicalExpr>]) -> Result<Self>;
    fn reduce(&self, lists: &ListArray) -> Result<ArrayRef>;
}

pub fn of_lists<R: Reduction>() -> Arc<AggregateUDF> {
    let signature = Signature::variadic_any(Volatility::Immutable);
    Arc::new(AggregateUDF::new_from_impl(Reducing::<R>(signature, PhantomData)))
}

#[derive(Debug)]
struct Reducing<R>(Signature, PhantomData<R>);

impl<R> PartialEq for Reducing<R> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<R> Eq for Reducing<R> {}

impl<R: Reduction> Hash for Reducing<R> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        R::NAME.hash(state)
    }
}

impl<R: Reduction> AggregateUDFImpl for Reducing<R> {
    fn name(&self) -> &str {
        R::NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        R::result_type(types)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        ARRAY_AGG.state_fields(call)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let own = R::of(call.exprs)?;
        Ok(Box::new(Lists { call: own, lists: ARRAY_AGG.accumulator(call)? }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        let own = R::of(call.exprs)?;
        Ok(Box::new(Lists { call: own, lists: ARRAY_AGG.create_groups_accumulator(call)? }))
    }
}

/// Either kind of accumulator, around that of `array_agg`.
#[derive(Debug)]
struct Lists<R, A> {
    call: R,
    lists: A,
}

impl<R: Reduction> Accumulator for Lists<R, Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.lists.update_batch(&values[..1])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.lists.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.lists.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let list = self.lists.evaluate()?.to_array()?;
        Ok(ScalarValue::try_from_array(&self.call.reduce(list.as_list())?, 0)?.compacted())
    }

    fn size(&self) -> usize {
        self.lists.size()
    }
}

impl<R: Reduction> GroupsAccumulator for Lists<R, Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.lists.update_batch(&values[..1], groups, filter, group_count)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.lists.merge_batch(states, groups, group_count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.lists.state(emit_to)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.call.reduce(self.lists.evaluate(emit_to)?.as_list())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.lists.convert_to_state(&values[..1], filter)
    }

    fn size(&self) -> usize {
        self.lists.size()
    }
}
