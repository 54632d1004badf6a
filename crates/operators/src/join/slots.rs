//! Finds the first build row that had a given code.
//!
//! There are three layouts, by how thinly the codes are spread. A lookup handles a whole batch in
//! loops whose loads do not depend on each other, so that their cache misses overlap.

use super::NO_ROW;
use super::candidates::{Pairs, rows_where};

pub enum Slots {
    /// A slot for every code, and a last one that stays empty.
    Direct(Vec<u32>),
    /// A bit for every code, and a slot for every bit that is set.
    Ranked(Ranks, Vec<u32>),
    Hashed(Buckets),
}

impl Slots {
    /// Whether to give each of `space` codes a slot.
    pub fn suits_direct(space: u64, rows: usize) -> bool {
        space <= allowance(rows, 4, 1 << 16)
    }

    /// Whether to give each of `space` codes a bit.
    pub fn suits_ranked(space: u64, rows: usize) -> bool {
        space <= allowance(rows, 64, 1 << 21)
    }

    pub fn direct(space: u64) -> Self {
        Self::Direct(vec![NO_ROW; space as usize + 1])
    }

    pub fn ranked(mut ranks: Ranks) -> Self {
        let mut count = 0;
        for word in &mut ranks.0 {
            word.before = count;
            count += word.bits.count_ones();
        }
        Self::Ranked(ranks, vec![NO_ROW; count as usize])
    }

    /// Adds rows from `first_row` on, all but those whose code is `skipped`, and appends to
    /// `groups` the first row that had each one's code.
    pub fn insert(&mut self, codes: &[u64], skipped: u64, first_row: u32, groups: &mut Vec<u32>) {
        let rows = codes.iter().copied().zip(first_row..);
        let claim = |slot: &mut u32, row: u32| {
            *slot = row.min(*slot);
            *slot
        };
        match self {
            Self::Direct(slots) => groups.extend(rows.map(|(code, row)| {
                if code == skipped { NO_ROW } else { claim(&mut slots[code as usize], row) }
            })),
            Self::Ranked(ranks, slots) => {
                let words: Vec<RankWord> = codes.iter().map(|&code| ranks.word(code)).collect();
                groups.extend(rows.zip(words).map(|((code, row), word)| match word.has(code) {
                    true => claim(&mut slots[word.rank(code) as usize], row),
                    false => NO_ROW,
                }));
            }
            Self::Hashed(buckets) => buckets.insert(codes, skipped, first_row, groups),
        }
    }

    /// The position of each code that is here, with the first row that had it.
    pub fn find(&self, codes: &[u64]) -> Pairs {
        match self {
            Self::Direct(slots) => {
                Pairs::of_found(codes.iter().map(|&code| slots[code as usize]).collect())
            }
            Self::Ranked(ranks, slots) => {
                let words: Vec<RankWord> = codes.iter().map(|&code| ranks.word(code)).collect();
                let probe = rows_where(words.iter().zip(codes).map(|(word, &it)| word.has(it)));
                let rank = |&at: &u32| words[at as usize].rank(codes[at as usize]);
                let mut build: Vec<u32> = probe.iter().map(rank).collect();
                build.iter_mut().for_each(|slot| *slot = slots[*slot as usize]);
                Pairs { probe, build }
            }
            Self::Hashed(buckets) => Pairs::of_found(buckets.find(codes)),
        }
    }

    pub fn memory(&self) -> usize {
        match self {
            Self::Direct(slots) => size_of_val(&slots[..]),
            Self::Ranked(ranks, slots) => size_of_val(&ranks.0[..]) + size_of_val(&slots[..]),
            Self::Hashed(buckets) => size_of_val(&buckets.buckets[..]),
        }
    }
}

/// So many for each row, or more for a table that stays in the cache anyway.
fn allowance(rows: usize, per_row: u64, small: u64) -> u64 {
    let rows = rows as u64;
    (rows * per_row).max(small.min(rows * per_row * 256))
}

/// A bitmap of codes that can also count the bits before any one of them.
pub struct Ranks(Vec<RankWord>);

#[derive(Clone, Copy, Default)]
struct RankWord {
    bits: u32,
    before: u32,
}

impl Ranks {
    pub fn new(space: u64) -> Self {
        Self(vec![RankWord::default(); space as usize / 32 + 1])
    }

    pub fn add(&mut self, codes: &[u64], skipped: u64) {
        for &code in codes {
            self.0[(code / 32) as usize].bits |= u32::from(code != skipped) << (code % 32);
        }
    }

    #[inline(always)]
    fn word(&self, code: u64) -> RankWord {
        self.0[(code / 32) as usize]
    }
}

impl RankWord {
    #[inline(always)]
    fn has(self, code: u64) -> bool {
        self.bits >> (code % 32) & 1 == 1
    }

    #[inline(always)]
    fn rank(self, code: u64) -> u32 {
        self.before + (self.bits & ((1 << (code % 32)) - 1)).count_ones()
    }
}

/// An open-addressed table. A slot holds a row in its low bits, and as much of the row's code as
/// fits above them. A bucket fills from the front, and overflows into the next.
pub struct Buckets {
    buckets: Vec<Bucket>,
    rows: u64,
    row_bits: u32,
}

#[derive(Clone, Copy)]
#[repr(align(32))]
struct Bucket([u64; 4]);

/// Its row bits name no row.
const EMPTY: u64 = u64::MAX;

/// How many buckets are fetched ahead of their use.
const AHEAD: usize = 64;

impl Buckets {
    pub fn new(rows: usize) -> Self {
        let count = (rows / 2).max((rows * 2).min(1 << 14)) + 1;
        let buckets = vec![Bucket([EMPTY; 4]); count];
        Self { buckets, rows: rows as u64, row_bits: row_bits(rows) }
    }

    /// Whether slots hold all of a code up to `space`, so that different codes are never confused.
    pub fn holds_whole(space: u64, rows: usize) -> bool {
        space.leading_zeros() >= row_bits(rows)
    }

    fn insert(&mut self, codes: &[u64], skipped: u64, first_row: u32, groups: &mut Vec<u32>) {
        for (block, first_row) in codes.chunks(AHEAD).zip((first_row..).step_by(AHEAD)) {
            let homes = self.fetch_homes(block);
            groups.extend(block.iter().zip(homes).zip(first_row..).map(|((&code, home), row)| {
                if code == skipped { NO_ROW } else { self.claim(home, code << self.row_bits, row) }
            }));
        }
    }

    #[inline(always)]
    fn claim(&mut self, mut position: usize, tag: u64, row: u32) -> u32 {
        loop {
            let bucket = &mut self.buckets[position];
            let nearest = bucket.nearest(tag);
            if nearest < self.rows {
                return nearest as u32;
            }
            let used = bucket.0.iter().filter(|&&slot| slot != EMPTY).count();
            if let Some(slot) = bucket.0.get_mut(used) {
                *slot = tag | u64::from(row);
                return row;
            }
            position = self.after(position);
        }
    }

    fn find(&self, codes: &[u64]) -> Vec<u32> {
        let mut found = Vec::with_capacity(codes.len());
        for block in codes.chunks(AHEAD) {
            let homes = self.fetch_homes(block);
            let search = |(&code, home): (&u64, usize)| self.search(home, code << self.row_bits);
            found.extend(block.iter().zip(homes).map(search));
        }
        found
    }

    #[inline(always)]
    fn search(&self, mut position: usize, tag: u64) -> u32 {
        loop {
            let bucket = &self.buckets[position];
            let nearest = bucket.nearest(tag);
            let hit = nearest < self.rows;
            // One branch that is nearly always taken, rather than one on whether it hit.
            if bucket.0[3] | u64::from(hit).wrapping_neg() == EMPTY {
                return std::hint::select_unpredictable(hit, nearest as u32, NO_ROW);
            }
            position = self.after(position);
        }
    }

    #[inline(always)]
    fn fetch_homes(&self, block: &[u64]) -> [usize; AHEAD] {
        let mut homes = [0; AHEAD];
        for (home, &code) in homes.iter_mut().zip(block) {
            let mixed = code.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let mixed = (mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
            *home = ((u128::from(mixed) * self.buckets.len() as u128) >> 64) as usize;
            prefetch(&self.buckets[*home]);
        }
        homes
    }

    fn after(&self, position: usize) -> usize {
        if position + 1 == self.buckets.len() { 0 } else { position + 1 }
    }
}

impl Bucket {
    /// The row of the slot with this tag, or else a number that is too large for a row.
    #[inline(always)]
    fn nearest(&self, tag: u64) -> u64 {
        let [a, b, c, d] = self.0.map(|slot| slot ^ tag);
        a.min(b).min(c.min(d))
    }
}

fn row_bits(rows: usize) -> u32 {
    usize::BITS - rows.leading_zeros()
}

#[inline(always)]
pub(crate) fn prefetch<T: Copy>(place: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch has no effect but on the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(place).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(*place);
}
