//! The coordinators, and which of them owns each query.
//!
//! A coordinator holds one lease for all its queries, and renews it. The lease only says when
//! others should step in. What keeps two owners apart is the epoch in each query's row, which a
//! takeover raises, and on which every write depends. So a wrong suspicion costs time and no more.

use std::time::Duration;

use chrono::{DateTime, Utc};
use pivotwell_protocol::parking::{Directive, DirectiveKind};
use pivotwell_protocol::{Error, QueryId, Result, SqlState, Term};
use pivotwell_replication::Origin;

use crate::{Catalog, Durability, Row, journals, values};

/// A coordinator that has not renewed its lease for this long has lost it.
pub const LEASE: Duration = Duration::from_secs(4);
/// The ids of coordinators that have not left differ modulo this, so that their sessions' ids do.
pub const DISTINCT_IDS: u64 = 2048;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

/// What a coordinator says of itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Member {
    pub name: String,
    pub version: String,
    /// Where workers reach it, and where clients do.
    pub address: String,
    pub sql: String,
    pub flight: String,
    pub http: String,
}

#[derive(Clone, Debug, Default)]
pub struct Coordinator {
    pub id: u64,
    pub member: Member,
    /// When it last renewed its lease, and how long ago that was, by the database's clock.
    pub renewed_at: DateTime<Utc>,
    pub silence: Duration,
    /// It has stopped, or another of its name has started.
    pub gone: bool,
    pub seats: usize,
    pub news: bytes::Bytes,
}

#[derive(Clone, Debug)]
pub struct Unfinished {
    pub term: Term,
    pub owner: u64,
    pub user: String,
    pub submitted_at: DateTime<Utc>,
    pub queued: bool,
    /// It has a journal, and so can be taken over.
    pub recoverable: bool,
    pub cancel_requested: bool,
    pub directive: Option<Directive>,
}

/// All coordinators and all unfinished queries, at one moment.
#[derive(Clone, Debug, Default)]
pub struct Roll {
    pub coordinators: Vec<Coordinator>,
    pub queries: Vec<Unfinished>,
}

impl Roll {
    /// Those that have been taken over, or wait to be.
    pub fn queries_in_transit(&self) -> Vec<QueryId> {
        let alive = |id| self.coordinators.iter().any(|it| it.id == id && it.is_alive());
        let is_in_transit =
            |it: &&Unfinished| it.recoverable && (it.term.epoch > 0 || !alive(it.owner));
        self.queries.iter().filter(is_in_transit).map(|it| it.term.query).collect()
    }
}

impl Coordinator {
    pub fn is_alive(&self) -> bool {
        !self.gone && self.silence < LEASE
    }
}

impl Catalog {
    /// Makes this process a coordinator, and returns its id. Any earlier one of its name is gone.
    pub fn join(&self, member: Member) -> Result<u64> {
        // Those that a copy lists work for the original. Any that do not soon renew their leases.
        let is_copy = self.origin()? == Origin::Copy;
        let id = self.database().write(Durability::Now, |db| {
            let sql = "UPDATE coordinators SET gone = 1 WHERE name = $1 OR $2 = 1";
            db.execute(sql, &values![member.name, is_copy])?;
            db.execute(
                "DELETE FROM coordinators WHERE gone = 1 AND renewed_at < now_micros() - $1",
                &values![FORGOTTEN_AFTER],
            )?;
            let all = db.map(COORDINATORS, &[], read_coordinator)?;
            match all.iter().find(|it| it.is_alive() && it.member.version != member.version) {
                Some(other) => Err(other_version(&member, &other.member)),
                None => loop {
                    let id = db.advance("coordinators", 1)?;
                    let clashes =
                        |it: &Coordinator| !it.gone && it.id % DISTINCT_IDS == id % DISTINCT_IDS;
                    if all.len() as u64 >= DISTINCT_IDS || !all.iter().any(clashes) {
                        break Ok(id);
                    }
                },
            }
        })?;
        self.0.member.set((id, member)).map_err(|_| Error::internal("it has joined before"))?;
        self.renew(0, &[])?;
        Ok(id)
    }

    /// Renews the lease. `seats` must be no more than [`Self::take_seats`] last gave.
    pub fn renew(&self, seats: usize, news: &[u8]) -> Result<()> {
        let (id, Member { name, version, address, sql, flight, http }) = self.member();
        let epoch = self.0.epoch.lock().0 as i64;
        self.database().write_rows(Durability::Soon, |db| {
            db.execute(
                "INSERT INTO coordinators
                 VALUES ($1, $2, $3, $4, $5, $6, $7, now_micros(), 0, $8, $9, $10)
                 ON CONFLICT (id) DO UPDATE
                 SET renewed_at = excluded.renewed_at, gone = 0, seats = $8, news = $9, epoch = $10",
                &values![id, name, version, address, sql, flight, http, seats, news, epoch],
            )
            .map(drop)
        })
    }

    /// Gives up the lease, so that nobody waits for it to run out.
    pub fn leave(&self) -> Result<()> {
        let sql = "UPDATE coordinators SET gone = 1 WHERE id = $1";
        let leave = values![self.member().0];
        self.database().write_rows(Durability::Soon, |db| db.execute(sql, &leave).map(drop))
    }

    /// Removes those of `watched` that have long been silent. The caller must have seen them stay
    /// silent, since a wrong clock makes the living look the same.
    pub fn forget_the_dead(&self, watched: &[Coordinator]) -> Result<()> {
        let sql = "DELETE FROM coordinators WHERE id = $1 AND renewed_at = $2";
        watched.iter().filter(|it| it.silence > FORGOTTEN_AFTER).try_for_each(|dead| {
            let key = values![dead.id, dead.renewed_at];
            self.database().write_rows(Durability::Soon, |db| db.execute(sql, &key).map(drop))
        })
    }

    /// Takes up to `wanted` of the cluster's `limit` on running queries, and says how many.
    pub fn take_seats(&self, wanted: usize, limit: usize) -> Result<usize> {
        let id = self.member().0;
        self.database().write(Durability::Soon, |db| {
            let all = db.map(COORDINATORS, &[], read_coordinator)?;
            let others = all.iter().filter(|it| it.id != id && it.is_alive());
            let seats = wanted.min(limit.saturating_sub(others.map(|it| it.seats).sum()));
            db.execute("UPDATE coordinators SET seats = $1 WHERE id = $2", &values![seats, id])?;
            Ok(seats)
        })
    }

    pub fn roll(&self) -> Result<Roll> {
        self.database().read(|db| {
            let coordinators = db.map(COORDINATORS, &[], read_coordinator)?;
            let queries = db.map(
                "SELECT query_id, epoch, owner, user_name, submitted_at, state = 'queued',
                     EXISTS (SELECT 1 FROM journals WHERE query_id = queries.query_id),
                     cancel_requested, directives, directive
                 FROM queries WHERE finished_at IS NULL",
                &[],
                read_unfinished,
            )?;
            Ok(Roll { coordinators, queries })
        })
    }

    /// Ends the term `from`, and begins the next one here. Returns it with all parts of the
    /// journal, or `None` if that term is over already or the query has no whole journal.
    pub fn take_over(&self, from: Term) -> Result<Option<(Term, Vec<bytes::Bytes>)>> {
        let (id, member) = self.member();
        self.database().write_rows(Durability::Soon, |db| {
            db.execute(crate::recorder::FAIL_OVER, &values![from.query])?;
            let taken = db.execute(
                "UPDATE queries SET epoch = epoch + 1, owner = $1, coordinator = $2
                 WHERE query_id = $3 AND epoch = $4 AND epoch < $5 AND finished_at IS NULL
                     AND (SELECT max(part) + 1 = count(*) FROM journals
                          WHERE query_id = $3 AND part >= 0)",
                &values![id, member.name, from.query, from.epoch, Term::LAST_EPOCH],
            )?;
            if taken == 0 {
                return Ok(None);
            }
            let sql = "SELECT part, entries FROM journals WHERE query_id = $1 ORDER BY part";
            let rows = db.map(sql, &values![from.query], |row| Ok((row.get(0)?, row.get(1)?)))?;
            Ok(Some((Term { epoch: from.epoch + 1, ..from }, journals::parts_in(rows))))
        })
    }

    /// The first part of the query's journal, unless the query has ended.
    pub fn start_of_journal(&self, query: QueryId) -> Result<Option<bytes::Bytes>> {
        let sql =
            "SELECT part, entries FROM journals WHERE query_id = $1 AND part <= 0 ORDER BY part";
        self.database().read(|db| {
            let rows = db.map(sql, &values![query], |row| Ok((row.get(0)?, row.get(1)?)))?;
            Ok(journals::parts_in(rows).pop())
        })
    }

    /// Asks the query's owner, whichever it is, to cancel it. Says whether it was unfinished.
    pub fn request_cancel(&self, query: QueryId) -> Result<bool> {
        let sql =
            "UPDATE queries SET cancel_requested = 1 WHERE query_id = $1 AND finished_at IS NULL";
        let marked =
            self.database().write_rows(Durability::Soon, |db| db.execute(sql, &values![query]));
        Ok(marked? > 0)
    }

    /// Asks the query's owner, whichever it is, to park or to resume it.
    pub fn direct(&self, query: QueryId, kind: DirectiveKind) -> Result<()> {
        let sql = "UPDATE queries SET directives = directives + 1, directive = $2
             WHERE query_id = $1 AND finished_at IS NULL";
        let directive = values![query, kind as usize];
        self.database().write_rows(Durability::Soon, |db| db.execute(sql, &directive).map(drop))
    }

    /// Of this coordinator.
    pub fn name(&self) -> String {
        self.member().1.name
    }

    /// A process that is no coordinator has the id 0.
    pub(crate) fn member(&self) -> (u64, Member) {
        self.0.member.get().cloned().unwrap_or_default()
    }
}

const COORDINATORS: &str = "SELECT id, name, version, address, sql, flight, http,
        now_micros() - renewed_at, gone, seats, news, renewed_at
    FROM coordinators ORDER BY id";

fn read_coordinator(row: &Row) -> Result<Coordinator> {
    Ok(Coordinator {
        id: row.get(0)?,
        member: Member {
            name: row.get(1)?,
            version: row.get(2)?,
            address: row.get(3)?,
            sql: row.get(4)?,
            flight: row.get(5)?,
            http: row.get(6)?,
        },
        silence: Duration::from_micros(row.get::<i64>(7)?.max(0) as u64),
        gone: row.get(8)?,
        seats: row.get(9)?,
        news: row.get(10)?,
        renewed_at: row.get(11)?,
    })
}

fn read_unfinished(row: &Row) -> Result<Unfinished> {
    let (number, kind) = (row.get(8)?, DirectiveKind::ALL.get(row.get::<usize>(9)?));
    Ok(Unfinished {
        term: Term { query: row.get(0)?, epoch: row.get(1)? },
        owner: row.get(2)?,
        user: row.get(3)?,
        submitted_at: row.get(4)?,
        queued: row.get(5)?,
        recoverable: row.get(6)?,
        cancel_requested: row.get(7)?,
        directive: kind.filter(|_| number > 0).map(|&kind| Directive { number, kind }),
    })
}

fn other_version(own: &Member, other: &Member) -> Error {
    let (own, name, version) = (&own.version, &other.name, &other.version);
    let message = format!("this coordinator runs version {own}, and {name} runs {version}");
    Error::new(SqlState::PROTOCOL_VIOLATION, message)
        .with_hint("All nodes of a cluster run one version. Stop the others first to upgrade.")
}

#[cfg(test)]
mod tests;
