//! `array_agg` and `string_agg` in the order of keys that are not their values.
//!
//! Their states are those of an `array_agg` of records. A final aggregate can sort a large group's records on
//! disk, so only the result must fit a row, and not its keys.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, ListArray, StringViewArray,
};
use datafusion::arrow::compute::{cast, concat};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;
use itertools::Itertools;

use super::reduction::{Reduction, of_lists};
use crate::functions::{keyed, of_keyed, sort_keys, sort_lists};
use crate::size;

/// `__in_order(record, directions)` lists the last field of each record, in the order of all the fields.
/// With a separator as a third argument, it joins them.
pub static IN_ORDER: LazyLock<Arc<AggregateUDF>> = LazyLock::new(of_lists::<InOrder>);

#[derive(Clone, Debug)]
pub struct InOrder {
    directions: String,
    separator: Option<String>,
}

impl Reduction for InOrder {
    const NAME: &str = "__in_order";

    fn of(arguments: &[Arc<dyn PhysicalExpr>]) -> Result<Self> {
        let text = |at: usize| {
            let constant = arguments.get(at)?.downcast_ref::<Literal>()?;
            constant.value().try_as_str()?.map(String::from)
        };
        match (text(1), text(2)) {
            (Some(directions), separator) if separator.is_some() == (arguments.len() > 2) => {
                Ok(Self { directions, separator })
            }
            _ => internal_err!("directions and separators must be constant"),
        }
    }

    fn result_type(arguments: &[DataType]) -> Result<DataType> {
        match arguments {
            [_, _, _] => Ok(DataType::Utf8View),
            [DataType::Struct(fields), _] if let Some(value) = fields.last() => {
                Ok(DataType::new_list(value.data_type().clone(), true))
            }
            _ => internal_err!("{} takes records", Self::NAME),
        }
    }

    fn reduce(&self, lists: &ListArray) -> Result<ArrayRef> {
        let sorted = sort_lists(lists, &self.directions, |it| it.as_struct().columns().to_vec())?;
        let Some(separator) = &self.separator else { return Ok(Arc::new(sorted)) };
        let texts = cast(sorted.values(), &DataType::Utf8View)?;
        let mut texts = texts.as_string_view().iter();
        let joined = sorted.offsets().lengths().map(|count| {
            let mut joined = None;
            append(&mut joined, texts.by_ref().take(count), separator);
            joined
        });
        Ok(Arc::new(joined.collect::<StringViewArray>()))
    }
}

impl InOrder {
    /// Bytes that sort as the records do, and end with the value.
    pub fn sortable(&self, records: &ArrayRef) -> Result<ArrayRef> {
        let fields = records.as_struct().columns();
        let keys = BinaryViewArray::from_iter_values(&sort_keys(fields, &self.directions)?);
        keyed(&fields[fields.len() - 1..], &(Arc::new(keys) as ArrayRef))
    }
}

fn append<'a>(
    joined: &mut Option<String>,
    texts: impl Iterator<Item = Option<&'a str>>,
    separator: &str,
) {
    for text in texts.flatten() {
        match joined {
            Some(earlier) => earlier.extend([separator, text]),
            None => *joined = Some(text.into()),
        }
    }
}

/// Makes one group's result of its [sortable](InOrder::sortable) records, which come in order.
pub struct Appender {
    separator: Option<String>,
    value_type: DataType,
    joined: Option<String>,
    listed: Vec<ArrayRef>,
    listed_bytes: usize,
}

impl Appender {
    pub fn new(call: &InOrder, value_type: DataType) -> Self {
        let separator = call.separator.clone();
        Self { separator, value_type, joined: None, listed: vec![], listed_bytes: 0 }
    }

    pub fn push(&mut self, records: &ArrayRef) -> Result<()> {
        let values = of_keyed(records, &self.value_type)?;
        if let Some(separator) = &self.separator {
            append(
                &mut self.joined,
                cast(&values, &DataType::Utf8View)?.as_string_view().iter(),
                separator,
            );
            return size::check(1, self.joined.as_ref().map_or(0, String::len));
        }
        self.listed_bytes += values.get_buffer_memory_size();
        self.listed.push(values);
        size::check(1, self.listed_bytes)
    }

    pub fn finish(self) -> Result<ScalarValue> {
        if self.separator.is_some() {
            return Ok(ScalarValue::Utf8View(self.joined));
        }
        if self.listed.is_empty() {
            return Ok(ScalarValue::new_null_list(self.value_type, true, 1));
        }
        let values = concat(&self.listed.iter().map(AsRef::as_ref).collect_vec())?;
        Ok(SingleRowListArrayBuilder::new(values).build_list_scalar())
    }
}
