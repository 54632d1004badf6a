//! `percentile_cont` and `median`, which interpolate in full precision. DataFusion's keep six
//! digits, or the scale of a decimal.

mod narrowed;

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, ListArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};

use self::narrowed::Counted;
pub use self::narrowed::{Bracket, Narrower, Samples};
use super::Kind;
use super::accumulate::{Call, Groups, Single, Total};
use crate::functions::check_fraction;
use crate::functions::time::INTERVAL;

pub fn all() -> [Arc<AggregateUDF>; 2] {
    [false, true].map(|is_median| {
        let signature = Signature::user_defined(Volatility::Immutable);
        Arc::new(AggregateUDF::new_from_impl(Percentile { is_median, signature }))
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile {
    is_median: bool,
    signature: Signature,
}

/// Which percentile a call wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Wanted {
    /// The bits of a float. A NULL fraction gives NULL.
    fraction: Option<u64>,
    pub descends: bool,
    distinct: bool,
}

impl Wanted {
    /// Where it lies among so many values in order, counting from 0.
    pub fn position(self, count: usize) -> Option<f64> {
        Some(f64::from_bits(self.fraction?) * count.checked_sub(1)? as f64)
    }
}

/// What `call` wants, if it is a percentile of all values.
pub fn wanted_by(call: &AggregateFunctionExpr) -> Result<Option<Wanted>> {
    let own = call.fun().inner().downcast_ref::<Percentile>().filter(|_| !call.is_distinct());
    own.map(|own| own.wanted(&call.expressions(), call.order_bys(), false)).transpose()
}

/// The value at `position`, from those on either side of it.
pub fn between(first: f64, second: Option<f64>, position: f64) -> f64 {
    match second {
        Some(second) if position.fract() > 0.0 && second != first => {
            one_nan(first + (second - first) * position.fract())
        }
        _ => first,
    }
}

impl Percentile {
    fn wanted(
        &self,
        arguments: &[Arc<dyn PhysicalExpr>],
        order: &[PhysicalSortExpr],
        distinct: bool,
    ) -> Result<Wanted> {
        let constant = arguments.get(1).and_then(|arg| arg.downcast_ref::<Literal>());
        let fraction = match constant.map(Literal::value) {
            _ if self.is_median => Some(0.5),
            Some(ScalarValue::Float64(fraction)) => fraction.map(check_fraction).transpose()?,
            _ => return plan_err!("a percentile must be a constant between 0 and 1"),
        };
        let descends = order.first().is_some_and(|key| key.options.descending);
        Ok(Wanted { fraction: fraction.map(f64::to_bits), descends, distinct })
    }

    fn groups(&self, call: &AccumulatorArgs) -> Result<Groups<Values>> {
        let wanted = self.wanted(call.exprs, call.order_bys, call.is_distinct)?;
        Ok(Groups::new(Kind::Percentile(wanted), &DataType::Float64, &DataType::Float64))
    }
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        if self.is_median { "median" } else { "percentile_cont" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        if let ([DataType::Interval(_) | DataType::Duration(_), _], false) = (types, self.is_median)
        {
            return Ok(vec![INTERVAL, DataType::Float64]);
        }
        let count = if self.is_median { 1 } else { 2 };
        match types.len() == count && types.iter().all(|t| t.is_numeric() || t.is_null()) {
            true => Ok(vec![DataType::Float64; count]),
            false => plan_err!("no function matches the arguments of {}", self.name()),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn supports_within_group_clause(&self) -> bool {
        !self.is_median
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let list = DataType::new_list(DataType::Float64, true);
        Ok(vec![Field::new(format!("{}[values]", call.name), list, true).into()])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Single(self.groups(&call)?)))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.groups(&call)?))
    }
}

#[derive(Clone, Debug, Default)]
struct Values {
    /// In no order, and with one kind of NaN.
    singles: Vec<f64>,
    counted: Option<Box<Counted>>,
}

impl Values {
    /// Returns how many bytes that has allocated.
    fn push(&mut self, value: f64) -> usize {
        let before = self.singles.capacity();
        self.singles.push(value);
        (self.singles.capacity() - before) * size_of::<f64>()
    }

    /// Returns how many bytes that has allocated.
    fn merge_state(&mut self, lists: &ListArray, row: usize) -> usize {
        let before = self.allocated_bytes();
        let singles = self.add_counts_of(lists, row);
        self.singles.extend_from_slice(singles);
        self.allocated_bytes() - before
    }

    fn percentile(&mut self, wanted: Wanted) -> Result<Option<f64>> {
        if let Some(counted) = &self.counted {
            return self.percentile_of_counted(counted, wanted);
        }
        let mut unique;
        let mut values = &mut self.singles;
        if wanted.distinct {
            unique = values.clone();
            unique.sort_unstable_by(f64::total_cmp);
            unique.dedup_by(|a, b| a == b || a.is_nan() && b.is_nan());
            values = &mut unique;
        }
        let order =
            |a: &f64, b: &f64| if wanted.descends { b.total_cmp(a) } else { a.total_cmp(b) };
        let Some(position) = wanted.position(values.len()) else { return Ok(None) };
        let (_, &mut first, rest) = values.select_nth_unstable_by(position as usize, order);
        Ok(Some(between(first, rest.iter().copied().min_by(order), position)))
    }
}

fn one_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

impl Total for Values {
    fn state_types(_: Kind) -> Vec<DataType> {
        vec![DataType::new_list(DataType::Float64, true)]
    }

    fn add<const RETRACT: bool>(
        totals: &mut [Self],
        values: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        let (values, mut allocated) = (values[0].as_primitive::<Float64Type>(), 0);
        for (row, group) in rows {
            let (value, total) = (one_nan(values.value(row)), &mut totals[group]);
            if !RETRACT {
                allocated += total.push(value);
            } else if let Some(at) =
                total.singles.iter().position(|it| it.total_cmp(&value).is_eq())
            {
                total.singles.swap_remove(at);
            }
        }
        Ok(allocated)
    }

    fn merge(
        totals: &mut [Self],
        states: &[ArrayRef],
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> Result<usize> {
        Ok(rows.map(|(row, group)| totals[group].merge_state(states[0].as_list(), row)).sum())
    }

    fn state(totals: &[Self], _: &Call) -> Vec<ArrayRef> {
        vec![Self::as_states(totals.iter())]
    }

    fn finish(totals: &mut [Self], call: &Call) -> Result<ArrayRef> {
        let Kind::Percentile(wanted) = call.kind else {
            return internal_err!("{:?} is no percentile", call.kind);
        };
        Ok(Arc::new(
            totals.iter_mut().map(|it| it.percentile(wanted)).collect::<Result<Float64Array>>()?,
        ))
    }

    fn allocated_bytes(&self) -> usize {
        self.singles.capacity() * size_of::<f64>()
            + self.counted.as_deref().map_or(0, Counted::allocated_bytes)
    }
}
