//! Columns as files and join tables hold them: codes into a dictionary, or decimals as short integers.
//!
//! A column is *narrow* exactly if its type is not its field's. It stays so from a scan through joins
//! and projections to an aggregate, and is widened by the first step that needs its values. Any batch
//! may have any form, so nothing that leaves a task depends on one.
//!
//! A step that yields narrow batches stands behind a [`widened`] plan. So other operators, DataFusion's
//! among them, never meet one. A step that can take them asks for [`narrow_rows`].

#[cfg(test)]
pub(crate) mod random;

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, UInt32Type};
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;
use pivotwell_runtime::batch::batch_of;
use pivotwell_runtime::exec::{Batches, Exec, Plan, downcast};
use pivotwell_runtime::views::{Views, measure};

use crate::join::Picker;
use crate::kernels::widen_digits;

/// Its dictionary has no NULL. Each code is in it, also under a NULL, unless it is empty.
pub type Coded = DictionaryArray<UInt32Type>;

/// Several steps look through the dictionary of each batch.
const LARGEST_DICTIONARY: usize = 1 << 13;
/// The size of a batch is judged without a look at its codes, so no entry may be large.
const LONGEST_ENTRY_BYTES: usize = 128;

/// If `array`, a column of the type `of`, is coded.
pub fn codes<'a>(array: &'a ArrayRef, of: &DataType) -> Option<&'a Coded> {
    array.as_dictionary_opt().filter(|_| array.data_type() != of)
}

pub fn widen(array: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    if let Some(coded) = codes(array, to) {
        return widen(&decode(coded)?, to);
    }
    Ok(match (array.data_type(), to) {
        (DataType::Int32 | DataType::Int64, DataType::Decimal128(..)) => widen_digits(array, to),
        _ => array.clone(),
    })
}

/// The entry of each row, in the form that the dictionary has.
pub fn decode(coded: &Coded) -> Result<ArrayRef, ArrowError> {
    let (values, present) = (coded.values(), coded.nulls().cloned());
    match values.is_empty() {
        true => Ok(new_null_array(values.data_type(), coded.len())),
        false => Ok(Picker::Scattered { rows: coded.keys().values(), present }.pick(values)?),
    }
}

/// A column of a file, in a form that may leave the scan.
pub fn for_next_step(array: &ArrayRef, of: &DataType) -> Result<ArrayRef, ArrowError> {
    let Some(coded) = codes(array, of) else { return Ok(array.clone()) };
    let entries = coded.values();
    let stays_coded = (1..=LARGEST_DICTIONARY).contains(&entries.len())
        && *of != DataType::Boolean
        && longest_entry(coded) <= LONGEST_ENTRY_BYTES;
    if stays_coded { Ok(array.clone()) } else { decode(coded) }
}

/// The most bytes that an entry has outside its view.
pub fn longest_entry(coded: &Coded) -> usize {
    if !matches!(coded.value_type(), DataType::Utf8View | DataType::BinaryView) {
        return 0;
    }
    let Views { views, buffers } = Views::with_nulls(coded.values());
    if buffers.is_empty() { 0 } else { measure(&views).1 }
}

/// The bytes that each row of `batch` gains when its short decimals are widened.
pub fn saved_row_bytes(batch: &RecordBatch, schema: &Schema) -> usize {
    let saved = |(column, field): (&ArrayRef, &FieldRef)| {
        field.data_type().primitive_width()?.checked_sub(column.data_type().primitive_width()?)
    };
    batch.columns().iter().zip(schema.fields()).filter_map(saved).sum()
}

/// A batch of the fields of `schema`, whose `columns` may be narrow.
pub fn narrow_batch(
    schema: &SchemaRef,
    columns: Vec<ArrayRef>,
    rows: usize,
) -> Result<RecordBatch, ArrowError> {
    let pairs = || schema.fields().iter().zip(&columns);
    if pairs().all(|(field, column)| field.data_type() == column.data_type()) {
        return batch_of(schema.clone(), columns, rows);
    }
    let own = |(field, column): (&FieldRef, &ArrayRef)| match column.data_type() {
        wide if wide == field.data_type() => field.clone(),
        narrow => Arc::new(Field::new(field.name(), narrow.clone(), true)),
    };
    let own = Arc::new(Schema::new(Vec::from_iter(pairs().map(own))));
    batch_of(own, columns, rows)
}

/// `batch`, in which the columns at the positions that `is_read` accepts are wide.
pub fn widen_some(
    batch: RecordBatch,
    schema: &SchemaRef,
    is_read: impl Fn(usize) -> bool,
) -> Result<RecordBatch, ArrowError> {
    let types = |at: usize| (batch.column(at).data_type(), schema.field(at).data_type());
    let changes = |at: usize| is_read(at) && types(at).0 != types(at).1;
    if !(0..batch.num_columns()).any(changes) {
        return Ok(batch);
    }
    let column = |at: usize| match changes(at) {
        true => widen(batch.column(at), types(at).1),
        false => Ok(batch.column(at).clone()),
    };
    let columns = (0..batch.num_columns()).map(column).collect::<Result<_, _>>()?;
    narrow_batch(schema, columns, batch.num_rows())
}

pub fn widen_all(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    widen_some(batch, schema, |_| true)
}

/// An ordinary plan with the rows of `narrow`, whose batches may be narrow.
pub fn widened(narrow: Plan) -> Plan {
    WidenExec(narrow).into_plan()
}

/// A plan with the rows of `plan`, whose batches may be narrow.
pub fn narrow_rows(plan: &Plan) -> &Plan {
    downcast::<WidenExec>(plan).map_or(plan, |it| &it.0)
}

/// Puts a `step` that passes any batch on in its own form after `plan`.
pub fn in_any_form(plan: Plan, step: impl FnOnce(Plan) -> Plan) -> Plan {
    match downcast::<WidenExec>(&plan) {
        Some(WidenExec(narrow)) => widened(step(narrow.clone())),
        None => step(plan),
    }
}

struct WidenExec(Plan);

impl Exec for WidenExec {
    fn schema(&self) -> SchemaRef {
        self.0.schema()
    }

    fn inputs(&self) -> Vec<&Plan> {
        vec![&self.0]
    }

    fn run(&self, context: Arc<TaskContext>) -> Result<Batches> {
        let schema = self.schema();
        Ok(self.0.execute(0, context)?.map(move |batch| Ok(widen_all(batch?, &schema)?)).boxed())
    }
}

impl fmt::Display for WidenExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("WidenExec")
    }
}
