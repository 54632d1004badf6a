//! A lookup: all pipelines of a small query, which one task runs one after another.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ColumnId, Counts, ExchangeId, Failure, Fragment, Rows, Slice, Span, Task};

/// A lookup asks for the files of no more keys than this, for one scan.
const MOST_KEYS_TO_LOCATE: usize = 32;

/// Some parts of a lookup, each with the keys whose files it needs: disjoint, and in ascending order.
pub type WantedKeys = Vec<(ExchangeId, Vec<Span>)>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    /// The rows of the last are the lookup's. Each other's stay in the task's memory.
    pub parts: Vec<LookupPart>,
    /// Past these the task fails with [`Failure::TooLarge`](crate::Failure::TooLarge).
    pub limits: Option<LookupLimits>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LookupPart {
    /// Its source is a scan. An exchange that it names is no real one: the id is the position of a
    /// part, and stands for all rows of that part.
    pub fragment: Fragment,
    /// Which pieces of the task's slice it scans.
    pub pieces: Range<usize>,
    /// Set if its table has too many files to name, so that the pieces serve only some keys.
    pub located: Option<LocatedKeys>,
}

/// The values of an earlier part's `key` for which a part has been given files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocatedKeys {
    pub part: ExchangeId,
    pub key: ColumnId,
    pub values: Vec<Span>,
}

/// For all parts together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LookupLimits {
    /// The rows that scans put to their filters.
    pub scanned: Rows,
    /// The rows that scans and joins yield.
    pub yielded: Rows,
}

impl Lookup {
    pub fn is_outgrown_by(&self, counts: &Counts) -> bool {
        let yielded = counts.source + counts.joins.iter().map(|join| join.made()).sum();
        self.limits.is_some_and(|most| counts.scanned > most.scanned || yielded > most.yielded)
    }

    /// Fails unless the part at `next` has the files of all its keys. `values_of` gives the values of a
    /// column in an earlier part, without NULLs.
    pub fn check_files(
        &self,
        next: usize,
        values_of: impl Fn(usize, ColumnId) -> Vec<Span>,
    ) -> Result<(), Failure> {
        let distinct = |part, key| {
            let mut values = values_of(part, key);
            values.sort_unstable_by_key(|it| it.least);
            values.dedup();
            Some(values).filter(|it| it.len() <= MOST_KEYS_TO_LOCATE && !it.contains(&Span::ALL))
        };
        let Some(located) = &self.parts[next].located else { return Ok(()) };
        let needed = distinct(located.part.index(), located.key).ok_or(Failure::TooLarge)?;
        if needed.iter().all(|value| located.values.contains(value)) {
            return Ok(());
        }
        // The keys of later parts may be in sight already, which saves a round for each.
        let later = (0..).map(ExchangeId).zip(&self.parts).skip(next + 1);
        let foreseen = later.filter_map(|(id, part)| {
            let key = part.located.as_ref()?.key;
            let has_key = |it: &LookupPart| it.fragment.sink.columns.contains(&key);
            Some((id, distinct(self.parts[..next].iter().rposition(has_key)?, key)?))
        });
        Err(Failure::NeedsFiles(foreseen.chain([(ExchangeId(next as u32), needed)]).collect()))
    }

    /// How many sources and steps its parts have.
    pub fn steps(&self) -> usize {
        self.parts.iter().map(|part| 1 + part.fragment.steps.len()).sum()
    }
}

impl LookupPart {
    /// The part of `task` that it is, as a task of its own. `size_of` measures an earlier part.
    pub fn as_task(&self, task: &Task, size_of: impl Fn(ExchangeId) -> crate::Size) -> Task {
        let mut fragment = self.fragment.clone();
        for step in &mut fragment.steps {
            if let crate::Step::Join(join) = step {
                join.build.size = join.build.side.iter().map(|it| size_of(it.exchange)).sum();
            }
        }
        let pieces = task.slice.pieces[self.pieces.clone()].to_vec();
        let slice = Slice::new(pieces, task.slice.buckets.clone());
        Task { fragment: fragment.into(), slice, ..task.clone() }
    }
}
