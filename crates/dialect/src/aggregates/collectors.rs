//! Aggregates whose state is a group's values, but which need to hold none if those come in order.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, UInt32Array, make_comparator};
use datafusion::arrow::compute::{SortOptions, partition, take};
use datafusion::arrow::datatypes::{DataType, Float64Type, SchemaRef};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};

use super::ordered::{Appender, InOrder};
use super::percentile::{self, Wanted};
use super::picks::{Picker, Picks};
use super::reduction::Reduction;
use super::{IN_ORDER, PICK, is_exact_aggregate, texts};
use crate::functions::keyed;

/// One such call. It has one column of states.
#[derive(Clone)]
pub struct Collector {
    kind: Kind,
    pub value_type: DataType,
}

#[derive(Clone)]
enum Kind {
    /// With the type of its result.
    Percentile(Wanted, DataType),
    /// With the same call, less its `DISTINCT`.
    Distinct(Arc<AggregateFunctionExpr>),
    CountTexts,
    /// With the type of its argument. It sorts the values behind their keys.
    Pick(Picks, DataType),
    /// With the type of the value in its records.
    InOrder(InOrder, DataType),
}

impl Collector {
    /// `input` is what the call's arguments are bound to.
    pub fn of(call: &AggregateFunctionExpr, input: &SchemaRef) -> Result<Option<Self>> {
        let (name, arguments) = (call.fun().name(), call.expressions());
        if name == "count_texts" {
            return Ok(Some(Self { kind: Kind::CountTexts, value_type: DataType::BinaryView }));
        }
        if name == PICK.name() {
            let kind = Kind::Pick(Picks::of(&arguments)?, arguments[0].data_type(input)?);
            return Ok(Some(Self { kind, value_type: DataType::BinaryView }));
        }
        if name == IN_ORDER.name()
            && let DataType::Struct(fields) = arguments[0].data_type(input)?
            && let Some(value) = fields.last()
        {
            let kind = Kind::InOrder(InOrder::of(&arguments)?, value.data_type().clone());
            return Ok(Some(Self { kind, value_type: DataType::BinaryView }));
        }
        if let Some(wanted) = percentile::wanted_by(call)? {
            return Ok(Some(Self {
                kind: Kind::Percentile(wanted, call.field().data_type().clone()),
                value_type: DataType::Float64,
            }));
        }
        let ([argument], true) = (&arguments[..], name == "count" || is_exact_aggregate(name))
        else {
            return Ok(None);
        };
        let value_type = argument.data_type(input)?;
        let states = call.state_fields()?;
        let lists_values = matches!(states[0].data_type(), DataType::List(item) if *item.data_type() == value_type);
        if !call.is_distinct() || !lists_values {
            return Ok(None);
        }
        let plain = AggregateExprBuilder::new(Arc::new(call.fun().clone()), arguments);
        let plain = plain.schema(input.clone()).alias(call.name()).build()?;
        Ok(Some(Self { kind: Kind::Distinct(Arc::new(plain)), value_type }))
    }

    /// The values in each of the call's states.
    pub fn values(&self, states: &ArrayRef) -> Result<ListArray> {
        match self.kind {
            Kind::CountTexts => texts::lists(states),
            Kind::Percentile(..) if states.as_list::<i32>().values().null_count() > 0 => {
                internal_err!("narrowed states cannot be sorted")
            }
            _ => Ok(states.as_list().clone()),
        }
    }

    /// Some of those values, in the form in which they are sorted and folded.
    pub fn sortable(&self, values: ArrayRef) -> Result<ArrayRef> {
        match &self.kind {
            Kind::InOrder(call, _) => call.sortable(&values),
            Kind::Pick(..) => keyed(std::slice::from_ref(&values), &values),
            _ => Ok(values),
        }
    }

    /// The order in which a [`Fold`] must get them.
    pub fn order(&self) -> SortOptions {
        SortOptions::new(matches!(self.kind, Kind::Percentile(wanted, _) if wanted.descends), true)
    }

    /// For a group that has `count` values.
    pub fn fold(&self, count: u64) -> Result<Fold> {
        let state = match &self.kind {
            Kind::Percentile(wanted, of) => {
                State::Picks(wanted.position(count as usize), vec![], of.clone())
            }
            Kind::Distinct(plain) => State::Plain(plain.create_accumulator()?),
            Kind::CountTexts => State::Count,
            Kind::InOrder(call, of) => State::Appender(Appender::new(call, of.clone())),
            Kind::Pick(picks, of) => {
                State::Picker(Picker::new(picks.clone(), count as usize, of.clone()))
            }
        };
        Ok(Fold { state, seen: 0, last: None })
    }
}

/// The result of one group, from its values in order.
pub struct Fold {
    state: State,
    /// How many values have counted so far.
    seen: usize,
    last: Option<ArrayRef>,
}

enum State {
    /// A percentile's position, those of the two values around it that have come, and its type.
    Picks(Option<f64>, Vec<f64>, DataType),
    Plain(Box<dyn Accumulator>),
    Count,
    Picker(Picker),
    Appender(Appender),
}

impl Fold {
    /// Takes the next values, of which there must be some.
    pub fn push(&mut self, values: &ArrayRef) -> Result<()> {
        let values = match self.state {
            State::Picks(..) | State::Picker(_) | State::Appender(_) => values.clone(),
            _ => self.unseen(values)?,
        };
        match &mut self.state {
            State::Picks(Some(position), picks, _) => {
                let (first, floats) = (*position as usize, values.as_primitive::<Float64Type>());
                let here = |at: usize| floats.values().get(at.checked_sub(self.seen)?);
                picks.extend([first, first + 1].into_iter().filter_map(here));
            }
            State::Plain(plain) => plain.update_batch(std::slice::from_ref(&values))?,
            State::Picker(picker) => picker.push(&values)?,
            State::Appender(appender) => appender.push(&values)?,
            State::Picks(None, ..) | State::Count => {}
        }
        self.seen += values.len();
        Ok(())
    }

    /// Those of `values` that differ from the one before.
    fn unseen(&mut self, values: &ArrayRef) -> Result<ArrayRef> {
        let goes_on = match self.last.replace(values.slice(values.len() - 1, 1)) {
            Some(last) => make_comparator(&last, values, SortOptions::default())?(0, 0).is_eq(),
            None => false,
        };
        let runs = partition(std::slice::from_ref(values))?.ranges();
        let firsts = runs.into_iter().skip(usize::from(goes_on)).map(|run| run.start as u32);
        Ok(take(values, &UInt32Array::from_iter_values(firsts), None)?)
    }

    pub fn finish(self) -> Result<ScalarValue> {
        Ok(match self.state {
            State::Picks(position, picks, of) => {
                let between = |(at, &first)| percentile::between(first, picks.get(1).copied(), at);
                let float = vec![position.zip(picks.first()).map(between)];
                ScalarValue::try_from_array(&percentile::of_floats(float.into(), &of)?, 0)?
            }
            State::Plain(mut plain) => plain.evaluate()?,
            State::Picker(picker) => picker.finish()?,
            State::Appender(appender) => appender.finish()?,
            State::Count => ScalarValue::Int64(Some(self.seen as i64)),
        })
    }
}
