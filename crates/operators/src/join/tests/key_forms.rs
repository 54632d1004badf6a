//! Texts match alike in every form that a table may give them, and whoever builds it.

use std::collections::HashMap;

use arrow::array::cast::AsArray;
use arrow::array::types::Int64Type;
use arrow::array::{Int64Array, StringViewArray};
use futures::executor::block_on;
use futures::future::select;
use pivotwell_runtime::simd::uuid_text;
use pivotwell_runtime::uuids::NO_UUID;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng as Rng;

use super::*;

fn uuid(word: u128) -> String {
    String::from_utf8_lossy(&uuid_text(word)).into()
}

const SPELLINGS: [fn(u64) -> String; 6] = [
    |it| it.to_string(),
    |it| format!("{it:\0>12}"),
    |it| format!("{it:013}"),
    |it| uuid(u128::from(it).wrapping_mul(NO_UUID)),
    |it| uuid(u128::from(it + 2) * 0xabcdef),
    |it| uuid(u128::from(it + 2) * 0xabcdef).to_uppercase(),
];

/// Mostly in the `usual` spelling. The first rows may have fewer values than the others.
fn draw(rng: &mut Rng, rows: usize, usual: fn(u64) -> String, values: u64) -> Vec<Option<String>> {
    let [odd_share, null_share] = [(); 2].map(|()| *[0.0, 0.0, 0.001, 0.3].choose(rng).unwrap());
    let few_until = rng.random_range(0..rows);
    let text = |row| {
        let spell =
            if rng.random_bool(odd_share) { *SPELLINGS.choose(rng).unwrap() } else { usual };
        let value = rng.random_range(0..if row < few_until { values.min(100) } else { values });
        (!rng.random_bool(null_share)).then(|| spell(value))
    };
    (0..rows).map(text).collect()
}

fn side(id: u32, texts: &[Option<String>]) -> RecordBatch {
    let numbers =
        |of: i64| Arc::new(Int64Array::from_iter_values((0..texts.len() as i64).map(|it| it % of)));
    let texts_array = Arc::new(StringViewArray::from(texts.to_vec()));
    batch(texts.len(), vec![(id, texts_array), (id + 1, numbers(3)), (id + 2, numbers(i64::MAX))])
}

#[tokio::test]
async fn texts_of_random_forms_match_exactly_their_equals() {
    for seed in 0..240 {
        let rng = &mut Rng::seed_from_u64(seed);
        let (usual, values) =
            (SPELLINGS[seed as usize % 6], *[40, 256, 257, 3000].choose(rng).unwrap());
        let (probe, build) = (draw(rng, 200, usual, values + 9), draw(rng, 1500, usual, values));
        let (null_safe, has_number) = (rng.random_bool(0.3), rng.random());
        let keys = [JoinKey { null_safe, ..key(0, 3) }]
            .into_iter()
            .chain(Some(key(1, 4)).filter(|_| has_number));
        let mut trial =
            Trial::new(JoinKind::Inner, keys.collect(), side(0, &probe), side(3, &build));
        trial.join.output = [2, 5, 3].map(ColumnId).to_vec();
        (trial.input_rows, trial.batch_rows, trial.shared) = (200, 400, rng.random_bool(0.2));
        trial.memory = *[60_000, trial.memory, trial.memory].choose(rng).unwrap();

        let mut found = Vec::new();
        for batch in trial.start().await.drain().await {
            batch.column(2).to_data().validate_full().unwrap();
            let rows = |at: usize| batch.column(at).as_primitive::<Int64Type>().values().iter();
            for ((&left, &right), text) in
                rows(0).zip(rows(1)).zip(batch.column(2).as_string_view())
            {
                assert_eq!(text, build[right as usize].as_deref(), "seed {seed}");
                found.push((left as usize, right as usize));
            }
        }
        found.sort_unstable();
        let pairs =
            (0..probe.len()).flat_map(|left| (0..build.len()).map(move |right| (left, right)));
        let expected = pairs.filter(|&(left, right)| {
            probe[left] == build[right]
                && (null_safe || probe[left].is_some())
                && (!has_number || left % 3 == right % 3)
        });
        assert!(found.into_iter().eq(expected), "seed {seed}");
    }
}

#[tokio::test]
async fn a_short_word_is_a_digit_and_a_uuid_takes_sixteen_bytes() {
    let table = async |spell: fn(u64) -> String, values: u64| {
        let rows = side(0, &Vec::from_iter((0..50_000).map(|row| Some(spell(row % values)))));
        let rows = rows.project(&[0, 1]).unwrap();
        Trial::new(JoinKind::Inner, vec![key(0, 0), key(1, 1)], rows.clone(), rows).table().await
    };
    assert_eq!(format!("{:?}", table(SPELLINGS[0], 256).await), "a direct table of 50000 rows");
    let [uuids, texts] = [table(SPELLINGS[4], 50_000).await, table(SPELLINGS[5], 50_000).await];
    assert_eq!((texts.memory().0 - uuids.memory().0 + 25_000) / 50_000, 36);
}

#[test]
fn a_table_that_several_threads_build_has_each_row_once_in_the_group_of_its_key() {
    const ROWS: usize = 400_000;
    for values in [5, 20_000, 1 << 40] {
        let rng = &mut Rng::seed_from_u64(values);
        let key_of = |_| (rng.random_range(0..values) as i64).wrapping_mul(0x7123_4567_89ab_cdef);
        let keys: Vec<_> = (0..ROWS).map(key_of).collect();
        let rows = batch(ROWS, vec![(0, Arc::new(Int64Array::from(keys.clone())))]);
        let trial = Trial::new(JoinKind::Inner, vec![key(0, 0)], rows.clone(), rows.clone());
        let (crew, (finish, finished)) = (Crew::default(), futures::channel::oneshot::channel());
        let finished = futures::FutureExt::shared(finished);
        let table = std::thread::scope(|threads| {
            for finished in [finished.clone(), finished.clone(), finished] {
                threads.spawn(|| drop(block_on(select(finished, Box::pin(crew.help())))));
            }
            let side = trial.source(&rows).execute(0, Arc::default()).unwrap();
            let table = block_on(JoinTable::build(&trial.join.keys, side, &crew));
            finish.send(()).unwrap();
            table.unwrap()
        });
        let mut expected: HashMap<i64, Vec<u32>> = HashMap::new();
        keys.iter().zip(0..).for_each(|(&key, row)| expected.entry(key).or_default().push(row));
        let (keys, members): (Vec<_>, Vec<_>) = expected.into_iter().unzip();
        let hits = table.lookup(&[Arc::new(Int64Array::from(keys))], members.len()).unwrap();
        assert!(!table.is_mixed() && hits.build.iter().map(|it| table.members(it)).eq(&members));
    }
}

#[tokio::test]
async fn runs_of_equal_texts_find_what_each_row_would() {
    use arrow::array::{AsArray, StringViewArray};

    let text = |number: usize| match number % 9 {
        0 => None,
        1 => Some(String::new()),
        _ => Some(format!("{}{}", "long ".repeat(number % 15), number % 400)),
    };
    let texts = |all: Vec<Option<String>>| Arc::new(StringViewArray::from_iter(all)) as ArrayRef;
    let probe = Vec::from_iter((0..4000).map(|row| text(row * row / 30_000 + row / 7)));
    let build = std::collections::BTreeSet::from_iter((0..600).map(|it| text(it * 7 / 4)));
    assert!(crate::join::keys::heads_of_runs(&texts(probe.clone())).is_some());
    for null_safe in [false, true] {
        let mut trial = Trial::new(
            JoinKind::Inner,
            vec![JoinKey { null_safe, ..key(0, 1) }],
            batch(probe.len(), vec![(0, texts(probe.clone()))]),
            batch(build.len(), vec![(1, texts(build.iter().cloned().collect()))]),
        );
        trial.join.output = vec![ColumnId(0), ColumnId(1)];
        let mut found = Vec::new();
        for rows in trial.start().await.drain().await {
            assert_eq!(rows.column(0), rows.column(1));
            found.extend(rows.column(0).as_string_view().iter().map(|it| it.map(String::from)));
        }
        let matches = |it: &&Option<String>| (null_safe || it.is_some()) && build.contains(it);
        assert!(found.len() > 1000 && found.iter().eq(probe.iter().filter(matches)));
    }
}
