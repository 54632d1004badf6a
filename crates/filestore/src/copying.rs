//! Makes this disk hold a good copy of a file. A write's second copy, a repair and a move to a new
//! worker are all this one step, and doing it twice is harmless.

use std::io::Write;
use std::sync::Arc;

use futures::TryStreamExt;
use pivotwell_protocol::{Error, File, Result, Stored, Urgency};
use tokio::sync::mpsc;

use crate::seal::{Sealed, pieces};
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
        let at_hand = self.on_disk(move |folder| {
            folder.verify(id, Some(checksum), |bytes| {
                std::thread::sleep(throttle.delay(bytes, urgency));
                let _ = verifying.try_send(());
            })
        });
        if at_hand.await.is_ok() {
            return Ok(());
        }
        let mut incoming = self.on_disk(|folder| folder.incoming()).await.map_err(write_error)?;
        let mut arriving = self.fetch(file.clone(), 0..file.size.0, urgency);
        while let Some(bytes) = arriving.try_next().await? {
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
}
