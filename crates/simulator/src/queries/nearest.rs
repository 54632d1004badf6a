//! Joins that ask whether some row of a hot key comes before another.

use pivotwell_planner::query::{Equality, JoinType, Nearest};
use rand::RngExt;

use super::{Builder, Case, Part, random_settings};
use crate::Random;

impl<'a> Builder<'a> {
    pub fn nearest_case(random: &'a mut Random) -> Case {
        let mut builder = Self::new([1, 1_000, 100_000][random.random_range(0..3)], random);
        let (left, right) = (builder.timed_rows(), builder.timed_rows());
        let (asked, candidate) = (left.columns[1], right.columns[1]);
        let test = builder.expr(vec![asked, candidate], false);
        let descending = builder.random.random();
        builder.case.query.exprs[test.index()].nearest =
            Some(Nearest { asked, candidate, descending });
        let null_safe = builder.random.random_bool(0.2);
        let key = Equality { left: left.columns[0], right: right.columns[0], null_safe };
        let keys = Vec::from_iter(builder.random.random_bool(0.9).then_some(key));
        let kinds = [JoinType::Semi, JoinType::Anti, JoinType::Mark(builder.column())];
        let kind = kinds[builder.random.random_range(0..kinds.len())];
        let mut part = builder.join(kind, left, right, keys, vec![test]);
        if builder.random.random_bool(0.4) {
            let other = builder.random_scan();
            part = builder.random_join(part, other);
        }
        let settings = random_settings(builder.random);
        builder.finish(part, settings)
    }

    /// A key with few values, and a time.
    fn timed_rows(&mut self) -> Part {
        let (count, keys) = (self.random.random_range(5..50), self.random.random_range(1..5));
        let mut value = |most| Some(self.random.random_range(0..=most)).filter(|&it| it < most);
        let data = (0..count).map(|_| vec![value(keys), value(30)]).collect();
        let lie = 1000f64.powi(self.random.random_range(-1..=1));
        self.scan(data, lie, 4)
    }
}
