//! `mode` and `percentile_disc`, which pick some of a group's values.
//!
//! Their states are `array_agg`'s. Their result is a list of only the picks, so however large a group
//! is, no row has all its values. And a final aggregate can pick from values that come in order.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, ListArray, UInt32Array, make_comparator,
};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::{SortOptions, partition, take};
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;

use super::reduction::{Reduction, of_lists};
use crate::functions::{discrete_rank, for_sorting, key_of, of_keyed, sort_keys};

/// `__pick(value, fraction, descends, …)` lists a pick for each pair of further arguments. One with a
/// NULL fraction is the mode. No value may be NULL, and with no values the list is.
pub static PICK: LazyLock<Arc<AggregateUDF>> = LazyLock::new(of_lists::<Picks>);

#[derive(Clone, Copy, Debug)]
struct Pick {
    fraction: Option<f64>,
    descends: bool,
}

impl Pick {
    /// Where a percentile lies among so many ascending values, counting from 0.
    fn position(self, count: usize) -> Option<usize> {
        let rank = discrete_rank(self.fraction?, count as i64) as usize;
        Some(if self.descends { count.saturating_sub(rank) } else { rank - 1 })
    }

    /// Whether a mode is rather a value that comes `times` than a smaller one that came `before`.
    fn prefers(self, times: usize, before: usize) -> bool {
        times > before || times == before && self.descends
    }
}

/// Which values a call wants.
#[derive(Clone, Debug)]
pub struct Picks(Arc<[Pick]>);

impl Reduction for Picks {
    const NAME: &str = "__pick";

    fn result_type(arguments: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(arguments[0].clone(), true))
    }

    fn of(arguments: &[Arc<dyn PhysicalExpr>]) -> Result<Self> {
        let pick = |pair: &[Arc<dyn PhysicalExpr>]| {
            let constant = |at: usize| Some(pair.get(at)?.downcast_ref::<Literal>()?.value());
            match (constant(0), constant(1)) {
                (
                    Some(&ScalarValue::Float64(fraction)),
                    Some(&ScalarValue::Boolean(Some(descends))),
                ) => Ok(Pick { fraction, descends }),
                _ => internal_err!("what to pick must be constant"),
            }
        };
        arguments[1..].chunks(2).map(pick).collect::<Result<_>>().map(Self)
    }

    /// Leaves only its picks in each list.
    fn reduce(&self, lists: &ListArray) -> Result<ArrayRef> {
        let keys = sort_keys(std::slice::from_ref(lists.values()), "")?;
        let key = |at: &u32| keys.row(*at as usize);
        // The keys tell 0 from -0, which count as one value.
        let compared = for_sorting(lists.values())?;
        let compare = make_comparator(&compared, &compared, SortOptions::default())?;
        let (mut places, mut items) = (Vec::new(), Vec::new());
        for ends in lists.offsets().windows(2).filter(|ends| ends[0] < ends[1]) {
            items.clear();
            items.extend(ends[0] as u32..ends[1] as u32);
            items.sort_unstable_by_key(key);
            let mode =
                |pick: &Pick| {
                    let runs = items.chunk_by(|a, b| compare(*a as usize, *b as usize).is_eq());
                    runs.fold(&items[..0], |best, run| {
                        if pick.prefers(run.len(), best.len()) { run } else { best }
                    })[0]
                };
            let place =
                |it: &Pick| it.position(items.len()).map_or_else(|| mode(it), |at| items[at]);
            places.extend(self.0.iter().map(place));
        }
        let nulls = NullBuffer::from_iter(lists.offsets().lengths().map(|count| count > 0));
        let lengths = nulls.iter().map(|has_values| usize::from(has_values) * self.0.len());
        let item = Arc::new(Field::new_list_field(lists.value_type(), true));
        let values = take(lists.values(), &UInt32Array::from(places), None)?;
        let offsets = OffsetBuffer::from_lengths(lengths);
        Ok(Arc::new(ListArray::try_new(item, offsets, values, Some(nulls))?))
    }
}

/// Picks from one group's values, which come in ascending order and each behind its key.
pub struct Picker {
    picks: Picks,
    value_type: DataType,
    count: usize,
    seen: usize,
    /// The first of the latest equal values, and how many they are.
    run: (Vec<u8>, usize),
    /// Each pick so far. Of a mode, with how often it has come.
    best: Vec<(Vec<u8>, usize)>,
}

impl Picker {
    pub fn new(picks: Picks, count: usize, value_type: DataType) -> Self {
        let best = vec![Default::default(); picks.0.len()];
        Self { picks, value_type, count, seen: 0, run: Default::default(), best }
    }

    pub fn push(&mut self, keyed: &ArrayRef) -> Result<()> {
        let values = keyed.as_binary_view();
        let mut modes = Vec::new();
        for (pick, best) in self.picks.0.iter().zip(&mut self.best) {
            match pick.position(self.count).map(|at| at.checked_sub(self.seen)) {
                Some(Some(at)) if at < values.len() => best.0 = values.value(at).to_vec(),
                Some(_) => {}
                None => modes.push((pick, best)),
            }
        }
        self.seen += values.len();
        if modes.is_empty() {
            return Ok(());
        }
        for run in partition(std::slice::from_ref(keyed))?.ranges() {
            let value = values.value(run.start);
            if key_of(value) != key_of(&self.run.0) {
                self.run = (value.to_vec(), 0);
            }
            self.run.1 += run.len();
            for (pick, best) in &mut modes {
                if pick.prefers(self.run.1, best.1) {
                    best.clone_from(&self.run);
                }
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<ScalarValue> {
        if self.seen == 0 {
            return Ok(ScalarValue::new_null_list(self.value_type, true, 1));
        }
        let keyed: ArrayRef =
            Arc::new(BinaryViewArray::from_iter_values(self.best.iter().map(|it| &it.0)));
        let values = of_keyed(&keyed, &self.value_type)?;
        let item = Arc::new(Field::new_list_field(self.value_type, true));
        let offsets = OffsetBuffer::from_lengths([values.len()]);
        Ok(ScalarValue::List(Arc::new(ListArray::try_new(item, offsets, values, None)?)))
    }
}
