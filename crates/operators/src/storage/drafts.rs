//! Files that are being written to a folder or a bucket. Nothing is seen under a draft's name until
//! it is published, and then all of it is.

use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use datafusion::common::{DataFusionError, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use object_store::{MultipartUpload, ObjectStoreExt};
use pivotwell_protocol::{Bytes, Error, Failure, File, SqlState};
use tempfile::NamedTempFile;
use tokio::runtime::Handle;

use super::Object;
use crate::failure::raise;
use crate::write::Draft;

/// The least that S3 takes. It takes at most 10,000 parts, so they grow as they get many.
const PART_BYTES: usize = 5 << 20;
const PARTS_OF_ONE_SIZE: usize = 250;
/// One part is filled while another is sent.
pub const UPLOAD_BYTES: usize = 2 * PART_BYTES;

const WRITE_BYTES: usize = 256 << 10;

pub struct LocalDraft {
    path: PathBuf,
    hidden: BufWriter<NamedTempFile>,
}

impl LocalDraft {
    /// The caller has judged `path`. Its folder must exist.
    pub fn new(path: PathBuf) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        let builder = builder.prefix(".draft-").permissions(PermissionsExt::from_mode(0o666));
        let hidden = builder.tempfile_in(folder_of(&path)).map_err(|it| unwritable(&path, &it))?;
        Ok(Self { path, hidden: BufWriter::with_capacity(WRITE_BYTES, hidden) })
    }

    fn persist(self) -> io::Result<File> {
        let hidden = self.hidden.into_inner()?;
        hidden.as_file().sync_all()?;
        let size = Bytes(hidden.persist(&self.path)?.metadata()?.len());
        std::fs::File::open(folder_of(&self.path))?.sync_all()?;
        Ok(File { location: self.path.to_string_lossy().into(), size, ..File::default() })
    }
}

impl Write for LocalDraft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hidden.write(bytes).map_err(|it| io::Error::other(unwritable(&self.path, &it)))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Draft for LocalDraft {
    fn publish(self: Box<Self>) -> BoxFuture<'static, Result<File>> {
        Box::pin(async {
            let path = self.path.clone();
            let persisted = tokio::task::spawn_blocking(|| self.persist()).await;
            persisted.unwrap_or_else(|it| Err(it.into())).map_err(|it| unwritable(&path, &it))
        })
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn unwritable(path: &Path, cause: &io::Error) -> DataFusionError {
    let state = match cause.kind() {
        io::ErrorKind::NotFound => SqlState::UNDEFINED_FILE,
        _ => SqlState::of_io(cause),
    };
    let message = format!("could not write {}: {}", path.display(), cause.kind());
    raise(Failure::Query(Error::new(state, message)))
}

/// Writing waits, with its thread, while the store is more than a part behind.
pub struct Upload {
    object: Object,
    network: Handle,
    filling: Vec<u8>,
    parts: usize,
    size: u64,
    /// Set once the first part has been given to it.
    sending: Option<RemoteHandle<object_store::Result<Parts>>>,
}

/// An upload in parts. Unless it was completed, dropping it tells the store to forget them.
struct Parts(Option<Box<dyn MultipartUpload>>, Handle);

impl Drop for Parts {
    fn drop(&mut self) {
        if let Some(mut upload) = self.0.take() {
            self.1.spawn(async move { upload.abort().await });
        }
    }
}

impl Upload {
    pub fn new(object: Object, network: Handle) -> Self {
        Self { object, network, filling: Vec::new(), parts: 0, size: 0, sending: None }
    }

    fn part_bytes(&self) -> usize {
        PART_BYTES * (1 + self.parts / PARTS_OF_ONE_SIZE)
    }

    /// Starts to send what has been filled, once the part before it is there.
    async fn send(&mut self) -> object_store::Result<()> {
        let earlier = match self.sending.take() {
            Some(sending) => Some(sending.await?),
            None => None,
        };
        let (part, Object { client, key, .. }) =
            (std::mem::take(&mut self.filling), self.object.clone());
        self.parts += 1;
        self.sending = Some(self.spawn(async move {
            let mut parts = match earlier {
                Some(parts) => parts,
                None => Parts(Some(client.put_multipart(&key).await?), Handle::current()),
            };
            if let Some(upload) = parts.0.as_mut().filter(|_| !part.is_empty()) {
                upload.put_part(part.into()).await?;
            }
            Ok(parts)
        }));
        Ok(())
    }

    async fn complete(&mut self) -> object_store::Result<()> {
        if self.sending.is_some() {
            self.send().await?;
        }
        let (all, sending) = (std::mem::take(&mut self.filling), self.sending.take());
        let Object { client, key, .. } = self.object.clone();
        self.spawn(async move {
            let Some(sending) = sending else {
                return client.put(&key, all.into()).await.map(drop);
            };
            let mut parts = sending.await?;
            if let Some(upload) = &mut parts.0 {
                upload.complete().await?;
            }
            parts.0 = None;
            Ok(())
        })
        .await
    }

    fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (work, outcome) = work.remote_handle();
        self.network.spawn(work);
        outcome
    }

    fn failure(&self, cause: &object_store::Error) -> DataFusionError {
        raise(match self.object.error("write", cause) {
            error if error.state == SqlState::INSUFFICIENT_PRIVILEGE => Failure::Query(error),
            error => Failure::Worker(error),
        })
    }
}

impl Write for Upload {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.filling.len() == self.part_bytes() {
            let sent = futures::executor::block_on(self.send());
            sent.map_err(|cause| io::Error::other(self.failure(&cause)))?;
            self.filling.reserve_exact(self.part_bytes());
        }
        let taken = bytes.len().min(self.part_bytes() - self.filling.len());
        self.filling.extend_from_slice(&bytes[..taken]);
        self.size += taken as u64;
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Draft for Upload {
    fn publish(mut self: Box<Self>) -> BoxFuture<'static, Result<File>> {
        Box::pin(async move {
            self.complete().await.map_err(|cause| self.failure(&cause))?;
            Ok(File { location: self.object.location(), size: Bytes(self.size), ..File::default() })
        })
    }
}
