//! What each query holds of something that it cannot give back before it ends, and who makes room.
//!
//! The user who has most loses their largest queries, whoever needed the last of the room.

use std::collections::HashMap;
use std::mem::{replace, take};

use pivotwell_protocol::{Payer, QueryId};

#[derive(Debug, Default)]
pub struct Holdings {
    total: u64,
    /// Only those that hold something.
    queries: HashMap<QueryId, Holding>,
    /// Of the queries that are open.
    payers: HashMap<QueryId, Payer>,
    evictions: Evictions,
}

#[derive(Debug, Default)]
struct Holding {
    bytes: u64,
    payer: Payer,
    is_evicted: bool,
    /// It was evicted, and has yet to make room. A [pardon](Holdings::pardon) does not end that.
    owes_room: bool,
}

/// How many queries have been told to make room, and how many of those have.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evictions {
    pub begun: u64,
    pub ended: u64,
}

impl Holdings {
    pub fn enroll(&mut self, query: QueryId, payer: Payer) {
        self.payers.insert(query, payer);
    }

    pub fn forget(&mut self, query: QueryId) {
        self.payers.remove(&query);
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn of(&self, query: QueryId) -> u64 {
        self.queries.get(&query).map_or(0, |it| it.bytes)
    }

    pub fn add(&mut self, query: QueryId, bytes: u64) -> &Payer {
        let payer = || self.payers.get(&query).cloned().unwrap_or_default();
        let new = || Holding { payer: payer(), ..Holding::default() };
        let own = self.queries.entry(query).or_insert_with(new);
        own.bytes += bytes;
        self.total += bytes;
        &own.payer
    }

    pub fn release(&mut self, query: QueryId, bytes: u64) {
        self.total -= bytes;
        if let Some(holding) = self.queries.get_mut(&query) {
            holding.bytes -= bytes;
            if holding.bytes == 0 || !holding.is_evicted {
                self.evictions.ended += u64::from(take(&mut holding.owes_room));
            }
            if holding.bytes == 0 {
                self.queries.remove(&query);
            }
        }
    }

    /// Evicts queries until the rest are within `line`, and those of the `asker`'s user within
    /// `own_line`. Returns `false`, and evicts no more, if it comes to the asker.
    pub fn make_room(&mut self, asker: QueryId, line: u64, own_line: u64) -> bool {
        while let Some(query) = self.next_to_go(Some(asker), line, own_line) {
            if query == asker {
                return false;
            }
            self.evict(query);
        }
        true
    }

    pub fn evict_down_to(&mut self, line: u64) {
        while let Some(query) = self.next_to_go(None, line, line) {
            self.evict(query);
        }
    }

    /// Ties go against the `asker`.
    pub(crate) fn next_to_go(
        &self,
        asker: Option<QueryId>,
        line: u64,
        own_line: u64,
    ) -> Option<QueryId> {
        if self.total <= line.min(own_line) {
            return None;
        }
        let own_user = asker.and_then(|it| self.queries.get(&it)).map(|it| &it.payer.user);
        let staying = || self.queries.iter().filter(|(_, holding)| !holding.is_evicted);
        let mut by_user = HashMap::<_, u64>::new();
        staying().for_each(|(_, it)| *by_user.entry(&it.payer.user).or_default() += it.bytes);
        let greediest =
            by_user.iter().max_by_key(|(user, bytes)| (**bytes, Some(**user) == own_user));
        let user = (own_user.filter(|user| by_user.get(user).is_some_and(|it| *it > own_line)))
            .or(greediest.filter(|_| by_user.values().sum::<u64>() > line).map(|it| *it.0))?;
        let theirs = staying().filter(|(_, holding)| holding.payer.user == *user);
        theirs.max_by_key(|(query, it)| (it.bytes, Some(**query) == asker)).map(|it| *it.0)
    }

    fn evict(&mut self, query: QueryId) {
        if let Some(holding) = self.queries.get_mut(&query) {
            holding.is_evicted = true;
            self.evictions.begun += u64::from(!replace(&mut holding.owes_room, true));
        }
    }

    /// Lets an evicted query go on. It has made room once it gives back any part of what it holds.
    pub fn pardon(&mut self, query: QueryId) {
        self.queries.entry(query).and_modify(|it| it.is_evicted = false);
    }

    pub fn iter(&self) -> impl Iterator<Item = (QueryId, u64)> {
        self.queries.iter().map(|(&query, it)| (query, it.bytes))
    }

    pub fn is_evicted(&self, query: QueryId) -> bool {
        self.queries.get(&query).is_some_and(|it| it.is_evicted)
    }

    /// The queries that have yet to make room, and what each holds.
    pub fn evicted(&self) -> impl Iterator<Item = (QueryId, u64)> {
        self.queries.iter().filter(|(_, it)| it.is_evicted).map(|(&query, it)| (query, it.bytes))
    }

    pub fn evictions(&self) -> Evictions {
        self.evictions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pardoned_query_has_made_room_only_when_it_gives_something_back() {
        let (mut holdings, large) = (Holdings::default(), QueryId(1));
        holdings.add(large, 100);
        for _ in 0..2 {
            holdings.evict_down_to(50);
            assert!(holdings.is_evicted(large));
            holdings.pardon(large);
            assert!(!holdings.is_evicted(large));
            assert!(matches!(holdings.evictions(), Evictions { begun: 1, ended: 0 }));
        }
        holdings.release(large, 30);
        holdings.release(large, 70);
        assert!(matches!(holdings.evictions(), Evictions { begun: 1, ended: 1 }));
    }
}
