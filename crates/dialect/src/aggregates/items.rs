//! `array_agg(DISTINCT …)` with groups, where rows cannot be grouped by the value first. DataFusion's
//! takes 16 KiB and more for each group, and does not report them.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::datatypes::{Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
};

/// Lists each value once, in no order.
pub static DISTINCT_ITEMS: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(AggregateUDF::new_from_impl(DistinctItems(Signature::any(1, Volatility::Immutable))))
});

#[derive(Debug, PartialEq, Eq, Hash)]
struct DistinctItems(Signature);

impl AggregateUDFImpl for DistinctItems {
    fn name(&self) -> &str {
        "distinct_items"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(types[0].clone(), true))
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let list = call.return_type().clone();
        Ok(vec![Field::new(format!("{}[items]", call.name), list, true).into()])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let item = call.expr_fields[0].data_type().clone();
        Ok(Box::new(Items { item, seen: HashSet::new(), bytes: 0 }))
    }
}

#[derive(Debug)]
struct Items {
    item: DataType,
    seen: HashSet<ScalarValue>,
    /// Of the values in `seen`.
    bytes: usize,
}

impl Accumulator for Items {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for row in 0..values[0].len() {
            let value = ScalarValue::try_from_array(&values[0], row)?;
            if !self.seen.contains(&value) {
                // A list or a row would keep all of its batch alive.
                let value = value.compacted();
                self.bytes += value.size();
                self.seen.insert(value);
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|it| self.update_batch(&[it]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.seen.is_empty() {
            return Ok(ScalarValue::new_null_list(self.item.clone(), true, 1));
        }
        let items: Vec<_> = self.seen.iter().cloned().collect();
        Ok(ScalarValue::List(ScalarValue::new_list_nullable(&items, &self.item)).compacted())
    }

    /// All groups are given out at once, each as a list with buffers of its own.
    fn size(&self) -> usize {
        const LIST_BYTES: usize = 1024;
        LIST_BYTES + self.seen.capacity() * size_of::<ScalarValue>() + 2 * self.bytes
    }
}
