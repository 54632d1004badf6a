//! Calls about stored files. They share the connections and the deadlines of outputs.

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use pivotwell_operators::exchange::Frame;
use pivotwell_protocol::{Error, FileCall, FileReply, FileRequest, Holder, Result, SqlState};
use tonic::Status;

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
        let replies = self.call(&holder.address, &wanted).map(|frame| {
            let frame = frame.map_err(|reason| Error::new(SqlState::CONNECTION_FAILURE, reason))?;
            match postcard::from_bytes(&frame.note).map_err(Error::internal)? {
                FileReply::Failed(error) => Err(error),
                reply => Ok((reply, frame.body)),
            }
        });
        replies.chain(stream::iter([Err(cut_short())]))
    }
}

pub(super) fn frame((reply, body): (FileReply, Bytes)) -> Result<Frame, Status> {
    let note = postcard::to_stdvec(&reply).map_err(|cause| Status::internal(cause.to_string()))?;
    Ok(Frame { note: note.into(), header: Bytes::new(), body })
}

fn cut_short() -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, "its answer was cut short")
}
