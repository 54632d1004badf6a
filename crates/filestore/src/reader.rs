//! Reads a stored file for a scan: from this disk if it can, and else from any other holder.
//!
//! Every read falls back on its own, so a scan goes on through a damaged block or a holder's death.
//! Nor does it wait to learn that a holder is unreachable: one that is slow to answer is raced, if the other holder
//! [consents](crate::serving).

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::{BoxFuture, ready, select_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use pivotwell_formats::storage::{Ranges, Storage};
use pivotwell_protocol::{
    Error, Failure, File, FileId, FileRequest, Holder, QueryId, Result, Route, SqlState, Stored,
    Urgency, Waypoint,
};
use tokio::sync::OnceCell;

use crate::FileStore;
use crate::recent_reads::SHORT_RANGE_BYTES;
use crate::seal::Sealed;
use crate::serving::is_refusal;

/// The wait doubles with each refusal, up to the second of these.
const BEFORE_ASKING_ANOTHER: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(2);
/// A route has up to ten hops, and an ancestor may have died.
const BEFORE_LEAVING_THE_ROUTE: Duration = Duration::from_millis(400);

/// The stored files, as one query reads them.
#[derive(Clone)]
pub struct QueryReader {
    store: FileStore,
    query: QueryId,
    route: Arc<[Waypoint]>,
    /// The files in which tasks on many workers look the same keys up.
    hot: Arc<Mutex<HashSet<FileId>>>,
    route_has_failed: Arc<AtomicBool>,
    /// The files of which a holder has sent this query some bytes.
    vouched: Arc<Mutex<HashMap<FileId, Arc<OnceCell<()>>>>>,
}

struct Opened {
    reader: QueryReader,
    file: Arc<File>,
    own: Option<Sealed>,
}

/// The rest of a range, and who may yet have it.
struct Fetch {
    store: FileStore,
    file: Arc<File>,
    range: Range<u64>,
    urgency: Urgency,
    query: Option<QueryId>,
    untried: VecDeque<Arc<Holder>>,
    /// Each for all of `range`.
    asked: Vec<(Arc<Holder>, BoxStream<'static, Result<Bytes>>)>,
    refusals: Vec<(Arc<Holder>, Error)>,
    before_asking_another: Duration,
}

impl Storage for QueryReader {
    fn keeps(&self, file: &File) -> bool {
        file.stored.is_some()
    }

    fn open(&self, file: &Arc<File>) -> Result<Arc<dyn Ranges>, Failure> {
        let folder = &self.store.0.folder;
        let own = file.stored.as_ref().map(|it| folder.open_copy(it.id, Some(it.checksum)));
        Ok(Arc::new(Opened {
            reader: self.clone(),
            file: file.clone(),
            own: own.and_then(Result::ok),
        }))
    }
}

impl Ranges for Opened {
    fn is_near(&self) -> bool {
        self.own.is_some()
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, Failure>> {
        let Self { reader: reader @ QueryReader { store, .. }, file, own } = self;
        if let (Some(own), Some(stored)) = (own, &file.stored) {
            match own.read(range.clone()) {
                Ok(bytes) => return ready(Ok(bytes)).boxed(),
                Err(cause) => store.0.folder.suspect(stored.id, &cause),
            }
        }
        let whole = reader.clone().read_remote(file.clone(), range);
        // The reader of a near file waits with its thread, so another must do the work.
        let file = file.stored.as_ref().map(|stored| stored.id).unwrap_or_default();
        let no_copy = move |error| Failure::NoCopy { file, error };
        let (reading, outcome) = whole.map_err(no_copy).remote_handle();
        store.0.network.spawn(reading);
        outcome.boxed()
    }
}

impl QueryReader {
    async fn read_remote(self, file: Arc<File>, range: Range<u64>) -> Result<Bytes> {
        let _waiting = self.store.0.peers.traffic.find(Some(self.query)).wait_for_file();
        let Some(stored) = &file.stored else { return self.fetch(&file, range).await };
        let slot = self.store.0.recent_reads.slot(stored, range.clone());
        let vouched = self.vouched.lock().entry(stored.id).or_default().clone();
        let fetch = || self.fetch(&file, range).inspect_ok(|_| drop(vouched.set(())));
        let bytes = slot.get_or_try_init(fetch).await?;
        // Whether a table can be read must not depend on earlier queries, so each has a holder answer once.
        let last_byte = file.size.0.saturating_sub(1)..file.size.0;
        vouched.get_or_try_init(|| self.fetch(&file, last_byte).map_ok(drop)).await?;
        Ok(bytes.clone())
    }

    async fn fetch(&self, file: &Arc<File>, range: Range<u64>) -> Result<Bytes> {
        if let Some(bytes) = self.read_along_route(file, range.clone()).await {
            return Ok(bytes);
        }
        let mut all = BytesMut::with_capacity((range.end - range.start) as usize);
        let mut pieces =
            self.store.fetch(file.clone(), range, Urgency::Statement, Some(self.query));
        while let Some(piece) = pieces.try_next().await? {
            all.extend_from_slice(&piece);
        }
        Ok(all.freeze())
    }

    /// Has a few pages of a hot file passed on from worker to worker, so that its holders' load does not
    /// grow with the cluster. After any failure, the query asks only the holders.
    async fn read_along_route(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        let (stored, length) = (file.stored.as_ref()?, (range.end - range.start) as usize);
        if length > SHORT_RANGE_BYTES
            || self.route_has_failed.load(Relaxed)
            || !self.hot.lock().contains(&stored.id)
        {
            return None;
        }
        // Workers share a reply only if they ask the same holder, which all do while it is well.
        let holder = self.store.others(stored.holders.clone()).into_iter().next()?;
        let (&Stored { id, checksum, .. }, query) = (stored, Some(self.query));
        let request = FileRequest::Read { id, checksum, range, urgency: Urgency::Statement, query };
        let pieces = self.store.0.peers.read(&holder, request, &self.route).try_collect::<Vec<_>>();
        let pieces = tokio::time::timeout(BEFORE_LEAVING_THE_ROUTE, pieces).await;
        let bytes =
            pieces.ok().and_then(Result::ok).map(|it| it.concat()).filter(|it| it.len() == length);
        self.route_has_failed.fetch_or(bytes.is_none(), Relaxed);
        bytes.map(Bytes::from)
    }

    pub fn note_hot(&self, files: impl Iterator<Item = FileId>) {
        self.hot.lock().extend(files);
    }
}

impl FileStore {
    pub fn reader(&self, query: QueryId, route: Route) -> QueryReader {
        QueryReader {
            store: self.clone(),
            query,
            route: route.into(),
            hot: Arc::default(),
            route_has_failed: Arc::default(),
            vouched: Arc::default(),
        }
    }

    /// Exactly these bytes, from the file's holders. Each takes over where the last one failed.
    pub(crate) fn fetch(
        &self,
        file: Arc<File>,
        range: Range<u64>,
        urgency: Urgency,
        query: Option<QueryId>,
    ) -> BoxStream<'static, Result<Bytes>> {
        let holders = file.stored.iter().flat_map(|stored| stored.holders.clone());
        let own = holders.clone().filter(|holder| holder.disk == self.disk());
        let untried = self.others(holders).into_iter().chain(own).collect();
        let (store, asked, refusals) = (self.clone(), Vec::new(), Vec::new());
        let before_asking_another = BEFORE_ASKING_ANOTHER.start;
        let fetch = Fetch {
            store,
            file,
            range,
            urgency,
            query,
            untried,
            asked,
            refusals,
            before_asking_another,
        };
        stream::try_unfold(fetch, async |mut fetch| Ok(fetch.next().await?.map(|it| (it, fetch))))
            .boxed()
    }
}

impl Fetch {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        while !self.range.is_empty() {
            let (at, piece) = self.first_answer().await?;
            let (holder, pieces) = self.asked.remove(at);
            let error = match piece {
                Some(Ok(bytes)) if bytes.len() as u64 <= self.range.end - self.range.start => {
                    self.range.start += bytes.len() as u64;
                    self.asked[..at].iter().for_each(|(late, _)| self.store.distrust(late));
                    // The others would send these bytes again. They are kept for a later failure.
                    let overtaken = std::mem::replace(&mut self.asked, vec![(holder, pieces)]);
                    self.untried.extend(overtaken.into_iter().map(|(holder, _)| holder));
                    // A copy that was damaged in these may have the next ones.
                    let is_damaged = |it: &mut (_, Error)| it.1.state == SqlState::DATA_CORRUPTED;
                    self.untried.extend(self.refusals.extract_if(.., is_damaged).map(|it| it.0));
                    return Ok(Some(bytes));
                }
                Some(Err(error)) if is_refusal(&error) => {
                    self.before_asking_another =
                        BEFORE_ASKING_ANOTHER.end.min(2 * self.before_asking_another);
                    self.untried.push_back(holder);
                    continue;
                }
                Some(Err(error)) => error,
                _ => Error::new(SqlState::PROTOCOL_VIOLATION, "it sent other bytes than asked"),
            };
            self.store.blame(&holder, &error);
            self.refusals.push((holder, error));
        }
        Ok(None)
    }

    /// Which of those asked has answered, and how. While a statement waits, more are asked.
    async fn first_answer(&mut self) -> Result<(usize, Option<Result<Bytes>>)> {
        if self.asked.is_empty() {
            self.ask_next(self.urgency)?;
        }
        loop {
            let answers = select_all(self.asked.iter_mut().map(|(_, pieces)| pieces.next()));
            let answer = answers.map(|(piece, at, _)| (at, piece));
            if self.urgency != Urgency::Statement || self.untried.is_empty() {
                return Ok(answer.await);
            }
            if let Ok(answer) = tokio::time::timeout(self.before_asking_another, answer).await {
                return Ok(answer);
            }
            self.ask_next(Urgency::SecondRead)?;
        }
    }

    fn ask_next(&mut self, urgency: Urgency) -> Result<()> {
        let (Some(holder), Some(&Stored { id, checksum, .. })) =
            (self.untried.pop_front(), self.file.stored.as_ref())
        else {
            return Err(self.no_copy());
        };
        let (range, query) = (self.range.clone(), self.query);
        let pieces = match holder.disk == self.store.disk() {
            true => self.store.clone().pieces(id, checksum, range, urgency).boxed(),
            false => {
                let request = FileRequest::Read { id, checksum, range, urgency, query };
                self.store.0.peers.read(&holder, request, &[])
            }
        };
        self.asked.push((holder, pieces));
        Ok(())
    }

    fn no_copy(&self) -> Error {
        let refusals = &self.refusals;
        let gone = [SqlState::UNDEFINED_FILE, SqlState::DATA_CORRUPTED];
        let (state, verdict, hint) = match refusals.iter().all(|it| gone.contains(&it.1.state)) {
            true => (
                SqlState::DATA_CORRUPTED,
                "is left",
                "Start any worker that has a copy on its disk. Else load the table again.",
            ),
            false => (
                SqlState::IO_ERROR,
                "can be reached",
                "Start any of these workers. No data is lost unless all of their disks are.",
            ),
        };
        let reasons = refusals.iter().map(|(holder, error)| format!("{}: {error}.", holder.name));
        let detail = match refusals.is_empty() {
            true => "Every copy was found damaged or missing.".to_owned(),
            false => reasons.collect::<Vec<_>>().join(" "),
        };
        let message = format!("no copy of {} {verdict}", self.file.location);
        Error::new(state, message).with_detail(detail).with_hint(hint)
    }
}
