//! Remembers the numbers of some strings by their views.
//!
//! Rows that come from a dictionary or a join repeat their views, so most are numbered without a look
//! at their bytes. The view of a long string means the same only within one array.

const SLOT_BITS: u32 = 10;
const SLOTS: usize = 1 << SLOT_BITS;

pub struct ViewMemo<N> {
    /// The halves of the views. No string has a view of only ones.
    low: [u64; SLOTS],
    high: [u64; SLOTS],
    numbers: [N; SLOTS],
}

impl<N: Copy + Default> Default for ViewMemo<N> {
    fn default() -> Self {
        Self { low: [u64::MAX; SLOTS], high: [u64::MAX; SLOTS], numbers: [N::default(); SLOTS] }
    }
}

impl<N: Copy> ViewMemo<N> {
    /// Gives each of `views` its number, and asks `number_of` for those that it does not know. Returns
    /// false as soon as that has none.
    pub fn number(
        &mut self,
        views: &[u128],
        numbers: &mut [N],
        number_of: &mut dyn FnMut(u128) -> Option<N>,
    ) -> bool {
        for (number, &view) in numbers.iter_mut().zip(views) {
            let (low, high) = (view as u64, (view >> 64) as u64);
            let mixed = (low ^ high.rotate_left(9)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let slot = (mixed >> (64 - SLOT_BITS)) as usize;
            let holds = |slot: usize| (self.low[slot] ^ low) | (self.high[slot] ^ high) == 0;
            // Each view has two slots, so that two frequent ones do not keep evicting each other.
            if holds(slot) {
                *number = self.numbers[slot];
            } else if holds(slot ^ 1) {
                *number = self.numbers[slot ^ 1];
            } else if self.learn(slot, view, number_of).is_some() {
                *number = self.numbers[slot];
            } else {
                return false;
            }
        }
        true
    }

    #[cold]
    #[inline(never)]
    fn learn(
        &mut self,
        slot: usize,
        view: u128,
        number_of: &mut dyn FnMut(u128) -> Option<N>,
    ) -> Option<()> {
        let (number, Self { low, high, numbers }) = (number_of(view)?, self);
        low[slot ^ 1] = std::mem::replace(&mut low[slot], view as u64);
        high[slot ^ 1] = std::mem::replace(&mut high[slot], (view >> 64) as u64);
        numbers[slot ^ 1] = std::mem::replace(&mut numbers[slot], number);
        Some(())
    }
}
