//! Calls about stored files. They share the connections, deadlines and detours of outputs, and
//! their frames are checksummed and numbered in the same way.

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use pivotwell_exchange::Frame;
use pivotwell_protocol::{Error, FileCall, FileReply, FileRequest, Holder, Result, SqlState};
use tonic::Status;

use super::server::refusal;
use super::{Client, Wanted};

/// What answers for a worker's stored files. Each reply may have bytes with it.
pub trait FileService: Send + Sync + 'static {
    fn answer(&self, call: FileCall) -> BoxStream<'static, (FileReply, Bytes)>;
}

impl Client {
    /// The last reply to `request`.
    pub async fn ask(&self, holder: &Holder, request: FileRequest) -> Result<FileReply> {
        let replies = self.replies(holder, request).map_ok(|(reply, _)| reply);
        let mut last = replies.try_filter(|reply| future::ready(*reply != FileReply::More));
        last.next().await.unwrap_or_else(|| Err(cut_short()))
    }

    /// The bytes that answer `request`. The stream ends only if they were all.
    pub fn read(&self, holder: &Holder, request: FileRequest) -> BoxStream<'static, Result<Bytes>> {
        let replies = self.replies(holder, request);
        let pieces = replies.try_take_while(|(reply, _)| future::ok(*reply == FileReply::More));
        pieces.map_ok(|(_, bytes)| bytes).boxed()
    }

    fn replies(
        &self,
        holder: &Holder,
        request: FileRequest,
    ) -> impl Stream<Item = Result<(FileReply, Bytes)>> + Unpin + use<> {
        let wanted = Wanted::Files(FileCall { disk: holder.disk, request });
        let replies = self.call(&holder.address, &wanted).enumerate().map(|(position, frame)| {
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

pub(super) fn no_answer(reason: impl ToString) -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, reason.to_string())
}

fn cut_short() -> Error {
    no_answer("its answer was cut short")
}
