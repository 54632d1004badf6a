//! `percentile_cont`, which interpolates in full precision. DataFusion's keeps six digits.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, ListArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::expressions::Literal;

use crate::functions::time::INTERVAL;

pub static PERCENTILE: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(AggregateUDF::new_from_impl(Percentile(Signature::user_defined(
        Volatility::Immutable,
    ))))
});

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile(Signature);

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        "percentile_cont"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        if let [DataType::Interval(_) | DataType::Duration(_), _] = types {
            return Ok(vec![INTERVAL, DataType::Float64]);
        }
        match types.len() == 2 && types.iter().all(|t| t.is_numeric() || t.is_null()) {
            true => Ok(vec![DataType::Float64; 2]),
            false => plan_err!("no function matches the arguments of percentile_cont"),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let list = DataType::new_list(DataType::Float64, true);
        Ok(vec![Field::new(format!("{}[values]", call.name), list, true).into()])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let constant = call.exprs.get(1).and_then(|arg| arg.downcast_ref::<Literal>());
        let Some(&ScalarValue::Float64(Some(fraction @ 0.0..=1.0))) = constant.map(Literal::value)
        else {
            return plan_err!("a percentile must be a constant between 0 and 1");
        };
        let descends = call.order_bys.first().is_some_and(|key| key.options.descending);
        Ok(Box::new(Values { values: vec![], fraction, descends, distinct: call.is_distinct }))
    }
}

#[derive(Debug)]
struct Values {
    values: Vec<f64>,
    fraction: f64,
    descends: bool,
    distinct: bool,
}

impl Accumulator for Values {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.values.extend(args[0].as_primitive::<Float64Type>().iter().flatten());
        Ok(())
    }

    fn retract_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        for gone in args[0].as_primitive::<Float64Type>().iter().flatten() {
            if let Some(at) = self.values.iter().position(|value| value.total_cmp(&gone).is_eq()) {
                self.values.swap_remove(at);
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = std::mem::take(&mut self.values).into_iter().map(Some);
        let list = ListArray::from_iter_primitive::<Float64Type, _, _>([Some(values)]);
        Ok(vec![ScalarValue::List(Arc::new(list))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|list| self.update_batch(&[list]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut unique;
        let mut values = &mut self.values;
        if self.distinct {
            unique = values.clone();
            unique.sort_unstable_by(f64::total_cmp);
            unique.dedup();
            values = &mut unique;
        }
        let Some(last) = values.len().checked_sub(1) else { return Ok(ScalarValue::Float64(None)) };
        let order = |a: &f64, b: &f64| if self.descends { b.total_cmp(a) } else { a.total_cmp(b) };
        let position = self.fraction * last as f64;
        let (_, &mut first, rest) = values.select_nth_unstable_by(position as usize, order);
        let between = match rest.iter().copied().min_by(order) {
            Some(second) if position.fract() > 0.0 && second != first => {
                first + (second - first) * position.fract()
            }
            _ => first,
        };
        Ok(ScalarValue::Float64(Some(if between.is_nan() { f64::NAN } else { between })))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }
}
