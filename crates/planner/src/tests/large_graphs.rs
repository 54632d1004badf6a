use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::graph::Graph;
use crate::order::Search;

/// A tree of references among tables of a hundred to a hundred million rows, some of them filtered.
fn snowflake(seed: u64) -> Query {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let count = random.random_range(10..=25);
    let rows = Vec::from_iter((0..count).map(|_| 10f64.powf(random.random_range(2.0..8.0)) as u64));
    let mut query = star(&Vec::from_iter(rows.iter().map(|&rows| ("table", rows, rows))));
    query.columns.clear();
    let (mut fields, mut keys) = (vec![Vec::new(); count], Vec::new());
    for table in 1..count {
        let partner = random.random_range(0..table).min(random.random_range(0..table));
        let distinct = Some(rows[table].min(rows[partner]) as f64);
        let [left, right] = [partner, table].map(|it| {
            query.columns.push(Column { width: 8.0, distinct, ..Column::default() });
            fields[it].push(ColumnId(query.columns.len() as u32 - 1));
            *fields[it].last().unwrap()
        });
        keys.push(Equality { left, right, null_safe: false });
    }
    let mut scans = (0..).zip(&fields).map(|(table, fields)| Relation::Scan {
        table: TableId(table),
        fields: fields.iter().copied().enumerate().collect(),
        filters: Vec::new(),
        selectivity: if random.random_bool(0.3) { random.random_range(0.01..0.5) } else { 1.0 },
    });
    let first = scans.next().unwrap();
    query.root = scans.zip(keys).fold(first, |left, (right, key)| Relation::Join {
        kind: JoinType::Inner,
        left: left.into(),
        right: right.into(),
        keys: vec![key],
        residual: Vec::new(),
    });
    Query { output: vec![ColumnId(0)], ..query }
}

#[test]
fn greed() {
    let (mut ratios, mut steps) = ([Vec::new(), Vec::new()], 0);
    for seed in 0..300 {
        let settings = Settings { join_order: JoinOrder::Written, ..Settings::default() };
        let planner = Planner::new(snowflake(seed), settings, CLUSTER);
        let graph = Graph::new(planner.plans[0].joins()[0], &planner.estimates);
        let search = Search::new(&graph, &planner.costs, &[ColumnId(0)].into());
        let cost = |greed: &str| { unsafe { std::env::set_var("GREED", greed) }; search.cost(&search.best(&|_, _| 1.0).unwrap()) };
        let (work, size) = (cost("work"), cost("size"));
        let before = planner.estimates.effort.burnt();
        cost("both");
        steps = steps.max(planner.estimates.effort.burnt() - before);
        ratios[0].push(work / work.min(size));
        ratios[1].push(size / work.min(size));
    }
    for mut it in ratios { it.sort_by(f64::total_cmp); println!("{:?} over1.5: {}", [150, 225, 270, 297, 299].map(|at| it[at]), it.iter().filter(|it| **it > 1.5).count()); }
    println!("{steps}");
}
