//! Aggregates over joins whose keys repeat on both sides.

use pivotwell_planner::query::{CallTraits, Column, Expr};
use pivotwell_protocol::{ExprId, Value};
use rand::RngExt;

use super::{Builder, Case, Part, random_settings};
use crate::Random;

/// Every simulated call is a sum or a count.
pub(super) const SUM: CallTraits =
    CallTraits { counts_copies: true, has_portable_states: true, skips_nulls: true, factors: None };
/// So few that a query can run out of them.
const WEIGHTS: usize = 3;
const MOST_ROWS: usize = 150;

impl Case {
    /// Lets the planner group the sides of its joins.
    pub fn add_weights(&mut self) {
        let count = ExprId(self.query.exprs.len() as u32);
        self.query.exprs.push(Expr { call: Some(SUM), ..Expr::default() });
        let weight = Column { width: 8.0, weight_call: Some(count), ..Column::default() };
        self.query.columns.extend(vec![weight; WEIGHTS]);
    }
}

impl<'a> Builder<'a> {
    pub fn fan_out_case(random: &'a mut Random) -> Case {
        let mut builder = Self::new([1, 1_000, 100_000][random.random_range(0..3)], random);
        let tables = builder.random.random_range(2..=5);
        let part = builder.fanning_part(tables);
        let part = builder.summary(part);
        let settings = random_settings(builder.random);
        builder.finish(part, settings)
    }

    fn summary(&mut self, part: Part) -> Part {
        let some_columns = |builder: &mut Self| {
            let count = builder.random.random_range(0..=2);
            let mut columns = Vec::from_iter((0..count).map(|_| builder.any_column(&part)));
            columns.dedup();
            columns
        };
        let keys = some_columns(self);
        let calls = self.random.random_range(usize::from(keys.is_empty())..=3);
        let lists = (0..calls).map(|_| some_columns(self)).collect();
        self.aggregate_each(part, keys, lists)
    }

    fn fanning_part(&mut self, tables: usize) -> Part {
        if tables == 1 {
            let (count, values) = (self.random.random_range(0..20), self.random.random_range(2..7));
            let mut value = || Some(self.random.random_range(0..=values)).filter(|&it| it < values);
            let data = (0..count).map(|_| vec![value(), value()]).collect();
            let lie = 1000f64.powi(self.random.random_range(-1..=1));
            return self.scan(data, lie, 2);
        }
        let split = self.random.random_range(1..tables);
        let (left, right) = (self.fanning_part(split), self.fanning_part(tables - split));
        let part = match self.random.random_range(0..10) {
            0 => self.union(left, right),
            _ => self.random_join(left, right),
        };
        match self.random.random_range(0..8) {
            _ if part.rows.len() > MOST_ROWS => self.summary(part),
            0 => self.filter(part),
            1 => {
                let (read, computed) = (self.any_column(&part), self.column());
                let kept = part.columns.iter().map(|&it| (it, Value::Column(it)));
                let values = kept.chain([(computed, Value::Expr(self.expr(vec![read], false)))]);
                let values = values.collect();
                self.project(part, values)
            }
            _ => part,
        }
    }
}
