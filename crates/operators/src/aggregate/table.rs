//! Finds the group that has a code, or begins it.
//!
//! It holds nothing that the groups' codes do not say, so it grows by being made again from them.

use crate::join::prefetch;

/// A slot for every code is affordable up to this many for each row that could have one.
const DIRECT_SLOTS_A_ROW: usize = 12;
/// How many slots are fetched ahead of their use.
const AHEAD: usize = 32;

#[derive(Default)]
pub(super) enum Table {
    #[default]
    Unmade,
    /// By code: one more than its group, or 0.
    Direct(Vec<u32>),
    /// Open addressing, at most half full.
    Hashed(Vec<Slot>),
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct Slot {
    code: u64,
    group: u32,
}

const EMPTY: Slot = Slot { code: u64::MAX, group: 0 };

impl Table {
    /// Makes room for `rows` more groups than have these `codes`, which are of so many `bits`.
    pub fn prepare(&mut self, codes: &[u64], bits: u32, rows: usize) {
        let most = codes.len() + rows;
        match self {
            Self::Direct(_) => return,
            Self::Hashed(slots) if 2 * most <= slots.len() => return,
            _ => *self = Self::Unmade,
        }
        let groups = codes.iter().copied().zip(0..);
        *self = if 1 << bits <= DIRECT_SLOTS_A_ROW * most {
            let mut slots = vec![0; 1 << bits];
            groups.for_each(|(code, group)| slots[code as usize] = group + 1);
            Self::Direct(slots)
        } else {
            let (mut slots, mut group) = (vec![EMPTY; (3 * most).next_power_of_two()], 0);
            visit(&mut slots, codes, |slot, code| {
                *slot = Slot { code, group };
                group += 1;
            });
            Self::Hashed(slots)
        };
    }

    /// Replaces `found` with the group of each of `wanted`, and appends new ones to `codes`.
    pub fn find(&mut self, wanted: &[u64], codes: &mut Vec<u64>, found: &mut Vec<usize>) {
        found.clear();
        match self {
            Self::Unmade => {}
            Self::Direct(slots) => found.extend(wanted.iter().map(|&code| {
                let slot = &mut slots[code as usize];
                if *slot == 0 {
                    codes.push(code);
                    *slot = codes.len() as u32;
                }
                *slot as usize - 1
            })),
            Self::Hashed(slots) => visit(slots, wanted, |slot, code| {
                if slot.code != code {
                    *slot = Slot { code, group: codes.len() as u32 };
                    codes.push(code);
                }
                found.push(slot.group as usize);
            }),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Unmade => 0,
            Self::Direct(slots) => size_of_val(&slots[..]),
            Self::Hashed(slots) => size_of_val(&slots[..]),
        }
    }
}

/// Shows `found` each code in turn, with its slot or the empty one that it should take.
#[inline(always)]
fn visit(slots: &mut [Slot], codes: &[u64], mut found: impl FnMut(&mut Slot, u64)) {
    let last = slots.len() - 1;
    let home = |code: u64| {
        let mixed = code.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as usize & last
    };
    for (row, &code) in codes.iter().enumerate() {
        if let Some(&later) = codes.get(row + AHEAD) {
            prefetch(&slots[home(later)]);
        }
        let mut at = home(code);
        while (slots[at].code != code) & (slots[at].code != EMPTY.code) {
            at = (at + 1) & last;
        }
        found(&mut slots[at], code);
    }
}
