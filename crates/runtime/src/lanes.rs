//! Sums one batch into a few groups, in 64 bits.
//!
//! Each group has several sums, its lanes, and rows take them in turn. So where many rows in a row
//! have one group, an addition need not wait for the one before it.

pub const LANES: usize = 4;
/// The lanes of more groups would not stay in the first cache.
const MOST_GROUPS: usize = 512;
const LEAST_ROWS_A_GROUP: usize = 16;

pub fn are_few(group_count: usize, rows: usize) -> bool {
    group_count <= MOST_GROUPS.min(rows / LEAST_ROWS_A_GROUP)
}

/// The lanes of each group. Sums wrap around, and no lane gets more than its share of `terms`.
pub fn sum_by_group(terms: &[i64], groups: &[usize], group_count: usize) -> Vec<[i64; LANES]> {
    fold_by_group(terms, groups, group_count, 0, i64::wrapping_add)
}

/// The same for any way to `add` a term to a lane.
#[inline(always)]
pub fn fold_by_group<T: Copy, Total: Copy>(
    terms: &[T],
    groups: &[usize],
    group_count: usize,
    empty: Total,
    add: impl Fn(Total, T) -> Total,
) -> Vec<[Total; LANES]> {
    assert!(group_count <= MOST_GROUPS && terms.len() == groups.len());
    let mut totals = [[empty; LANES]; MOST_GROUPS];
    let mut add = |terms: &[T], groups: &[usize]| {
        for (lane, (&term, &group)) in terms.iter().zip(groups).enumerate() {
            let total = &mut totals[group % MOST_GROUPS][lane];
            *total = add(*total, term);
        }
    };
    let (terms, groups) = (terms.as_chunks::<LANES>(), groups.as_chunks::<LANES>());
    terms.0.iter().zip(groups.0).for_each(|(terms, groups)| add(terms, groups));
    add(terms.1, groups.1);
    totals[..group_count].to_vec()
}
