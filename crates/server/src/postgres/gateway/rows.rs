//! The marks among an answer's rows.
//!
//! A short answer gets none: it waits whole at the gateway, and after a break its statement runs again.
//! A longer one gets a mark after each page, since a page of which the client has nothing can be
//! computed anew if its worker is lost too.

use std::collections::HashMap;
use std::time::Duration;

use pivotwell_coordinator::session::{Answer, Position, Session};
use pivotwell_protocol::Result;
use tokio::time::Instant;

use super::Link;
use super::marks::MOST_HELD_BYTES;
use super::state::{SavedConnection, Step};
use crate::postgres::connection::Connection;
use crate::postgres::extended::Prepared;
use crate::postgres::wire::Outbox;

const SHORT_ANSWER_BYTES: u64 = 256 << 10;
const SHORT_ANSWER_TIME: Duration = Duration::from_millis(100);

pub struct RowMarks {
    /// As of the rows that are in the outbox. The answer itself is read further ahead.
    saved: SavedConnection,
    /// When it ceases to be short, unless it has.
    short_until: Option<Instant>,
}

type Parts<'a> = (&'a Session, &'a HashMap<String, Prepared>);

impl Connection {
    /// For an answer of which the statement at hand has `sent` rows already.
    pub(in crate::postgres) async fn row_marks(
        &mut self,
        answer: &Answer,
        sent: u64,
    ) -> Option<RowMarks> {
        let link = self.link.as_mut()?;
        let (progress, portal, answer) =
            (link.progress, link.portal_at_hand.take(), answer.save().await);
        let is_marked =
            |own: &Position| link.uplink.state().marked.iter().any(|it| it.query == own.query);
        let short_until = answer
            .position()
            .filter(|it| !is_marked(it))
            .map(|_| Instant::now() + SHORT_ANSWER_TIME);
        let mut saved = self.save(progress, Step::Sending { answer: answer.into(), sent }).await;
        saved.portals.extend(portal);
        Some(RowMarks { saved, short_until })
    }
}

impl RowMarks {
    pub fn short_until(&self) -> Option<Instant> {
        self.short_until
    }

    /// So many more rows are in the outbox. With none, the answer has ceased to be short by waiting.
    pub async fn note_rows(
        &mut self,
        rows: u64,
        link: &mut Link,
        parts: Parts<'_>,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let Step::Sending { sent, .. } = &mut self.saved.step else { return Ok(()) };
        *sent += rows;
        let (sent, held) = (*sent, link.unmarked_bytes(outbox));
        let (Some(own), others) = self.saved.answers() else { return Ok(()) };
        if rows > 0 {
            own.advance(rows);
        }
        others.for_each(|it| it.follow(own));
        self.short_until.take_if(|_| rows == 0 || held > SHORT_ANSWER_BYTES);
        match own.position().filter(|it| sent == 0 || it.is_between_pages()) {
            Some(position) if self.short_until.is_some() => position.confirm(),
            // Until the client has a row, a query that cannot be taken over can still be run again.
            Some(_) => link.mark(&mut self.saved, sent == 0, parts, outbox).await?,
            None if held > MOST_HELD_BYTES => {
                link.mark(&mut self.saved, false, parts, outbox).await?
            }
            None => {}
        }
        Ok(())
    }
}
