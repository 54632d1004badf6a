//! Two tables that were loaded in stripes in the order of one key, and the queries that join them in place.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use pivotwell_planner::query::{ListedFile, Query, Table};
use pivotwell_protocol::{FileRows, Span, Stripe, Zone, ZoneKey};
use rand::RngExt;

use super::mix::{
    LARGEST_FILE, ROW_GROUP, counted_star_of, cut, disks_of_stripe, stored_file, table_of,
};
use super::{Kind, Setup};
use crate::Random;

/// The larger table has so many rows with each key, and the smaller has one.
const ROWS_A_KEY: u64 = 3;
const MONTHS: usize = 24;
/// A query for a month wants the latest with this chance, or else the one before with this, and so on.
const LATEST_MONTH: f64 = 0.3;
const KEY: ZoneKey = ZoneKey(1);

pub struct TablesInOrder {
    scans: Vec<ListedFile>,
    pub shipments: Table,
    /// By the numbers of their files in `scans`.
    parts: BTreeMap<(usize, usize), Table>,
}

impl TablesInOrder {
    pub fn new(setup: Setup) -> Self {
        let shipments = table_of(&load(setup, 1));
        Self { scans: load(setup, ROWS_A_KEY), shipments, parts: BTreeMap::new() }
    }

    pub fn draw(&mut self, kind: Kind, random: &mut Random) -> Query {
        let (start, end) = match kind {
            Kind::Month => {
                let older = (1..MONTHS).take_while(|_| !random.random_bool(LATEST_MONTH)).count();
                let edge = |months| self.scans.len() * (MONTHS - months) / MONTHS;
                (edge(older + 1).min(edge(older) - 1), edge(older))
            }
            _ => (0, self.scans.len()),
        };
        let scans = self.parts.entry((start, end));
        let scans = scans.or_insert_with(|| table_of(&self.scans[start..end])).clone();
        let mut query = counted_star_of(vec![(scans, 1.0), (self.shipments.clone(), 1.0)]);
        query.columns.iter_mut().for_each(|column| column.zone = Some(KEY));
        query
    }

    pub fn one_row_group(&self, random: &mut Random) -> Table {
        let mut found = self.scans[random.random_range(0..self.scans.len())].clone();
        found.row_groups.truncate(1);
        found.zones = Arc::default();
        table_of(&[found])
    }
}

/// How many of the `build` rows have a key that one of the `probe` rows has.
pub fn rows_matching(probe: &FileRows, build: &FileRows) -> u64 {
    let keys = |part: &FileRows, rows_a_key: u64| -> Range<u64> {
        let first = part.file.stored.as_ref().map_or(0, |it| it.id.part);
        first + part.rows.start / rows_a_key..first + part.rows.end / rows_a_key
    };
    let (wanted, held) = (keys(probe, ROWS_A_KEY), keys(build, 1));
    wanted.end.min(held.end).saturating_sub(wanted.start.max(held.start))
}

/// Each file is named by its first key.
fn load(Setup { workers, rows_a_worker, .. }: Setup, rows_a_key: u64) -> Vec<ListedFile> {
    let laps = u32::from(Stripe::MOST_LAPS);
    let keys_a_stripe = rows_a_worker / ROWS_A_KEY / u64::from(laps);
    let files_a_stripe = (keys_a_stripe * rows_a_key).div_ceil(LARGEST_FILE);
    let (mut files, mut first_key) = (Vec::new(), 0);
    for stripe in 0..laps * workers {
        let disks = disks_of_stripe(stripe, workers);
        for keys in cut(keys_a_stripe, keys_a_stripe.div_ceil(files_a_stripe)) {
            let rows = keys * rows_a_key;
            let zones = (0..rows).step_by(ROW_GROUP as usize).map(|start| {
                let key = |row: u64| u128::from(first_key + row / rows_a_key);
                let span = Span { least: key(start), most: key(rows.min(start + ROW_GROUP) - 1) };
                Zone(vec![(KEY, span)])
            });
            let file = stored_file(first_key, rows, disks);
            files.push(ListedFile { zones: zones.collect(), ..file });
            first_key += keys;
        }
    }
    files
}
