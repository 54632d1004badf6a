//! Calls about stored files. They share the connections, deadlines and detours of outputs, and
//! their frames are checksummed and numbered in the same way.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use pivotwell_exchange::Frame;
use pivotwell_protocol::{
    Error, FileCall, FileReply, FileRequest, FileTraffic, Holder, QueryId, Result, SqlState,
    Waypoint,
};
use tonic::Status;

use super::server::refusal;
use super::{Client, QueryTraffic, Wanted};

/// What answers for a worker's stored files. Each reply may have bytes with it.
pub trait FileService: Send + Sync + 'static {
    fn answer(&self, call: FileCall) -> BoxStream<'static, (FileReply, Bytes)>;
}

impl Client {
    /// The last reply to `request`.
    pub async fn ask(&self, holder: &Holder, request: FileRequest) -> Result<FileReply> {
        let replies = self.replies(holder, request, &[]).map_ok(|(reply, _)| reply);
        let mut last = replies.try_filter(|reply| future::ready(*reply != FileReply::More));
        last.next().await.unwrap_or_else(|| Err(cut_short()))
    }

    /// The bytes that answer `request`. The stream ends only if they were all.
    /// With a `route`, the reply is [shared](super::shared) among all workers that make the same request.
    pub fn read(
        &self,
        holder: &Holder,
        request: FileRequest,
        route: &[Waypoint],
    ) -> BoxStream<'static, Result<Bytes>> {
        let traffic = self.traffic.find(request.query());
        traffic.note_file_read(route.get(1).map_or(&holder.address, |parent| &parent.address));
        let replies = self.replies(holder, request, route).inspect_ok(move |(_, bytes)| {
            let received = pivotwell_protocol::Bytes(bytes.len() as u64);
            traffic.note_files(FileTraffic { received, ..FileTraffic::default() });
        });
        let pieces = replies.try_take_while(|(reply, _)| future::ok(*reply == FileReply::More));
        pieces.map_ok(|(_, bytes)| bytes).boxed()
    }

    fn replies(
        &self,
        holder: &Holder,
        request: FileRequest,
        route: &[Waypoint],
    ) -> impl Stream<Item = Result<(FileReply, Bytes)>> + Unpin + use<> {
        let wanted = Wanted::Files(FileCall { disk: holder.disk, request });
        let replies =
            self.call(&holder.address, &wanted, route).enumerate().map(|(position, frame)| {
                let frame = frame.map_err(no_answer)?;
                match frame.open(position as u64).map_err(no_answer)? {
                    FileReply::Failed(error) => Err(error),
                    reply => Ok((reply, frame.body)),
                }
            });
        replies.chain(stream::iter([Err(cut_short())]))
    }
}

pub(super) fn frames(
    replies: impl Stream<Item = (FileReply, Bytes)>,
) -> impl Stream<Item = Result<Frame, Status>> {
    let seal = |(position, (reply, body))| Frame::of_bytes(position as u64, &reply, body);
    replies.enumerate().map(seal).map_err(refusal)
}

/// Counts `frames` as one read that this worker has served or passed on.
pub(super) fn count_served(
    frames: impl Stream<Item = Result<Frame, Status>>,
    traffic: Arc<QueryTraffic>,
) -> impl Stream<Item = Result<Frame, Status>> {
    traffic.note_files(FileTraffic { reads_served: 1, ..FileTraffic::default() });
    frames.inspect_ok(move |frame| {
        let sent = pivotwell_protocol::Bytes(frame.body.len() as u64);
        traffic.note_files(FileTraffic { sent, ..FileTraffic::default() });
    })
}

impl Wanted<'_> {
    /// Set if this is a query's read of a stored file.
    pub(super) fn file_reader(&self) -> Option<QueryId> {
        match self {
            Self::Files(call) => call.request.query(),
            Self::Shared { ticket, query: None, .. } => match postcard::from_bytes(ticket) {
                Ok(Wanted::Files(call)) => call.request.query(),
                _ => None,
            },
            _ => None,
        }
    }
}

pub(super) fn no_answer(reason: impl ToString) -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, reason.to_string())
}

fn cut_short() -> Error {
    no_answer("its answer was cut short")
}
