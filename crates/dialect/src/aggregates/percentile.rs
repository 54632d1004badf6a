//! `percentile_cont` and `median`, which interpolate in full precision. DataFusion's keep six
//! digits, or the scale of a decimal. A `percentile_disc` of values that have [ordinals] is found in the same way.

mod narrowed;
mod ordinals;

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, ListArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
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
pub use self::ordinals::has_ordinals;
pub(super) use self::ordinals::of_floats;
use super::Kind;
use super::accumulate::{Call, Groups, Single, Total};
use crate::functions::time::INTERVAL;
use crate::functions::{check_fraction, discrete_rank};

/// `__percentile_disc(value, fraction, descends)`
pub static DISCRETE: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| define(Form::Discrete));

pub fn all() -> [Arc<AggregateUDF>; 3] {
    [Form::Continuous, Form::Median, Form::Discrete].map(define)
}

fn define(form: Form) -> Arc<AggregateUDF> {
    let signature = Signature::user_defined(Volatility::Immutable);
    Arc::new(AggregateUDF::new_from_impl(Percentile { form, signature }))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Form {
    Continuous,
    Median,
    Discrete,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile {
    form: Form,
    signature: Signature,
}

/// Which percentile a call wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Wanted {
    /// The bits of a float. A NULL fraction gives NULL.
    fraction: Option<u64>,
    pub descends: bool,
    distinct: bool,
    is_discrete: bool,
}

impl Wanted {
    /// Where it lies among so many values in order, counting from 0.
    pub fn position(self, count: usize) -> Option<f64> {
        let (fraction, last) = (f64::from_bits(self.fraction?), count.checked_sub(1)?);
        Some(match self.is_discrete {
            true => (discrete_rank(fraction, count as i64) - 1) as f64,
            false => fraction * last as f64,
        })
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
            _ if self.form == Form::Median => Some(0.5),
            Some(ScalarValue::Float64(fraction)) => fraction.map(check_fraction).transpose()?,
            _ => return plan_err!("a percentile must be a constant between 0 and 1"),
        };
        let flag = arguments.get(2).and_then(|it| it.downcast_ref::<Literal>()).map(Literal::value);
        let descends = order.first().is_some_and(|key| key.options.descending)
            || flag == Some(&ScalarValue::Boolean(Some(true)));
        let is_discrete = self.form == Form::Discrete;
        Ok(Wanted { fraction: fraction.map(f64::to_bits), descends, distinct, is_discrete })
    }

    fn groups(&self, call: &AccumulatorArgs) -> Result<Groups<Values>> {
        let wanted = self.wanted(call.exprs, call.order_bys, call.is_distinct)?;
        let own = if wanted.is_discrete { call.return_type() } else { &DataType::Float64 };
        Ok(Groups::new(Kind::Percentile(wanted), own, own))
    }
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        match self.form {
            Form::Continuous => "percentile_cont",
            Form::Median => "median",
            Form::Discrete => "__percentile_disc",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let count = match (self.form, types) {
            (Form::Discrete, [value, DataType::Float64, DataType::Boolean])
                if has_ordinals(value) =>
            {
                return Ok(types.to_vec());
            }
            (Form::Discrete, _) => return plan_err!("{} is not for queries to call", self.name()),
            (Form::Continuous, [DataType::Interval(_) | DataType::Duration(_), _]) => {
                return Ok(vec![INTERVAL, DataType::Float64]);
            }
            (Form::Continuous, _) => 2,
            (Form::Median, _) => 1,
        };
        match types.len() == count && types.iter().all(|t| t.is_numeric() || t.is_null()) {
            true => Ok(vec![DataType::Float64; count]),
            false => plan_err!("no function matches the arguments of {}", self.name()),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn supports_within_group_clause(&self) -> bool {
        self.form == Form::Continuous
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
    /// In no order.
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
        let (values, mut allocated) = (ordinals::as_floats(&values[0])?, 0);
        for (row, group) in rows {
            let (value, total) = (values[row], &mut totals[group]);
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
        let floats = totals.iter_mut().map(|it| it.percentile(wanted));
        of_floats(floats.collect::<Result<Float64Array>>()?, &call.output)
    }

    fn allocated_bytes(&self) -> usize {
        self.singles.capacity() * size_of::<f64>()
            + self.counted.as_deref().map_or(0, Counted::allocated_bytes)
    }
}
