//! Finds the group that has a code, or begins it.
//!
//! It holds nothing that the groups' codes do not say, so it grows by being made again from them.
//! A slot has four bytes, so that the table of a usual task stays in a core's own cache.

use std::hint::select_unpredictable;

use pivotwell_runtime::bits::zeroed;
use pivotwell_runtime::gather::gather_32;
use pivotwell_runtime::prefetch::{AHEAD, CACHED_BYTES, prefetch};
use pivotwell_runtime::simd::empty_or_tagged;

/// A slot for every code is affordable up to this many for each row that could have one.
const DIRECT_SLOTS_A_ROW: u128 = 12;
/// So many slots are compared at once.
const BUCKET: usize = 8;
/// A table of up to so many slots grows fourfold, which saves filling half of them again.
const SMALL_SLOTS: usize = 1 << 18;

#[derive(Default)]
pub(super) enum Table {
    #[default]
    Unmade,
    /// By code: one more than its group, or 0.
    Direct { slots: Vec<u32>, lately_begun: usize },
    /// Buckets that fill from the front and overflow into the next, at most half full in all.
    /// The low bits of a slot, as many as number the slots, are
    /// one more than its group. The others are bits of the code's hash. An empty slot is 0.
    Hashed(Vec<u32>),
}

impl Table {
    /// Makes room for `rows` more groups than have these `codes`, which are of so many `bits`.
    pub fn prepare(&mut self, codes: &[u64], bits: u32, rows: usize) {
        let most = codes.len() + rows;
        let least_slots = match self {
            Self::Direct { .. } => return,
            Self::Hashed(slots) if 2 * most <= slots.len() => return,
            Self::Hashed(slots) if slots.len() < SMALL_SLOTS => 4 * slots.len(),
            _ => 0,
        };
        *self = Self::Unmade;
        *self = if 1 << bits <= DIRECT_SLOTS_A_ROW * most as u128 {
            let mut slots = zeroed(1 << bits);
            codes.iter().zip(1..).for_each(|(&code, number)| slots[code as usize] = number);
            Self::Direct { slots, lately_begun: rows }
        } else {
            let mut slots = zeroed((3 * most).next_power_of_two().max(least_slots).max(BUCKET));
            let (last, mut number) = (slots.len() - 1, 0);
            for hashes in codes.chunks(4096).map(hashes_of) {
                for (&hash, &later) in hashes.iter().zip(&hashes[AHEAD..]) {
                    prefetch(&slots, home(later, last));
                    let mut at = home(hash, last);
                    let empty = loop {
                        match empty_or_tagged(bucket(&slots, at), u32::MAX, 0) {
                            0 => at = (at + BUCKET) & last,
                            empty => break empty.trailing_zeros() as usize,
                        }
                    };
                    number += 1;
                    slots[at + empty] = hash & !(last as u32) | number;
                }
            }
            Self::Hashed(slots)
        };
    }

    /// Replaces `found` with the group of each of `wanted`, and appends new ones to `codes`.
    pub fn find(&mut self, wanted: &[u64], codes: &mut Vec<u64>, found: &mut Vec<usize>) {
        found.clear();
        let before = codes.len();
        match self {
            Self::Unmade => {}
            // Whether a row begins a group is then hard to predict, so nothing branches on it.
            Self::Direct { slots, lately_begun } if *lately_begun * 16 > wanted.len() => {
                codes.resize(before + wanted.len(), 0);
                found.resize(wanted.len(), 0);
                let (slots, room, mut count) = (&mut slots[..], &mut codes[..], before);
                for (group, &code) in found.iter_mut().zip(wanted) {
                    let slot = &mut slots[code as usize];
                    room[count] = code;
                    count += usize::from(*slot == 0);
                    *slot = select_unpredictable(*slot == 0, count as u32, *slot);
                    *group = *slot as usize - 1;
                }
                codes.truncate(count);
            }
            Self::Direct { slots, lately_begun } => {
                let slots = &mut slots[..];
                if *lately_begun == 0 && find_known(slots, wanted, found) {
                    return;
                }
                found.clear();
                found.extend(wanted.iter().map(|&code| {
                    let slot = &mut slots[code as usize];
                    if *slot == 0 {
                        codes.push(code);
                        *slot = codes.len() as u32;
                    }
                    *slot as usize - 1
                }));
            }
            Self::Hashed(slots) => {
                codes.resize(before + wanted.len(), 0);
                found.resize(wanted.len(), 0);
                let count = find_hashed(slots, wanted, codes, before, found);
                codes.truncate(count);
            }
        }
        if let Self::Direct { lately_begun, .. } = self {
            *lately_begun = codes.len() - before;
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Unmade => 0,
            Self::Direct { slots, .. } | Self::Hashed(slots) => size_of_val(&slots[..]),
        }
    }
}

/// Looks `wanted` up in a direct table, and says whether all had a group.
fn find_known(slots: &[u32], wanted: &[u64], found: &mut Vec<usize>) -> bool {
    let numbers = gather_32(slots, &Vec::from_iter(wanted.iter().map(|&code| code as u32)));
    found.extend(numbers.iter().map(|&number| (number as usize).wrapping_sub(1)));
    u32::try_from(slots.len()).is_ok() && !numbers.contains(&0)
}

/// `codes` has those of `count` groups, and room for all of `wanted`. Returns the new count.
///
/// The first slot that is empty or has the row's tag is nearly always the right one. Whether it is empty
/// is hard to predict, so nothing branches on that, and the cache misses of many rows overlap.
fn find_hashed(
    slots: &mut [u32],
    wanted: &[u64],
    codes: &mut [u64],
    mut count: usize,
    found: &mut [usize],
) -> usize {
    let (last, hashes) = (slots.len() - 1, hashes_of(wanted));
    let (tag_mask, has_many) = (!(last as u32), size_of_val(&codes[..count]) > 4 * CACHED_BYTES);
    let hashes = hashes.iter().zip(hashes[AHEAD / 2..].iter().zip(&hashes[AHEAD..]));
    for ((group, &code), (&hash, (&soon, &later))) in found.iter_mut().zip(wanted).zip(hashes) {
        prefetch(slots, home(later, last));
        if has_many {
            // Its bucket has arrived by now, and says which group's code it will be compared with.
            let bucket = bucket(slots, home(soon, last));
            let likely = empty_or_tagged(bucket, tag_mask, soon & tag_mask).trailing_zeros();
            prefetch(codes, (bucket[likely as usize % BUCKET] as usize & last).saturating_sub(1));
        }
        let (first, tag) = (home(hash, last), hash & tag_mask);
        let likely = empty_or_tagged(bucket(slots, first), tag_mask, tag).trailing_zeros();
        let mut at = first + likely as usize;
        codes[count] = code;
        loop {
            let (slot, spare) = (&mut slots[at & last], &mut 0);
            let is_new = *slot == 0;
            count += usize::from(is_new);
            let entry = select_unpredictable(is_new, tag | count as u32, *slot);
            // A store to an old slot would stall the next load of its bucket, and so every hot key.
            *select_unpredictable(is_new, slot, spare) = entry;
            *group = (entry as usize & last) - 1;
            if entry & tag_mask == tag && codes[*group] == code {
                break;
            }
            at += 1;
        }
    }
    count
}

/// The hash of each of `codes`, and [`AHEAD`] more.
fn hashes_of(codes: &[u64]) -> Vec<u32> {
    let mut hashes = Vec::with_capacity(codes.len() + AHEAD);
    hashes.extend(codes.iter().map(|code| {
        let mixed = code.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as u32
    }));
    hashes.extend([0; AHEAD]);
    hashes
}

/// The first slot of the first bucket to try.
#[inline(always)]
fn home(hash: u32, last: usize) -> usize {
    hash as usize & last & !(BUCKET - 1)
}

#[inline(always)]
fn bucket(slots: &[u32], first: usize) -> &[u32; BUCKET] {
    &slots.as_chunks().0[first / BUCKET]
}
