//! Cuts the bytes of a socket into messages, and queues messages for one.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, Bytes, BytesMut};
use pivotwell_listener::postgres::violation;
use pivotwell_protocol::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::contract::CONTROL;

/// A message's type and length.
pub const HEADER_BYTES: usize = 5;
/// A read asks for more the more the last one brought, so that an idle connection holds little.
const READ_BYTES: (usize, usize) = (4 << 10, 512 << 10);
const PIECES_A_WRITE: usize = 64;

/// Bytes that have been read, and not yet taken as whole messages.
#[derive(Default)]
pub struct Incoming {
    bytes: BytesMut,
    last_read: usize,
}

impl Incoming {
    /// May be dropped at any moment. Fails at the end of the stream.
    pub async fn fill(&mut self, socket: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        let wanted = (2 * self.last_read).clamp(READ_BYTES.0, READ_BYTES.1);
        if self.bytes.capacity() - self.bytes.len() < wanted / 4 {
            self.bytes.reserve(wanted);
        }
        self.last_read = socket.read_buf(&mut self.bytes).await?;
        if self.last_read == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// The next message with its header, once it is whole.
    pub fn message(&mut self, longest: usize) -> Result<Option<Bytes>> {
        let Some(length) = length_at(&self.bytes, 0) else { return Ok(None) };
        if !(4..=longest).contains(&length) {
            return Err(violation(format!("invalid message length {length}")));
        }
        Ok((self.bytes.len() > length).then(|| self.take(length + 1)))
    }

    /// All whole messages before the next of the type [`CONTROL`], as one piece.
    pub fn replies(&mut self) -> Option<Bytes> {
        let (bytes, mut end) = (&self.bytes[..], 0);
        while let Some(length @ 4..) = length_at(bytes, end)
            && bytes[end] != CONTROL
            && end + length < bytes.len()
        {
            end += length + 1;
        }
        (end > 0).then(|| self.take(end))
    }

    fn take(&mut self, count: usize) -> Bytes {
        let taken = self.bytes.split_to(count).freeze();
        if count > 2 * READ_BYTES.1 {
            // The rest would keep a huge message's buffer alive.
            self.bytes = self.bytes[..].into();
        }
        taken
    }
}

#[inline]
fn length_at(bytes: &[u8], start: usize) -> Option<usize> {
    Some(u32::from_be_bytes(*bytes.get(start + 1..)?.first_chunk()?) as usize)
}

/// Whole messages that wait to be written.
#[derive(Default)]
pub struct Outgoing {
    pieces: VecDeque<Bytes>,
    bytes: usize,
    is_unflushed: bool,
}

impl Outgoing {
    pub fn push(&mut self, messages: impl Into<Bytes>) {
        let messages = messages.into();
        self.bytes += messages.len();
        self.pieces.push_back(messages);
        self.is_unflushed = true;
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_done(&self) -> bool {
        !self.is_unflushed
    }

    /// Writes some of it. May be dropped at any moment.
    pub async fn write(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        if self.bytes > 0 {
            let pieces = self.pieces.iter().take(PIECES_A_WRITE).map(|it| IoSlice::new(it));
            let mut count = socket.write_vectored(&pieces.collect::<Vec<_>>()).await?;
            self.bytes -= count;
            while let Some(piece) = self.pieces.pop_front_if(|it| it.len() <= count) {
                count -= piece.len();
            }
            self.pieces.front_mut().into_iter().for_each(|it| it.advance(count));
        }
        if self.bytes == 0 {
            socket.flush().await?;
            self.is_unflushed = false;
        }
        Ok(())
    }

    pub async fn write_all(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        while !self.is_done() {
            self.write(socket).await?;
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn take(&mut self) -> Vec<Bytes> {
        std::mem::take(self).pieces.into()
    }
}
