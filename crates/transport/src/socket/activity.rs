//! Finds accepted connections whose caller has gone, without sending anything.
//!
//! A caller that waits on a silent connection pings it, and closes one that it does not use. So if no byte
//! moves for long, in either direction, the caller is paused or gone.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{LONGEST_IDLE, PING_INTERVAL, PING_TIMEOUT};

const TIME_BETWEEN_LOOKS: Duration = Duration::from_secs(35);

/// Whether bytes have moved since it was last looked at.
#[derive(Clone, Default)]
pub(super) struct Activity(Arc<AtomicBool>);

pub(super) struct Watched<S> {
    socket: S,
    activity: Activity,
}

impl Activity {
    pub fn watch<S>(&self, socket: S) -> Watched<S> {
        Watched { socket, activity: self.clone() }
    }

    pub async fn until_abandoned(&self, has_call: impl Fn() -> bool) {
        let mut silence = Duration::ZERO;
        while !self.look(&mut silence, has_call()) {
            tokio::time::sleep(TIME_BETWEEN_LOOKS).await;
        }
    }

    /// Says whether the caller has gone. Looks are counted, not timed, so that a pause of this process is not
    /// blamed on the caller.
    fn look(&self, silence: &mut Duration, has_call: bool) -> bool {
        let has_moved = self.0.swap(false, Relaxed);
        *silence = if has_moved { Duration::ZERO } else { *silence + TIME_BETWEEN_LOOKS };
        *silence >= PING_TIMEOUT + if has_call { PING_INTERVAL } else { LONGEST_IDLE }
    }

    fn note<T>(&self, polled: Poll<T>) -> Poll<T> {
        if polled.is_ready() {
            self.0.store(true, Relaxed);
        }
        polled
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, activity } = self.get_mut();
        activity.note(Pin::new(socket).poll_read(cx, buffer))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, activity } = self.get_mut();
        activity.note(Pin::new(socket).poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_connection_is_abandoned_only_after_long_without_a_byte() {
        for (has_call, looks) in [(true, 2), (false, 11)] {
            let (activity, mut silence) = (Activity::default(), Duration::ZERO);
            let mut socket = activity.watch(tokio::io::sink());
            for _ in 0..20 {
                assert!(!activity.look(&mut silence, has_call));
                socket.write_all(b"ping").await.unwrap();
                assert!(!activity.look(&mut silence, has_call));
            }
            assert_eq!((1..).find(|_| activity.look(&mut silence, has_call)), Some(looks));
        }
    }
}
