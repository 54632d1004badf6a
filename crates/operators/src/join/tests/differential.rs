//! Compares the join with a nested loop, over seeded random joins of every kind.

use std::collections::BTreeSet;

use arrow::array::types::Float64Type;
use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::display::array_value_to_string;
use pivotwell_protocol::{ExchangeId, Marks, Side};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng as Rng;

use super::*;
use pivotwell_runtime::hash::absorb;
use pivotwell_runtime::uuids;

const MARK: ColumnId = ColumnId(99);

const KINDS: [JoinKind; 10] = [
    JoinKind::Inner,
    JoinKind::Full,
    JoinKind::Outer(Side::Probe),
    JoinKind::Outer(Side::Build),
    JoinKind::Semi(Side::Probe),
    JoinKind::Semi(Side::Build),
    JoinKind::Anti(Side::Probe),
    JoinKind::Anti(Side::Build),
    JoinKind::Mark(Side::Probe, MARK),
    JoinKind::Mark(Side::Build, MARK),
];

/// A side's column ids count from here: its row number, a value, a text, and then its keys.
const PROBE: u32 = 0;
const BUILD: u32 = 10;

type Values = Vec<Option<i64>>;

/// Ways to write small numbers as keys, so that keys are equal just when the numbers are.
const ENCODINGS: [fn(&Values) -> ArrayRef; 18] = [
    |values| integers(values, |it| it - 3),
    |values| integers(values, |it| it * 20_000),
    |values| integers(values, |it| it << 40),
    |values| integers(values, |it| it.wrapping_mul(0x7123_4567_89ab_cdef)),
    |values| integers(values, |it| i64::MAX.wrapping_add(it)),
    |values| retyped(integers(values, |it| it - 100), DataType::Int16),
    |values| retyped(integers(values, |it| it * 7), DataType::UInt32),
    |values| retyped(integers(values, |it| it << 50), DataType::Decimal128(38, 18)),
    |values| retyped(integers(values, |it| -it), DataType::Decimal128(15, 2)),
    |values| {
        let words = values.iter().map(|it| (it.unwrap_or(0) as u128).wrapping_mul(uuids::NO_UUID));
        uuids::array_of(words.collect(), integers(values, |it| it).nulls().cloned(), &uuids::TYPE)
    },
    texts,
    |values| retyped(texts(values), DataType::Utf8),
    |values| retyped(texts(values), DataType::BinaryView),
    |values| {
        let dictionary = DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into());
        retyped(retyped(texts(values), DataType::Utf8), dictionary)
    },
    |values| Arc::new(Float64Array::from_iter(floats(values))),
    |values| retyped(Arc::new(Float64Array::from_iter(floats(values))), DataType::Float32),
    |values| {
        let lists = floats(values).map(|value| value.map(|value| [Some(value), None]));
        Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(lists))
    },
    |values| {
        let field = Arc::new(Field::new("text", DataType::Utf8View, true));
        let texts = texts(values);
        Arc::new(StructArray::new([field].into(), vec![texts.clone()], texts.logical_nulls()))
    },
];

fn integers(values: &Values, encode: impl Fn(i64) -> i64) -> ArrayRef {
    Arc::new(values.iter().map(|value| value.map(&encode)).collect::<Int64Array>())
}

fn texts(values: &Values) -> ArrayRef {
    let text = |it: i64| format!("{}{it}", "text ".repeat(it as usize % 5));
    Arc::new(values.iter().map(|value| value.map(text)).collect::<StringViewArray>())
}

/// Zero and NaN come with either sign.
fn floats(values: &Values) -> impl Iterator<Item = Option<f64>> {
    values.iter().zip([1.0, -1.0].into_iter().cycle()).map(|(value, sign)| match (*value)? {
        0 => Some(0f64.copysign(sign)),
        1 => Some(f64::NAN.copysign(sign)),
        other => Some(other as f64),
    })
}

fn retyped(array: ArrayRef, to: DataType) -> ArrayRef {
    cast(&array, &to).unwrap()
}

/// Two columns that tell keys apart, but give the same hash to several of them.
fn colliding(values: &Values) -> [ArrayRef; 2] {
    let second = |it: i64| (it / 3).wrapping_sub(absorb(0, it as u64) as i64);
    [integers(values, |it| it), integers(values, second)]
}

struct Rows {
    values: Values,
    keys: Vec<Values>,
}

impl Rows {
    fn new(rng: &mut Rng, key_count: usize, distinct: i64) -> Self {
        let rows = *[0, 1, 5, 40, 150, 150].choose(rng).unwrap();
        let null_share = *[0.0, 0.0, 0.1, 0.7].choose(rng).unwrap();
        let (unique, skewed) = (rng.random_bool(0.3), rng.random_bool(0.2));
        let mut column = |is_first_key: bool, distinct: i64| -> Values {
            let value = |row| match rng.random_bool(null_share) {
                true => None,
                false if unique && is_first_key => Some(row),
                false if skewed && rng.random_bool(0.6) => Some(0),
                false => Some(rng.random_range(0..distinct)),
            };
            (0..rows).map(value).collect()
        };
        let key = |index| column(index == 0, if index == 0 { distinct } else { 2 });
        Self { keys: (0..key_count).map(key).collect(), values: column(false, 20) }
    }

    fn batch(&self, first_id: u32, keys: Vec<ArrayRef>) -> RecordBatch {
        let numbers: Values = (0..self.values.len() as i64).map(Some).collect();
        let own = [integers(&numbers, |it| it), integers(&self.values, |it| it), texts(&numbers)];
        batch(numbers.len(), (first_id..).zip(own.into_iter().chain(keys)).collect())
    }
}

struct Case {
    trial: Trial,
    probe: Rows,
    build: Rows,
}

impl Case {
    fn new(seed: u64) -> Self {
        let rng = &mut Rng::seed_from_u64(seed);
        let kind = KINDS[seed as usize % KINDS.len()];
        let collides = rng.random_bool(0.1);
        let key_count = if collides { 1 } else { *[0, 1, 1, 1, 2, 3].choose(rng).unwrap() };
        let distinct = *[1, 4, 30, 200].choose(rng).unwrap();
        let (mut probe, mut build) =
            (Rows::new(rng, key_count, distinct), Rows::new(rng, key_count, distinct));
        let encodings: Vec<_> = (0..key_count).map(|_| ENCODINGS.choose(rng).unwrap()).collect();
        let encode = |side: &mut Rows| {
            if collides {
                side.keys.push(side.keys[0].clone());
                return colliding(&side.keys[0]).to_vec();
            }
            encodings.iter().zip(&side.keys).map(|(encode, key)| encode(key)).collect()
        };
        let (probe_keys, build_keys) = (encode(&mut probe), encode(&mut build));
        let key = |at| JoinKey { null_safe: rng.random_bool(0.3), ..key(PROBE + at, BUILD + at) };
        let keys = (3..3 + probe_keys.len() as u32).map(key).collect();
        let mut trial =
            Trial::new(kind, keys, probe.batch(PROBE, probe_keys), build.batch(BUILD, build_keys));
        let operator = *[Operator::Lt, Operator::Eq].choose(rng).unwrap();
        trial.residual = rng.random_bool(0.5).then_some((PROBE + 1, operator, BUILD + 1));
        trial.shared = rng.random_bool(0.3);
        trial.memory = *[0, 4000, trial.memory].choose(rng).unwrap();
        trial.input_rows = *[1, 7, 33, 1000].choose(rng).unwrap();
        trial.batch_rows = *[3, 16, 64, 8192].choose(rng).unwrap();
        choose_columns(rng, &mut trial);
        Self { trial, probe, build }
    }

    fn matches(&self, probe: usize, build: usize) -> bool {
        let keys_match = self.trial.join.keys.iter().enumerate().all(|(index, key)| {
            let (left, right) = (self.probe.keys[index][probe], self.build.keys[index][build]);
            left == right && (left.is_some() || key.null_safe)
        });
        let values = self.probe.values[probe].zip(self.build.values[build]);
        keys_match
            && match self.trial.residual {
                None => true,
                Some((_, Operator::Lt, _)) => values.is_some_and(|(left, right)| left < right),
                Some(_) => values.is_some_and(|(left, right)| left == right),
            }
    }

    /// The rows and the marks that a nested loop gives.
    fn expected(&self) -> (Vec<String>, BTreeSet<String>) {
        let Join { kind, marks, output, .. } = &self.trial.join;
        let (mut rows, mut marked) = (Vec::new(), BTreeSet::new());
        let mut probe_matched = vec![false; self.probe.values.len()];
        let mut build_matched = vec![false; self.build.values.len()];
        for (probe, probe_matched) in probe_matched.iter_mut().enumerate() {
            for build in (0..build_matched.len()).filter(|&build| self.matches(probe, build)) {
                (*probe_matched, build_matched[build]) = (true, true);
                if kind.yields_pairs() {
                    rows.push(self.line(output, Some(probe), Some(build), true));
                }
            }
        }
        let comes_out = |side, matched: bool| match kind {
            _ if !kind.preserves(side) => false,
            JoinKind::Semi(_) => matched,
            JoinKind::Mark(..) => true,
            _ => !matched,
        };
        for (row, matched) in probe_matched.into_iter().enumerate() {
            if comes_out(Side::Probe, matched) {
                rows.push(self.line(output, Some(row), None, matched));
            }
        }
        for (row, matched) in build_matched.into_iter().enumerate() {
            if let Some(marks) = marks.as_ref().filter(|_| matched) {
                marked.insert(self.line(&marks.columns, None, Some(row), matched));
            } else if marks.is_none() && comes_out(Side::Build, matched) {
                rows.push(self.line(output, None, Some(row), matched));
            }
        }
        rows.sort();
        (rows, marked)
    }

    fn line(
        &self,
        columns: &[ColumnId],
        probe: Option<usize>,
        build: Option<usize>,
        matched: bool,
    ) -> String {
        let value = |&ColumnId(id): &ColumnId| match (id, probe, build) {
            _ if id == MARK.0 => format!("{matched}|"),
            (..BUILD, Some(row), _) => cell(self.trial.probe.column(id as usize), row),
            (BUILD.., _, Some(row)) => cell(self.trial.build.column((id - BUILD) as usize), row),
            _ => "|".to_string(),
        };
        columns.iter().map(value).collect()
    }
}

fn choose_columns(rng: &mut Rng, trial: &mut Trial) {
    let (join, width) = (&mut trial.join, trial.probe.num_columns() as u32);
    let share = *[0.0, 0.5, 1.0, 1.0].choose(rng).unwrap();
    for (side, first) in [(Side::Probe, PROBE), (Side::Build, BUILD)] {
        if join.kind.yields_pairs() || join.kind.preserves(side) {
            join.output
                .extend((first..first + width).filter(|_| rng.random_bool(share)).map(ColumnId));
        }
    }
    join.output.extend(matches!(join.kind, JoinKind::Mark(..)).then_some(MARK));
    if join.kind.preserves(Side::Build) && rng.random_bool(0.5) {
        let residual = trial.residual.map(|(.., build)| ColumnId(build));
        let columns = join.keys.iter().map(|key| key.build).chain(residual).collect();
        join.marks = Some(Marks { exchange: ExchangeId(0), columns });
    }
}

fn cell(column: &ArrayRef, row: usize) -> String {
    array_value_to_string(column, row).unwrap().replace("-0.0", "0.0") + "|"
}

fn lines(batches: &[RecordBatch]) -> Vec<String> {
    let line = |batch: &RecordBatch, row| batch.columns().iter().map(|it| cell(it, row)).collect();
    let all = batches.iter().flat_map(|it| (0..it.num_rows()).map(move |row| line(it, row)));
    let mut lines: Vec<String> = all.collect();
    lines.sort();
    lines
}

#[tokio::test]
async fn every_join_of_narrow_batches_equals_a_nested_loop() {
    for seed in 4000..7000 {
        let mut case = Case::new(seed);
        case.trial.forms = Some(seed);
        let (rows, marks) = case.expected();
        let mut running = case.trial.start().await;
        let (batches, schema) = (running.drain().await, running.rows.schema());
        assert!(batches.iter().all(|batch| batch.schema() == schema), "seed {seed}");
        assert_eq!(lines(&batches), rows, "seed {seed}");
        assert_eq!(BTreeSet::from_iter(lines(&running.marks.lock())), marks, "seed {seed}");
    }
}

#[tokio::test]
async fn every_join_equals_a_nested_loop() {
    let (mut layouts, mut spilled_kinds) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..4000 {
        let case = Case::new(seed);
        let (trial, (rows, marks)) = (&case.trial, case.expected());
        let mut running = trial.start().await;
        let batches = running.drain().await;
        let context = format!("seed {seed}: {:?}", trial.join);
        assert_eq!(lines(&batches), rows, "{context}");
        assert_eq!(BTreeSet::from_iter(lines(&running.marks.lock())), marks, "{context}");
        let sizes = 1..=trial.batch_rows;
        assert!(batches.iter().all(|batch| sizes.contains(&batch.num_rows())), "{context}");

        let counts = running.counters.counts();
        assert_eq!(counts.probed.0 as usize, trial.probe.num_rows(), "{context}");
        assert_eq!(counts.yielded.0 as usize, rows.len(), "{context}");
        if counts.spilled.0 > 0 {
            let Join { kind, keys, marks, .. } = &trial.join;
            spilled_kinds.insert(format!("{kind:?} {} {}", keys.is_empty(), marks.is_some()));
        }
        layouts.extend(format!("{:?}", trial.table().await).split(' ').nth(1).map(String::from));
    }
    assert_eq!(Vec::from_iter(layouts), ["direct", "hashed", "mixed", "packed", "ranked"]);
    assert_eq!(spilled_kinds.len(), 2 * 15, "each kind, with and without keys and marks");
}
