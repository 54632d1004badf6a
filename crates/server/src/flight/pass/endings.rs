//! How drivers' blocks were asked to end. A commit is recorded before it is tried, so a connection
//! that finds none may call the block rolled back, provided that none can have been forgotten.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// So many of the latest are sure to be kept.
const MOST_ENDINGS: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// A commit has been tried, and may have succeeded.
    Commit,
    Rollback,
}

#[derive(Clone, Copy)]
pub struct EndRequest {
    pub id: u64,
    pub wanted: Ending,
    /// The next block then takes over the id.
    pub is_sql: bool,
    /// The [`Endings::count`] at some time before the block began.
    pub began_after: u64,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Endings {
    /// By `EndTransaction`, the latest first.
    endings: VecDeque<(u64, Ending)>,
    /// Each id with the count at its latest `COMMIT` in SQL.
    commits_in_sql: VecDeque<(u64, u64)>,
    #[serde(rename = "count_of_endings")]
    pub count: u64,
}

impl Endings {
    /// The first ending that is asked for stands, and is returned. The client knows the outcome of its
    /// commits in SQL up to the count `heard`.
    pub fn decide(&mut self, request: EndRequest, heard: u64) -> Ending {
        let EndRequest { id, wanted, is_sql, began_after } = request;
        if let Some(&(_, first)) = self.endings.iter().find(|it| it.0 == id) {
            return first;
        }
        let may_have_committed = match self.commits_in_sql.iter().find(|it| it.0 == id) {
            Some(&(_, latest)) => latest > heard,
            None => self.count.saturating_sub(began_after) > MOST_ENDINGS as u64,
        };
        match (wanted, is_sql) {
            (Ending::Rollback, _) if may_have_committed => return Ending::Commit,
            (Ending::Rollback, true) => return Ending::Rollback,
            (Ending::Commit, true) => {
                self.commits_in_sql.retain(|it| it.0 != id);
                self.commits_in_sql.push_front((id, self.count + 1));
                self.commits_in_sql.truncate(MOST_ENDINGS);
            }
            (_, false) => {
                self.endings.push_front((id, wanted));
                // Commits do not crowd out a rollback, which bars a session that may still be open.
                let mut alike = self.endings.iter().enumerate().filter(|it| it.1.1 == wanted);
                if let Some((oldest, _)) = alike.nth(MOST_ENDINGS) {
                    self.endings.remove(oldest);
                }
            }
        }
        self.count += 1;
        wanted
    }

    /// A statement may commit that was meant for one of the blocks that have not ended. So each now
    /// counts as one whose commit may have been forgotten.
    pub fn doubt_open_blocks(&mut self) {
        self.count += MOST_ENDINGS as u64 + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cli33_no_number_of_later_commits_reverses_an_ending() {
        use Ending::{Commit, Rollback};
        for (first, is_sql, second) in
            [(Commit, false, Rollback), (Commit, true, Rollback), (Rollback, false, Commit)]
        {
            let request = |id, wanted| EndRequest { id, wanted, is_sql, began_after: 0 };
            let mut endings = Endings::default();
            endings.decide(request(0, first), 0);
            for id in 1..300 {
                assert_eq!(endings.decide(request(id, Commit), 0), Commit);
                assert_eq!(endings.decide(request(0, second), 0), first);
            }
        }
    }
}
