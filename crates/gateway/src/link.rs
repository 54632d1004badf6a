//! One session's connection to one coordinator.

use bytes::Bytes;
use pivotwell_listener::Peer;
use pivotwell_listener::postgres::violation;
use pivotwell_protocol::{Error, SqlState};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::Gateway;
use crate::contract::{CONTROL, HELLO, Hello, Purpose, Resume, ToGateway, control, decode, encode};
use crate::coordinators::Host;
use crate::frames::{HEADER_BYTES, Incoming};

/// Either of a relay's sockets.
pub struct Wire {
    pub reader: Box<dyn AsyncRead + Unpin + Send + Sync>,
    pub writer: Box<dyn AsyncWrite + Unpin + Send + Sync>,
    pub incoming: Incoming,
}

pub struct Link {
    pub wire: Wire,
    pub host: Host,
}

pub enum Failure {
    /// Another try may succeed.
    Passing(Error),
    Final(Error),
}

impl Wire {
    pub fn new(
        socket: Either<TcpStream, impl AsyncRead + AsyncWrite + Send + Sync + 'static>,
    ) -> Self {
        let incoming = Incoming::default();
        match socket {
            Either::Left(plain) => {
                let (reader, writer) = plain.into_split();
                Self { reader: Box::new(reader), writer: Box::new(writer), incoming }
            }
            Either::Right(secured) => {
                let (reader, writer) = tokio::io::split(secured);
                Self { reader: Box::new(reader), writer: Box::new(writer), incoming }
            }
        }
    }

    pub async fn receive(&mut self, longest: usize) -> Result<Bytes, Error> {
        loop {
            match self.incoming.message(longest)? {
                Some(message) => return Ok(message),
                None => self.incoming.fill(&mut self.reader).await.map_err(broken)?,
            }
        }
    }

    pub async fn send(&mut self, message: &[u8]) -> Result<(), Error> {
        self.writer.write_all(message).await.map_err(broken)?;
        self.writer.flush().await.map_err(broken)
    }
}

impl Gateway {
    pub(crate) async fn hello(
        &self,
        index: usize,
        client: Peer,
        purpose: Purpose,
    ) -> Result<Wire, Error> {
        let certificate_hash = self.listeners.certificate_hash().map(Vec::from);
        let hello = encode(&Hello { client, certificate_hash, purpose });
        self.coordinators.call(index, HELLO, &hello).await.map(Wire::new).map_err(broken)
    }

    /// One try at one coordinator. Also says whether that took the tentative mark.
    pub(crate) async fn resume(
        &self,
        client: Peer,
        token: String,
        resume: Resume,
    ) -> Result<(Link, bool), Failure> {
        let index = self.coordinators.choose().await;
        let asking = async {
            let mut wire = self.hello(index, client, Purpose::Resume { token }).await?;
            wire.send(&control(&resume)).await?;
            Ok((wire.receive(usize::MAX).await?, wire))
        };
        let (reply, wire) = self.unless_hopeless(index, asking).await.map_err(Failure::Passing)?;
        match decode(&reply[HEADER_BYTES..]).ok().filter(|_| reply[0] == CONTROL) {
            Some(ToGateway::Welcome { coordinator: id, took_tentative }) => {
                Ok((Link { wire, host: Host { index, id } }, took_tentative))
            }
            Some(ToGateway::TryAgain(error)) => Err(Failure::Passing(error)),
            Some(ToGateway::Refused(error)) => Err(Failure::Final(error)),
            _ => Err(Failure::Final(violation("the coordinator does not understand the gateway"))),
        }
    }

    pub(crate) async fn unless_hopeless<T>(
        &self,
        index: usize,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        tokio::select! {
            biased;
            outcome = step => outcome,
            () = self.coordinators.watcher().until_hopeless(index) => Err(self.coordinators.unavailable()),
        }
    }
}

pub fn broken(cause: std::io::Error) -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, format!("a connection of the gateway broke: {cause}"))
}
