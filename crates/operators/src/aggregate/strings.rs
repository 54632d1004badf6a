//! Numbers the distinct strings of a column, from 0.

use arrow::array::{
    Array, ArrayRef, AsArray, MAX_INLINE_VIEW_LEN, StringViewArray, StringViewBuilder,
};
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

const RECENT_BITS: u32 = 10;
/// No string has this view.
const NONE: (u128, u32) = (u128::MAX, 0);

#[derive(Default)]
pub(super) struct Strings {
    values: StringViewBuilder,
    /// By number. A short string has no other view.
    first_views: Vec<u128>,
    /// Each string's number, and half of its hash.
    numbers: HashTable<(u32, u32)>,
    /// The numbers of some views. Rows that come from a dictionary or a join repeat their views, so
    /// most are found here without a look at their bytes.
    recent: Vec<(u128, u32)>,
    /// A long string's view means the same only within its array.
    has_long_views: bool,
}

impl Strings {
    pub fn len(&self) -> u64 {
        self.numbers.len() as u64
    }

    /// Calls `found` with each row that is not NULL, and its number.
    #[inline(always)]
    pub fn number(&mut self, column: &ArrayRef, found: impl FnMut(usize, u32)) {
        if std::mem::take(&mut self.has_long_views) {
            self.recent.clear();
        }
        self.recent.resize(1 << RECENT_BITS, NONE);
        let column = column.as_string_view();
        let views: &[u128] = column.views();
        let rows = views.iter().copied().enumerate();
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            None => self.visit(column, rows, found),
            Some(nulls) => {
                self.visit(column, nulls.valid_indices().map(|at| (at, views[at])), found)
            }
        }
    }

    #[inline(always)]
    fn visit(
        &mut self,
        column: &StringViewArray,
        views: impl Iterator<Item = (usize, u128)>,
        mut found: impl FnMut(usize, u32),
    ) {
        let mut recent = std::mem::take(&mut self.recent);
        let slots = &mut recent[..1 << RECENT_BITS];
        for (row, view) in views {
            let slot = &mut slots[(mixed(view) >> (64 - RECENT_BITS)) as usize];
            if slot.0 != view {
                self.has_long_views |= view as u32 > MAX_INLINE_VIEW_LEN;
                *slot = (view, self.intern(column.value(row), view));
            }
            found(row, slot.1);
        }
        self.recent = recent;
    }

    #[inline(never)]
    fn intern(&mut self, value: &str, view: u128) -> u32 {
        let (is_short, next) = (view as u32 <= MAX_INLINE_VIEW_LEN, self.numbers.len() as u32);
        let half = if is_short { mixed(view) >> 32 } else { xxh3_64(value.as_bytes()) } as u32;
        let hash = |half: u32| u64::from(half) << 32 | u64::from(half);
        let is_it = |&(number, own): &(u32, u32)| match is_short {
            _ if own != half => false,
            true => self.first_views[number as usize] == view,
            false => self.values.get_value(number as usize) == value.as_bytes(),
        };
        let entry = self.numbers.entry(hash(half), is_it, |own| hash(own.1));
        let number = entry.or_insert((next, half)).get().0;
        if number == next {
            self.values.append_value(value);
            self.first_views.push(view);
        }
        number
    }

    pub fn bytes(&self) -> usize {
        let views = size_of_val(&*self.first_views) + size_of_val(&*self.recent);
        self.values.allocated_size() + self.numbers.allocation_size() + views
    }

    pub fn finish(mut self) -> StringViewArray {
        self.values.finish()
    }
}

/// Its high bits depend on all of the view.
#[inline(always)]
fn mixed(view: u128) -> u64 {
    let high = ((view >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32);
    (view as u64 ^ high).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
