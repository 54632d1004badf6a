//! Groups by the key of a table that is nearly in its order, so that slices finish their own keys.

use std::sync::Arc;

use pivotwell_planner::query::{ListedFile, TableSnapshot};
use pivotwell_protocol::{Bytes, FieldId, Rows, Span, Zone, ZoneKey};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Builder, Case, Part, random_settings};
use crate::Random;

const KEY: ZoneKey = ZoneKey(1);

/// The span that holds only this integer.
pub fn span_of(value: i64) -> Span {
    let ordinal = i128::from(value).cast_unsigned() ^ (1 << 127);
    Span { least: ordinal, most: ordinal }
}

impl<'a> Builder<'a> {
    pub fn case_of_ordered_groups(random: &'a mut Random) -> Case {
        let weight = *[1_000, 100_000].choose(random).unwrap_or(&1);
        let mut builder = Self::new(weight, random);
        let mut part = builder.nearly_ordered_scan();
        let key = part.columns[0];
        for _ in 0..builder.random.random_range(0..3) {
            part = builder.joined_or_filtered(part);
        }
        if builder.random.random_bool(0.2) {
            part = builder.scattered(Part { columns: vec![key], ..part });
        }
        for _ in 0..builder.random.random_range(1..3) {
            let mut keys = vec![key, builder.any_column(&part)];
            keys.dedup();
            let summed = vec![builder.any_column(&part)];
            part = builder.aggregate(part, keys, summed);
        }
        for _ in 0..builder.random.random_range(0..3) {
            part = builder.joined_or_filtered(part);
        }
        let (ending, mut ordered) = (builder.random.random_range(0..8), false);
        match ending {
            0 => (part, ordered) = (builder.sorted(part), true),
            1 => part = builder.random_aggregate(part),
            2 => part = builder.self_join(part),
            3 => {
                let other = builder.random_scan();
                part = builder.random_join(other, part);
            }
            _ => {}
        }
        let settings = random_settings(builder.random);
        Case { ordered, ..builder.finish(part, settings) }
    }

    fn joined_or_filtered(&mut self, part: Part) -> Part {
        if part.rows.len() > super::MOST_ROWS || self.random.random_bool(0.2) {
            return self.filter(part);
        }
        let other = self.random_scan();
        self.random_join(part, other)
    }

    /// Its first column has true bounds, repeats across row groups, and has NULLs and a few strays.
    fn nearly_ordered_scan(&mut self) -> Part {
        let (repeats, group) = (self.random.random_range(1..4), self.random.random_range(1..5));
        let data = Vec::from_iter((0..60).map(|row| {
            let key = match self.random.random_range(0..60) {
                0 => Some(self.random.random_range(0..40)),
                1..=3 => None,
                _ if row >= 54 => Some((row - 54) * 9 / repeats),
                _ => Some(row / repeats),
            };
            vec![key, Some(self.random.random_range(0..12))]
        }));
        let rows_of = |rows: &[_]| rows.len() as u64 * self.case.weight;
        let zone = |rows: &[Vec<Option<i64>>]| {
            Zone(vec![(
                KEY,
                rows.iter().filter_map(|row| row[0]).map(span_of).fold(Span::NONE, Span::and),
            )])
        };
        let files = data.chunks(6).map(|rows| ListedFile {
            file: Arc::default(),
            row_groups: rows
                .chunks(group)
                .map(|it| (Rows(rows_of(it)), Bytes(16 * rows_of(it))))
                .collect(),
            zones: rows.chunks(group).map(zone).collect(),
        });
        let snapshot = TableSnapshot::of_listing(&Vec::from_iter(files));
        let mut entries = Vec::from_iter(snapshot.files().iter().cloned());
        if let Some(last) = entries.last_mut() {
            Arc::make_mut(last).record.strays_of = Some(FieldId(0));
        }
        let lie = 1000f64.powi(self.random.random_range(-1..=1));
        let (table, part) = (self.case.data.len(), self.scan(data, lie, group));
        self.case.query.tables[table].files = snapshot.with_files(entries.into_iter().collect());
        self.case.query.columns[part.columns[0].index()].zone = Some(KEY);
        self.case.query.columns[part.columns[1].index()].zone = None;
        part
    }
}
