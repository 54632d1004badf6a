//! A table's narrow columns give back what went in, wherever a value stops fitting them.

use arrow::array::cast::AsArray;
use arrow::array::{Array, Decimal128Array, Int64Array, StringViewArray};
use arrow::compute::take;
use pivotwell_protocol::Side;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng as Rng;

use super::*;

const ROWS: usize = 3000;

/// Numbers of up to so many bits before a random row, and up to so many after it. Some are NULL.
fn draw(rng: &mut Rng, bits: &[u32]) -> Vec<Option<i128>> {
    let bits = [*bits.choose(rng).unwrap(), *bits.choose(rng).unwrap()];
    let (change, null_share) = (rng.random_range(0..ROWS), *[0.0, 0.3, 1.0].choose(rng).unwrap());
    let number = |row| {
        let number = rng.random::<i128>() >> (128 - bits[usize::from(row > change)]);
        (!rng.random_bool(null_share)).then_some(number)
    };
    (0..ROWS).map(number).collect()
}

fn payloads(rng: &mut Rng) -> Vec<ArrayRef> {
    let integers = draw(rng, &[4, 32, 33, 64]).into_iter().map(|it| Some(it? as i64));
    let decimals = Decimal128Array::from(draw(rng, &[4, 32, 33, 64, 65, 120]));
    let width = *[1, 12, 13, 64, 65].choose(rng).unwrap();
    let words = draw(rng, &[1, 7, 8, 9]).into_iter().map(|it| Some(format!("{:width$}", it?)));
    let words: StringViewArray = words.collect();
    vec![
        Arc::new(integers.collect::<Int64Array>()),
        Arc::new(decimals),
        Arc::new(words.clone().to_binary_view()),
        Arc::new(words),
    ]
}

#[tokio::test]
async fn values_of_random_widths_are_gathered_as_they_were_built() {
    for seed in 0..300 {
        let rng = &mut Rng::seed_from_u64(seed);
        let (payloads, keys) =
            (payloads(rng), Arc::new(Int64Array::from_iter_values(0..ROWS as i64)));
        let is_scattered = rng.random();
        let wanted =
            (0..2000).map(|row| if is_scattered { rng.random_range(0..3300) } else { row + 1300 });
        let wanted: Int64Array = wanted.map(|row| (row < ROWS as i64).then_some(row)).collect();
        let build = batch(
            ROWS,
            (1..).zip([keys as ArrayRef].into_iter().chain(payloads.clone())).collect(),
        );
        let probe = batch(wanted.len(), vec![(0, Arc::new(wanted))]);
        let mut trial = Trial::new(JoinKind::Outer(Side::Probe), vec![key(0, 1)], probe, build);
        trial.join.output = [0, 2, 3, 4, 5].map(ColumnId).to_vec();
        (trial.input_rows, trial.batch_rows, trial.shared) = (200, 200, rng.random_bool(0.2));
        if rng.random_bool(0.3) {
            trial.memory = 150_000;
        }
        let batches = trial.start().await.drain().await;
        assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 2000);
        for batch in batches {
            for (gathered, all) in batch.columns()[1..].iter().zip(&payloads) {
                gathered.to_data().validate_full().unwrap();
                assert!(**gathered == *take(all, batch.column(0), None).unwrap(), "seed {seed}");
            }
        }
    }
}

#[tokio::test]
async fn words_and_small_decimals_take_five_bytes_a_row() {
    let rows = 100_000;
    let words = (0..rows).map(|row| ["rail", "standing order"][row % 2]);
    let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..rows as i64));
    let columns: Vec<(_, ArrayRef)> = vec![
        (0, keys),
        (1, Arc::new(StringViewArray::from_iter_values(words))),
        (2, Arc::new(Decimal128Array::from_iter_values(0..rows as i128))),
    ];
    let memory = async |count: usize| {
        let build = batch(rows, columns[..count].to_vec());
        Trial::new(JoinKind::Inner, vec![key(0, 0)], build.clone(), build).table().await.memory().0
    };
    assert_eq!((memory(3).await - memory(1).await) / rows as u64, 5);
}

#[test]
fn texts_that_differ_in_any_one_byte_are_not_equal() {
    use crate::join::candidates::Pairs;
    for length in 1..80 {
        let changed =
            |at| (0..length).map(|own| if own == at { 'b' } else { 'a' }).collect::<String>();
        let all: ArrayRef = Arc::new(StringViewArray::from_iter_values((0..=length).map(changed)));
        let unchanged: ArrayRef = Arc::new(all.as_string_view().slice(length as usize, 1).gc());
        let mut pairs = Pairs { probe: (0..=length).collect(), build: vec![0; all.len()] };
        crate::join::keys::retain_equal(&[all], &[unchanged], &mut pairs).unwrap();
        assert_eq!(pairs.probe, [length]);
    }
}

#[tokio::test]
async fn an_empty_chunk_of_texts_keeps_its_type() {
    let texts = arrow::array::new_empty_array(&arrow::datatypes::DataType::Utf8View);
    let chunk = batch(0, vec![(0, texts.clone())]);
    let mut rows = crate::join::build_rows::BuildRowsBuilder::new(chunk.schema(), &[]);
    rows.push(&chunk).unwrap();
    assert_eq!(&rows.finish().await.unwrap().column(0).unwrap(), &texts);
}
