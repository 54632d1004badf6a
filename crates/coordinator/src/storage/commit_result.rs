//! How a commit ends. This is the one place that tells a second try's reasons from other errors.

use pivotwell_catalog::{is_conflict, keys_conflict, not_gathered, rows_sorted, unproven};
use pivotwell_protocol::{Error, Result};

use super::writing::lost_file;

/// Each error is what the client is told, if nothing more is tried.
#[must_use]
#[derive(Clone, Debug, PartialEq)]
pub enum CommitResult {
    Committed,
    /// Nothing has changed, and another try would fare no better.
    Refused(Error),
    /// Nothing has changed, and another try may commit.
    Retry(Retry, Error),
    /// The changes may have been made.
    InDoubt(Error),
}

/// Why a commit or a statement may succeed at another try.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Retry {
    /// Another transaction has changed what it rests on.
    Conflict,
    /// Others have added rows since its keys were checked.
    NewerKeys,
    /// A sort has moved rows that it deletes, or a delete has overtaken its sort.
    RowsSorted,
    /// The group that was to commit its rows has not.
    NotGathered,
    /// One of its new files has no copy left.
    LostFile,
    /// The catalog that it read can no longer be proven current.
    StaleCatalog,
}

impl Retry {
    pub fn of(error: &Error) -> Option<Self> {
        Some(match error {
            it if *it == lost_file() => Self::LostFile,
            it if *it == unproven() => Self::StaleCatalog,
            it if *it == not_gathered() => Self::NotGathered,
            it if *it == keys_conflict() => Self::NewerKeys,
            it if it.detail == rows_sorted().detail => Self::RowsSorted,
            it if is_conflict(it) => Self::Conflict,
            _ => return None,
        })
    }

    /// Of the error, if `outcome` is one.
    pub fn after<T>(outcome: &Result<T>) -> Option<Self> {
        outcome.as_ref().err().and_then(Self::of)
    }
}

impl CommitResult {
    pub fn retry(&self) -> Option<Retry> {
        if let Self::Retry(reason, _) = self { Some(*reason) } else { None }
    }

    /// For whoever makes no further try.
    pub fn into_result(self) -> Result<()> {
        match self {
            Self::Committed => Ok(()),
            Self::Refused(error) | Self::Retry(_, error) | Self::InDoubt(error) => Err(error),
        }
    }
}

impl From<Error> for CommitResult {
    fn from(error: Error) -> Self {
        match Retry::of(&error) {
            _ if error.is_in_doubt() => Self::InDoubt(error),
            Some(reason) => Self::Retry(reason, error),
            None => Self::Refused(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_catalog::{conflict, missing_commit};

    use super::*;

    #[test]
    fn a_commit_that_may_have_happened_is_never_tried_again() {
        let lost = conflict("t").in_doubt(&missing_commit().message);
        assert_eq!(CommitResult::from(lost.clone()), CommitResult::InDoubt(lost));
        assert_eq!(CommitResult::from(conflict("t")).retry(), Some(Retry::Conflict));
        assert_eq!(CommitResult::from(keys_conflict()).retry(), Some(Retry::NewerKeys));
        let cancelled = Error::cancelled();
        assert_eq!(CommitResult::from(cancelled.clone()), CommitResult::Refused(cancelled));
    }
}
