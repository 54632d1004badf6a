//! Files grow with the write that makes them.

use super::*;
use crate::query::Filing;

/// The rows of the largest of the first files, in a copy of a table of so many rows.
fn rows_a_file(rows: u64) -> u64 {
    let tables = [("t", rows, rows)];
    let query = Query { filing: Some(Filing::AFileASlice), ..star(&tables) };
    let story = Story::of(query, &tables, Settings::default());
    story.stages.last().unwrap().slices.iter().map(|slice| slice.positions.len()).max().unwrap()
}

#[test]
fn a_hundred_times_the_rows_make_files_several_times_as_large() {
    let [small, medium, large] =
        [2, 20, 2000].map(|billions| rows_a_file(billions * 1_000_000_000));
    assert!(medium < small * 11 / 10 && large > 2 * medium, "{small}, {medium} and {large} rows");
}
