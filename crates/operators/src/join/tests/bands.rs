//! A join to bands finds the same rows by its cells, by searching, and when it turns from one to the other.

use arrow::array::Int64Array;
use arrow::array::cast::AsArray;
use arrow::array::types::Int64Type;
use datafusion::physical_expr::expressions::{is_null, lit};
use pivotwell_protocol::{Algorithm, Side};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng as Rng;

use super::*;
use crate::join::{Bound, Branch, Searchable, Searcher};

type Column = Vec<Option<i64>>;

/// The row's number, a key, and so many values below `bound`.
fn side(rng: &mut Rng, rows: usize, values: usize, bound: i64) -> Vec<Column> {
    let mut column = |bound| -> Column {
        (0..rows).map(|_| rng.random_bool(0.95).then(|| rng.random_range(0..bound))).collect()
    };
    let keys = [(0..rows as i64).map(Some).collect(), column(3)];
    keys.into_iter().chain((0..values).map(|_| column(bound))).collect()
}

fn as_batch(first_id: u32, columns: &[Column]) -> RecordBatch {
    let arrays = columns.iter().map(|it| Arc::new(Int64Array::from(it.clone())) as ArrayRef);
    batch(columns[0].len(), (first_id..).zip(arrays).collect())
}

/// `x` lies in `x0..x1` and `y` in `y0..y1`, or else `x` is NULL and `y` is at least `y0`.
fn matches([x, y]: [Option<i64>; 2], [x0, x1, y0, y1]: [Option<i64>; 4]) -> bool {
    let from = |value: Option<i64>, low: Option<i64>| low.is_some() && low <= value;
    let below = |value: Option<i64>, high: Option<i64>| value.is_some() && value < high;
    from(y, y0) && (x.is_none() || from(x, x0) && below(x, x1) && below(y, y1))
}

fn condition(probe: &Schema, build: &Schema) -> Searchable {
    let column = |id: u32, schema| col(&ColumnId(id).to_string(), schema).unwrap();
    let bound = |value, edge: u32| Bound::Compare {
        probe: column(value, probe),
        build: column(edge, build),
        is_reversed: edge.is_multiple_of(2),
        is_strict: !edge.is_multiple_of(2),
        null_passes: false,
    };
    let branch = |probe_filters, bounds| Branch {
        probe_filters,
        bounds,
        is_exact: true,
        ..Branch::default()
    };
    let inside = branch(vec![], vec![bound(2, 12), bound(2, 13), bound(3, 14), bound(3, 15)]);
    let above = branch(vec![is_null(column(2, probe)).unwrap()], vec![bound(3, 14)]);
    Searchable { branches: vec![inside, above], first_by: None }
}

#[tokio::test]
async fn a_join_to_boxes_equals_a_nested_loop() {
    for seed in 0..36 {
        let rng = &mut Rng::seed_from_u64(seed);
        // Few cells, too many candidates in them, and too many values for any.
        let sizes = [(2000, 60, 6), (2000, 300, 40), (9000, 2000, 500), (300, 4000, 1 << 40)];
        let (probe_rows, build_rows, bound) = sizes[seed as usize % 4];
        let (probe, build) = (side(rng, probe_rows, 2, bound), side(rng, build_rows, 4, bound));
        let kind = [JoinKind::Inner, JoinKind::Outer(Side::Probe), JoinKind::Anti(Side::Probe)]
            [seed as usize % 3];
        let mut trial =
            Trial::new(kind, vec![key(1, 11)], as_batch(0, &probe), as_batch(10, &build));
        trial.join.algorithm = Algorithm::Search;
        trial.join.output = [0, 10].map(ColumnId)[..1 + usize::from(kind.yields_pairs())].to_vec();
        trial.input_rows = *[7, 500].choose(rng).unwrap();

        let (left, right) = (trial.source(&trial.probe), trial.source(&trial.build));
        let searcher = Searcher::new(&trial.join, condition(&left.schema(), &right.schema()), None);
        // The branches are exact, so a residual that passes nothing shows that no pair is tested.
        let join =
            JoinExec::try_new(&trial.join, left, BuildSide::Own(right), Some(lit(false)), None);
        let rows = join.unwrap().searching(searcher).unwrap().run(Arc::default()).unwrap();
        let mut found = Vec::new();
        for batch in rows.try_collect::<Vec<_>>().await.unwrap() {
            let numbers = |at: usize| batch.column(at).as_primitive::<Int64Type>().iter();
            let partners =
                numbers(batch.num_columns() - 1).map(|it| it.filter(|_| kind.yields_pairs()));
            found.extend(numbers(0).zip(partners));
        }
        found.sort_unstable();

        let expected = (0..probe_rows).flat_map(|row| {
            let is_partner = |&other: &usize| {
                probe[1][row].is_some()
                    && probe[1][row] == build[1][other]
                    && matches(
                        [2, 3].map(|it| probe[it][row]),
                        [2, 3, 4, 5].map(|it| build[it][other]),
                    )
            };
            let partners =
                Vec::from_iter((0..build_rows).filter(is_partner).map(|it| build[0][it]));
            let partners = match partners.is_empty() {
                true => vec![None; usize::from(kind != JoinKind::Inner)],
                false if kind.yields_pairs() => partners,
                false => Vec::new(),
            };
            partners.into_iter().map(move |partner| (Some(row as i64), partner))
        });
        assert!(found.into_iter().eq(expected), "seed {seed}");
    }
}
