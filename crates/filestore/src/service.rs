//! Answers other nodes. Every byte that it sends has just been checked.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use pivotwell_protocol::{
    Error, FileCall, FileId, FileReply, FileRequest, Result, SqlState, Urgency,
};
use pivotwell_transport::flight::FileService;
use tokio::sync::mpsc;

use crate::folder::Folder;
use crate::seal::{first_block, pieces};
use crate::{FileStore, read_error, write_error};

pub(crate) type Replies = BoxStream<'static, (FileReply, Bytes)>;

impl FileService for FileStore {
    fn answer(&self, FileCall { disk, request }: FileCall) -> Replies {
        if disk != self.disk() {
            let gone = Error::new(SqlState::UNDEFINED_FILE, "it has another disk now");
            return stream::iter([last(Err(gone))]).boxed();
        }
        // The other requests may well succeed, as when only syncs hang.
        if matches!(request, FileRequest::Inventory { .. } | FileRequest::Keep { .. })
            && let Err(error) = self.0.hangs.check()
        {
            return stream::iter([last(Err(error))]).boxed();
        }
        match request {
            FileRequest::Read { id, checksum, range, urgency, .. } => {
                let served = match self.0.serving.admit(urgency) {
                    Ok(served) => served,
                    Err(refusal) => return stream::iter([last(Err(refusal))]).boxed(),
                };
                let pieces = self.clone().pieces(id, checksum, range, urgency);
                with_end(pieces.inspect(move |_| _ = &served))
            }
            FileRequest::ReadUnsealed { id, range } => {
                with_end(self.clone().unsealed(id, range).into_stream())
            }
            FileRequest::Keep { file, urgency } => {
                let (progress, mut signs) = mpsc::channel(1);
                let signs = stream::poll_fn(move |cx| signs.poll_recv(cx));
                let kept = self.clone().keep(file, urgency, progress).map_ok(|()| FileReply::Done);
                let signs = signs.map(|()| (FileReply::More, Bytes::new()));
                stream::select(signs, kept.map(last).into_stream()).boxed()
            }
            FileRequest::BackUp { id, checksum, to } => self.back_up(id, checksum, to),
            FileRequest::Restore { from, keep_as } => self.restore(from, keep_as),
            FileRequest::Lacks(files) => {
                self.clone().lacking(files).map(last).into_stream().boxed()
            }
            FileRequest::Remember { commit, replica_set, cluster } => self.reply(move |folder| {
                folder.cluster.follow(&cluster)?;
                folder.remember(commit, &replica_set).map(|()| FileReply::Done)
            }),
            FileRequest::DescribeReplica => {
                self.reply(|folder| folder.describe_replica().map(FileReply::Replica))
            }
            FileRequest::RecallReplica => {
                self.reply(|folder| Ok(FileReply::Replica(folder.recall_replica())))
            }
            FileRequest::TakeBack(files) => {
                self.reply(move |folder| folder.take_back(&files).map(|()| FileReply::Done))
            }
            FileRequest::SetReplicaAside => {
                self.reply(|folder| folder.set_replica_aside().map(|()| FileReply::Done))
            }
            FileRequest::Inventory { fence, scope } => {
                self.0.folder.absence.lock().note_question();
                self.reply(move |folder| folder.inventory(fence, scope).map(FileReply::Inventory))
            }
            FileRequest::Remove { inventory, delete, set_aside } => self.reply(move |folder| {
                folder.remove(inventory, &delete, &set_aside).map(|()| FileReply::Done)
            }),
            FileRequest::ExtendReplica(piece) => {
                self.reply(move |folder| folder.extend_replica(piece).map(FileReply::Replica))
            }
            FileRequest::ReadReplica => with_end(self.clone().replica_bytes()),
        }
    }
}

impl FileStore {
    fn reply(
        &self,
        work: impl FnOnce(&Folder) -> std::io::Result<FileReply> + Send + 'static,
    ) -> Replies {
        let store = self.clone();
        async move { last(store.on_disk(work).await.map_err(write_error)) }.into_stream().boxed()
    }

    async fn lacking(self, mut files: Vec<FileId>) -> Result<FileReply> {
        let verifying = self.long_on_disk(move |folder| {
            files.retain(|&id| !folder.is_good(id) && folder.verify(id, None, drop).is_err());
            Ok(FileReply::Lacking(files))
        });
        verifying.await.map_err(write_error)
    }

    fn replica_bytes(self) -> impl Stream<Item = Result<Bytes>> {
        let opening = async move {
            let pieces = self.on_disk(|folder| Ok(folder.replica.pieces())).await?;
            Ok(stream::iter(pieces).then(move |piece| {
                let store = self.clone();
                async move { store.on_disk(move |_| piece.read()).await }
            }))
        };
        opening.try_flatten_stream().map_err(|cause| read_error(&cause))
    }

    pub(crate) async fn unsealed(self, id: FileId, range: Range<u64>) -> Result<Bytes> {
        let reading = self.on_disk(move |folder| folder.read_unsealed(id, first_block(range)));
        reading.await.map_err(|cause| read_error(&cause))
    }

    pub(crate) fn pieces(
        self,
        id: FileId,
        checksum: u64,
        range: Range<u64>,
        urgency: Urgency,
    ) -> impl Stream<Item = Result<Bytes>> {
        let opening = async move {
            let sealed = Arc::new(self.on_disk(move |it| it.open_copy(id, Some(checksum))).await?);
            Ok(stream::try_unfold(range, move |rest| {
                let (store, sealed) = (self.clone(), sealed.clone());
                async move {
                    let Some(piece) = pieces(rest.clone()).next() else { return Ok(None) };
                    let read = move |folder: &Folder| {
                        sealed.read(piece.clone()).or_else(|cause| {
                            folder.suspect(id, &cause);
                            // Another copy may be damaged in what comes before the bad block.
                            sealed.read(first_block(piece))
                        })
                    };
                    let bytes = store.on_disk(read).await?;
                    store.0.throttle.pace(bytes.len(), urgency).await;
                    let rest = rest.start + bytes.len() as u64..rest.end;
                    Ok(Some((bytes, rest)))
                }
            }))
        };
        opening.try_flatten_stream().map_err(|cause| read_error(&cause))
    }
}

fn with_end(pieces: impl Stream<Item = Result<Bytes>> + Send + 'static) -> Replies {
    let replies = pieces.map(|piece| match piece {
        Ok(bytes) => (FileReply::More, bytes),
        Err(error) => last(Err(error)),
    });
    replies.chain(stream::iter([last(Ok(FileReply::Done))])).boxed()
}

pub(crate) fn last(outcome: Result<FileReply>) -> (FileReply, Bytes) {
    (outcome.unwrap_or_else(FileReply::Failed), Bytes::new())
}
