//! Numbers the distinct strings of a column, from 0, while they are few.

use arrow::array::{ArrayRef, MAX_INLINE_VIEW_LEN, StringViewArray, StringViewBuilder};
use arrow::buffer::Buffer;
use hashbrown::HashTable;
use pivotwell_runtime::view_memo::ViewMemo;
use pivotwell_runtime::views::{Views, pointee};
use xxhash_rust::xxh3::xxh3_64;

/// Beyond so many, few views are recent, and numbering a string costs more than hashing the whole key.
const MOST_STRINGS: usize = 1 << 10;

#[derive(Default)]
pub(super) struct Strings {
    values: StringViewBuilder,
    /// By number. A short string has no other view.
    first_views: Vec<u128>,
    /// Each string's number, and half of its hash.
    numbers: HashTable<(u32, u32)>,
    recent: Option<Box<ViewMemo<u16>>>,
    /// A long string's view means the same only within its array.
    has_long_views: bool,
}

impl Strings {
    pub fn len(&self) -> u64 {
        self.numbers.len() as u64
    }

    pub fn is_full(&self) -> bool {
        self.numbers.len() >= MOST_STRINGS
    }

    /// The number of each row, unless it became full. A NULL has that of the empty string.
    pub fn number(&mut self, column: &ArrayRef) -> Option<Vec<u16>> {
        let Views { views, buffers } = Views::new(column);
        let (mut recent, mut numbers) =
            (self.recent.take().unwrap_or_default(), vec![0; views.len()]);
        let intern = &mut |view| (!self.is_full()).then(|| self.intern(view, buffers) as u16);
        let fits = recent.number(&views, &mut numbers, intern);
        self.recent = (!std::mem::take(&mut self.has_long_views)).then_some(recent);
        fits.then_some(numbers)
    }

    fn intern(&mut self, view: u128, buffers: &[Buffer]) -> u32 {
        let (is_short, next) = (view as u32 <= MAX_INLINE_VIEW_LEN, self.numbers.len() as u32);
        self.has_long_views |= !is_short;
        let inline = view.to_le_bytes();
        let onward = if is_short { &inline[4..] } else { pointee(view, buffers) };
        let value = &onward[..view as u32 as usize];
        let half = if is_short { mixed(view) >> 32 } else { xxh3_64(value) } as u32;
        let hash = |half: u32| u64::from(half) << 32 | u64::from(half);
        let is_it = |&(number, own): &(u32, u32)| match is_short {
            _ if own != half => false,
            true => self.first_views[number as usize] == view,
            false => self.values.get_value(number as usize) == value,
        };
        let entry = self.numbers.entry(hash(half), is_it, |own| hash(own.1));
        let number = entry.or_insert((next, half)).get().0;
        if number == next {
            self.values.append_value(String::from_utf8_lossy(value));
            self.first_views.push(view);
        }
        number
    }

    pub fn bytes(&self) -> usize {
        let views = size_of_val(&*self.first_views) + size_of::<ViewMemo<u16>>();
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
