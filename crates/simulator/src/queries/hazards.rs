//! Queries with parts that can come out differently each time, and still have one right answer.
//!
//! A volatile expression that reads columns is steady in truth, but the planner must not know. One
//! that reads none is drawn anew for each row or pair of rows.

use pivotwell_planner::query::{Equality, JoinType, Relation};
use pivotwell_protocol::{Aggregate, ColumnId, Value};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Builder, Case, Part, random_settings};
use crate::Random;
use crate::rows::{self, Row};

impl<'a> Builder<'a> {
    pub fn hazardous_case(random: &'a mut Random) -> Case {
        let hazards = [
            Self::volatile_condition,
            Self::volatile_around_outer_join,
            Self::shared_limit,
            Self::limit_of_a_draw,
            Self::pruned_readers,
            Self::few_groups,
        ];
        Self::one_of(&hazards, random)
    }

    /// How many rows and marks a slice has changes when it is made again.
    pub fn case_of_draws(random: &'a mut Random) -> Case {
        let hazards = [
            Self::limit_of_a_draw,
            Self::limit_over_marks,
            Self::limit_of_random_groups,
            Self::marks_of_a_draw,
            Self::draw_above_marks,
        ];
        Self::one_of(&hazards, random)
    }

    /// A hazard, often beside a branch whose rows are streamed meanwhile.
    fn one_of(hazards: &[fn(&mut Self) -> Part], random: &'a mut Random) -> Case {
        let weight = *[1, 1_000, 100_000].choose(random).unwrap_or(&1);
        let mut builder = Self::new(weight, random);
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
        self.preserved(joined, keys, rows)
    }

    /// The distinct `keys` of an outer join's left side, whose `rows` these are.
    fn preserved(&mut self, joined: Part, keys: Vec<ColumnId>, rows: Vec<Row>) -> Part {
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
        self.read_twice(all, Self::unlimited)
    }

    /// The same with limits that are reached, which must have second copies.
    #[cfg(test)]
    pub fn case_of_a_shared_limit(random: &'a mut Random) -> Case {
        let hazard = |builder: &mut Self| {
            builder.case.weight = 1;
            let [many, sure] = [40, 6].map(|count| builder.alike(count));
            let some = builder.some_of(many, sure);
            builder.read_twice(some, |_, mut part| {
                part.rows.truncate(1);
                let input = Box::new(part.relation);
                Part { relation: Relation::Limit { input, skip: 0, fetch: Some(1) }, ..part }
            })
        };
        Self::one_of(&[hazard], random)
    }

    fn read_twice(&mut self, shared: Part, limited: fn(&mut Self, Part) -> Part) -> Part {
        let [first, second] = self.readers(shared);
        let (first, other) = (limited(self, first), self.random_part(2));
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
        let [mut drawn, sure] = [40, 6].map(|count| self.alike(count));
        let predicate = self.expr(Vec::new(), true);
        drawn.relation = Relation::Filter { input: Box::new(drawn.relation), predicate };
        self.some_of(drawn, sure)
    }

    fn alike(&mut self, count: usize) -> Part {
        self.scan(vec![vec![Some(1); 2]; count], 1.0, 2)
    }

    /// Some of its rows, and quite often none of a slice. Its `rows` are still all of them.
    fn drawn(&mut self, mut part: Part) -> Part {
        for _ in 0..self.random.random_range(1..=3) {
            let predicate = self.expr(Vec::new(), true);
            part.relation = Relation::Filter { input: Box::new(part.relation), predicate };
        }
        part
    }

    /// The same, where the slices that a limit may end early write marks too.
    fn limit_over_marks(&mut self) -> Part {
        self.case.weight = 1;
        let [left, mut right, sure] = [2, 40, 6].map(|count| self.alike(count));
        let columns = left.columns.clone();
        if self.random.random() {
            right = self.drawn(right);
        }
        let key = Equality { left: left.columns[0], right: right.columns[0], null_safe: false };
        let mut joined = self.join(JoinType::Left, left, right, vec![key], Vec::new());
        if self.random.random() {
            joined = self.drawn(joined);
        }
        self.some_of(Part { columns, ..joined }, sure)
    }

    /// The count of a lone slice rests on rows that have no second copy.
    fn limit_of_random_groups(&mut self) -> Part {
        self.case.weight = 1;
        let [many, sure] = [8, 6].map(|count| self.alike(count));
        let groups = self.random_groups(many);
        self.some_of(Part { columns: vec![groups.columns[0]], ..groups }, sure)
    }

    /// A slice can have rows and no marks, or marks and no rows, and both when it is made again.
    fn marks_of_a_draw(&mut self) -> Part {
        let numbered = (0..4).map(|row| vec![Some(row % 3), Some(row)]).collect();
        let (left, right) = (self.scan(numbered, 1.0, 2), self.random_scan());
        let (keys, rows, right) = (left.columns.clone(), left.rows.clone(), self.drawn(right));
        let joined = self.outer_join(left, right, false);
        self.preserved(joined, keys, rows)
    }

    /// Whatever is drawn of an outer join's rows is among those of its left side, which are added.
    fn draw_above_marks(&mut self) -> Part {
        let [left, right, sure] = [3, 12, 1].map(|count| self.alike(count));
        let columns = left.columns.clone();
        let joined = self.outer_join(left, right, false);
        let drawn = self.drawn(Part { columns, ..joined });
        let all = self.union(drawn, sure);
        let (keys, rows) = (all.columns.clone(), all.rows[..1].to_vec());
        self.preserved(all, keys, rows)
    }

    /// A limit over `varying` and six `sure` rows, all of which are alike.
    fn some_of(&mut self, varying: Part, sure: Part) -> Part {
        let mut part = self.union(varying, sure);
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
