//! Whole messages between a coordinator and one of its sandboxes. Both sides block, and take turns.

use std::io::{BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// What a sandbox can make its coordinator hold at a time.
const LARGEST_MESSAGE: Bytes = Bytes::mib(128);
const HEADER_BYTES: usize = size_of::<u64>();

pub struct Channel {
    socket: Mutex<BufReader<UnixStream>>,
    broken: AtomicBool,
    largest_received: Bytes,
}

impl Channel {
    pub fn to_sandbox(socket: UnixStream) -> Self {
        let socket = BufReader::with_capacity(32 << 10, socket).into();
        Self { socket, broken: false.into(), largest_received: LARGEST_MESSAGE }
    }

    /// A sandbox takes whatever fits its memory.
    pub fn to_coordinator(socket: UnixStream) -> Self {
        Self { largest_received: Bytes(u64::MAX), ..Self::to_sandbox(socket) }
    }

    /// Whether the other side has hung up.
    pub fn is_broken(&self) -> bool {
        self.broken.load(Relaxed)
    }

    pub fn send(&self, message: &impl Serialize) -> Result<()> {
        let mut framed = Vec::with_capacity(1024);
        framed.resize(HEADER_BYTES, 0);
        postcard::to_io(message, &mut framed).map_err(Error::internal)?;
        let length = (framed.len() - HEADER_BYTES) as u64;
        framed[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        self.socket.lock().get_mut().write_all(&framed).map_err(|cause| self.break_off(&cause))
    }

    /// The next message, and its size. After an error, no other can be read.
    pub fn receive<T: DeserializeOwned>(&self) -> Result<(T, usize)> {
        let (mut socket, mut header) = (self.socket.lock(), [0; HEADER_BYTES]);
        socket.read_exact(&mut header).map_err(|cause| self.break_off(&cause))?;
        let size = Bytes(u64::from_le_bytes(header));
        if size > self.largest_received {
            let message = format!("a plan or a batch of rows of {size} is too large");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_detail(format!("The coordinator takes up to {LARGEST_MESSAGE}.")));
        }
        let mut encoded = vec![0; size.0 as usize];
        socket.read_exact(&mut encoded).map_err(|cause| self.break_off(&cause))?;
        Ok((decode(&encoded)?, encoded.len()))
    }

    pub fn exchange<T: DeserializeOwned>(&self, message: &impl Serialize) -> Result<T> {
        self.send(message)?;
        Ok(self.receive()?.0)
    }

    fn break_off(&self, cause: &std::io::Error) -> Error {
        self.broken.store(true, Relaxed);
        Error::new(SqlState::SYSTEM_ERROR, format!("the statement's process is gone: {cause}"))
    }
}

/// Both sides are one program, so what fails to decode is a type that is nested too deeply.
pub fn decode<T: DeserializeOwned>(encoded: &[u8]) -> Result<T> {
    postcard::from_bytes(encoded).map_err(|cause| match cause {
        postcard::Error::SerdeDeCustom => {
            Error::new(SqlState::STATEMENT_TOO_COMPLEX, "a type is too deeply nested")
        }
        other => Error::internal(other),
    })
}
