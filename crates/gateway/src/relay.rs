//! One client's connection, from its login to its end, through as many coordinators as that takes.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use pgwire::messages::Message;
use pivotwell_listener::postgres::{
    MAX_MESSAGE_BYTES, MAX_PACKET_BYTES, Startup, client_gone, error_response, violation,
};
use pivotwell_listener::{Peer, Socket, Stranger};
use pivotwell_protocol::{Error, Result, SqlState};
use tokio::io::AsyncWriteExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::contract::{CONTROL, Purpose, ToGateway, decode};
use crate::coordinators::{Advice, Cost, Host};
use crate::frames::HEADER_BYTES;
use crate::link::{Failure, Link, Wire};
use crate::transcript::Transcript;
use crate::{FAREWELL_TIMEOUT, Gateway};

/// How long a session waits for a coordinator. Its temporary tables are kept for longer.
const TIME_TO_RESUME: Duration = Duration::from_secs(240);
/// How long one does whose client has asked to cancel.
const TIME_TO_CANCEL: Duration = Duration::from_secs(10);
/// How long a new client does.
const TIME_TO_CONNECT: Duration = Duration::from_secs(30);
/// How long the last replies wait for a client that does not read.
const TIME_TO_READ_THE_END: Duration = Duration::from_secs(60);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// A coordinator that runs out of memory is killed without a word, so its statement may be the cause.
const MOST_DEATHS: u32 = 8;
const TERMINATE: &[u8] = b"X\0\0\0\x04";

/// Dropped once it has been passed on.
pub type CancelRequest = oneshot::Sender<()>;

pub struct Relay {
    gateway: Arc<Gateway>,
    peer: Peer,
    client: Wire,
    transcript: Transcript,
    token: String,
    /// The body of the `BackendKeyData` that the client has.
    key: Vec<u8>,
    cancels: (mpsc::Sender<CancelRequest>, mpsc::Receiver<CancelRequest>),
}

/// Why a relay stops using a link.
enum Stop {
    /// The session is over. The client is told this, unless it has been told or has gone.
    End(Option<Error>),
    Move,
    Died,
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::End(Some(error))
    }
}

impl Relay {
    pub(crate) fn new(gateway: Arc<Gateway>, peer: Peer, socket: Socket) -> Self {
        let (transcript, token, key) = Default::default();
        Self {
            gateway,
            peer,
            client: Wire::new(socket),
            transcript,
            token,
            key,
            cancels: mpsc::channel(1),
        }
    }

    pub async fn serve(mut self, startup: Result<Startup>, stranger: Stranger) {
        let admitted = stranger.in_time(async { self.log_in(startup?).await }).await;
        let error = match admitted {
            Ok(Some(link)) => {
                drop(stranger);
                self.gateway.sessions.lock().insert(self.key.clone(), self.cancels.0.clone());
                let error = self.converse(link).await;
                self.gateway.sessions.lock().remove(&self.key);
                error
            }
            refused => refused.err(),
        };
        self.close(error).await;
    }

    /// `None` if a coordinator has refused the client, and told it why.
    async fn log_in(&mut self, startup: Startup) -> Result<Option<Link>> {
        let (gateway, mut has_replied) = (self.gateway.clone(), false);
        loop {
            if gateway.draining.is_cancelled() {
                return Err(Error { state: SqlState::CANNOT_CONNECT_NOW, ..shutting_down() });
            }
            let chosen = timeout(TIME_TO_CONNECT, gateway.coordinators.choose()).await;
            let index = chosen.map_err(|_| gateway.coordinators.unavailable())?;
            self.transcript = Transcript::default();
            let logging_in = self.log_in_at(index, startup.clone(), &mut has_replied);
            match gateway.unless_hopeless(index, logging_in).await {
                Err(_) if !has_replied => sleep(BETWEEN_TRIES).await,
                outcome => return outcome,
            }
        }
    }

    async fn log_in_at(
        &mut self,
        index: usize,
        startup: Startup,
        has_replied: &mut bool,
    ) -> Result<Option<Link>> {
        /// The `Authentication` messages that the client answers.
        const QUESTIONS: [u8; 3] = [3, 10, 11];
        let mut wire = self.gateway.hello(index, self.peer, Purpose::LogIn(startup)).await?;
        let mut host = Host { index, id: 0 };
        loop {
            let message = wire.receive(usize::MAX).await?;
            let body = &message[HEADER_BYTES..];
            if message[0] == CONTROL {
                match decode(body)? {
                    ToGateway::Welcome { coordinator, .. } => host.id = coordinator,
                    ToGateway::Token(token) => self.token = token,
                    ToGateway::Mark(mark) => {
                        self.transcript.note_mark(mark);
                        return Ok(Some(Link { wire, host }));
                    }
                    _ => return Err(self.gateway.coordinators.unavailable()),
                }
                continue;
            }
            self.transcript.note_replies(message.clone());
            match message[0] {
                b'K' => self.key = body.into(),
                b'E' => {
                    self.transcript.release();
                    return Ok(None);
                }
                b'R' if body.get(3).is_some_and(|it| QUESTIONS.contains(it)) => {
                    *has_replied = true;
                    self.transcript.release();
                    let asked = self.transcript.to_client.write_all(&mut self.client.writer).await;
                    asked.map_err(|_| client_gone())?;
                    wire.send(&self.client.receive(MAX_PACKET_BYTES).await?).await?;
                }
                _ => {}
            }
        }
    }

    /// Returns the error that the client has yet to be told.
    async fn converse(&mut self, mut link: Link) -> Option<Error> {
        loop {
            let Err(stop) = self.relay(&mut link).await;
            match stop {
                Stop::End(error) => {
                    let goodbye = &mut self.transcript.to_coordinator;
                    goodbye.push(TERMINATE);
                    let (mut goodbye, Wire { mut reader, mut writer, .. }) =
                        (std::mem::take(goodbye), link.wire);
                    // Closing with replies unread would reset the connection before the goodbye is read.
                    tokio::spawn(timeout(TIME_TO_READ_THE_END, async move {
                        let mut nowhere = tokio::io::sink();
                        tokio::join!(
                            goodbye.write_all(&mut writer),
                            tokio::io::copy(&mut reader, &mut nowhere)
                        )
                    }));
                    return error;
                }
                Stop::Died if self.transcript.is_busy() => self.transcript.setbacks.deaths += 1,
                Stop::Died | Stop::Move => {}
            }
            if self.transcript.setbacks.deaths >= MOST_DEATHS {
                let message =
                    format!("{MOST_DEATHS} coordinators in a row ended during this statement");
                return Some(Error::new(SqlState::CONNECTION_FAILURE, message));
            }
            drop(link);
            link = match self.resume().await {
                Ok(link) => link,
                Err(Stop::End(error)) => return error,
                Err(_) => return None,
            };
        }
    }

    async fn relay(&mut self, link: &mut Link) -> Result<std::convert::Infallible, Stop> {
        let mut watcher = self.gateway.coordinators.watcher();
        loop {
            self.take_requests()?;
            self.take_replies(&mut link.wire)?;
            let cost = match (self.transcript.is_whole(), self.transcript.is_in_doubt()) {
                (false, _) => Cost::Loss,
                (true, true) => Cost::Time,
                (true, false) => Cost::Nothing,
            };
            match watcher.advice(link.host, cost) {
                Advice::Stay => {}
                Advice::Crashed if self.transcript.is_busy() => return Err(Error::crashed().into()),
                Advice::Leave | Advice::Crashed => return Err(Stop::Move),
                Advice::Died => return Err(Stop::Died),
            }
            tokio::select! {
                biased;
                moved = self.move_bytes(Some(&mut link.wire)) => moved?,
                () = watcher.changed() => {}
            }
        }
    }

    /// Waits for one thing to happen. May be dropped at any moment.
    async fn move_bytes(&mut self, link: Option<&mut Wire>) -> Result<(), Stop> {
        let Self { gateway, client, transcript, cancels, .. } = self;
        let (takes_requests, takes_replies, is_idle) =
            (transcript.takes_requests(), transcript.takes_replies(), transcript.is_idle());
        let Transcript { to_client, to_coordinator, .. } = transcript;
        let (reading, writer) =
            link.map(|it| ((&mut it.incoming, &mut it.reader), &mut it.writer)).unzip();
        let from_coordinator = async {
            let (incoming, reader) = reading.filter(|_| takes_replies)?;
            Some(incoming.fill(reader).await)
        };
        // If a write fails, the replies that came before it are still read: they may end the session.
        let to_coordinator = async {
            to_coordinator.write(writer.filter(|_| !to_coordinator.is_done())?).await.ok()
        };
        let gone = |_| Stop::End(None);
        tokio::select! {
            Some(read) = from_coordinator => read.map_err(|_| Stop::Died)?,
            Some(()) = to_coordinator => {}
            read = client.incoming.fill(&mut client.reader), if takes_requests => read.map_err(gone)?,
            written = to_client.write(&mut client.writer), if !to_client.is_done() => written.map_err(gone)?,
            _request = cancels.1.recv() => transcript.cancel(),
            () = gateway.draining.cancelled(), if is_idle => return Err(shutting_down().into()),
            () = gateway.stopping.cancelled() => return Err(shutting_down().into()),
        }
        Ok(())
    }

    fn take_requests(&mut self) -> Result<(), Stop> {
        while let Some(message) = self.client.incoming.message(MAX_MESSAGE_BYTES)? {
            match message[0] {
                b'X' => return Err(Stop::End(None)),
                CONTROL => return Err(violation("invalid message format").into()),
                _ => self.transcript.note_request(message),
            }
        }
        Ok(())
    }

    fn take_replies(&mut self, wire: &mut Wire) -> Result<(), Stop> {
        loop {
            if let Some(replies) = wire.incoming.replies() {
                self.transcript.note_replies(replies);
            }
            let Some(message) = wire.incoming.message(usize::MAX)? else { return Ok(()) };
            match decode(&message[HEADER_BYTES..])? {
                ToGateway::Mark(mark) => self.transcript.note_mark(mark),
                ToGateway::Wanted(number) => self.transcript.note_wanted(number),
                ToGateway::Token(token) => self.token = token,
                ToGateway::Notice(notice) => self.transcript.to_client.push(notice),
                ToGateway::TryAgain(_) => {
                    self.transcript.setbacks.given_up += 1;
                    return Err(Stop::Move);
                }
                ToGateway::Refused(error) => return Err(error.into()),
                ToGateway::End => {
                    self.transcript.release();
                    return Err(Stop::End(None));
                }
                ToGateway::Welcome { .. } | ToGateway::Status(_) => {}
            }
        }
    }

    /// Goes on serving the client meanwhile.
    async fn resume(&mut self) -> Result<Link, Stop> {
        let (gateway, mut pause, mut cause) = (self.gateway.clone(), Duration::ZERO, None);
        let (mut left, mut ticks) = (TIME_TO_RESUME, tokio::time::interval(BETWEEN_TRIES));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let (resume, was_cancelled) =
                (self.transcript.resume(), self.transcript.is_cancelled());
            let trying = gateway.resume(self.peer, self.token.clone(), resume);
            let mut trying = std::pin::pin!(async move {
                sleep(pause).await;
                trying.await
            });
            // A cancel that comes during a try must go along with the next.
            while was_cancelled == self.transcript.is_cancelled() {
                tokio::select! {
                    outcome = &mut trying => match outcome {
                        Ok((link, took_tentative)) => {
                            tracing::debug!(client = %self.peer.ip, took_tentative, "resumed a session");
                            self.transcript.note_resumed(took_tentative);
                            return Ok(link);
                        }
                        Err(Failure::Final(error)) => return Err(error.into()),
                        Err(Failure::Passing(error)) => {
                            (cause, pause) = (Some(error), BETWEEN_TRIES);
                            break;
                        }
                    },
                    moved = self.move_bytes(None) => moved.and_then(|()| self.take_requests())?,
                    _ = ticks.tick() => left = left.saturating_sub(BETWEEN_TRIES),
                }
                if self.transcript.is_cancelled() {
                    left = left.min(TIME_TO_CANCEL);
                }
                if left.is_zero() {
                    return Err(cause.unwrap_or_else(|| gateway.coordinators.unavailable()).into());
                }
            }
        }
    }

    async fn close(self, error: Option<Error>) {
        let Self { mut client, mut transcript, cancels, peer, .. } = self;
        drop(cancels);
        if let Some(mut error) = error {
            tracing::debug!(client = %peer.ip, %error, "closed a connection");
            if transcript.is_in_doubt() {
                error.state = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
                error =
                    error.with_detail("A statement that was sent before may have taken effect.");
            }
            let mut encoded = BytesMut::new();
            if error_response("FATAL", &error).encode(&mut encoded).is_ok() {
                transcript.to_client.push(encoded);
            }
        }
        let writing = async {
            transcript.to_client.write_all(&mut client.writer).await?;
            client.writer.shutdown().await
        };
        let _ = timeout(TIME_TO_READ_THE_END, writing).await;
        // Closing with bytes unread would reset the connection, and the client lose the error.
        let _ =
            timeout(FAREWELL_TIMEOUT, tokio::io::copy(&mut client.reader, &mut tokio::io::sink()))
                .await;
    }
}

fn shutting_down() -> Error {
    Error::new(SqlState::ADMIN_SHUTDOWN, "the gateway is shutting down")
}
