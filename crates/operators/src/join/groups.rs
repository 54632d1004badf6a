//! The rows of each key, for a table in which some have the same.

use std::borrow::Cow;
use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use pivotwell_runtime::bits::{where_true, zeroed};
use pivotwell_runtime::gather::{are_local, gather_32};
use pivotwell_runtime::pace::Pace;
use pivotwell_runtime::prefetch::{AHEAD, CACHED_BYTES, prefetch};

use super::NO_ROW;

/// The group that row `r` names is `members[starts[r]..starts[r + 1]]`.
pub struct Groups {
    starts: Vec<u32>,
    pub members: Vec<u32>,
}

impl Default for Groups {
    fn default() -> Self {
        Self { starts: vec![0], members: Vec::new() }
    }
}

/// The groups of some consecutive rows.
pub enum Membership {
    /// Each row names its group, or has none. A bit says which.
    Own {
        first_row: u32,
        has_group: BooleanBuffer,
    },
    Listed {
        first_row: u32,
        groups: Vec<u32>,
    },
}

impl Membership {
    pub fn new(first_row: u32, groups: Vec<u32>) -> Self {
        let joins = |(&group, row): (&u32, u32)| (group != row) & (group != NO_ROW);
        match groups.iter().zip(first_row..NO_ROW).fold(false, |any, it| any | joins(it)) {
            true => Self::Listed { first_row, groups },
            false => Self::Own { first_row, has_group: where_true(&groups, |it| it != NO_ROW) },
        }
    }

    /// The first row, and the group of each.
    fn listed(&self) -> (u32, Cow<'_, [u32]>) {
        match self {
            Self::Listed { first_row, groups } => (*first_row, groups.into()),
            Self::Own { first_row, has_group } => {
                let rows = has_group.iter().zip(*first_row..);
                (*first_row, rows.map(|(has, row)| if has { row } else { NO_ROW }).collect())
            }
        }
    }
}

impl Groups {
    /// `parts` cover so many `rows`, in order. `None` if no two rows have the same key.
    pub async fn new(parts: &[Membership], rows: usize) -> Option<Self> {
        if parts.iter().all(|part| matches!(part, Membership::Own { .. })) {
            return None;
        }
        // Each entry is a group's count, then its end, and after filling backwards its start. The rows
        // without a group are counted in the last, and so listed after all others.
        let (mut starts, mut pace) = (zeroed(rows + 1), Pace::new());
        for part in parts {
            visit_entries(&mut starts, &part.listed().1, |_, count| *count += 1);
            pace.tick().await;
        }
        let mut total = 0;
        for entry in &mut starts {
            total += *entry;
            *entry = total;
        }
        let mut members = zeroed(rows);
        for part in parts.iter().rev() {
            let (first_row, groups) = part.listed();
            let backwards = Vec::from_iter(groups.iter().rev().copied());
            let places = visit_entries(&mut starts, &backwards, |_, start| {
                *start -= 1;
                *start
            });
            let last_row = first_row + groups.len() as u32 - 1;
            visit_entries(&mut members, &places, |at, member| *member = last_row - at as u32);
            pace.tick().await;
        }
        Some(Self { starts, members })
    }

    /// Adds a group, whose name is the next number.
    pub fn push(&mut self, members: impl Iterator<Item = u32>) {
        self.members.extend(members);
        self.starts.push(self.members.len() as u32);
    }

    /// Where a group's rows are in `members`.
    #[inline(always)]
    pub fn span(&self, group: u32) -> Range<u32> {
        self.starts[group as usize]..self.starts[group as usize + 1]
    }

    /// The [`Self::span`] of each, from loops whose cache misses overlap.
    pub fn spans(&self, groups: &[u32]) -> impl Iterator<Item = Range<u32>> + use<> {
        let [starts, ends] = [0, 1].map(|after| gather_32(&self.starts[after..], groups));
        starts.into_iter().zip(ends).map(|(start, end)| start..end)
    }

    pub fn members_at(&self, span: Range<u32>) -> &[u32] {
        &self.members[span.start as usize..span.end as usize]
    }

    pub fn memory(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.members[..])
    }
}

/// Visits the entry at each of `places`, with its position among those. [`NO_ROW`] is the last entry.
#[inline(always)]
pub fn visit_entries<T>(
    entries: &mut [u32],
    places: &[u32],
    mut visit: impl FnMut(usize, &mut u32) -> T,
) -> Vec<T> {
    let (last, all) = (entries.len() - 1, places.iter().enumerate());
    if size_of_val(entries) <= CACHED_BYTES || are_local(places, |a, b| a.abs_diff(b).into()) {
        return all.map(|(at, &place)| visit(at, &mut entries[last.min(place as usize)])).collect();
    }
    let visit = |(at, &place): (usize, &u32)| {
        prefetch(entries, places.get(at + AHEAD).map_or(0, |&later| later as usize));
        visit(at, &mut entries[last.min(place as usize)])
    };
    all.map(visit).collect()
}
