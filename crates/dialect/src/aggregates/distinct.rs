//! `DISTINCT` in a window, or beside aggregates that cannot be grouped by its value.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

#[derive(Debug)]
pub struct Distinct {
    /// Has seen each key of `copies` once.
    plain: Box<dyn Accumulator>,
    copies: HashMap<ScalarValue, u64>,
    input: DataType,
}

impl Distinct {
    pub fn new(plain: Box<dyn Accumulator>, input: DataType) -> Self {
        Self { plain, copies: HashMap::new(), input }
    }

    /// The values for which `count`, given their entry, says that they have come or gone.
    fn changed(
        &mut self,
        values: &ArrayRef,
        count: fn(Entry<ScalarValue, u64>) -> bool,
    ) -> Result<ArrayRef> {
        let mut changed = vec![ScalarValue::try_from(&self.input)?];
        for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
            let value = match ScalarValue::try_from_array(values, row)? {
                // The two zeros are one value.
                ScalarValue::Float64(Some(float)) => ScalarValue::from(float + 0.0),
                other => other,
            };
            if count(self.copies.entry(value.clone())) {
                changed.push(value);
            }
        }
        ScalarValue::iter_to_array(changed)
    }
}

impl Accumulator for Distinct {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let new = self.changed(&values[0], |entry| {
            *entry.and_modify(|copies| *copies += 1).or_insert(1) == 1
        })?;
        self.plain.update_batch(&[new])
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let gone =
            self.changed(&values[0], |entry| match entry.and_modify(|copies| *copies -= 1) {
                Entry::Occupied(last) if *last.get() == 0 => last.remove() == 0,
                _ => false,
            })?;
        self.plain.retract_batch(&[gone])
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0]
            .as_list::<i32>()
            .iter()
            .flatten()
            .try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values: Vec<_> = self.copies.keys().cloned().collect();
        Ok(vec![ScalarValue::List(ScalarValue::new_list_nullable(&values, &self.input))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.plain.evaluate()
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + self.plain.size()
            + self.copies.capacity() * size_of::<(ScalarValue, u64)>()
    }
}
