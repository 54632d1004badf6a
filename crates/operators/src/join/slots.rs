//! Finds the build row that stands for all that have a given code.
//!
//! There are three layouts, by how thinly the codes are spread. A lookup handles a whole batch in
//! loops whose loads do not depend on each other, so that their cache misses overlap.

use std::hint::select_unpredictable;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pivotwell_runtime::bits::{set_offsets, values_where, where_true};
use pivotwell_runtime::gather::gather_32;
use pivotwell_runtime::prefetch::{AHEAD, prefetch, prefetch_to_write};

use super::NO_ROW;
use super::candidates::Pairs;
use super::groups::visit_entries;

/// The codes of a direct or ranked table are looked up as 32 bits.
const MOST_DENSE_CODES: u64 = 1 << 31;

pub enum Slots {
    Dense(DenseSlots),
    Hashed(Arc<Buckets>),
}

impl Slots {
    pub fn memory(&self) -> usize {
        match self {
            Self::Dense(DenseSlots { ranks, slots }) => {
                ranks.as_ref().map_or(0, |it| size_of_val(&it.0[..])) + size_of_val(&slots[..])
            }
            Self::Hashed(buckets) => size_of_val(&buckets.buckets[..]),
        }
    }
}

/// A *direct* table has a slot for every code. A *ranked* one has a bit for every code, and a slot
/// for every bit that is set. Both end with an empty slot, for the code that matches nothing.
pub struct DenseSlots {
    ranks: Option<Ranks>,
    slots: Vec<u32>,
}

impl DenseSlots {
    /// Whether to give each of `space` codes a slot.
    pub fn suits_direct(space: u64, rows: usize) -> bool {
        space <= allowance(rows, 4, 1 << 16)
    }

    /// Whether to give each of `space` codes a bit. A thin bitmap must stay in the cache: beyond it,
    /// each row misses three times as it is built, where a hashed one misses once.
    pub fn suits_ranked(space: u64, rows: usize) -> bool {
        space <= allowance(rows, 64, 1 << 21).min((16 * rows as u64).max(1 << 23))
    }

    pub fn direct(space: u64) -> Self {
        Self { ranks: None, slots: vec![NO_ROW; space as usize + 1] }
    }

    pub fn ranked(mut ranks: Ranks) -> Self {
        let mut count = 0;
        for [bits, before] in &mut ranks.0 {
            *before = count;
            count += bits.count_ones();
        }
        Self { ranks: Some(ranks), slots: vec![NO_ROW; count as usize + 1] }
    }

    pub fn is_ranked(&self) -> bool {
        self.ranks.is_some()
    }

    /// Adds rows from `first_row` on. Returns the first row that had each one's code, or [`NO_ROW`]
    /// for the code that matches nothing.
    pub fn insert(&mut self, codes: Vec<u32>, first_row: u32) -> Vec<u32> {
        let places = match &self.ranks {
            Some(ranks) => ranks.ranks_of(&codes),
            None => codes,
        };
        let (last, slots) = (self.slots.len() as u32 - 1, &mut self.slots[..]);
        let mut groups = visit_entries(slots, &places, |at, slot| {
            *slot = (first_row + at as u32).min(*slot);
            *slot
        });
        if std::mem::replace(&mut slots[last as usize], NO_ROW) != NO_ROW {
            let has_none = groups.iter_mut().zip(places);
            has_none.for_each(|(group, place)| {
                *group = select_unpredictable(place == last, NO_ROW, *group)
            });
        }
        groups
    }

    /// The row of each code, if it is a direct table.
    pub fn direct_slots(&self) -> Option<&[u32]> {
        self.ranks.is_none().then_some(&self.slots)
    }

    /// The position of each code that is here, with the first row that had it.
    pub fn find(&self, codes: Vec<u32>) -> Pairs {
        let Some(ranks) = &self.ranks else {
            return Pairs::of_found(gather_32(&self.slots, &codes));
        };
        let (probe, ranks) = ranks.find(codes);
        Pairs { probe, build: gather_32(&self.slots, &ranks) }
    }
}

/// So many for each row, or more for a table that stays in the cache anyway.
fn allowance(rows: usize, per_row: u64, small: u64) -> u64 {
    let rows = rows as u64;
    (rows * per_row).max(small.min(rows * per_row * 256)).min(MOST_DENSE_CODES)
}

/// A bitmap of codes that can also count the bits before any one of them.
/// Each word of 32 bits is followed by the count of those that are set before it.
pub struct Ranks(Vec<[u32; 2]>);

impl Ranks {
    pub fn new(space: u64) -> Self {
        Self(vec![[0; 2]; space as usize / 32 + 1])
    }

    pub fn add(&mut self, codes: &[u32], skipped: u32) {
        let words = &mut self.0[..];
        for &code in codes {
            words[(code / 32) as usize][0] |= u32::from(code != skipped) << (code % 32);
        }
    }

    /// The positions of the `codes` that are here, and their ranks.
    fn find(&self, mut codes: Vec<u32>) -> (Vec<u32>, Vec<u32>) {
        let mut bits = self.bits_up_to(&codes);
        let is_here = where_true(&bits, |bits| bits >> 31 == 1);
        let found = set_offsets(&is_here);
        if found.len() < codes.len() {
            (codes, bits) = (values_where(&codes, &is_here), values_where(&bits, &is_here));
        }
        (found, self.count(&codes, &bits))
    }

    /// How many codes that are here come before each of `codes`.
    fn ranks_of(&self, codes: &[u32]) -> Vec<u32> {
        self.count(codes, &self.bits_up_to(codes))
    }

    /// Each code's word, shifted so that the code's own bit is the highest.
    fn bits_up_to(&self, codes: &[u32]) -> Vec<u32> {
        let mut bits = self.halves(codes, 0);
        bits.iter_mut().zip(codes).for_each(|(bits, code)| *bits <<= !code % 32);
        bits
    }

    fn count(&self, codes: &[u32], bits_up_to: &[u32]) -> Vec<u32> {
        let mut ranks = self.halves(codes, 1);
        for (rank, bits) in ranks.iter_mut().zip(bits_up_to) {
            *rank += (bits << 1).count_ones();
        }
        ranks
    }

    fn halves(&self, codes: &[u32], half: u32) -> Vec<u32> {
        let positions: Vec<_> = codes.iter().map(|code| code / 32 * 2 + half).collect();
        gather_32(self.0.as_flattened(), &positions)
    }
}

/// An open-addressed table. A slot holds a row in its low bits, and as much of the row's code as
/// fits above them. A bucket fills from the front, and overflows into the next. A slot is written once,
/// so several threads can insert at the same time.
pub struct Buckets {
    buckets: Vec<Bucket>,
    rows: u64,
    row_bits: u32,
}

#[repr(align(32))]
struct Bucket([AtomicU64; 4]);

/// Its row bits name no row.
const EMPTY: u64 = u64::MAX;

impl Buckets {
    pub fn new(rows: usize) -> Self {
        let count = (rows / 2).max((rows * 2).min(1 << 14)) + 1;
        let buckets = (0..count).map(|_| Bucket([EMPTY; 4].map(AtomicU64::new))).collect();
        Self { buckets, rows: rows as u64, row_bits: row_bits(rows) }
    }

    /// Whether slots hold all of a code up to `space`, so that different codes are never confused.
    pub fn holds_whole(space: u64, rows: usize) -> bool {
        space.leading_zeros() >= row_bits(rows)
    }

    /// Like [`DenseSlots::insert`], but a code's row is whichever was inserted first. The code that
    /// matches nothing is `skipped`. Unless it `is_shared`, no other thread may insert meanwhile.
    pub fn insert(&self, codes: &[u64], skipped: u64, first_row: u32, is_shared: bool) -> Vec<u32> {
        // As in a search, the few codes whose bucket is full go on together, so that no branch waits for memory.
        let (mut homes, mut groups) = (self.homes(codes), vec![NO_ROW; codes.len()]);
        let (mut open, mut count) = (vec![0; codes.len()], 0);
        let claim = |home: u32, at: u32, group: &mut u32| match codes[at as usize] {
            code if code == skipped => true,
            code => self.claim(home, code << self.row_bits, first_row + at, is_shared, group),
        };
        for ((at, group), (&home, &later)) in
            (0..).zip(&mut groups).zip(homes.iter().zip(&homes[AHEAD..]))
        {
            prefetch_to_write(&self.buckets, later as usize);
            open[count] = at;
            count += usize::from(!claim(home, at, group));
        }
        open.truncate(count);
        while !open.is_empty() {
            self.move_on(&open, &mut homes);
            open.retain(|&at| !claim(homes[at as usize], at, &mut groups[at as usize]));
        }
        groups
    }

    /// Finds or begins the `group` of `tag` in one bucket. Returns false if that is full of others.
    #[inline(always)]
    fn claim(&self, position: u32, tag: u64, row: u32, is_shared: bool, group: &mut u32) -> bool {
        let (bucket, spare) = (&self.buckets[position as usize], AtomicU64::new(EMPTY));
        loop {
            let slots = bucket.read();
            let nearest = nearest(slots, tag);
            let is_known = nearest < self.rows;
            *group = select_unpredictable(is_known, nearest as u32, row);
            // The first slot that was seen empty, since another thread may have filled later ones.
            let empty = slots.iter().rfold(1_u32, |bits, &it| bits << 1 | u32::from(it == EMPTY));
            let first = empty.trailing_zeros() as usize;
            let slot = select_unpredictable(is_known | (first == 4), &spare, &bucket.0[first % 4]);
            if !is_shared {
                slot.store(tag | u64::from(row), Relaxed);
            } else if slot.compare_exchange(EMPTY, tag | u64::from(row), Relaxed, Relaxed).is_err()
            {
                continue;
            }
            return is_known | (first < 4);
        }
    }

    /// Gives each of the `open` codes the next bucket as its home.
    fn move_on(&self, open: &[u32], homes: &mut [u32]) {
        for &at in open {
            let home = &mut homes[at as usize];
            *home = self.after(*home as usize) as u32;
            self.prefetch(*home);
        }
    }

    #[inline(always)]
    fn prefetch(&self, position: u32) {
        prefetch(&self.buckets, position as usize);
    }

    /// The first round looks in each code's home, and has no branch. The few codes that may have
    /// overflowed go on together, a bucket each round.
    pub fn find(&self, codes: &[u64]) -> Pairs {
        let (mut homes, mut found) = (self.homes(codes), vec![NO_ROW; codes.len()]);
        let (mut open, mut count) = (vec![0; codes.len()], 0);
        let places = homes.iter().zip(&homes[AHEAD..]);
        for (at, ((&code, found), (&home, &later))) in
            codes.iter().zip(&mut found).zip(places).enumerate()
        {
            self.prefetch(later);
            open[count] = at as u32;
            count += usize::from(!self.search(home, code, found));
        }
        open.truncate(count);
        while !open.is_empty() {
            self.move_on(&open, &mut homes);
            open.retain(|&at| {
                !self.search(homes[at as usize], codes[at as usize], &mut found[at as usize])
            });
        }
        Pairs::of_found(found)
    }

    /// Looks in one bucket, and returns whether that settles what is `found`.
    #[inline(always)]
    fn search(&self, position: u32, code: u64, found: &mut u32) -> bool {
        let slots = self.buckets[position as usize].read();
        let nearest = nearest(slots, code << self.row_bits);
        let hit = nearest < self.rows;
        *found = select_unpredictable(hit, nearest as u32, NO_ROW);
        hit | (slots[3] == EMPTY)
    }

    /// The first bucket of each code, and [`AHEAD`] more.
    fn homes(&self, codes: &[u64]) -> Vec<u32> {
        let (mut homes, count) =
            (Vec::with_capacity(codes.len() + AHEAD), self.buckets.len() as u32);
        homes.extend(codes.iter().map(|&code| {
            let mixed = code.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let mixed = ((mixed ^ (mixed >> 32)) as u32).wrapping_mul(0x6659_fd93);
            ((u64::from(mixed) * u64::from(count)) >> 32) as u32
        }));
        homes.extend([0; AHEAD]);
        homes
    }

    fn after(&self, position: usize) -> usize {
        if position + 1 == self.buckets.len() { 0 } else { position + 1 }
    }
}

impl Bucket {
    #[inline(always)]
    fn read(&self) -> [u64; 4] {
        self.0.each_ref().map(|slot| slot.load(Relaxed))
    }
}

/// The row of the slot with this tag, or else a number that is too large for a row.
#[inline(always)]
fn nearest(slots: [u64; 4], tag: u64) -> u64 {
    let [a, b, c, d] = slots.map(|slot| slot ^ tag);
    a.min(b).min(c.min(d))
}

fn row_bits(rows: usize) -> u32 {
    usize::BITS - rows.leading_zeros()
}
