use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{DiskId, FieldId, File, Holder, Rows, Span, Stored, Zone, ZoneKey};
use pivotwell_snapshot::{ColumnBounds, ListedFile, TableSnapshot, Wanted};
use proptest::prelude::*;

use super::cutter::Together;
use super::*;
use crate::table_rows::TableRows;

/// A file's disk, and for each row group its rows and the one value that they all have.
type Described = (u64, Vec<(u64, u128)>);

fn table(files: &[Described]) -> TableRows {
    let listed = files.iter().map(|(disk, groups)| {
        let holders = vec![Arc::new(Holder { disk: DiskId(*disk), ..Holder::default() })];
        let stored = Some(Stored { holders, ..Stored::default() });
        let zone = |value| Zone(vec![(ZoneKey(1), Span { least: value, most: value })]);
        ListedFile {
            file: Arc::new(File { stored, ..File::default() }),
            row_groups: groups.iter().map(|group| (Rows(group.0), Bytes(group.0))).collect(),
            zones: groups.iter().map(|group| zone(group.1)).collect(),
        }
    });
    TableRows::all(&TableSnapshot::of_listing(&Vec::from_iter(listed)))
}

/// The same table, in which the files with these numbers are files of strays.
fn with_strays(rows: &TableRows, are_strays: impl Fn(usize) -> bool) -> TableRows {
    let entries = rows.files().iter().cloned().enumerate().map(|(number, mut entry)| {
        Arc::make_mut(&mut entry).record.strays_of = are_strays(number).then_some(FieldId(0));
        entry
    });
    TableRows::all(&TableSnapshot::clone(rows.table()).with_files(entries.collect()))
}

#[test]
fn strays_go_into_the_slice_that_has_their_keys() {
    let ordinary = (0..400).map(|key| (key as u64 % 10, vec![(100, 1000 * key)]));
    let strays =
        (0..4).map(|file| (0, Vec::from_iter((0..100).map(|at| (1, 1000 * (100 * file + at))))));
    let rows = with_strays(&table(&Vec::from_iter(ordinary.chain(strays))), |file| file >= 400);
    for limits in [None, Some(CutLimits { files: 50, slices: 4 })] {
        let (all, sizing) = (rows.positions(), Sizing::fixed(200.0));
        let mut cutter = Cutter::new(&rows, all, Wanted::default(), sizing, limits, Together::Keys);
        while !cutter.is_done() {
            for Portion { read, .. } in cutter.cut(usize::MAX) {
                let keys = rows.files().spans_of(FieldId(0), &read).len() as u64;
                assert_eq!(read.len(), 101 * keys);
            }
        }
    }
}

proptest! {
    #[test]
    fn each_row_is_in_one_slice_or_uncut_and_only_unwanted_rows_are_skipped(
        files in prop::collection::vec((0..4u64, prop::collection::vec((0..40u64, 0..9u128), 0..4)), 0..60),
        holes in prop::collection::vec((0..2000u64, 0..200u64), 0..6),
        (most_wanted, most_tests) in (0..12u128, 0..40usize),
        rows_a_slice in 1..150u32,
        limits in prop::option::weighted(0.8, (1..9usize, 1..9usize)),
        (strays, stretch) in (any::<u64>(), prop::sample::select(&[1.0, 1.0, 4.0, 64.0])),
        together in prop::sample::select(&[Together::Homes, Together::Keys, Together::Neighbours]),
    ) {
        let all = with_strays(&table(&files), |file| strays >> file & 1 == 1);
        let holes = holes.into_iter().map(|(start, length)| start..start + length).collect();
        let rows = all.with(all.positions().without(&holes));
        let values = Span { least: 0, most: most_wanted };
        let bounds = ColumnBounds { values, may_have_null: false, may_have_nan: false };
        let wanted = Wanted::from_iter([(FieldId(0), bounds)]);
        let candidates = rows.files().sift(rows.positions(), &wanted, most_tests);
        let limits = limits.map(|(files, slices)| CutLimits { files, slices });
        let mut sizing = Sizing::adaptive(rows_a_slice.into(), 2).of(rows.len() as f64, 1.0);
        sizing.stretch = stretch;
        let (mut cutter, mut cut) = (Cutter::new(&rows, &candidates, wanted, sizing, limits, together), vec![]);
        while !cutter.is_done() {
            prop_assert!(cutter.slices_left() > 0);
            let portions = cutter.cut(usize::MAX);
            prop_assert!(!portions.is_empty() || !cutter.is_done(), "no commit would end the stage");
            prop_assert!(limits.is_some() || cutter.is_done());
            for Portion { read, .. } in &portions {
                cutter.sizing.observe(read.len(), Duration::from_millis(30 * read.len()));
            }
            cut.extend(portions);
            let ranges: Vec<_> = cut.iter().flat_map(Portion::covered).chain(cutter.uncut()).collect();
            prop_assert_eq!(ranges.iter().map(|it| it.end - it.start).sum::<u64>(), rows.len());
            prop_assert_eq!(&Positions::from_iter(ranges), rows.positions());
        }
        let groups = files.iter().flat_map(|file| &file.1);
        let values: Vec<_> = groups.flat_map(|&(rows, value)| vec![value; rows as usize]).collect();
        let needed = rows.positions().ranges().flatten().filter(|&at| values[at as usize] <= most_wanted);
        prop_assert!(Positions::union(cut.iter().map(|it| &it.read)).ranges().flatten().eq(needed));
        prop_assert_eq!(cut.iter().map(|it| it.rows).sum::<f64>(), rows.len() as f64);
        prop_assert_eq!((cutter.slices_left(), cutter.rows_to_read()), (0, 0.0));
    }
}

const FILES: u64 = 40_000;
const FILE_ROWS: u64 = 100;

/// The slices of a long scan of files on ten disks, each of which takes 50 ms of one of eight slots.
fn long_scan() -> Vec<Positions> {
    let rows = table(&Vec::from_iter((0..FILES).map(|at| (at % 10, vec![(FILE_ROWS, 0)]))));
    let (sizing, limits) =
        (Sizing::adaptive(4.0 * FILE_ROWS as f64, 8), CutLimits { files: 500, slices: 4 });
    let mut cutter = Cutter::new(
        &rows,
        rows.positions(),
        Wanted::default(),
        sizing,
        Some(limits),
        Together::Homes,
    );
    let mut slices = Vec::new();
    while !cutter.is_done() {
        for Portion { read, .. } in cutter.cut(usize::MAX) {
            cutter.sizing.observe(read.len(), Duration::from_millis(50 * read.len() / FILE_ROWS));
            slices.push(read);
        }
    }
    slices
}

#[test]
fn slices_grow_with_their_stage_and_shrink_at_its_end() {
    let files: Vec<_> = long_scan().iter().map(|slice| slice.len() / FILE_ROWS).collect();
    assert_eq!(files[..8], [4; 8]);
    // Four seconds are 80 files, and a run is divided into the nearest whole number of windows.
    assert!((54..=120).contains(files.iter().max().unwrap()), "{files:?}");
    assert!(files[files.len() - 8..].iter().all(|&files| files <= 2), "{files:?}");
    assert!(files.len() < 2_000, "{} slices", files.len());
}

#[test]
fn every_prefix_of_a_long_scan_is_spread_over_the_table_and_later_slices_have_one_disk() {
    let slices = long_scan();
    for prefix in [8, 200, 500] {
        let read = Positions::union(&slices[..prefix]);
        let quarter = FILES * FILE_ROWS / 4;
        for start in [0, quarter, 2 * quarter, 3 * quarter] {
            let share = Positions::from_iter(read.within(start..start + quarter)).len() as f64;
            assert!((0.1..0.4).contains(&(share / read.len() as f64)), "of the first {prefix}");
        }
    }
    for slice in &slices[8..] {
        let mut disks = slice.ranges().flatten().map(|position| position / FILE_ROWS % 10);
        assert!(disks.next().is_some_and(|first| disks.all(|disk| disk == first)));
    }
}

/// A load has gone eight times round 100 disks. Each disk's share takes a second.
#[test]
fn among_many_queries_a_scan_has_a_few_long_slices_for_each_disk() {
    let rows = table(&Vec::from_iter((0..8000).map(|at| (at / 10 % 100, vec![(FILE_ROWS, 0)]))));
    let slices_among = |queries| {
        let worker_memory = Bytes::mib(1024);
        let capacity = crate::Capacity { workers: 100, slots: 3200, worker_memory, queries };
        let shortest = sizing::shortest_in_a_crowd(100.0, capacity);
        let planned = FILE_ROWS as f64 * (80.0 * shortest).max(1.0);
        let sizing = Sizing::adaptive(planned, 3200).no_shorter_than(shortest);
        let (all, limits) = (rows.positions(), Some(CutLimits { files: 2048, slices: 64 }));
        let mut cutter =
            Cutter::new(&rows, all, Wanted::default(), sizing, limits, Together::Homes);
        let mut slices = 0;
        while !cutter.is_done() {
            for Portion { read, .. } in cutter.cut(usize::MAX) {
                cutter.sizing.observe(read.len(), Duration::from_micros(125 * read.len()));
                slices += 1;
            }
        }
        slices
    };
    let [alone, few, crowd] = [0, 4, 200].map(slices_among);
    assert!(alone == few && alone > 2000 && crowd < 500, "{alone}, {few}, {crowd}");
}

/// The slices of a load on 100 disks of 32 slots each, if the rows with the value 0 are wanted.
fn stretched(stretch: f64, seconds: f64, values: impl Fn(u64) -> u128) -> Vec<Portion> {
    let files = (0..32_000).map(|at| (at / 40 % 100, vec![(FILE_ROWS, values(at))]));
    let rows = table(&Vec::from_iter(files));
    let mut sizing = Sizing::adaptive(2.0 * FILE_ROWS as f64, 3200).of(rows.len() as f64, seconds);
    sizing.stretch = stretch;
    let values = Span { least: 0, most: 0 };
    let bounds = ColumnBounds { values, may_have_null: false, may_have_nan: false };
    let (wanted, limits) =
        (Wanted::from_iter([(FieldId(0), bounds)]), Some(CutLimits { files: 1024, slices: 64 }));
    let mut cutter = Cutter::new(&rows, rows.positions(), wanted, sizing, limits, Together::Homes);
    let cuts = std::iter::from_fn(|| (!cutter.is_done()).then(|| cutter.cut(usize::MAX)));
    cuts.flatten().collect()
}

#[test]
fn stretched_beyond_one_wave_a_scan_has_slices_for_workers_and_not_for_slots() {
    let [one_wave, narrow, long] = [(16.0, 100.0), (512.0, 100.0), (512.0, 12_000.0)]
        .map(|(stretch, seconds)| stretched(stretch, seconds, |_| 0).len());
    assert!(one_wave > 3000 && narrow < 200, "{one_wave}, {narrow}");
    assert!((900..1300).contains(&long), "{long} slices, of 12 s at most");
}

#[test]
fn a_wide_window_that_has_long_kept_all_files_still_notices_a_run_to_rule_out() {
    let slices = stretched(512.0, 100.0, |at| u128::from(at >= 16_000));
    let read = Positions::union(slices.iter().map(|it| &it.read));
    assert_eq!(Positions::from_iter(read.within(0..16_000 * FILE_ROWS)).len(), 16_000 * FILE_ROWS);
    assert!(read.len() < 16_200 * FILE_ROWS, "{} rows", read.len());
}
