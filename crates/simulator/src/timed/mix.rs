//! Stored tables of the freight firm's proportions, and a few kinds of query over them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_planner::query::{
    Column, Equality, JoinType, ListedFile, Query, Relation, Table, TableSnapshot,
};
use pivotwell_protocol::{
    Aggregate, AttemptId, BucketRange, Bytes, ColumnId, DiskId, File, FileId, Holder, Piece, Rows,
    Stored, Stripe, TableId, neighbour_distances,
};
use rand::RngExt;

use super::Setup;
use super::in_order::TablesInOrder;
use crate::Random;

pub const ROW_BYTES: u64 = 16;
pub const ROW_GROUP: u64 = 262_144;
pub const LARGEST_FILE: u64 = 12 * ROW_GROUP;
/// A file's second copy is on one of so many disks after the first.
const NEIGHBOURS: u32 = 8;
/// In a skewed join, the last of so many parts of the largest table has only the hot key.
const HOT_PART: usize = 10;
const REPORT_OVER_JOIN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// One row group, and a small table.
    Lookup,
    /// A large table against a few rows.
    Sieve,
    /// The largest table against a few rows of the second largest.
    History,
    /// The largest table against two broadcasts.
    Star,
    /// The two largest tables, shuffled.
    Join,
    /// The same, with one key in all the rows of the largest table's last files.
    LateSkew,
    /// A shuffle of several times those tables.
    Report,
    /// The largest table as a large load lays it out, in stripes, against a broadcast.
    Striped,
    /// The two largest tables in stripes and in the order of their key, joined in place.
    InPlace,
    /// The same, of one month in 24. Recent months are asked for the most.
    Month,
    /// One row group of that table, and a small table.
    Parcel,
    /// The smaller of those tables against a broadcast. It is short, and yet needs every worker.
    Wide,
}

/// With about the weights of `benchmarks/freight/peak_hour.toml`, on tables as a large load lays them out.
pub const PEAK_HOUR_IN_STRIPES: [(Kind, u32); 3] =
    [(Kind::Parcel, 720), (Kind::Month, 200), (Kind::InPlace, 80)];

/// The same, with the short queries that scan a whole table set apart from the long ones.
pub const PEAK_HOUR_WITH_WIDE_QUERIES: [(Kind, u32); 4] =
    [(Kind::Parcel, 630), (Kind::Month, 230), (Kind::Wide, 60), (Kind::InPlace, 80)];

pub const PEAK_HOUR: [(Kind, u32); 5] = [
    (Kind::Lookup, 860),
    (Kind::Sieve, 60),
    (Kind::History, 50),
    (Kind::Star, 20),
    (Kind::Join, 10),
];

/// What is true of one query.
pub struct Case {
    pub kind: Kind,
    /// A factor on its tasks' work, which its planner does not know of.
    pub work_cost: f64,
    /// For each table, the share of its rows that pass.
    pub passing: Vec<f64>,
    /// For each column, the number of values that it ranges over.
    pub domains: Vec<f64>,
    /// The first table's files from this number on have only the hot key.
    first_hot_file: Option<u64>,
    /// How many rows of each attempt's output have the hot key.
    pub hot_rows: BTreeMap<AttemptId, Rows>,
    /// The buckets of each relay's output.
    pub spans: BTreeMap<AttemptId, BucketRange>,
}

impl Case {
    fn new(kind: Kind, passing: Vec<f64>, query: &Query) -> Self {
        let domains = query.columns.iter().filter_map(|column| column.distinct).collect();
        Self {
            kind,
            work_cost: 1.0,
            passing,
            domains,
            first_hot_file: None,
            hot_rows: BTreeMap::new(),
            spans: BTreeMap::new(),
        }
    }

    /// The share of the rows in these pieces of `table` that have the hot key.
    pub fn hot_share(&self, table: TableId, pieces: &[Piece]) -> f64 {
        let Some(first) = self.first_hot_file.filter(|_| table == TableId(0)) else { return 0.0 };
        let (mut hot, mut all) = (0, 0);
        for piece in pieces {
            let Piece::Rows(part) = piece else { continue };
            let rows = part.rows.end - part.rows.start;
            all += rows;
            if part.file.stored.as_ref().is_some_and(|it| it.id.part >= first) {
                hot += rows;
            }
        }
        hot as f64 / all.max(1) as f64
    }
}

pub struct Tables {
    scans: Vec<ListedFile>,
    striped_scans: Vec<ListedFile>,
    shipments: Vec<ListedFile>,
    customers: Vec<ListedFile>,
    depots: Vec<ListedFile>,
    setup: Setup,
    /// Made when they are first asked for.
    in_order: Option<TablesInOrder>,
}

impl Tables {
    pub fn new(setup: Setup, random: &mut Random) -> Self {
        let all = setup.rows_a_worker * u64::from(setup.workers);
        let mut store = |rows| store(rows, setup.workers, random);
        Self {
            scans: store(all),
            striped_scans: store_in_stripes(setup),
            shipments: store(all / 3),
            customers: store(all / 30_000),
            depots: store(1000),
            setup,
            in_order: None,
        }
    }

    pub fn draw(&mut self, kind: Kind, random: &mut Random) -> (Case, Query) {
        if matches!(kind, Kind::InPlace | Kind::Month | Kind::Parcel | Kind::Wide) {
            return self.draw_in_order(kind, random);
        }
        let mut found = [self.scans[random.random_range(0..self.scans.len())].clone()];
        found[0].row_groups.truncate(1);
        let repeated = |files: &[ListedFile]| -> Vec<_> {
            let copies = if kind == Kind::Report { REPORT_OVER_JOIN } else { 0 };
            files.iter().cycle().take(files.len() * copies).cloned().collect()
        };
        let (all_scans, all_shipments) = (repeated(&self.scans), repeated(&self.shipments));
        let tables: &[(&[ListedFile], f64)] = match kind {
            Kind::Lookup => &[(&found, 1e-4), (&self.depots, 1.0)],
            Kind::Report => &[(&all_scans, 1.0), (&all_shipments, 1.0)],
            Kind::Striped => &[(&self.striped_scans, 1.0), (&self.depots, 1.0)],
            Kind::Sieve => &[(&self.shipments, 1.0), (&self.depots, 0.05)],
            Kind::History => &[(&self.scans, 1.0), (&self.shipments, 1e-4), (&self.depots, 1.0)],
            Kind::Star => &[(&self.scans, 1.0), (&self.customers, 1.0), (&self.depots, 1.0)],
            Kind::Join | Kind::LateSkew => &[(&self.scans, 1.0), (&self.shipments, 1.0)],
            Kind::InPlace | Kind::Month | Kind::Parcel | Kind::Wide => {
                unreachable!("they are drawn above")
            }
        };
        let query = counted_star_of(tables.iter().map(|it| (table_of(it.0), it.1)).collect());
        let passing = tables.iter().map(|table| table.1).collect();
        let first_hot = &self.scans[self.scans.len() - self.scans.len().div_ceil(HOT_PART)];
        let stored = first_hot.file.stored.as_ref().filter(|_| kind == Kind::LateSkew);
        let first_hot_file = stored.map(|it| it.id.part);
        (Case { first_hot_file, ..Case::new(kind, passing, &query) }, query)
    }

    fn draw_in_order(&mut self, kind: Kind, random: &mut Random) -> (Case, Query) {
        let tables = self.in_order.get_or_insert_with(|| TablesInOrder::new(self.setup));
        let passing = if kind == Kind::Parcel { 1e-4 } else { 1.0 };
        let query = match kind {
            Kind::Parcel => counted_star_of(vec![
                (tables.one_row_group(random), passing),
                (table_of(&self.depots), 1.0),
            ]),
            Kind::Wide => counted_star_of(vec![
                (tables.shipments.clone(), 1.0),
                (table_of(&self.depots), 1.0),
            ]),
            _ => tables.draw(kind, random),
        };
        (Case::new(kind, vec![passing, 1.0], &query), query)
    }
}

fn store(rows: u64, workers: u32, random: &mut Random) -> Vec<ListedFile> {
    let each = rows.div_ceil(2 * u64::from(workers)).clamp(ROW_GROUP, LARGEST_FILE);
    let files = (random.random_range(0..workers)..).zip(cut(rows, each)).map(|(number, rows)| {
        let second = number + random.random_range(1..=NEIGHBOURS.min(workers - 1));
        stored_file(number.into(), rows, [number % workers, second % workers])
    });
    files.collect()
}

fn store_in_stripes(Setup { workers, rows_a_worker, .. }: Setup) -> Vec<ListedFile> {
    let (laps, mut files) = (u32::from(Stripe::MOST_LAPS), Vec::new());
    for stripe in 0..laps * workers {
        for rows in cut(rows_a_worker / u64::from(laps), LARGEST_FILE) {
            files.push(stored_file(files.len() as u64, rows, disks_of_stripe(stripe, workers)));
        }
    }
    files
}

pub fn disks_of_stripe(stripe: u32, workers: u32) -> [u32; 2] {
    let distances = neighbour_distances(workers as usize - 1);
    let distance = distances[(stripe / workers) as usize % distances.len()];
    [stripe % workers, (stripe + distance as u32) % workers]
}

pub fn stored_file(part: u64, rows: u64, disks: [u32; 2]) -> ListedFile {
    let holder = |id: u32| Arc::new(Holder { disk: DiskId(id.into()), ..Holder::default() });
    let id = FileId { part, ..FileId::default() };
    let stored = Some(Stored { id, holders: disks.map(holder).into(), ..Stored::default() });
    let groups = cut(rows, ROW_GROUP).map(|rows| (Rows(rows), Bytes(rows * ROW_BYTES)));
    let file = Arc::new(File { stored, size: Bytes(rows * ROW_BYTES), ..File::default() });
    ListedFile { file, row_groups: groups.collect(), zones: Arc::default() }
}

pub fn cut(rows: u64, each: u64) -> impl Iterator<Item = u64> {
    (0..rows).step_by(each as usize).map(move |at| each.min(rows - at))
}

pub fn table_of(files: &[ListedFile]) -> Table {
    Table {
        name: "table".into(),
        sorted_by: None,
        catalog_rows: files.iter().flat_map(|file| &file.row_groups).map(|group| group.0).sum(),
        files: TableSnapshot::of_listing(files),
    }
}

/// Joins the first table to each of the others on their unique keys, and makes one row of it all. Each
/// comes with the share of its rows that pass.
pub fn counted_star_of(tables: Vec<(Table, f64)>) -> Query {
    let (listed, passing): (Vec<_>, Vec<_>) = tables.into_iter().unzip();
    let key = |table: &Table| {
        let distinct = Some(table.catalog_rows.0 as f64);
        Column { width: ROW_BYTES as f64, distinct, ..Column::default() }
    };
    let others = listed.len() as u32 - 1;
    let scan = |table: u32, columns: std::ops::Range<u32>| Relation::Scan {
        table: TableId(table),
        fields: columns.map(ColumnId).enumerate().collect(),
        filters: Vec::new(),
        selectivity: passing[table as usize],
    };
    let joined = (0..others).fold(scan(0, 0..others), |left, at| {
        let key = Equality { left: ColumnId(at), right: ColumnId(others + at), null_safe: false };
        let (left, right) = (left.into(), scan(at + 1, key.right.0..key.right.0 + 1).into());
        Relation::Join { kind: JoinType::Inner, left, right, keys: vec![key], residual: Vec::new() }
    });
    let aggregate = Aggregate { keys: Vec::new(), sets: None, calls: Vec::new() };
    Query {
        root: Relation::Aggregate { input: joined.into(), aggregate },
        output: Vec::new(),
        columns: listed[1..].iter().chain(&listed[1..]).map(key).collect(),
        exprs: Vec::new(),
        tables: listed,
        shared: Vec::new(),
        audits: Vec::new(),
        filing: None,
    }
}
