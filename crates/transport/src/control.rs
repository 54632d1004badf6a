//! The control stream: one two-way gRPC call that carries [`Report`]s up and [`Order`]s down.
//!
//! Messages are postcard, which does not describe itself. So the version travels in a header,
//! and a worker of another version is refused before any of its bytes are read. So is one of
//! another cluster.

mod claims;
mod envelope;
mod silence;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::marker::PhantomData;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::{Buf, BufMut};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use pivotwell_protocol::{ClusterIds, DiskId, Error, Hello, Order, Report, Result, SqlState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::body::Body;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::{Service, http};
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::server::{NamedService, StreamingService};
use tonic::{Request, Response, Status, Streaming};

use self::claims::Claims;
use self::envelope::{Down, Unfetched, Up};
use crate::flight::{Client, OfferedManifests};
use crate::{reason_for, socket};

static VERSION: std::sync::OnceLock<&str> = std::sync::OnceLock::new();

const VERSION_HEADER: &str = "pivotwell-version";
/// Up it is an [`Allegiance`], and down a [`Host`].
const STANDING_HEADER: &str = "pivotwell-standing-bin";
const PATH: &str = "/pivotwell.Control/Join";
const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// Only the program knows all that it was built from. It says so before any node starts.
pub fn set_version(version: &'static str) {
    VERSION.get_or_init(|| version);
}

/// The version that both ends must share.
pub fn version() -> &'static str {
    VERSION.get_or_init(|| env!("CARGO_PKG_VERSION"))
}

/// Who a coordinator is.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    pub cluster: ClusterIds,
    /// Its catalog was restored to adopt the folders that have its former ids, so those take the current
    /// one as they join. Otherwise they do when they are first told of a commit.
    pub adopts: bool,
}

/// A coordinator's cluster may take a new id while it runs.
#[derive(Clone)]
pub struct SharedHost {
    host: Arc<Mutex<Host>>,
    last_stranger: Arc<Mutex<Option<String>>>,
    strangers: Arc<Mutex<BTreeMap<DiskId, String>>>,
    claims: Claims,
}

impl From<Host> for SharedHost {
    fn from(host: Host) -> Self {
        Self {
            host: Arc::new(host.into()),
            last_stranger: Arc::default(),
            strangers: Arc::default(),
            claims: Claims::default(),
        }
    }
}

impl SharedHost {
    /// A restored catalog takes another id once it is proven or accepted, and that ends its adoption.
    pub fn set_cluster(&self, cluster: &ClusterIds) {
        let mut host = self.host.lock();
        host.adopts &= host.cluster.current == cluster.current;
        host.cluster.clone_from(cluster);
    }

    /// The cluster of the last worker that was refused for belonging to another.
    pub fn last_stranger(&self) -> Option<String> {
        self.last_stranger.lock().clone()
    }

    /// Whether two workers have had this disk at once, since this process began.
    pub fn is_cloned(&self, disk: DiskId) -> bool {
        self.claims.is_cloned(disk)
    }

    pub fn has_strangers(&self) -> bool {
        !self.strangers.lock().is_empty()
    }

    /// The disks of all such workers since the last call, and their clusters.
    pub fn take_strangers(&self) -> BTreeMap<DiskId, String> {
        std::mem::take(&mut self.strangers.lock())
    }
}

/// Whom a worker works for already.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Allegiance {
    pub disk: Option<DiskId>,
    pub cluster: Option<String>,
    /// The coordinators to which it has a stream, perhaps at other addresses.
    pub joined: BTreeSet<String>,
}

impl Allegiance {
    /// Another cluster is [`SqlState::INVALID_CATALOG_NAME`].
    pub fn check(&self, Host { name, cluster, .. }: &Host) -> Result<()> {
        if let Some(own) = self.cluster.as_ref().filter(|own| !cluster.include(own)) {
            let message = format!(
                "the worker belongs to another cluster: its id is {own}, and that of {name} is {}",
                cluster.current
            );
            return Err(Error::new(SqlState::INVALID_CATALOG_NAME, message));
        }
        match self.joined.contains(name) {
            true => Err(Error::new(
                SqlState::CONNECTION_FAILURE,
                format!("it has joined {name} already"),
            )),
            false => Ok(()),
        }
    }
}

fn put_standing(headers: &mut MetadataMap, standing: &impl Serialize) {
    let encoded = postcard::to_stdvec(standing).unwrap_or_default();
    headers.insert_bin(STANDING_HEADER, MetadataValue::from_bytes(&encoded));
}

fn standing<T: DeserializeOwned>(headers: &MetadataMap) -> Result<T, Status> {
    let encoded = headers.get_bin(STANDING_HEADER).and_then(|value| value.to_bytes().ok());
    let decoded = encoded.and_then(|encoded| postcard::from_bytes(&encoded).ok());
    decoded.ok_or_else(|| Status::failed_precondition("the other end runs another version"))
}

/// The coordinator's end of one worker's stream. Dropping `reports`, or every clone of `orders`,
/// closes it.
pub struct WorkerLink {
    pub hello: Hello,
    /// Never blocks. The slots that the coordinator counts bound what can wait in it.
    pub orders: mpsc::UnboundedSender<Order>,
    /// Everything after the hello. It ends when the stream breaks.
    pub reports: BoxStream<'static, Report>,
}

/// Serves `listener` for as long as the returned stream is polled, and yields each worker that
/// says hello. Workers that no other worker connects take their detours here too.
pub fn accept(
    listener: TcpListener,
    host: impl Into<SharedHost>,
) -> BoxStream<'static, WorkerLink> {
    let (links, accepted) = mpsc::unbounded_channel();
    let manifests = OfferedManifests::default();
    let routes = crate::flight::forwarding(manifests.clone()).add_service(Control {
        links,
        host: host.into(),
        manifests,
    });
    let serving =
        socket::serve_with_pings(listener, routes).into_stream().filter_map(|()| async move {
            tracing::error!("no longer accepting workers");
            None
        });
    stream::select(UnboundedReceiverStream::new(accepted), serving).boxed()
}

/// The worker's end. `reports` is pulled only as fast as the coordinator reads. The orders end,
/// or fail, when the stream breaks. It fails with [`SqlState::DUPLICATE_OBJECT`] while another worker
/// has its disk's id. A coordinator that falls [silent](silence) is waited for unless the worker
/// `is_needed_elsewhere`.
pub async fn join(
    coordinator: &str,
    hello: Hello,
    allegiance: &Allegiance,
    reports: impl Stream<Item = Report> + Send + 'static,
    peers: Client,
    is_needed_elsewhere: impl Fn() -> bool + Send + Sync + 'static,
) -> Result<(Host, BoxStream<'static, Result<Order>>)> {
    let version = MetadataValue::try_from(&hello.version).map_err(Error::internal)?;
    let reports = stream::iter([Report::Hello(hello)]).chain(reports);
    let (reports, opener) = envelope::of_worker(coordinator, peers, reports);
    let mut request = Request::new(reports);
    request.metadata_mut().insert(VERSION_HEADER, version);
    put_standing(request.metadata_mut(), allegiance);

    let channel = socket::connect_without_pings(coordinator)?;
    let mut client =
        tonic::client::Grpc::new(channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
    client.ready().await.map_err(|cause| broken(Status::from_error(cause.into())))?;
    let path = http::uri::PathAndQuery::from_static(PATH);
    let response = client.streaming(request, path, Postcard::new()).await.map_err(broken)?;
    let host = standing(response.metadata()).map_err(broken)?;
    let silence = silence::watch(channel, coordinator.to_owned(), is_needed_elsewhere);
    let orders = response.into_inner().map_err(broken);
    let mut orders = orders.take_until(silence.boxed());
    let next = move |cx: &mut Context<'_>| {
        orders.poll_next_unpin(cx).map(|order| order.or_else(|| orders.take_result().map(Err)))
    };
    Ok((host, stream::poll_fn(next).and_then(move |down| opener.clone().open(down)).boxed()))
}

fn broken(status: Status) -> Error {
    let state = match status.code() {
        tonic::Code::FailedPrecondition => SqlState::PROTOCOL_VIOLATION,
        tonic::Code::PermissionDenied => SqlState::INVALID_CATALOG_NAME,
        tonic::Code::AlreadyExists => SqlState::DUPLICATE_OBJECT,
        _ => SqlState::CONNECTION_FAILURE,
    };
    Error::new(state, reason_for(&status))
}

#[derive(Clone)]
struct Control {
    links: mpsc::UnboundedSender<WorkerLink>,
    host: SharedHost,
    manifests: OfferedManifests,
}

type Orders = BoxStream<'static, Result<Down, Status>>;

impl Control {
    async fn admit(self, request: Request<Streaming<Up>>) -> Result<Response<Orders>, Status> {
        let theirs = request.metadata().get(VERSION_HEADER).and_then(|value| value.to_str().ok());
        if theirs != Some(version()) {
            let refusal = format!(
                "the coordinator runs version {} and this worker runs {}",
                version(),
                theirs.unwrap_or("an unknown one")
            );
            tracing::warn!(peer = ?request.remote_addr(), refusal, "refused a worker");
            return Err(Status::failed_precondition(refusal));
        }
        let host = self.host.host.lock().clone();
        let allegiance = standing::<Allegiance>(request.metadata())?;
        allegiance.check(&host).map_err(|refusal| {
            if refusal.state != SqlState::INVALID_CATALOG_NAME {
                return Status::already_exists(refusal.message);
            }
            tracing::warn!(peer = ?request.remote_addr(), %refusal, "refused a worker");
            self.host.last_stranger.lock().clone_from(&allegiance.cluster);
            self.host.strangers.lock().extend(allegiance.disk.zip(allegiance.cluster.clone()));
            Status::permission_denied(refusal.message)
        })?;
        let mut incoming = request.into_inner();
        let Some(Up::Report(Report::Hello(hello))) = incoming.message().await? else {
            return Err(Status::failed_precondition("the stream must begin with a hello"));
        };
        let claim = self.host.claims.claim(&hello).map_err(|refusal| {
            let is_former = allegiance.cluster.is_some_and(|it| !host.cluster.is_current(&it));
            // It would come back as a new disk, and the clone would delete the files that it has dropped.
            if is_former && !host.adopts && self.host.is_cloned(hello.disk.id) {
                return Status::permission_denied(format!(
                    "the worker belongs to another cluster: {} has taken a new id, and has a copy of its folder",
                    host.name
                ));
            }
            refusal
        })?;

        let (orders, outgoing) = mpsc::unbounded_channel();
        let (listening, abandoned) = oneshot::channel::<()>();
        let reports =
            stream::unfold((incoming, (listening, claim)), |(mut incoming, held)| async {
                let report = incoming.message().await.ok()??;
                held.1.renew().then_some((report, (incoming, held)))
            });
        let unfetched = Unfetched::new(self.manifests);
        let receiving = unfetched.clone();
        let reports = reports.filter_map(move |up| std::future::ready(receiving.receive(up)));
        self.links
            .send(WorkerLink { hello, orders, reports: reports.fuse().boxed() })
            .map_err(|_| Status::unavailable("the coordinator is stopping"))?;
        let outgoing = UnboundedReceiverStream::new(outgoing).take_until(abandoned);
        let mut response =
            Response::new(outgoing.map(move |order| Ok(unfetched.send(order))).boxed());
        put_standing(response.metadata_mut(), &host);
        Ok(response)
    }
}

impl NamedService for Control {
    const NAME: &'static str = "pivotwell.Control";
}

impl StreamingService<Up> for Control {
    type Response = Down;
    type ResponseStream = Orders;
    type Future = BoxFuture<'static, Result<Response<Orders>, Status>>;

    fn call(&mut self, request: Request<Streaming<Up>>) -> Self::Future {
        self.clone().admit(request).boxed()
    }
}

impl Service<http::Request<Body>> for Control {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let control = self.clone();
        let mut server =
            tonic::server::Grpc::new(Postcard::new()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        async move { Ok(server.streaming(control, request).await) }.boxed()
    }
}

/// The codec of an end that sends `Out` and receives `In`.
struct Postcard<Out, In>(PhantomData<fn(Out) -> In>);

impl<Out, In> Postcard<Out, In> {
    fn new() -> Self {
        Self(PhantomData)
    }
}

impl<Out, In> Codec for Postcard<Out, In>
where
    Out: Serialize + Send + 'static,
    In: DeserializeOwned + Send + 'static,
{
    type Encode = Out;
    type Decode = In;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self::new()
    }

    fn decoder(&mut self) -> Self {
        Self::new()
    }
}

impl<Out: Serialize, In> Encoder for Postcard<Out, In> {
    type Item = Out;
    type Error = Status;

    fn encode(&mut self, message: Out, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        let bytes = postcard::to_stdvec(&message).map_err(|e| Status::internal(e.to_string()))?;
        buffer.put_slice(&bytes);
        Ok(())
    }
}

impl<Out, In: DeserializeOwned> Decoder for Postcard<Out, In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        postcard::from_bytes(&bytes).map(Some).map_err(|e| Status::data_loss(e.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use pivotwell_protocol::{Bytes, Heartbeat, QueryId, Term};

    use super::*;

    fn hello(version: &str) -> Hello {
        Hello {
            zone: None,
            name: "worker-0".into(),
            address: "127.0.0.1:1".into(),
            version: version.into(),
            slots: 2,
            memory_budget: Bytes::mib(64),
            disk: Default::default(),
        }
    }

    fn peers() -> Client {
        Client::new(tokio::runtime::Handle::current())
    }

    /// A coordinator's address, and the links that it accepts.
    async fn coordinator() -> (String, mpsc::UnboundedReceiver<WorkerLink>) {
        let listener = socket::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (sender, links) = mpsc::unbounded_channel();
        tokio::spawn(accept(listener, Host::default()).for_each(move |link| {
            let _ = sender.send(link);
            async {}
        }));
        (address, links)
    }

    #[tokio::test]
    async fn messages_travel_both_ways_until_the_link_is_dropped() {
        let (address, mut links) = coordinator().await;
        let beat = Report::Heartbeat(Heartbeat::default());
        let reports = stream::iter([beat.clone()]).chain(stream::pending());
        let mut orders =
            join(&address, hello(version()), &Allegiance::default(), reports, peers(), || false)
                .await
                .unwrap()
                .1;

        let mut link = links.recv().await.unwrap();
        assert_eq!(link.hello, hello(version()));
        assert_eq!(link.reports.next().await, Some(beat));

        let large = Order::Open {
            route: Vec::new(),
            smallest_budget: Default::default(),
            term: Term::first(QueryId(7)),
            program: vec![3; 20 << 20].into(),
            recoverable: false,
            payer: Default::default(),
            owners: Default::default(),
        };
        link.orders.send(large.clone()).unwrap();
        assert!(orders.next().await == Some(Ok(large)));

        drop(link.reports);
        assert!(!matches!(orders.next().await, Some(Ok(_))));
    }

    #[tokio::test]
    async fn the_reports_end_when_the_worker_goes() {
        let (address, mut links) = coordinator().await;
        let (_alive, reports) = mpsc::unbounded_channel();
        let orders = join(
            &address,
            hello(version()),
            &Allegiance::default(),
            UnboundedReceiverStream::new(reports),
            peers(),
            || false,
        )
        .await;
        let mut link = links.recv().await.unwrap();
        drop((orders, _alive));
        assert_eq!(link.reports.next().await, None);
    }

    #[tokio::test]
    async fn a_worker_of_another_version_is_told_both_versions() {
        let (address, mut links) = coordinator().await;
        let refusal = join(
            &address,
            hello("0.0.0-old"),
            &Allegiance::default(),
            stream::pending(),
            peers(),
            || false,
        )
        .await
        .err()
        .unwrap();
        assert_eq!(refusal.state, SqlState::PROTOCOL_VIOLATION);
        assert!(refusal.message.contains(version()) && refusal.message.contains("0.0.0-old"));
        assert!(links.try_recv().is_err());
    }
}
