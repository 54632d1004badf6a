//! Aggregates over rows that each stand for several, as they do once a side of a join has been grouped.
//!
//! A row becomes a state, that state is multiplied by the row's weight, and the call's own accumulator
//! merges it. The multiples are exact, so the result has the bits that all the copies would have given.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, StructArray};
use datafusion::arrow::datatypes::{DataType, FieldRef, Fields, Int64Type, SchemaRef};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::{GroupsAccumulatorAdapter, PhysicalExpr};

use super::accumulate::{self, Call, Scalable};
use super::counts::Count;
use super::floats::FloatSum;
use super::integers::{IntegerSum, SAFE_DIGITS, times_factors};
use super::numerics::NumericSum;
use super::{Exactly, Kind, is_long};
use crate::error::{out_of_range, raise};

const IDEMPOTENT: [&str; 8] =
    ["min", "max", "min_float", "max_float", "bool_and", "bool_or", "bit_and", "bit_or"];

/// Makes of each state that of so many copies of its rows. Without weights, it gives each its normal form.
type Multiply = fn(&[ArrayRef], Option<&[u64]>, &Call) -> Result<Vec<ArrayRef>>;
type Arguments = Vec<Arc<dyn PhysicalExpr>>;

/// What further copies of a row do to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    /// Nothing, and its state is one of its values.
    Ignored,
    /// Nothing, since it is of distinct values. Its state is all of those.
    Dropped,
    /// They count, and [`weighted`] can count them at once.
    Counted,
}

impl Copies {
    /// `None` if the call must see each copy.
    pub fn of(call: &AggregateFunctionExpr, input: &SchemaRef) -> Result<Option<Self>> {
        Ok(match call.fun().name() {
            _ if !call.order_bys().is_empty() => None,
            name if call.is_distinct() || name == "approx_distinct" => Some(Self::Dropped),
            name if IDEMPOTENT.contains(&name) => Some(Self::Ignored),
            _ => Multiplier::of(call, input)?.map(|_| Self::Counted),
        })
    }
}

/// `call` over rows that count as often as the product of their `weights` says. If it is given `states`,
/// it merges those in place of its arguments, times the digits of a decimal that may follow them. Its own
/// states are those of `call`, which is bound to `read`.
pub fn weighted(
    (call, read): (Arc<AggregateFunctionExpr>, &SchemaRef),
    states: Option<Arguments>,
    weights: Arguments,
    input: &SchemaRef,
) -> Result<Arc<AggregateFunctionExpr>> {
    let own = Weighted::new(call.clone(), read)?;
    if own.multiplier.is_none() && !weights.is_empty() {
        return internal_err!("{} cannot be given weights", call.fun().name());
    }
    let has_factor = states.as_ref().map_or(0, Vec::len) > call.state_fields()?.len();
    let own =
        Weighted { reads_states: states.is_some(), has_factor, weights: weights.len(), ..own };
    own.bind([states.unwrap_or_else(|| call.expressions()), weights].concat(), input)
}

/// `call`, but its result is a struct of its states. These depend only on the rows, and not on their order.
pub fn keeping_states(
    call: Arc<AggregateFunctionExpr>,
    input: &SchemaRef,
) -> Result<Arc<AggregateFunctionExpr>> {
    let own = match call.fun().inner().downcast_ref::<Weighted>() {
        Some(weighted) => weighted.clone(),
        None => Weighted::new(call.clone(), input)?,
    };
    Weighted { keeps_states: true, ..own }.bind(call.expressions(), input)
}

/// `call`, for merging states that may have come from rows with weights. It raises an error if they overflow.
pub fn checked(
    call: Arc<AggregateFunctionExpr>,
    input: &SchemaRef,
) -> Result<Arc<AggregateFunctionExpr>> {
    match counts(&call) {
        Some(_) => weighted((call, input), None, Vec::new(), input),
        None => Ok(call),
    }
}

/// What stands in for the accumulator of `call`, if that is a plain `count`.
fn counts(call: &AggregateFunctionExpr) -> Option<accumulate::Groups<Count>> {
    let is_plain = !call.is_distinct() && call.order_bys().is_empty();
    (is_plain && call.fun().name() == "count")
        .then(|| accumulate::Groups::new(Kind::Sum, &DataType::Int64, &DataType::Int64))
}

#[derive(Debug)]
struct Multiplier(Multiply, Call);

impl Multiplier {
    fn of(call: &AggregateFunctionExpr, input: &SchemaRef) -> Result<Option<Self>> {
        let output = call.field().data_type().clone();
        let Some(argument) = call.expressions().into_iter().next() else { return Ok(None) };
        let input = argument.data_type(input)?;
        let kind = call.fun().inner().downcast_ref::<Exactly>().map(|it| it.kind);
        let multiply: Multiply = match (kind, &input) {
            (None, _) if call.fun().name() == "count" => multiply_counts,
            (Some(Kind::Sum | Kind::SumBigint | Kind::SumReal | Kind::Average), input) => {
                match input {
                    long if is_long(long) => multiply_totals::<NumericSum<false>>,
                    DataType::Decimal128(digits, _) if *digits > SAFE_DIGITS => {
                        multiply_totals::<IntegerSum<1>>
                    }
                    DataType::Decimal128(..) | DataType::Int64 => multiply_totals::<IntegerSum<0>>,
                    DataType::Float64 => multiply_totals::<FloatSum>,
                    _ => return Ok(None),
                }
            }
            _ => return Ok(None),
        };
        Ok(Some(Self(multiply, Call { kind: kind.unwrap_or(Kind::Sum), input, output })))
    }
}

fn multiply_counts(states: &[ArrayRef], by: Option<&[u64]>, _: &Call) -> Result<Vec<ArrayRef>> {
    let counts = states[0].as_primitive::<Int64Type>().iter().enumerate().map(|(row, count)| {
        let product = i128::from(count.unwrap_or(0)) * i128::from(by.map_or(1, |by| by[row]));
        i64::try_from(product).map_err(|_| raise(out_of_range("bigint")))
    });
    Ok(vec![Arc::new(Int64Array::from(counts.collect::<Result<Vec<_>>>()?))])
}

fn multiply_totals<T: Scalable>(
    states: &[ArrayRef],
    by: Option<&[u64]>,
    call: &Call,
) -> Result<Vec<ArrayRef>> {
    let mut totals = vec![T::default(); states[0].len()];
    let present = (0..totals.len()).filter(|&row| states[0].is_valid(row));
    T::merge(&mut totals, states, present.map(|row| (row, row)))?;
    match by {
        Some(by) => totals.iter_mut().zip(by).try_for_each(|(total, &by)| total.multiply(by))?,
        None => totals.iter_mut().for_each(T::normalize),
    }
    Ok(T::state(&totals, call))
}

#[derive(Clone, Debug)]
struct Weighted {
    call: Arc<AggregateFunctionExpr>,
    /// `None` if copies change nothing.
    multiplier: Option<Arc<Multiplier>>,
    reads_states: bool,
    /// The states are followed by a factor.
    has_factor: bool,
    /// So many of its last arguments are weights.
    weights: usize,
    keeps_states: bool,
    signature: Signature,
}

impl PartialEq for Weighted {
    fn eq(&self, other: &Self) -> bool {
        let shape = |it: &Self| (it.reads_states, it.has_factor, it.weights, it.keeps_states);
        self.call == other.call && shape(self) == shape(other)
    }
}

impl Eq for Weighted {}

impl Hash for Weighted {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.call.name().hash(state)
    }
}

impl Weighted {
    fn new(call: Arc<AggregateFunctionExpr>, input: &SchemaRef) -> Result<Self> {
        let multiplier = Multiplier::of(&call, input)?.map(Arc::new);
        let signature = Signature::variadic_any(Volatility::Immutable);
        Ok(Self {
            call,
            multiplier,
            reads_states: false,
            has_factor: false,
            weights: 0,
            keeps_states: false,
            signature,
        })
    }

    fn bind(self, arguments: Arguments, input: &SchemaRef) -> Result<Arc<AggregateFunctionExpr>> {
        let name = self.call.name().to_owned();
        let builder =
            AggregateExprBuilder::new(Arc::new(AggregateUDF::new_from_impl(self)), arguments);
        Ok(Arc::new(builder.schema(input.clone()).alias(name).build()?))
    }

    fn groups(&self) -> Result<Groups> {
        let call = self.call.clone();
        let merged: Box<dyn GroupsAccumulator> = match counts(&call) {
            Some(counts) => Box::new(counts),
            None if call.groups_accumulator_supported() => call.create_groups_accumulator()?,
            None => Box::new(GroupsAccumulatorAdapter::new(move || call.create_accumulator())),
        };
        Ok(Groups { own: self.clone(), merged })
    }

    fn state_struct(&self) -> Result<Fields> {
        let fields = self.call.state_fields()?.into_iter();
        Ok(fields.map(|field| field.as_ref().clone().with_nullable(true)).collect())
    }

    fn multiply(&self, states: Vec<ArrayRef>, by: Option<&[u64]>) -> Result<Vec<ArrayRef>> {
        match self.multiplier.as_deref() {
            Some(Multiplier(multiply, call)) => multiply(&states, by, call),
            None => Ok(states),
        }
    }
}

impl AggregateUDFImpl for Weighted {
    fn name(&self) -> &str {
        "__weighted"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.keeps_states {
            true => DataType::Struct(self.state_struct()?),
            false => self.call.field().data_type().clone(),
        })
    }

    fn state_fields(&self, _: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.call.state_fields()
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if self.keeps_states {
            return internal_err!("an aggregate below a join has no keys");
        }
        let merged: Box<dyn Accumulator> = match counts(&self.call) {
            Some(counts) => Box::new(accumulate::Single(counts)),
            None => self.call.create_accumulator()?,
        };
        Ok(Box::new(Single { own: self.clone(), merged }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.groups()?))
    }
}

struct Groups {
    own: Weighted,
    merged: Box<dyn GroupsAccumulator>,
}

fn products(weights: &[ArrayRef], rows: usize) -> Result<Vec<u64>> {
    let (mut products, mut has_overflowed) = (vec![1_u64; rows], false);
    for weights in weights {
        for (product, weight) in products.iter_mut().zip(weights.as_primitive::<Int64Type>()) {
            let (next, overflows) = product.overflowing_mul(weight.unwrap_or(1) as u64);
            (*product, has_overflowed) = (next, has_overflowed | overflows);
        }
    }
    if has_overflowed { Err(raise(out_of_range("bigint"))) } else { Ok(products) }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        if !self.own.reads_states && self.own.weights == 0 {
            return self.merged.update_batch(values, groups, filter, group_count);
        }
        let states = self.convert_to_state(values, filter)?;
        self.merged.merge_batch(&states, groups, group_count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let (own, weights) = values.split_at(values.len() - self.own.weights);
        let states = match own {
            [states @ .., factors] if self.own.has_factor => times_factors(states, factors)?,
            states if self.own.reads_states => states.to_vec(),
            arguments => self.merged.convert_to_state(arguments, filter)?,
        };
        if weights.is_empty() && states[0].null_count() == 0 {
            return Ok(states);
        }
        self.own.multiply(states, Some(&products(weights, own[0].len())?))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.merged.merge_batch(states, groups, count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.merged.state(emit_to)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        if !self.own.keeps_states {
            return self.merged.evaluate(emit_to);
        }
        let states = self.own.multiply(self.merged.state(emit_to)?, None)?;
        Ok(Arc::new(StructArray::try_new(self.own.state_struct()?, states, None)?))
    }

    fn size(&self) -> usize {
        self.merged.size()
    }
}

/// For an aggregate without groups.
#[derive(Debug)]
struct Single {
    own: Weighted,
    merged: Box<dyn Accumulator>,
}

impl Accumulator for Single {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.merged.merge_batch(&self.own.groups()?.convert_to_state(values, None)?)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.merged.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.merged.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.merged.evaluate()
    }

    fn size(&self) -> usize {
        self.merged.size()
    }
}
