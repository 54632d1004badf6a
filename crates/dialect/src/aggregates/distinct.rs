//! `DISTINCT` in a window, or beside aggregates that cannot be grouped by its value.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use datafusion::arrow::array::{ArrayRef, AsArray, UInt64Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

#[derive(Debug)]
pub struct Distinct {
    /// Has seen each key of `copies` once.
    plain: Box<dyn Accumulator>,
    copies: HashMap<Key, u64>,
    inputs: Vec<DataType>,
}

/// The arguments in one row.
type Key = Box<[ScalarValue]>;

impl Distinct {
    pub fn new(plain: Box<dyn Accumulator>, inputs: Vec<DataType>) -> Self {
        Self { plain, copies: HashMap::new(), inputs }
    }

    /// The rows for which `count`, given their entry, says that they have come or gone.
    fn changed(
        &mut self,
        args: &[ArrayRef],
        count: fn(Entry<Key, u64>) -> bool,
    ) -> Result<Vec<ArrayRef>> {
        let mut changed = vec![];
        for row in (0..args[0].len()).filter(|&row| args.iter().all(|arg| arg.is_valid(row))) {
            let key =
                args.iter().map(|arg| ScalarValue::try_from_array(arg, row).map(one_spelling));
            if count(self.copies.entry(key.collect::<Result<_>>()?)) {
                changed.push(row as u64);
            }
        }
        Ok(take_arrays(args, &UInt64Array::from(changed), None)?)
    }
}

/// The two zeros are one value, and so are all NaNs.
fn one_spelling(value: ScalarValue) -> ScalarValue {
    match value {
        ScalarValue::Float64(Some(float)) if float.is_nan() => f64::NAN.into(),
        ScalarValue::Float64(Some(float)) => (float + 0.0).into(),
        other => other,
    }
}

impl Accumulator for Distinct {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let new = self
            .changed(values, |entry| *entry.and_modify(|copies| *copies += 1).or_insert(1) == 1)?;
        self.plain.update_batch(&new)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let gone = self.changed(values, |entry| match entry.and_modify(|copies| *copies -= 1) {
            Entry::Occupied(last) if *last.get() == 0 => last.remove() == 0,
            _ => false,
        })?;
        self.plain.retract_batch(&gone)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        (0..states[0].len()).filter(|&row| states[0].is_valid(row)).try_for_each(|row| {
            let args = states.iter().map(|lists| lists.as_list::<i32>().value(row));
            self.update_batch(&args.collect::<Vec<_>>())
        })
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let list = |(at, input): (usize, _)| {
            let values: Vec<_> = self.copies.keys().map(|key| key[at].clone()).collect();
            ScalarValue::List(ScalarValue::new_list_nullable(&values, input))
        };
        Ok(self.inputs.iter().enumerate().map(list).collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.plain.evaluate()
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + self.plain.size()
            + self.copies.capacity() * size_of::<(Key, u64)>()
            + self.copies.len() * self.inputs.len() * size_of::<ScalarValue>()
    }
}
