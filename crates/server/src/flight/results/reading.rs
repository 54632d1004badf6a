//! One reader's turn at an answer.
//!
//! A page is kept from when it is made until its rows are confirmed, so a reader may begin at any
//! row in between, and at no other. A turn may be dropped at any moment without losing a page.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow_flight::FlightData;
use futures::StreamExt;
use futures::stream::BoxStream;
use pivotwell_protocol::{Bookmark, Error, Result, Rows, SqlState};
use tokio::sync::mpsc;

use super::{Delivery, Next};
use crate::flight::contract::malformed;
use crate::flight::pages::{Page, schema_message};

/// No more is sent while this much is unconfirmed.
const WINDOW_BYTES: usize = 8 << 20;

/// How many rows of the answer the client has, each time that it says. It ends if the client goes.
pub type Confirmations = BoxStream<'static, Result<u64>>;

pub struct Backlog {
    coming: mpsc::Receiver<Next>,
    kept: VecDeque<Page>,
    /// How many of the answer's rows come before the kept pages.
    forgotten: u64,
    ending: Option<Result<()>>,
}

impl Backlog {
    pub fn new(coming: mpsc::Receiver<Next>, forgotten: u64) -> Self {
        Self { coming, kept: VecDeque::new(), forgotten, ending: None }
    }

    fn made(&self) -> u64 {
        self.forgotten + self.kept.iter().map(|page| page.rows).sum::<u64>()
    }

    fn forget(&mut self, confirmed: u64) {
        while let Some(page) = self.kept.pop_front_if(|it| self.forgotten + it.rows <= confirmed) {
            self.forgotten += page.rows;
        }
    }

    /// The page that the row after `sent` is in, and how many of its rows come before that.
    fn page_after(&self, sent: u64) -> Option<(&Page, u64)> {
        let mut skip = sent.checked_sub(self.forgotten)?;
        for page in &self.kept {
            match skip.checked_sub(page.rows) {
                Some(rest) => skip = rest,
                None => return Some((page, skip)),
            }
        }
        None
    }

    fn is_full(&self) -> bool {
        self.kept.iter().map(|page| page.message.data_body.len()).sum::<usize>() >= WINDOW_BYTES
    }

    async fn receive(&mut self) {
        let lost = || Err(Error::internal("the rest of an answer went missing"));
        match self.coming.recv().await.unwrap_or_else(lost) {
            Ok(Some(page)) => self.kept.push_back(page),
            ending => self.ending = Some(ending.map(drop)),
        }
    }
}

impl Delivery {
    /// How the answer ended, or `None` if the reader went first.
    pub(super) async fn read(
        &self,
        from: Bookmark,
        confirmations: Option<Confirmations>,
        out: mpsc::Sender<FlightData>,
    ) -> Option<Result<()>> {
        let (sent, is_trusting) = (AtomicU64::new(from.rows.0), confirmations.is_none());
        let listening = async {
            let Some(mut confirmations) = confirmations else { return pending().await };
            loop {
                match confirmations.next().await? {
                    Ok(rows) if rows <= sent.load(Relaxed) => self.confirm(rows),
                    Ok(_) => return Some(Err(malformed("it confirms rows that were not sent"))),
                    Err(error) => return Some(Err(error)),
                }
            }
        };
        tokio::select! {
            () = out.closed() => None,
            ending = listening => ending,
            ending = self.send(&sent, is_trusting, from.checkpoint.is_some(), &out) => Some(ending),
        }
    }

    /// Whether a reader that goes on after `rows` gives back confirmed rows of an unfinished page.
    /// They are no longer here, but their worker has them.
    pub fn is_taken_back(&self, rows: u64) -> bool {
        let confirmed = *self.confirmed.borrow();
        rows < confirmed && self.page_end(rows).is_some_and(|end| confirmed < end)
    }

    fn page_end(&self, rows: u64) -> Option<u64> {
        self.receipts.as_ref()?.page_end(rows)
    }

    fn confirm(&self, rows: u64) {
        self.confirmed.send_modify(|confirmed| *confirmed = rows.max(*confirmed));
        self.receipts.iter().for_each(|receipts| receipts.confirm(Rows(rows)));
    }

    async fn send(
        &self,
        sent: &AtomicU64,
        is_trusting: bool,
        wants_checkpoints: bool,
        out: &mpsc::Sender<FlightData>,
    ) -> Result<()> {
        let (backlog, mut at) = (&mut *self.backlog.lock().await, sent.load(Relaxed));
        if at > backlog.made() {
            // Only another coordinator can have sent those rows.
            return Err(Error::taken_over());
        } else if at < backlog.forgotten {
            let message = format!("the answer cannot be read on from row {at}");
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                .with_detail(format!("{} of its rows have been delivered.", backlog.forgotten))
                .with_hint("Run the query again."));
        }
        self.confirm(at);
        let mut confirmed = self.confirmed.subscribe();
        let mut next = Some(schema_message(&self.schema));
        loop {
            if let Some(message) = next.take()
                && out.send(message).await.is_err()
            {
                return pending().await;
            }
            backlog.forget(at.min(*confirmed.borrow_and_update()));
            if let Some((page, skip)) = backlog.page_after(at) {
                let end = self.receipts.as_ref().and_then(|it| it.page_after(at));
                let end = end.map(|(end, checkpoint)| match wants_checkpoints {
                    true => format!("{end}/{}", checkpoint.0),
                    false => end.to_string(),
                });
                let message = page.after(skip, &self.schema)?;
                next = Some(
                    message.with_app_metadata(end.filter(|_| !is_trusting).unwrap_or_default()),
                );
                at += page.rows - skip;
                sent.store(at, Relaxed);
                if is_trusting {
                    self.confirm(at);
                }
                continue;
            }
            match &backlog.ending {
                Some(ending) if ending.is_err() || backlog.kept.is_empty() => {
                    return ending.clone();
                }
                None if !backlog.is_full() => backlog.receive().await,
                _ => drop(confirmed.changed().await),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_half_confirmed_page_is_kept_and_goes_on_at_its_next_row() {
        let mut backlog = Backlog::new(mpsc::channel(1).1, 100);
        backlog.kept.extend([10, 20].map(|rows| Page {
            message: FlightData::default(),
            rows,
            _held: None,
        }));
        backlog.forget(117);
        let found = |sent| backlog.page_after(sent).map(|(page, skip)| (page.rows, skip));
        assert_eq!([109, 117, 130].map(found), [None, Some((20, 7)), None]);
    }
}
