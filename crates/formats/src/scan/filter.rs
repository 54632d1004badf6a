//! One filter of a scan. It takes the cheapest way that the form of its column allows:
//!
//! - Codes are looked up among its [`Verdicts`] on their dictionary.
//! - Integers are held against its [`IntegerRange`].
//! - Anything else is expanded, and the predicate evaluated.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use pivotwell_visit::TreeNode;

use super::candidates::Candidates;
use super::integer_range::IntegerRange;
use super::verdicts::Verdicts;
use pivotwell_operators::kernels::never_fails;
use pivotwell_operators::narrow_form::codes;

/// A dictionary lasts for many batches, so it is worth testing if it is up to this many times one.
const DICTIONARY_IN_BATCHES: usize = 4;
/// At most so many filters of one column are joined into one, which keeps its expression shallow.
const MOST_JOINED: u32 = 4;

/// What a row costs, roughly in cycles: by a code or a range, and for each operand of a predicate.
pub(super) const QUICK_COST: u32 = 2;
const NUMBER_COST: u32 = 3;
const TEXT_COST: u32 = 20;

pub(super) struct Filter {
    /// The fields that it reads. `predicate` is bound to a batch of only these.
    pub fields: Vec<usize>,
    schema: SchemaRef,
    predicate: Arc<dyn PhysicalExpr>,
    range: Option<IntegerRange>,
    /// It neither fails nor is volatile, so it may be tested before or after any other such.
    pub is_movable: bool,
    is_volatile: bool,
    /// It would seek out each row that fails, which is slow, so it is shown none that is rejected.
    pub catches_errors: bool,
    joined: u32,
    evaluation_cost: u32,
    /// Of a row, in the last batch.
    pub cost: u32,
    /// Known once it has met NULLs, if it is movable and reads one column.
    pub rejects_nulls: Option<bool>,
    /// The last dictionary that it was asked about.
    known: Option<(ArrayRef, Option<Verdicts>)>,
}

impl Filter {
    pub fn new(all: &SchemaRef, predicate: &Arc<dyn PhysicalExpr>) -> Result<Self> {
        let mut fields: Vec<_> = collect_columns(predicate).iter().map(Column::index).collect();
        fields.sort_unstable();
        let mut cost = 0_u32;
        let rebound = predicate.clone().transform_up(|expr| {
            let Some(column) = expr.downcast_ref::<Column>() else {
                return Ok(Transformed::no(expr));
            };
            let is_number = all.field(column.index()).data_type().is_primitive();
            cost = cost.saturating_add(if is_number { NUMBER_COST } else { TEXT_COST });
            let position = fields.partition_point(|&field| field < column.index());
            Ok(Transformed::yes(Arc::new(Column::new(column.name(), position)) as _))
        })?;
        let (schema, is_volatile) = (Arc::new(all.project(&fields)?), is_volatile(predicate));
        let call = predicate.downcast_ref::<ScalarFunctionExpr>();
        let range = match &schema.fields()[..] {
            [only] => IntegerRange::of(&*rebound.data, only.data_type()),
            _ => None,
        };
        Ok(Self {
            is_movable: !is_volatile && never_fails(predicate, all),
            catches_errors: call.is_some_and(|call| call.name() == "__may_hold"),
            predicate: rebound.data,
            joined: 1,
            evaluation_cost: cost,
            rejects_nulls: None,
            known: None,
            fields,
            schema,
            range,
            is_volatile,
            cost,
        })
    }

    /// Takes over the test of `other`, if both are movable and read the same one column.
    pub fn absorb(&mut self, other: &Self) -> bool {
        let suits = self.is_movable && other.is_movable && self.joined < MOST_JOINED;
        if !suits || self.fields.len() != 1 || self.fields != other.fields {
            return false;
        }
        let (own, added) = (self.predicate.clone(), other.predicate.clone());
        self.predicate = Arc::new(BinaryExpr::new(own, Operator::And, added));
        self.range = IntegerRange::of(&*self.predicate, self.schema.field(0).data_type());
        self.evaluation_cost = self.evaluation_cost.saturating_add(other.evaluation_cost);
        self.joined += 1;
        true
    }

    /// Which candidates pass.
    pub fn test(&mut self, candidates: &mut Candidates<'_>) -> Result<BooleanBuffer> {
        if let (&[field], false) = (&self.fields[..], self.is_volatile) {
            let values = candidates.stored(field)?;
            if self.rejects_nulls.is_none() && self.is_movable && values.null_count() > 0 {
                let null = new_null_array(self.schema.field(0).data_type(), 1);
                let passing =
                    self.evaluate(&RecordBatch::try_new(self.schema.clone(), vec![null])?);
                self.rejects_nulls = Some(passing.is_ok_and(|it| !it.value(0)));
            }
            if let Some(passing) = self.look_up(&values).or_else(|| self.range?.test(&values)) {
                self.cost = QUICK_COST;
                return Ok(passing);
            }
        }
        self.cost = self.evaluation_cost;
        self.evaluate(&candidates.batch(&self.fields, &self.schema)?)
    }

    fn look_up(&mut self, values: &ArrayRef) -> Option<BooleanBuffer> {
        let data_type = self.schema.field(0).data_type();
        let coded = codes(values, data_type)?;
        let dictionary = coded.values();
        if !self.known.as_ref().is_some_and(|known| Arc::ptr_eq(&known.0, dictionary)) {
            self.known = None;
            if dictionary.len() > DICTIONARY_IN_BATCHES * values.len() {
                return None;
            }
            let test = |all| self.evaluate(&RecordBatch::try_new(self.schema.clone(), vec![all])?);
            self.known = Some((dictionary.clone(), Verdicts::new(dictionary, data_type, test)));
        }
        Some(self.known.as_ref()?.1.as_ref()?.look_up(coded.keys()))
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<BooleanBuffer> {
        let verdicts = self.predicate.evaluate(batch)?.into_array(batch.num_rows())?;
        if verdicts.data_type() == &DataType::Null {
            return Ok(BooleanBuffer::new_unset(verdicts.len()));
        }
        let Some(verdicts) = verdicts.as_boolean_opt() else {
            return internal_err!("the filter {} is not boolean", self.predicate);
        };
        Ok(match verdicts.nulls() {
            Some(nulls) => verdicts.values() & nulls.inner(),
            None => verdicts.values().clone(),
        })
    }
}
