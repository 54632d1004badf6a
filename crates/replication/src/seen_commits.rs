//! Notices that the catalog's database has lost a commit that this process has seen.
//!
//! A process caches what it reads, and checks its caches by counters. After a failover or a restore
//! the counters go back, and other coordinators may raise them again before this process looks. So
//! each commit also adds a row with a random id, and each transaction checks that the latest ids
//! which this process has seen are still there.

use std::collections::BTreeSet;

/// A row of the database's log of commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoggedCommit {
    pub number: u64,
    pub id: i64,
}

/// If the database has these commits, it has all that this process has seen. There are several only
/// while transactions overlap: a later number is no proof of an earlier one until a transaction has
/// found both.
#[derive(Clone, Debug, Default)]
pub struct SeenCommits(BTreeSet<LoggedCommit>);

impl SeenCommits {
    /// The number from which a transaction must read the log. `None` if the last row is enough.
    pub fn first_number(&self) -> Option<u64> {
        self.0.first().map(|commit| commit.number)
    }

    /// Whether `log`, in the order of its numbers, has them all.
    ///
    /// Call it on a copy that was taken before the transaction began. What other threads have seen
    /// since may be later than the transaction's snapshot.
    pub fn are_in(&self, log: &[LoggedCommit]) -> bool {
        self.0.iter().all(|commit| log.binary_search(commit).is_ok())
    }

    /// The last row of `log` stands for the others from now on.
    pub fn note(&mut self, log: &[LoggedCommit]) {
        self.0.retain(|commit| log.binary_search(commit).is_err());
        self.0.extend(log.last());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(rows: &[(u64, i64)]) -> Vec<LoggedCommit> {
        rows.iter().map(|&(number, id)| LoggedCommit { number, id }).collect()
    }

    #[test]
    fn a_number_that_comes_again_with_another_id_is_a_loss() {
        let mut seen = SeenCommits::default();
        seen.note(&log(&[(5, 50), (6, 60)]));
        assert_eq!(seen.first_number(), Some(6));
        assert!(seen.are_in(&log(&[(6, 60), (7, 70)])));
        assert!(!seen.are_in(&log(&[(6, 61), (7, 70)])));
        assert!(!seen.are_in(&[]));
    }

    #[test]
    fn a_slow_transaction_does_not_erase_a_commit_that_it_has_not_checked() {
        let mut seen = SeenCommits::default();
        seen.note(&log(&[(5, 50)]));
        let before_the_slow_one = seen.clone();
        seen.note(&log(&[(5, 50), (6, 60)]));
        let restored = log(&[(5, 50), (6, 61), (7, 71)]);
        assert!(before_the_slow_one.are_in(&restored));
        seen.note(&restored);
        assert!(!seen.are_in(&restored));
    }
}
