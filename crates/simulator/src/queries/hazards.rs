//! Queries with parts that can come out differently each time, and still have one right answer.
//!
//! A volatile expression that reads columns is steady in truth, but the planner must not know. One
//! that reads none is drawn anew for each row or pair of rows.

use pivotwell_planner::query::{Equality, JoinType, Relation};
use pivotwell_protocol::{Aggregate, Value};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Builder, Case, Part, random_settings};
use crate::{Random, rows};

impl<'a> Builder<'a> {
    /// A hazard, often beside a branch whose rows are streamed meanwhile.
    pub fn hazardous_case(random: &'a mut Random) -> Case {
        let weight = *[1, 1_000, 100_000].choose(random).unwrap_or(&1);
        let mut builder = Self::new(weight, random);
        let hazards = [
            Self::volatile_condition,
            Self::volatile_around_outer_join,
            Self::shared_limit,
            Self::limit_of_a_draw,
            Self::pruned_readers,
            Self::few_groups,
        ];
        let hazard = hazards[builder.random.random_range(0..hazards.len())];
        let mut part = hazard(&mut builder);
        if builder.random.random_bool(0.6) {
            let early = builder.random_scan();
            part = builder.union(early, part);
        }
        let ordered = builder.random.random_bool(0.25);
        if ordered {
            part = builder.sorted(part);
        }
        let mut settings = random_settings(builder.random);
        settings.sampling = builder.random.random();
        Case { ordered, splits_groups: true, ..builder.finish(part, settings) }
    }

    fn outer_join(&mut self, left: Part, right: Part, draws: bool) -> Part {
        let kind = if self.random.random_bool(0.3) { JoinType::Full } else { JoinType::Left };
        let key = Equality { left: left.columns[0], right: right.columns[0], null_safe: false };
        let residual = draws.then(|| self.expr(Vec::new(), true));
        self.join(kind, left, right, vec![key], residual.into_iter().collect())
    }

    /// Whichever pairs match, each left row comes out at least once.
    fn volatile_condition(&mut self) -> Part {
        let numbered = (0..12).map(|row| vec![Some(row % 3), Some(row)]).collect();
        let lie = 10f64.powi(self.random.random_range(-3..=3));
        let (left, right) = (self.scan(numbered, lie, 2), self.random_scan());
        let (keys, rows) = (left.columns.clone(), left.rows.clone());
        let joined = self.outer_join(left, right, true);
        let aggregate = Aggregate { keys: keys.clone(), sets: None, calls: Vec::new() };
        let relation = Relation::Aggregate { input: Box::new(joined.relation), aggregate };
        // No padded row passes a filter on these.
        self.filter(Part { relation, columns: keys, rows })
    }

    fn volatile_around_outer_join(&mut self) -> Part {
        let (left, mut right) = (self.random_scan(), self.random_scan());
        if self.random.random() {
            right = self.with_volatile_column(right);
        }
        let mut part = self.outer_join(left, right, false);
        if self.random.random() {
            part = self.with_volatile_column(part);
        }
        if self.random.random_bool(0.3) { self.scattered(part) } else { part }
    }

    fn with_volatile_column(&mut self, part: Part) -> Part {
        let mut values: Vec<_> = part.columns.iter().map(|&it| (it, Value::Column(it))).collect();
        let expr = self.expr(vec![part.columns[0]], true);
        values.push((self.column(), Value::Expr(expr)));
        self.project(part, values)
    }

    /// One reader is a lone slice, and the other waits for a join.
    fn shared_limit(&mut self) -> Part {
        let scanned = self.random_scan();
        let all = self.unlimited(scanned);
        let [first, second] = self.readers(all);
        let (first, other) = (self.unlimited(first), self.random_part(2));
        let second = self.random_join(second, other);
        self.union(first, second)
    }

    fn unlimited(&mut self, part: Part) -> Part {
        let input = Box::new(part.relation);
        Part { relation: Relation::Limit { input, skip: 0, fetch: Some(1 << 40) }, ..part }
    }

    /// Enough rows pass for sure, and all that pass are alike.
    fn limit_of_a_draw(&mut self) -> Part {
        // A limit counts rows as they are, and the planner as they are reported.
        self.case.weight = 1;
        let [mut drawn, sure] =
            [40, 6].map(|count| self.scan(vec![vec![Some(1); 2]; count], 1.0, 2));
        let predicate = self.expr(Vec::new(), true);
        drawn.relation = Relation::Filter { input: Box::new(drawn.relation), predicate };
        let mut part = self.union(drawn, sure);
        let fetch = self.random.random_range(1..=6);
        part.rows.truncate(fetch as usize);
        part.relation =
            Relation::Limit { input: Box::new(part.relation), skip: 0, fetch: Some(fetch) };
        part
    }

    fn pruned_readers(&mut self) -> Part {
        let shared = self.random_part(2);
        let [first, second] = self.readers(shared);
        let (both, nothing) = (self.union(first, second), self.scan(Vec::new(), 1.0, 1));
        let key = Equality { left: both.columns[0], right: nothing.columns[0], null_safe: false };
        let pruned = self.join(JoinType::Inner, both, nothing, vec![key], Vec::new());
        let others = self.random_scan();
        self.union(others, pruned)
    }

    /// All partial groups are in one bucket, and most come from one slice.
    fn few_groups(&mut self) -> Part {
        let value = |row: i64| 4 * row + i64::from(row < 12 || row % 30 == 0);
        let data = (0..120).map(|row| vec![Some(0), Some(value(row))]).collect();
        let mut part = self.scan(data, 1.0, 12);
        let (key, summed) = (part.columns[0], part.columns[1]);
        let predicate = self.expr(vec![summed], false);
        part.rows.retain(|row| rows::passes(&self.case.query, &[predicate], row));
        part.relation = Relation::Filter { input: Box::new(part.relation), predicate };
        self.aggregate(part, vec![key], vec![summed])
    }
}
