//! The order and the pace at which committed result slices go to the client.
//!
//! Each is released once, as a page, which fixes the numbers of its rows. It goes out once that is
//! saved, and its worker keeps it until the client has all of it. A client that does not read holds
//! back the slices of its own result, and nothing else.
//!
//! Any number of slices may be running when a client stops. So one is fetched only if it fits into the
//! widest window or nothing else is held, and the others wait on their workers, uncommitted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pivotwell_protocol::{
    AttemptId, Bytes, Finished, Order, QueryId, Rows, Size, StageId, WorkerId,
};

use crate::context::Context;
use crate::event::Action;
use crate::journal::Journal;
use crate::ledger::Ledger;

/// No more of a result is begun while this much of it waits for the client.
const WINDOW: Bytes = Bytes::mib(32);
/// A fast client must not run out of rows while a slice is made, so the window widens by what it
/// reads in this time, up to the widest.
const LEAD: Duration = Duration::from_secs(1);
const WIDEST_WINDOW: Bytes = Bytes::mib(256);
/// If more attempts wait to be fetched, the dismissed ones are looked for only so often.
const FEW_UNFETCHED: usize = 64;
const TIME_BETWEEN_SWEEPS: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
pub struct Page {
    pub stage: StageId,
    pub slice: usize,
    pub attempt: AttemptId,
    pub holder: WorkerId,
    pub size: Size,
    pub page_state: PageState,
}

/// Whether this coordinator has a page's rows. One that has taken the query over has none at first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PageState {
    Missing { failed_at: Option<Duration> },
    Fetching,
    Held,
    Delivered,
}

#[derive(Clone, Copy, Debug)]
struct Released {
    page: Page,
    /// How many rows of the answer there are up to its end.
    through: Rows,
    /// The save that it waits for.
    save: u32,
}

#[derive(Debug, Default)]
pub struct Releases {
    /// Result attempts that have finished on their workers, and are being fetched.
    collecting: BTreeMap<AttemptId, Finished>,
    /// Those that wait on their workers for room, by slice.
    unfetched: BTreeMap<(usize, AttemptId), Finished>,
    /// If the result is ordered: the slice that is due, and the later ones that have committed.
    due: usize,
    early: BTreeMap<usize, Page>,
    unconsumed: VecDeque<Released>,
    /// So many of those at the front have been delivered.
    delivered: usize,
    /// Of the pages in `collecting`, `early` and `unconsumed`. Each slot of a wide write has one there.
    collecting_bytes: Bytes,
    early_bytes: Bytes,
    unconsumed_bytes: Bytes,
    /// When the dismissed attempts were last taken out of `unfetched`.
    swept_at: Duration,
    /// The rows of the pages that are gone, because the client has them.
    consumed: Rows,
    consumed_bytes: Bytes,
    first_delivery: Option<Duration>,
    window: Option<Bytes>,
    /// Since when the query has done nothing but wait for a client that reads nothing.
    unread_since: Option<Duration>,
}

impl Releases {
    /// Takes a committed slice, with its place if the result is ordered. Returns those now due.
    fn add(&mut self, place: Option<usize>, page: Page) -> Vec<Page> {
        let mut released = Vec::new();
        match place {
            None => released.push(page),
            Some(place) => {
                self.early_bytes += page.size.bytes;
                self.early_bytes.0 -=
                    self.early.insert(place, page).map_or(0, |it| it.size.bytes.0);
            }
        }
        while let Some(page) = self.early.remove(&self.due) {
            self.early_bytes.0 -= page.size.bytes.0;
            released.push(page);
            self.due += 1;
        }
        released.retain(|page| page.size.rows.0 > 0);
        released
    }

    /// The pages that the client does not have all of. A released one comes with the number of the
    /// answer's rows before it.
    pub fn pages(&mut self) -> impl Iterator<Item = (&mut Page, Option<Rows>)> {
        self.delivered = 0;
        let released = self.unconsumed.iter_mut().map(|Released { page, through, .. }| {
            let before = Rows(through.0 - page.size.rows.0);
            (page, Some(before))
        });
        let early = self.early.values_mut().filter(|page| page.size.rows.0 > 0);
        released.chain(early.map(|page| (page, None)))
    }

    pub fn lacks_a_page(&self) -> bool {
        self.unconsumed
            .iter()
            .any(|it| !matches!(it.page.page_state, PageState::Held | PageState::Delivered))
    }

    pub fn has_page_on(&self, worker: WorkerId) -> bool {
        let released = self.unconsumed.iter().map(|released| &released.page);
        released.chain(self.early.values()).any(|page| page.holder == worker)
    }

    /// A slice of `stage` that is `waiting` to replace its page.
    pub fn lost_among(&self, stage: StageId, waiting: &BTreeSet<usize>) -> Option<usize> {
        let pages =
            self.unconsumed.iter().map(|released| &released.page).chain(self.early.values());
        let mut lost = pages.filter(|page| matches!(page.page_state, PageState::Missing { .. }));
        lost.find(|page| page.stage == stage && waiting.contains(&page.slice))
            .map(|page| page.slice)
    }

    pub fn replace(&mut self, lost: AttemptId, by: AttemptId, save: u32) {
        for released in self.unconsumed.iter_mut().filter(|it| it.page.attempt == lost) {
            released.save = save;
        }
        for (page, _) in self.pages().filter(|(page, _)| page.attempt == lost) {
            page.attempt = by;
        }
    }

    /// No page goes out before this save is durable.
    pub fn hold_until(&mut self, save: u32) {
        self.unconsumed.iter_mut().for_each(|released| released.save = save);
    }

    /// Whether a slice of the result may begin. The one that is due never waits for later ones.
    pub fn admits(&self, slice: usize) -> bool {
        self.bytes_on_their_way() < self.window.unwrap_or(WINDOW)
            && self.early_bytes_before(slice) < WINDOW
            && self.unfetched.keys().next().is_none_or(|&(first, _)| slice < first)
    }

    fn bytes_on_their_way(&self) -> Bytes {
        self.collecting_bytes + self.unconsumed_bytes
    }

    /// The pages that wait for the slice that is due hold up every slice but that one.
    fn early_bytes_before(&self, slice: usize) -> Bytes {
        if slice > self.due { self.early_bytes } else { Bytes(0) }
    }

    /// An attempt at this slice of the result has finished, and its rows are to be fetched.
    pub fn offer(&mut self, slice: usize, attempt: AttemptId, finished: Finished) {
        self.unfetched.insert((slice, attempt), finished);
    }

    /// Has the coordinator fetch the finished attempts that it has room for.
    pub fn collect(&mut self, cx: &mut Context<'_>, query: QueryId, ledger: &Ledger) {
        if self.unfetched.len() <= FEW_UNFETCHED || cx.now >= self.swept_at + TIME_BETWEEN_SWEEPS {
            self.unfetched.retain(|(_, attempt), _| ledger.attempts().contains_key(attempt));
            self.swept_at = cx.now;
        }
        while let Some((&(slice, _), next)) = self.unfetched.first_key_value()
            && let held = self.bytes_on_their_way() + self.early_bytes_before(slice)
            && (held.0 == 0 || held + next.outputs[0].size.bytes <= WIDEST_WINDOW)
            && let Some(((_, attempt), mut finished)) = self.unfetched.pop_first()
        {
            let (exchange, rows) = (finished.outputs[0].exchange, finished.outputs[0].size.rows);
            let Some(running) = ledger.attempts().get(&attempt) else { continue };
            let holder = cx.address_of(running.worker);
            self.collecting_bytes += finished.outputs[0].size.bytes;
            let inline = finished.inline_result.take();
            cx.actions.push(Action::Collect { query, attempt, exchange, holder, rows, inline });
            self.collecting.insert(attempt, finished);
        }
    }

    /// How many attempts have finished, and wait for the client to make room.
    pub fn unfetched(&self) -> usize {
        self.unfetched.len()
    }

    pub fn end_collecting(&mut self, attempt: AttemptId) -> Option<Finished> {
        let finished = self.collecting.remove(&attempt)?;
        self.collecting_bytes.0 -= finished.outputs[0].size.bytes.0;
        Some(finished)
    }

    /// Whether this attempt at `slice` has finished on its worker, and only has to be fetched.
    pub fn has_finished(&self, slice: usize, attempt: AttemptId) -> bool {
        self.collecting.contains_key(&attempt) || self.is_unfetched(slice, attempt)
    }

    pub fn is_unfetched(&self, slice: usize, attempt: AttemptId) -> bool {
        self.unfetched.contains_key(&(slice, attempt))
    }

    /// Takes a committed slice of the result. Each page that is now due gets the next row numbers
    /// after `rows_streamed`, and waits for the journal's next save.
    pub fn release(
        &mut self,
        page: Page,
        ordered: bool,
        rows_streamed: &mut Rows,
        journal: &mut Journal,
    ) {
        for page in self.add(ordered.then_some(page.slice), page) {
            *rows_streamed += page.size.rows;
            let (through, save) = (*rows_streamed, journal.await_save());
            self.unconsumed_bytes += page.size.bytes;
            self.unconsumed.push_back(Released { page, through, save });
        }
    }

    /// Gives out the pages that may go. Says whether the client needs nothing more of this owner.
    pub fn deliver(&mut self, cx: &mut Context<'_>, query: QueryId, journal: &Journal) -> bool {
        for Released { page, through, save } in self.unconsumed.range_mut(self.delivered..) {
            match page.page_state {
                PageState::Delivered => {
                    self.delivered += 1;
                    continue;
                }
                PageState::Held if journal.is_durable(*save) => {
                    page.page_state = PageState::Delivered
                }
                _ => return false,
            }
            self.delivered += 1;
            self.first_delivery.get_or_insert(cx.now);
            let (attempt, checkpoint) = (page.attempt, journal.checkpoint());
            cx.actions.push(Action::Release {
                query,
                attempt,
                rows_streamed: *through,
                checkpoint,
            });
        }
        !journal.is_recoverable() || self.unconsumed.is_empty()
    }

    /// The client has this many rows, so workers may drop those pages. Any marks that the same
    /// attempts wrote must stay.
    pub fn consume(&mut self, cx: &mut Context<'_>, query: QueryId, rows: Rows, ledger: &Ledger) {
        while let Some(had) = self.unconsumed.pop_front_if(|it| it.through <= rows) {
            self.consumed = had.through;
            self.delivered = self.delivered.saturating_sub(1);
            self.unconsumed_bytes.0 -= had.page.size.bytes.0;
            self.consumed_bytes += had.page.size.bytes;
            let reading = cx.now.saturating_sub(self.first_delivery.unwrap_or(cx.now));
            let lead = self.consumed_bytes.0 as f64 * LEAD.div_duration_f64(reading.max(LEAD));
            self.window = Some(WIDEST_WINDOW.min(WINDOW + Bytes(lead as u64)));
            let Page { stage, attempt, holder, .. } = had.page;
            let exchange = ledger.stage(stage).stage.fragment.sink.exchange;
            cx.send(holder, Order::Discard { query, attempt, exchange });
        }
    }

    pub fn consumed(&self) -> Rows {
        self.consumed
    }

    /// Forgets every page. Fetches that are under way are still answered, so they are remembered.
    pub fn start_over(&mut self) {
        let Self { collecting, collecting_bytes, unread_since, .. } = std::mem::take(self);
        *self = Self { collecting, collecting_bytes, unread_since, ..Self::default() };
    }

    /// Notes whether the query now waits for nothing but its client.
    pub fn set_unread(&mut self, is_unread: bool, now: Duration) {
        self.unread_since = is_unread.then(|| self.unread_since.unwrap_or(now));
    }

    /// For how long the query has waited for nothing but its client, if it does.
    pub fn unread_for(&self, now: Duration) -> Option<Duration> {
        self.unread_since.map(|since| now - since)
    }
}
