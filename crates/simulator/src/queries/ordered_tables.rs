//! Puts a case's tables more or less in order, and gives their files bounds, so that they can be joined
//! in place.

use std::sync::Arc;

use pivotwell_planner::query::{ListedFile, TableSnapshot};
use pivotwell_protocol::{Bytes, Rows, Span, Zone, ZoneKey};
use rand::RngExt;

use super::Case;
use crate::{Random, rows};

impl Case {
    /// Sorts the whole of each table or only its start, and then moves a few rows.
    pub fn sort_tables(&mut self, random: &mut Random) {
        for data in self.data.iter_mut().filter(|data| !data.is_empty()) {
            let (field, count) = (random.random_range(0..2), data.len());
            let sorted = if random.random_bool(0.7) { count } else { count * 6 / 10 };
            data[..sorted].sort_by_key(|row| row[field]);
            for _ in 0..random.random_range(0..3) {
                data.swap(random.random_range(0..count), random.random_range(0..count));
            }
        }
    }

    pub fn bound_tables(&mut self, random: &mut Random) {
        for (table, data) in self.query.tables.iter_mut().zip(&self.data) {
            let groups = Vec::from_iter(data.chunks(random.random_range(1..=6)));
            let size = |group: &&[_]| {
                let rows = group.len() as u64 * self.weight;
                (Rows(rows), Bytes(16 * rows))
            };
            let zone = |group: &&[Vec<Option<i64>>]| {
                Zone(Vec::from([0, 1].map(|field| {
                    let values = group.iter().filter_map(|row| row[field]);
                    (ZoneKey(field as u64), values.map(rows::span_of).fold(Span::NONE, Span::and))
                })))
            };
            let files = groups.chunks(random.random_range(1..=4)).map(|groups| ListedFile {
                file: Arc::default(),
                row_groups: groups.iter().map(size).collect(),
                zones: groups.iter().map(zone).collect(),
            });
            table.files = TableSnapshot::of_listing(&Vec::from_iter(files));
        }
    }
}
