//! A join in place over keys that ascend, with strays, jumps, a hot key and NULLs among them.

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use pivotwell_protocol::{Side, Span};
use pivotwell_runtime::exec::HeldRows;
use pivotwell_runtime::zones::{ordinal_of_number, signed};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::join::InPlaceJoinExec;
use crate::runtime_filter::KeyFilter;

fn numbers(keys: impl IntoIterator<Item = Option<i64>>) -> ArrayRef {
    Arc::new(Int64Array::from_iter(keys))
}

/// Joins `keys` to a table of all numbers. Returns the rows, and the room of each read of that table.
async fn joined(
    keys: &[Option<i64>],
    allowed: Vec<Span>,
    seed: u64,
) -> (Vec<[Option<i64>; 2]>, Vec<usize>) {
    let places = numbers((0..keys.len() as i64).map(Some));
    let probe = batch(keys.len(), vec![(0, numbers(keys.to_vec())), (1, places)]);
    let table = |all: Vec<i64>| batch(all.len(), vec![(2, numbers(all.into_iter().map(Some)))]);
    let mut trial = Trial::new(JoinKind::Outer(Side::Probe), vec![key(0, 2)], probe, table(vec![]));
    (trial.join.output, trial.input_rows, trial.forms) =
        (vec![ColumnId(1), ColumnId(2)], 100, Some(seed));
    let (reads, allowed) = (Arc::new(Mutex::new(Vec::new())), Arc::<[Span]>::from(allowed));
    let (counted, readable) = (reads.clone(), allowed.clone());
    let read_build = move |filter: KeyFilter| {
        let ordinals = filter.spans().unwrap().iter().flat_map(|span| span.least..=span.most);
        let found = ordinals.filter(|&it| Span { least: it, most: it }.meets_any(&readable));
        let rows = table(found.map(|it| signed(it) as i64).collect());
        counted.lock().push(rows.num_rows());
        Ok(HeldRows { schema: rows.schema(), batches: vec![rows] }.into_plan())
    };
    let build = BuildSide::Own(trial.source(&trial.build));
    let join =
        JoinExec::try_new(&trial.join, trial.source(&trial.probe), build, None, None).unwrap();
    let exec = InPlaceJoinExec {
        join,
        key: 0,
        allowed_keys: allowed,
        chunk_rows: 5000,
        read_build: Arc::new(read_build),
    };
    let context =
        TaskContext::default().with_session_config(SessionConfig::new().with_batch_size(100));
    let batches: Vec<_> = exec.run(Arc::new(context)).unwrap().try_collect().await.unwrap();
    let mut rows = Vec::new();
    for batch in batches {
        let [places, found] = [0, 1].map(|at| batch.column(at).as_primitive::<Int64Type>());
        rows.extend(places.iter().zip(found).map(<[_; 2]>::from));
    }
    rows.sort();
    (rows, reads.lock().clone())
}

fn expected(keys: &[Option<i64>]) -> Vec<[Option<i64>; 2]> {
    (0..).zip(keys).map(|(place, &key)| [Some(place), key]).collect()
}

#[tokio::test]
async fn every_row_meets_its_match_once_however_the_keys_stray() {
    for seed in 0..150 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let [strays, nulls, hot, jumps] =
            [0.02, 0.2, 0.6, 0.0003].map(|it| it * f64::from(random.random::<bool>()));
        let mut first = 0;
        let key = |row: i64| {
            first += if random.random_bool(jumps) { random.random_range(-3000..9000) } else { 0 };
            let stray =
                if random.random_bool(strays) { random.random_range(-2000..2000) } else { 0 };
            let key = if random.random_bool(hot) { -7 } else { first + row / 3 + stray };
            // No key is a multiple of 1,000, and those are not allowed.
            (!random.random_bool(nulls) && key % 1000 != 0).then_some(key)
        };
        let keys = Vec::from_iter((0..12_000).map(key));
        let between = |at: i128| Span {
            least: ordinal_of_number(at * 1000 + 1),
            most: ordinal_of_number(at * 1000 + 999),
        };
        let (rows, _) = joined(&keys, (-100..200).map(between).collect(), seed).await;
        assert!(rows == expected(&keys), "seed {seed}");
    }
}

#[tokio::test]
async fn strays_that_lie_ahead_make_no_part_of_the_table_be_read_twice() {
    let key = |row: i64| Some(if row / 100 % 30 == 7 { row / 3 + row % 100 * 10 } else { row / 3 });
    let keys = Vec::from_iter((0..60_000).map(key));
    let (rows, reads) = joined(&keys, vec![Span::ALL], 0).await;
    assert!(rows == expected(&keys));
    assert!(reads.len() <= 15 && reads.iter().sum::<usize>() < 23_000, "{reads:?}");
}
