//! A percentile's state after [narrowing](pivotwell_protocol::Narrowing), which counts most of its values.
//!
//! It is still a list of floats. No value is NULL, so a NULL at the start marks the counts:
//!
//! ```text
//!   NULL | below | above | floor | ceiling | how many runs | value, times | value, times | ... | single values
//! ```
//!
//! Values are ordered by [`f64::total_cmp`].

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Builder, ListArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Field, Float64Type};
use datafusion::common::{Result, internal_err};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::ordinals::{of_ordinal, ordinal};
use super::{Values, Wanted, between, wanted_by};

const HEADER_ITEMS: usize = 6;
/// A bracket reaches so many standard deviations to each side. It misses less than once in ten billion times.
const DEVIATIONS: f64 = 8.0;
/// Added to the reach, in sampled values, since the tails of a small sample are heavier than normal.
const SPARE_SAMPLES: f64 = 32.0;
/// A smaller sample would rule out too little.
const FEWEST_SAMPLES: f64 = 1024.0;

/// The least and the greatest value that a percentile may have.
pub type Bracket = [f64; 2];
const EVERYTHING: Bracket = [of_ordinal(i64::MIN), of_ordinal(i64::MAX)];

/// The values that a state does not list one by one.
#[derive(Clone, Debug)]
pub(super) struct Counted {
    /// How many lay outside a bracket.
    below: u64,
    above: u64,
    /// What all those brackets have in common.
    bracket: Bracket,
    /// Values at the ends of brackets, each with how often it came. Any number of values may tie with a percentile.
    runs: Vec<(f64, u64)>,
}

impl Default for Counted {
    fn default() -> Self {
        Self { below: 0, above: 0, bracket: EVERYTHING, runs: Vec::new() }
    }
}

impl Counted {
    fn confine_to(&mut self, [floor, ceiling]: Bracket) {
        let [own_floor, own_ceiling] = self.bracket;
        self.bracket = [
            std::cmp::max_by(own_floor, floor, f64::total_cmp),
            std::cmp::min_by(own_ceiling, ceiling, f64::total_cmp),
        ];
    }

    pub fn allocated_bytes(&self) -> usize {
        size_of::<Self>() + self.runs.capacity() * size_of::<(f64, u64)>()
    }
}

impl Values {
    /// Adds the counts of one state, and returns the values that it lists.
    pub(super) fn add_counts_of<'a>(&mut self, lists: &'a ListArray, row: usize) -> &'a [f64] {
        let (start, end) = (lists.offsets()[row] as usize, lists.offsets()[row + 1] as usize);
        let items = &lists.values().as_primitive::<Float64Type>().values()[start..end];
        let Some((&[_, below, above, floor, ceiling, runs], rest)) =
            items.split_first_chunk::<HEADER_ITEMS>().filter(|_| lists.values().is_null(start))
        else {
            return items;
        };
        let (runs, singles) = rest.split_at(rest.len().min(2 * runs as usize));
        let counted = self.counted.get_or_insert_default();
        (counted.below, counted.above) =
            (counted.below + below as u64, counted.above + above as u64);
        counted.confine_to([floor, ceiling]);
        counted.runs.extend(runs.chunks_exact(2).map(|run| (run[0], run[1] as u64)));
        singles
    }

    pub(super) fn as_states<'a>(all: impl Iterator<Item = &'a Self> + Clone) -> ArrayRef {
        let length = |it: &Self| {
            it.singles.len() + it.counted.as_ref().map_or(0, |it| HEADER_ITEMS + 2 * it.runs.len())
        };
        let offsets = OffsetBuffer::<i32>::from_lengths(all.clone().map(length));
        let mut items = Float64Builder::with_capacity(all.clone().map(length).sum());
        for Self { singles, counted } in all {
            if let Some(Counted { below, above, bracket, runs }) = counted.as_deref() {
                items.append_null();
                let [below, above, count] = [*below, *above, runs.len() as u64].map(|it| it as f64);
                items.append_slice(&[below, above, bracket[0], bracket[1], count]);
                runs.iter().for_each(|&(value, times)| items.append_slice(&[value, times as f64]));
            }
            items.append_slice(singles);
        }
        let item = Arc::new(Field::new_list_field(DataType::Float64, true));
        Arc::new(ListArray::new(item, offsets, Arc::new(items.finish()), None))
    }

    pub(super) fn percentile_of_counted(
        &self,
        counted: &Counted,
        wanted: Wanted,
    ) -> Result<Option<f64>> {
        let ranked = Ranked::of(self, 1.0);
        let Some(position) = wanted.position(ranked.all as usize) else { return Ok(None) };
        let nth = |nth: f64| {
            let [floor, ceiling] = counted.bracket;
            match ranked.at(if wanted.descends { ranked.all - 1.0 - nth } else { nth }) {
                Some(it) if it.total_cmp(&floor).is_ge() && it.total_cmp(&ceiling).is_le() => {
                    Ok(it)
                }
                _ => internal_err!("a percentile lies outside the bracket that a sample gave it"),
            }
        };
        let second = (position.fract() > 0.0).then(|| nth(position.ceil())).transpose()?;
        Ok(Some(between(nth(position.floor())?, second, position)))
    }
}

/// A state's values in order, each with the rank that follows its last copy.
struct Ranked {
    below: f64,
    ends: Vec<(f64, f64)>,
    all: f64,
}

impl Ranked {
    /// Each single value stands for `weight`.
    fn of(values: &Values, weight: f64) -> Self {
        let counted = values.counted.as_deref();
        let runs =
            counted.iter().flat_map(|it| &it.runs).map(|&(value, times)| (value, times as f64));
        let mut ends = Vec::from_iter(values.singles.iter().map(|&it| (it, weight)).chain(runs));
        ends.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let (below, above) = counted.map_or((0.0, 0.0), |it| (it.below as f64, it.above as f64));
        let mut end = below;
        for (_, times) in &mut ends {
            end += *times;
            *times = end;
        }
        Self { below, ends, all: end + above }
    }

    fn at(&self, rank: f64) -> Option<f64> {
        let found = self.ends.get(self.ends.partition_point(|it| it.1 <= rank));
        found.filter(|_| rank >= self.below).map(|it| it.0)
    }
}

/// Narrows the states of one call.
#[derive(Clone, Copy)]
pub struct Narrower {
    wanted: Wanted,
    /// The share of the single values that is sampled.
    rate: f64,
}

/// The merged samples of one group.
#[derive(Clone, Default)]
pub struct Samples(Values);

impl Samples {
    /// Returns how many bytes that has allocated.
    pub fn add(&mut self, states: &ArrayRef, row: usize) -> usize {
        self.0.merge_state(states.as_list(), row)
    }
}

impl Narrower {
    /// `None` unless `call` is a percentile of all values.
    pub fn of(call: &AggregateFunctionExpr, rate: f64) -> Result<Option<Self>> {
        Ok(wanted_by(call)?.map(|wanted| Self { wanted, rate }))
    }

    /// The same counts, with each single value kept by chance. `draw` gives numbers from 0 up to 1.
    pub fn sample(&self, states: &ArrayRef, mut draw: impl FnMut() -> f64) -> ArrayRef {
        let mut gap = || ((1.0 - draw()).ln() / (-self.rate).ln_1p()) as usize;
        let mut next = gap();
        map_states(states, |_, sampled, singles| {
            while let Some(&value) = singles.get(next) {
                sampled.singles.push(value);
                next = next.saturating_add(gap()).saturating_add(1);
            }
            next -= singles.len();
        })
    }

    /// `None` if the samples are too few to tell.
    pub fn bracket(&self, Samples(values): &Samples) -> Option<Bracket> {
        let (samples, unsampled) = (values.singles.len() as f64, 1.0 - self.rate);
        let fraction = self.wanted.fraction.map_or(0.0, f64::from_bits);
        if samples < FEWEST_SAMPLES * unsampled {
            return None;
        }
        let fraction = if self.wanted.descends { 1.0 - fraction } else { fraction };
        let ranked = Ranked::of(values, 1.0 / self.rate);
        // Each sampled value moves the estimated rank, less the wanted one, by the larger fraction of its weight at most.
        let deviation = fraction.max(1.0 - fraction) * samples.sqrt();
        let reach = (DEVIATIONS * deviation + SPARE_SAMPLES) * unsampled.sqrt() / self.rate + 2.0;
        let (rank, [least, greatest]) = (fraction * ranked.all, EVERYTHING);
        Some([
            ranked.at(rank - reach).unwrap_or(least),
            ranked.at(rank + reach).unwrap_or(greatest),
        ])
    }

    /// The states, which list only the values strictly inside their row's bracket, if it has one.
    pub fn keep(states: &ArrayRef, bracket_of: impl Fn(usize) -> Option<Bracket>) -> ArrayRef {
        map_states(states, |row, kept, singles| {
            let Some(bracket) = bracket_of(row) else { return kept.singles.extend(singles) };
            let counted = kept.counted.get_or_insert_default();
            counted.confine_to(bracket);
            let [floor, ceiling] = bracket.map(ordinal);
            let mut at_ends = [0, 0];
            for &value in singles {
                let own = ordinal(value);
                // Nearly all lie outside, and on which side cannot be foreseen, so that takes no branch.
                counted.below += u64::from(own < floor);
                counted.above += u64::from(own > ceiling);
                if own.wrapping_sub(floor) as u64 <= ceiling.wrapping_sub(floor) as u64 {
                    match own {
                        _ if own == floor => at_ends[0] += 1,
                        _ if own == ceiling => at_ends[1] += 1,
                        _ => kept.singles.push(value),
                    }
                }
            }
            counted.runs.extend(bracket.into_iter().zip(at_ends).filter(|run| run.1 > 0));
        })
    }
}

/// `fill` is given each row's number, a state with its counts, and its single values.
fn map_states(states: &ArrayRef, mut fill: impl FnMut(usize, &mut Values, &[f64])) -> ArrayRef {
    let mut all = vec![Values::default(); states.len()];
    for (row, values) in all.iter_mut().enumerate() {
        let singles = values.add_counts_of(states.as_list(), row);
        fill(row, values, singles);
    }
    Values::as_states(all.iter())
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    fn noise(number: u64) -> f64 {
        (BuildHasherDefault::<DefaultHasher>::default().hash_one(number) >> 11) as f64
            / (1_u64 << 53) as f64
    }

    fn merged(states: &ArrayRef) -> Samples {
        let mut all = Samples::default();
        (0..states.len()).for_each(|row| _ = all.add(states, row));
        all
    }

    fn states_of(values: &[f64]) -> ArrayRef {
        let state = |it: &[f64]| Values { singles: it.to_vec(), counted: None };
        Values::as_states(Vec::from_iter(values.chunks(7001).map(state)).iter())
    }

    #[test]
    fn narrowing_keeps_every_percentile_exact_and_leaves_few_values() {
        let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 0.0, -0.0];
        let shapes: [&dyn Fn(u64) -> f64; 5] = [
            &|row| noise(row).ln(),
            &|row| row as f64,
            &|_| 7.0,
            &|row| if row % 2 == 0 { 1.0 } else { noise(row) * 2.0 },
            &|row| odd[(noise(row) * 5.0) as usize],
        ];
        let mut draws = 1 << 40..;
        for shape in shapes {
            let values = Vec::from_iter((0..100_000).map(shape));
            for (fraction, descends) in
                [(0.0, false), (0.5, false), (0.99, true), (0.4, true), (1.0, false)]
            {
                let wanted = Wanted {
                    fraction: Some(f64::to_bits(fraction)),
                    descends,
                    distinct: false,
                    is_discrete: false,
                };
                let mut states = states_of(&values);
                let expected = merged(&states).0.percentile(wanted).unwrap().map(f64::to_bits);
                for (rate, most_left) in [(0.125, 15_000), (0.25, 6000), (1.0, 4)] {
                    let narrower = Narrower { wanted, rate };
                    let samples = narrower.sample(&states, || noise(draws.next().unwrap()));
                    let bracket = narrower.bracket(&merged(&samples));
                    states = Narrower::keep(&states, |_| bracket);
                    let mut left = merged(&states).0;
                    assert!(left.singles.len() <= most_left, "{fraction}: {}", left.singles.len());
                    assert_eq!(left.percentile(wanted).unwrap().map(f64::to_bits), expected);
                }
            }
        }
    }

    #[test]
    fn states_of_different_brackets_merge_and_a_false_bracket_gives_an_error() {
        let wanted = Wanted {
            fraction: Some(f64::to_bits(0.5)),
            descends: false,
            distinct: false,
            is_discrete: false,
        };
        let states = states_of(&Vec::from_iter((0..21_001).map(|it| f64::from(it * 11 % 21_001))));
        let median = |brackets: [Option<Bracket>; 3]| {
            merged(&Narrower::keep(&states, |row| brackets[row])).0.percentile(wanted).ok()
        };
        assert_eq!(median([Some([9e3, 10_500.0]), None, Some([1e4, 2e4])]), Some(Some(10_500.0)));
        assert_eq!(median([Some([10_600.0, 2e4]), None, None]), None);
        assert_eq!(median([Some([0.0, 10.0]); 3]), None);
    }
}
