//! Fetches replies over one shared connection to each holder.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::{FlightData, Ticket};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use pivotwell_operators::exchange::{Frame, Remote, Request};
use tokio::runtime::Handle;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::Channel;
use tonic::{Status, Streaming};

use super::{KEEP_ALIVE_INTERVAL, MAX_MESSAGE_BYTES, SILENT_INTERVALS};
use crate::socket;

/// Cheap to clone. Its streams may be polled on any runtime.
#[derive(Clone)]
pub struct Client {
    sockets: Handle,
    channels: Arc<Mutex<HashMap<String, Arc<Channel>>>>,
}

impl Client {
    /// Connections and deadlines run on `sockets`, which should never be kept busy for long.
    pub fn new(sockets: Handle) -> Self {
        Self { sockets, channels: Arc::default() }
    }

    /// The channel to `holder`, and whether it was used before.
    fn channel(&self, holder: &str) -> Result<(Arc<Channel>, bool), String> {
        let mut channels = self.channels.lock();
        if let Some(channel) = channels.get(holder) {
            return Ok((Arc::clone(channel), true));
        }
        let _runtime = self.sockets.enter();
        let channel = Arc::new(socket::connect(holder).map_err(|error| error.message)?);
        channels.insert(holder.to_owned(), Arc::clone(&channel));
        Ok((channel, false))
    }

    /// Makes the next request connect afresh. TCP may take long to revive a stalled connection.
    fn forget(&self, holder: &str, failed: &Arc<Channel>) {
        let mut channels = self.channels.lock();
        if channels.get(holder).is_some_and(|channel| Arc::ptr_eq(channel, failed)) {
            channels.remove(holder);
        }
    }
}

impl Remote for Client {
    fn fetch(&self, request: &Request) -> BoxStream<'static, Result<Frame, String>> {
        let (client, holder) = (self.clone(), request.holder.clone());
        let ticket = postcard::to_stdvec(request).map_err(|cause| cause.to_string());
        let frames = async move {
            let opened = Call::open(client, holder, Ticket::new(ticket?)).await?;
            Ok(stream::try_unfold(opened, |(call, mut messages)| async move {
                Ok(call.next_frame(&mut messages).await?.map(|frame| (frame, (call, messages))))
            }))
        };
        frames.try_flatten_stream().boxed()
    }
}

struct Call {
    client: Client,
    holder: String,
    channel: Arc<Channel>,
    /// Set by every byte that arrives, so that a large frame on a slow link is not silence.
    heard: Arc<AtomicBool>,
}

enum Trouble {
    Silent,
    Broken(Status),
}

impl Call {
    async fn open(
        client: Client,
        holder: String,
        ticket: Ticket,
    ) -> Result<(Self, Streaming<FlightData>), String> {
        let mut retried = false;
        loop {
            let (channel, used) = client.channel(&holder)?;
            let call = Self {
                client: client.clone(),
                holder: holder.clone(),
                channel,
                heard: Arc::default(),
            };
            let watched = Watched(Channel::clone(&call.channel), Arc::clone(&call.heard));
            let mut flight =
                FlightServiceClient::new(watched).max_decoding_message_size(MAX_MESSAGE_BYTES);
            match call.watch(flight.do_get(ticket.clone())).await {
                Ok(response) => return Ok((call, response.into_inner())),
                // An idle connection may have died unnoticed while its holder is well.
                Err(Trouble::Broken(_)) if used && !retried => retried = true,
                Err(trouble) => return Err(trouble.reason()),
            }
        }
    }

    async fn next_frame(
        &self,
        messages: &mut Streaming<FlightData>,
    ) -> Result<Option<Frame>, String> {
        while let Some(data) = self.watch(messages.message()).await.map_err(Trouble::reason)? {
            if data != FlightData::default() {
                let (note, header, body) = (data.app_metadata, data.data_header, data.data_body);
                return Ok(Some(Frame { note, header, body }));
            }
        }
        Ok(None)
    }

    /// Waits for `answer` for as long as the holder is heard from.
    async fn watch<T>(
        &self,
        answer: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Trouble> {
        let mut answer = std::pin::pin!(answer);
        let mut silent = 0;
        let trouble = loop {
            let interval = {
                let _runtime = self.client.sockets.enter();
                tokio::time::timeout(KEEP_ALIVE_INTERVAL, &mut answer)
            };
            match interval.await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(status)) => break Trouble::Broken(status),
                Err(_) if self.heard.swap(false, Ordering::Relaxed) => silent = 0,
                Err(_) => silent += 1,
            }
            if silent == SILENT_INTERVALS {
                break Trouble::Silent;
            }
        };
        self.client.forget(&self.holder, &self.channel);
        Err(trouble)
    }
}

impl Trouble {
    fn reason(self) -> String {
        match self {
            Self::Silent => {
                format!("it was silent for {:?}", KEEP_ALIVE_INTERVAL * SILENT_INTERVALS)
            }
            Self::Broken(status) => {
                let first = std::error::Error::source(&status);
                match std::iter::successors(first, |cause| cause.source()).last() {
                    Some(cause) => cause.to_string(),
                    None => status.message().to_owned(),
                }
            }
        }
    }
}

/// A channel that raises a flag whenever bytes of a response arrive.
struct Watched(Channel, Arc<AtomicBool>);

impl Service<http::Request<Body>> for Watched {
    type Response = http::Response<Body>;
    type Error = tonic::transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(cx)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let heard = Arc::clone(&self.1);
        let watch = move |body: Body| {
            Body::new(body.map_frame(move |frame| {
                heard.store(true, Ordering::Relaxed);
                frame
            }))
        };
        self.0.call(request).map_ok(|response| response.map(watch)).boxed()
    }
}
