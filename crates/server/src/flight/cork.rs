//! Gathers what an HTTP/2 connection writes in one turn into few, large writes.
//!
//! gRPC clients take frames of 16 KiB, and `h2` writes and flushes each by itself. Every write
//! wakes the client, on the one task that carries the whole answer. Here a flush does nothing, and
//! all is flushed whenever the connection has to wait, so no byte is ever late.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// No more is gathered. An idle connection holds nothing.
const GATHERED_BYTES: usize = 256 << 10;

pub struct Corked<S>(Arc<Mutex<Gathering<S>>>);

struct Gathering<S> {
    socket: S,
    unsent: BytesMut,
}

/// Runs the connection that `serve` makes of `socket`.
pub async fn corked<S: AsyncWrite + Unpin, F: Future>(
    socket: S,
    serve: impl FnOnce(Corked<S>) -> F,
) -> io::Result<F::Output> {
    let shared = Arc::new(Mutex::new(Gathering { socket, unsent: BytesMut::new() }));
    let mut connection = pin!(serve(Corked(shared.clone())));
    poll_fn(|cx| {
        if let Poll::Ready(ended) = connection.as_mut().poll(cx) {
            return Poll::Ready(Ok(ended));
        }
        let gathering = &mut *shared.lock();
        let was_full = gathering.is_full();
        let sent = gathering.poll_send(cx)?;
        if was_full && !gathering.is_full() {
            // The connection may be waiting for the room, of which the socket will not tell it.
            cx.waker().wake_by_ref();
        }
        ready!(sent);
        gathering.unsent = BytesMut::new();
        ready!(Pin::new(&mut gathering.socket).poll_flush(cx))?;
        Poll::Pending
    })
    .await
}

impl<S: AsyncWrite + Unpin> Gathering<S> {
    fn is_full(&self) -> bool {
        self.unsent.len() >= GATHERED_BYTES
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unsent.advance(written),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Corked<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let gathering = &mut *self.0.lock();
        if gathering.is_full() && gathering.poll_send(cx)?.is_pending() && gathering.is_full() {
            return Poll::Pending;
        }
        let before = gathering.unsent.len();
        for part in parts {
            let room = GATHERED_BYTES - gathering.unsent.len();
            gathering.unsent.extend_from_slice(&part[..part.len().min(room)]);
        }
        Poll::Ready(Ok(gathering.unsent.len() - before))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let gathering = &mut *self.0.lock();
        ready!(gathering.poll_send(cx))?;
        Pin::new(&mut gathering.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn all_that_was_written_is_out_before_the_connection_waits() {
        let bytes: Vec<u8> = (0..3 * GATHERED_BYTES + 5).map(|at| (at % 251) as u8).collect();
        for socket_bytes in [1000, 4 * GATHERED_BYTES] {
            let (near, mut far) = duplex(socket_bytes);
            let server = corked(near, async |mut socket| {
                for frame in bytes.chunks(16 << 10) {
                    socket.write_all(frame).await.unwrap();
                }
                socket.read_u8().await.unwrap()
            });
            let client = async {
                let mut got = vec![0; bytes.len()];
                far.read_exact(&mut got).await.unwrap();
                far.write_u8(u8::from(got == bytes)).await.unwrap();
            };
            assert_eq!(tokio::join!(server, client).0.unwrap(), 1);
        }
    }
}
