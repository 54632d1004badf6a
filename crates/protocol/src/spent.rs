//! What a worker's slots did with their time: they computed, sent, used the disk, or waited.

use std::ops::{AddAssign, Index, IndexMut};
use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A slot does one of these at a time. A new one must also be listed in [`Self::ALL`].
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum TimeUse {
    Computing,
    /// The processor time of serving and receiving rows and files.
    Sending,
    /// An attempt's thread was blocked on the worker's own disk.
    Disk,
    /// An attempt had its turn, but another thread, program or virtual machine had the core.
    Core,
    /// An attempt was ready, and other queries had the turns.
    Turn,
    Memory,
    /// An attempt waited for a broadcast table or a runtime filter.
    Broadcast,
    /// An attempt waited for files on another worker or in a bucket.
    Files,
    /// An attempt waited for shuffled rows.
    Exchange,
    /// An attempt waited until its output or its files were stored.
    Output,
    /// The slot was used by another stage of the same query.
    OtherStages,
    /// The slot had no attempt of the query.
    NoWork,
}

impl TimeUse {
    pub const ALL: [Self; 12] = [
        Self::Computing,
        Self::Sending,
        Self::Disk,
        Self::Core,
        Self::Turn,
        Self::Memory,
        Self::Broadcast,
        Self::Files,
        Self::Exchange,
        Self::Output,
        Self::OtherStages,
        Self::NoWork,
    ];

    /// As it reads after "10%" or "2 s".
    pub fn in_words(self) -> &'static str {
        match self {
            Self::Computing => "computing",
            Self::Sending => "sending",
            Self::Disk => "on disk",
            Self::Core => "waiting for a core",
            Self::Turn => "waiting for a turn",
            Self::Memory => "waiting for memory",
            Self::Broadcast => "waiting for a broadcast",
            Self::Files => "waiting for remote files",
            Self::Exchange => "waiting for shuffled rows",
            Self::Output => "waiting to store output",
            Self::OtherStages => "in other stages",
            Self::NoWork => "without work",
        }
    }
}

/// Seconds of slot time for each [`TimeUse`]. Attempts that wait at once share the slots that are
/// free, so the times of all attempts on a worker add up to no more than its slots had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent([f32; TimeUse::ALL.len()]);

impl Spent {
    pub fn of(purpose: TimeUse, time: Duration) -> Self {
        let mut spent = Self::default();
        spent[purpose] = time.as_secs_f32();
        spent
    }

    pub fn total(&self) -> f32 {
        self.0.iter().sum()
    }

    #[must_use]
    pub fn times(self, factor: f32) -> Self {
        Self(self.0.map(|seconds| seconds * factor))
    }

    pub fn iter(&self) -> impl Iterator<Item = (TimeUse, f32)> + use<> {
        TimeUse::ALL.into_iter().zip(self.0)
    }
}

impl Index<TimeUse> for Spent {
    type Output = f32;

    fn index(&self, purpose: TimeUse) -> &f32 {
        &self.0[purpose as usize]
    }
}

impl IndexMut<TimeUse> for Spent {
    fn index_mut(&mut self, purpose: TimeUse) -> &mut f32 {
        &mut self.0[purpose as usize]
    }
}

impl AddAssign for Spent {
    fn add_assign(&mut self, more: Self) {
        self.0.iter_mut().zip(more.0).for_each(|(own, more)| *own += more);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_use_is_listed_at_its_index() {
        assert!(TimeUse::ALL.iter().enumerate().all(|(at, purpose)| *purpose as usize == at));
    }
}
