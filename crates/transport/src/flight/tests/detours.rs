//! The same pair, with third nodes whose own links to the holder are good.

use pivotwell_protocol::LinkHealth;

use super::*;
use crate::flight::Forwarder;

struct Third {
    address: String,
    client: Client,
    pool: Arc<dyn MemoryPool>,
    _dir: TempDir,
}

impl Third {
    async fn beside(pair: &Pair, budget: Bytes) -> Self {
        let (dir, client) = (TempDir::new().unwrap(), Client::new(Handle::current()));
        client.divert(&pair.manifest.holders[0], &pair.upstream);
        let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let store = OutputStore::new(dir.path(), pool.clone(), budget).unwrap();
        let forwarder = Some(Forwarder::of_worker(client.clone(), store, budget));
        let listener = socket::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(serve_on(listener, Server { outputs: None, files: None, forwarder }));
        Self { address, client, pool, _dir: dir }
    }
}

/// Room for one reply.
const SMALL: Bytes = Bytes::mib(32);
const LARGE: Bytes = Bytes::mib(512);

impl Pair {
    async fn with_detour(rows: usize, budget: Bytes) -> (Self, Third) {
        let pair = Self::new(rows).await;
        let third = Third::beside(&pair, budget).await;
        pair.client.set_detours(vec![third.address.clone()]);
        (pair, third)
    }

    async fn await_health(&self, wanted: LinkHealth) {
        let expected = [(self.manifest.holders[0].clone(), wanted)];
        let found = async {
            while self.client.link_news(&mut None) != expected {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), found).await.unwrap();
    }
}

#[tokio::test]
async fn a_silent_link_costs_a_detour_until_it_heals() {
    let (pair, third) = Pair::with_detour(1000, LARGE).await;
    pair.link.send_replace(Link::Paused);
    assert_eq!(pair.read().await, Ok(()));
    pair.await_health(LinkHealth::Detoured).await;

    pair.link.send_replace(Link::Open);
    pair.await_health(LinkHealth::Direct).await;
    let forwarded = third.client.forwarded_bytes();
    assert_eq!(pair.read().await, Ok(()));
    assert!(forwarded > 0 && third.client.forwarded_bytes() == forwarded);
}

#[tokio::test]
async fn a_silent_link_is_found_though_every_read_is_given_up_early() {
    let (pair, _third) = Pair::with_detour(1000, LARGE).await;
    pair.link.send_replace(Link::Paused);
    let outrun = async {
        while tokio::time::timeout(Duration::from_millis(120), pair.read()).await.is_err() {}
    };
    tokio::time::timeout(Duration::from_secs(60), outrun).await.unwrap();
    pair.await_health(LinkHealth::Detoured).await;
}

#[tokio::test]
async fn a_read_outlasts_the_silence_of_a_holder_that_is_awaited() {
    let pair = Pair::new(1000).await;
    pair.link.send_replace(Link::Paused);
    pair.client.await_holders(pair.manifest.holders.clone());
    let heal = async {
        tokio::time::sleep(crate::socket::patience() * 3 / 2).await;
        pair.link.send_replace(Link::Open);
    };
    assert_eq!(tokio::join!(pair.read(), heal).0, Ok(()));
}

#[tokio::test]
async fn a_reply_that_is_cut_in_the_middle_goes_on_at_the_next_row() {
    for link in [Link::Paused, Link::Broken] {
        let (pair, third) = Pair::with_detour(MANY, LARGE).await;
        assert_eq!(pair.read_through(link).await, Ok(()));
        assert!(third.client.forwarded_bytes() > 0);
    }
}

#[tokio::test]
async fn a_second_reply_that_begins_otherwise_is_never_joined_to_the_first() {
    let (pair, _third) = Pair::with_detour(MANY, LARGE).await;
    let mut stream = pair.stream();
    let first = stream.next().await;
    pair.link.send_replace(Link::Broken);
    pair.holder.discard_query(QUERY);
    let reversed = Int64Array::from_iter_values((0..MANY as i64).rev());
    write(&pair.holder, &RecordBatch::try_from_iter([("c0", Arc::new(reversed) as _)]).unwrap());
    let read = pair.check(futures::stream::iter(first).chain(stream).try_collect().await);
    assert!(read.unwrap_err().contains("began otherwise"));
}

#[tokio::test]
async fn a_worker_without_room_passes_nothing_on_and_the_next_node_does() {
    let (pair, third) = Pair::with_detour(MANY, SMALL).await;
    pair.link.send_replace(Link::Paused);
    let mut waiting = pair.stream();
    waiting.next().await.unwrap().unwrap();
    assert!(pair.read().await.unwrap_err().contains("had room"));
    assert_eq!(third.pool.reserved(), 2 << 20);

    let coordinator = Third::beside(&pair, LARGE).await;
    pair.client.set_coordinator(&coordinator.address, true);
    assert_eq!(pair.read().await, Ok(()));
    assert!(coordinator.client.forwarded_bytes() > 0);
}

#[tokio::test]
async fn the_holder_is_blamed_only_if_another_node_cannot_reach_it_either() {
    let (mut pair, _third) = Pair::with_detour(10, LARGE).await;
    pair.manifest.holders = vec!["127.0.0.1:1".into()];
    assert!(!pair.read().await.unwrap_err().contains("reaches no other node"));
    pair.client.set_detours(vec!["127.0.0.1:2".into()]);
    assert!(pair.read().await.unwrap_err().contains("reaches no other node"));
}

#[tokio::test]
async fn m7_a_late_handshake_sets_off_no_survey() {
    let (pair, third) = Pair::with_detour(10, LARGE).await;
    pair.link.send_replace(Link::Paused);
    assert_eq!(pair.read().await, Ok(()));
    pair.await_health(LinkHealth::Detoured).await;
    assert!(third.client.forwarded_bytes() > 0 && !pair.client.has_surveyed());
}

/// A node whose machine accepts connections, and whose process never gets to them.
async fn starved() -> (tokio::net::TcpListener, String) {
    let listener = socket::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

#[tokio::test]
async fn m8_nobody_is_asked_about_several_late_peers_until_they_have_had_all_their_time() {
    let (client, (third, address)) = (Client::new(Handle::current()), starved().await);
    client.set_detours(vec![address]);
    let late = [starved().await, starved().await, starved().await, starved().await];
    let began = std::time::Instant::now();
    late.iter().for_each(|(_, peer)| client.doubt(peer));
    third.accept().await.unwrap();
    assert!(began.elapsed() >= socket::patience());
}

#[tokio::test]
async fn m8_a_probe_asks_nothing_of_the_peers_process() {
    let (client, (peer, address)) = (Client::new(Handle::current()), starved().await);
    client.probe(vec![address]);
    let (mut knock, _) = peer.accept().await.unwrap();
    assert_eq!(knock.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn a_peer_whose_machine_answers_gets_no_detour_before_a_whole_patience() {
    let (pair, third) = Pair::with_detour(1000, LARGE).await;
    pair.link.send_replace(Link::Paused);
    let began = std::time::Instant::now();
    assert_eq!(pair.read().await, Ok(()));
    assert!(third.client.forwarded_bytes() > 0 && began.elapsed() >= socket::patience());
}
