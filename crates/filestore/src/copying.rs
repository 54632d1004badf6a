//! Makes this disk hold a good copy of a file. A write's second copy, a repair and a move to a new
//! worker are all this one step, and doing it twice is harmless.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use pivotwell_protocol::{Error, File, FileRequest, Result, SqlState, Stored, Urgency};
use tokio::sync::mpsc;

use crate::seal::{Sealed, first_block, pieces};
use crate::{FileStore, write_error};

impl FileStore {
    /// Tells `progress` whenever it has got further.
    pub(crate) async fn keep(
        self,
        file: Arc<File>,
        urgency: Urgency,
        progress: mpsc::Sender<()>,
    ) -> Result<()> {
        let Some(&Stored { id, checksum, .. }) = file.stored.as_ref() else {
            return Err(Error::internal(format!("{} is not a stored file", file.location)));
        };
        let (throttle, verifying) = (self.0.throttle.clone(), progress.clone());
        let at_hand = self.long_on_disk(move |folder| {
            folder.verify(id, Some(checksum), |bytes| {
                std::thread::sleep(throttle.delay(bytes, urgency));
                let _ = verifying.try_send(());
            })
        });
        if at_hand.await.is_ok() {
            return Ok(());
        }
        let mut incoming = self.on_disk(|folder| folder.incoming()).await.map_err(write_error)?;
        let mut rest = 0..file.size.0;
        let mut arriving = self.fetch(file.clone(), rest.clone(), urgency, None);
        loop {
            let bytes = match arriving.try_next().await {
                Ok(Some(bytes)) => bytes,
                Ok(None) => break,
                Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                    let block = self.unsealed_block(&file, rest.clone()).await.ok_or(error)?;
                    let after = rest.start + block.len() as u64..rest.end;
                    arriving = self.fetch(file.clone(), after, urgency, None);
                    block
                }
                Err(error) => return Err(error),
            };
            rest.start += bytes.len() as u64;
            self.0.throttle.pace(bytes.len(), urgency).await;
            let append = self.on_disk(move |_| incoming.write_all(&bytes).map(|()| incoming));
            incoming = append.await.map_err(write_error)?;
            let _ = progress.try_send(());
        }
        let admitting = self.on_disk(move |folder| {
            let sealed = Sealed::open(incoming.file().try_clone()?, id)?;
            pieces(0..sealed.size()).try_for_each(|piece| sealed.read(piece).map(drop))?;
            folder.take_in(incoming, id)
        });
        admitting.await.map_err(write_error)
    }

    /// The first block of `rest`, from a copy that is cut short or damaged in its tail. It is of use
    /// only if another has its tail, by which the new copy is verified in the end.
    async fn unsealed_block(&self, file: &Arc<File>, rest: Range<u64>) -> Option<Bytes> {
        let last_byte = rest.end.checked_sub(1)?..rest.end;
        self.fetch(file.clone(), last_byte, Urgency::Statement, None).try_next().await.ok()?;
        let (Stored { id, holders, .. }, range) = (file.stored.as_ref()?, first_block(rest));
        for holder in holders {
            let (id, range, wanted) = (*id, range.clone(), range.end - range.start);
            let block = match holder.disk == self.disk() {
                true => self.clone().unsealed(id, range).await.ok(),
                false => {
                    let request = FileRequest::ReadUnsealed { id, range };
                    self.0.peers.read(holder, request, &[]).try_next().await.ok().flatten()
                }
            };
            if block.as_ref().is_some_and(|it| it.len() as u64 == wanted) {
                return block;
            }
        }
        None
    }
}
