//! The same pair, with workers that pass its reply on to each other.

use futures::future::join_all;
use pivotwell_exchange::Sources;
use pivotwell_protocol::{Hello, Order, Route, Waypoint, places_on_route};

use super::*;
use crate::control;
use crate::flight::{Forwarder, QueryTraffic};

struct Peer {
    /// Others reach it here, through its `link`.
    address: String,
    link: watch::Sender<Link>,
    client: Client,
    store: OutputStore,
    traffic: Arc<QueryTraffic>,
    pool: Arc<dyn MemoryPool>,
    _dir: TempDir,
}

const AMPLE: Bytes = Bytes::mib(1024);

impl Peer {
    async fn new(budget: Bytes) -> Self {
        let (dir, pool) = (TempDir::new().unwrap(), Arc::new(UnboundedMemoryPool::default()));
        let store = OutputStore::new(dir.path(), pool.clone(), budget).unwrap();
        let client = Client::new(Handle::current()).sharing(store.clone(), budget);
        let forwarder = Some(Forwarder::of_worker(client.clone(), store.clone(), budget));
        let listener = socket::listen("127.0.0.1:0").await.unwrap();
        let (address, link, _) = behind_a_link(listener.local_addr().unwrap()).await;
        tokio::spawn(serve_on(listener, Server { outputs: None, files: None, forwarder }));
        Self { address, link, traffic: client.traffic.open(QUERY), client, store, pool, _dir: dir }
    }

    fn stream(&self, pair: &Pair, route: Route) -> SendableRecordBatchStream {
        let sources = Arc::new(Sources::default());
        sources.set_route(EXCHANGE, route);
        let reader =
            ExchangeReader::new(self.store.clone(), &self.address, Arc::new(self.client.clone()));
        pair.stream_for(&reader.following(sources, None))
    }

    async fn read(&self, pair: &Pair, route: Route) -> Result<(), String> {
        pair.check(self.stream(pair, route).try_collect().await)
    }
}

async fn peers(count: usize) -> Vec<Peer> {
    join_all((0..count).map(|_| Peer::new(AMPLE))).await
}

fn route_in(tree: &[Peer], place: usize) -> Route {
    places_on_route(place)
        .map(|place| Waypoint { place, address: tree[place].address.clone() })
        .collect()
}

/// The first reads through the second, and so on.
fn chain(peers: &[&Peer]) -> Route {
    let places = (0..peers.len()).rev();
    places
        .zip(peers)
        .map(|(place, peer)| Waypoint { place, address: peer.address.clone() })
        .collect()
}

#[tokio::test]
async fn nobody_sends_a_broadcast_more_than_twice_and_its_memory_comes_back() {
    let (pair, tree) = (Pair::new(20_000).await, peers(20).await);
    let reads = (0..20).rev().map(|place| tree[place].read(&pair, route_in(&tree, place)));
    assert_eq!(join_all(reads).await, vec![Ok(()); 20]);
    assert_eq!(pair.connections.load(Relaxed), 2);
    for peer in &tree {
        let traffic = peer.traffic.report();
        assert!(traffic.received < Bytes(170_000) && traffic.sent.0 <= 2 * traffic.received.0);
        assert_eq!(traffic.peers, 1);
    }
    let freed = async {
        while tree.iter().any(|peer| peer.pool.reserved() > 0) {
            tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), freed).await.unwrap();
}

#[tokio::test]
async fn an_ancestor_that_fails_is_passed_over_and_its_holder_is_not_blamed() {
    for link in [Link::Paused, Link::Broken, Link::Slow] {
        let (pair, peers) = (Pair::new(MANY).await, peers(3).await);
        let batches = peers[0].stream(&pair, chain(&[&peers[0], &peers[1], &peers[2]]));
        let batches = batches.inspect(|_| _ = peers[1].link.send_replace(link));
        assert_eq!(pair.check(batches.try_collect().await), Ok(()));
        assert!(peers[0].traffic.report().peers > 1);
    }
}

#[tokio::test]
async fn workers_that_run_out_of_room_in_the_middle_lose_no_row() {
    let pair = Pair::new(MANY / 4).await;
    let (first, second) = (Peer::new(Bytes::mib(8)).await, Peer::new(Bytes::mib(32)).await);
    assert_eq!(first.read(&pair, chain(&[&first, &second])).await, Ok(()));
    assert_eq!(second.read(&pair, chain(&[&second, &first])).await, Ok(()));
}

#[tokio::test]
async fn two_workers_that_are_each_others_parent_do_not_wait_for_each_other() {
    let (pair, peers) = (Pair::new(1000).await, peers(2).await);
    let read = |own: usize| peers[own].read(&pair, chain(&[&peers[own], &peers[1 - own]]));
    let both = tokio::time::timeout(Duration::from_secs(15), join_all([read(0), read(1)]));
    assert_eq!(both.await.unwrap(), [Ok(()), Ok(())]);
}

#[tokio::test]
async fn a_late_holder_is_waited_for_in_the_tree_and_a_lost_one_is_named() {
    let (pair, peers) = (Pair::new(1000).await, peers(2).await);
    let read = || peers[0].read(&pair, chain(&[&peers[0], &peers[1]]));
    pair.link.send_replace(Link::Broken);
    assert!(read().await.is_err());

    pair.link.send_replace(Link::Paused);
    peers[1].client.await_holders(pair.manifest.holders.clone());
    let heal = async {
        tokio::time::sleep(socket::patience() * 3 / 2).await;
        pair.link.send_replace(Link::Open);
    };
    assert_eq!(tokio::join!(read(), heal).0, Ok(()));
    assert!(peers[1].traffic.report().sent > Bytes(8000));
}

#[tokio::test]
async fn a_long_manifest_comes_in_its_turn_from_an_ancestor_or_else_from_the_coordinator() {
    let listener = socket::listen("127.0.0.1:0").await.unwrap();
    let coordinator = listener.local_addr().unwrap().to_string();
    let (sender, mut links) = tokio::sync::mpsc::unbounded_channel();
    let accepted = control::accept(listener, control::Host::default());
    tokio::spawn(accepted.map(move |link| drop(sender.send(link))).count());

    for (number, link) in (0..).zip([Link::Open, Link::Paused, Link::Broken, Link::Corrupting]) {
        let peers = peers(2).await;
        peers[1].link.send_replace(link);
        let hello = Hello {
            name: number.to_string(),
            address: peers[0].address.clone(),
            version: control::version().into(),
            slots: 1,
            memory_budget: AMPLE,
            disk: pivotwell_protocol::Mount { id: pivotwell_protocol::DiskId(number), run: 0 },
            zone: None,
        };
        let (allegiance, client) = (control::Allegiance::default(), peers[0].client.clone());
        let joined = control::join(
            &coordinator,
            hello,
            &allegiance,
            futures::stream::pending(),
            client,
            || false,
        );
        let (mut orders, worker) = (joined.await.unwrap().1, links.recv().await.unwrap());

        let output = |at| OutputLocation { attempt: AttemptId(at), holder: 0, rows: Rows(number) };
        let (holders, outputs) = (vec!["holder".into()], (0..60_000).map(output).collect());
        let manifest = Arc::new(Manifest { exchange: EXCHANGE, holders, outputs, only: None });
        let route = chain(&[&peers[0], &peers[1]]);
        let sent = [Order::Seal { query: QUERY, manifest, route }, Order::Close { query: QUERY }];
        sent.iter().for_each(|order| worker.orders.send(order.clone()).unwrap());
        for order in sent {
            assert!(orders.next().await == Some(Ok(order)));
        }
        assert_eq!(peers[0].client.connected().contains(&coordinator), link != Link::Open);
    }
}
