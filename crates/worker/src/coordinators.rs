//! The coordinators that a worker works for: those that it was given, and those that they name.
//!
//! It has at most one stream to each, by name, and all belong to one cluster. That is the one that
//! it first joined with its folder, since query ids and stored files mean nothing in another.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::BoxStream;
use parking_lot::Mutex;
use pivotwell_protocol::{Error, Order, Report, Result, SqlState};
use pivotwell_transport::control::{self, Allegiance, Host};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::CancellationToken;

use crate::incarnation::{self, MAX_UNSENT_REPORTS};
use crate::node::Node;

const FIRST_RETRY: Duration = Duration::from_millis(5);
const LONGEST_RETRY: Duration = Duration::from_millis(250);
/// A worker that is refused its disk's id for this long has not merely met its own earlier stream.
const FOR_ITS_DISK: Duration = Duration::from_secs(4);
/// The machine of a coordinator that has stopped refuses a call sooner. One that is cut off may still run.
const FOR_AN_ANSWER: Duration = Duration::from_secs(1);
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Each holds the cluster's id, so that damage to one does not let the disk join another cluster.
const CLUSTER_FILES: [&str; 2] = ["cluster", "cluster.copy"];

pub struct Coordinators {
    cluster_files: [PathBuf; 2],
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    cluster: Option<String>,
    /// The folder does not have that id yet.
    is_unrecorded: bool,
    ever_joined: bool,
    joined: BTreeSet<String>,
    /// The address of each by its name, as one of them last listed them.
    listed: BTreeMap<String, String>,
}

impl State {
    fn allegiance(&self) -> Allegiance {
        Allegiance { cluster: self.cluster.clone(), joined: self.joined.clone() }
    }
}

impl Coordinators {
    pub fn new(dir: &Path) -> Self {
        let cluster_files = CLUSTER_FILES.map(|name| dir.join(name));
        let cluster = cluster_files.iter().find_map(|file| read_cluster_id(file));
        Self { cluster_files, state: Mutex::new(State { cluster, ..State::default() }) }
    }

    pub fn list(&self, coordinators: BTreeMap<String, String>) {
        self.state.lock().listed = coordinators;
    }

    /// Two calls may be under way at once, so this checks again what the coordinator has checked.
    ///
    /// A used disk that has lost its cluster's id may have met another cluster. It records that one's id
    /// only once it no longer `awaits_its_catalog`.
    fn admit(&self, host: &Host, awaits_its_catalog: bool) -> Result<()> {
        let mut state = self.state.lock();
        state.allegiance().check(host)?;
        if state.cluster.is_none() && awaits_its_catalog {
            state.is_unrecorded = true;
        } else if state.cluster.as_ref() != Some(&host.cluster) {
            self.record(&host.cluster)?;
        } else if !state.ever_joined {
            // One of the files may be damaged or missing. The other serves if this fails.
            drop(self.record(&host.cluster));
        }
        state.joined.insert(host.name.clone());
        (state.cluster, state.ever_joined) = (Some(host.cluster.clone()), true);
        Ok(())
    }

    fn record(&self, cluster: &str) -> Result<()> {
        let is_right =
            |file: &PathBuf| std::fs::read(file).is_ok_and(|it| it == cluster.as_bytes());
        self.cluster_files.iter().filter(|file| !is_right(file)).try_for_each(|file| {
            let draft = file.with_extension("new");
            let written =
                std::fs::write(&draft, cluster).and_then(|()| std::fs::rename(&draft, file));
            written.map_err(|cause| {
                Error::new(SqlState::IO_ERROR, format!("cannot write {}: {cause}", file.display()))
            })
        })
    }

    /// Makes up for what [`Self::admit`] has put off. After a failure, the next call tries again.
    fn record_late(&self, awaits_its_catalog: impl Fn() -> bool) {
        let mut state = self.state.lock();
        if state.is_unrecorded && !awaits_its_catalog() {
            state.is_unrecorded = state.cluster.as_ref().is_some_and(|it| self.record(it).is_err());
        }
    }

    fn not_joined(&self) -> Vec<String> {
        let state = self.state.lock();
        let listed = state.listed.iter().filter(|(name, _)| !state.joined.contains(*name));
        listed.map(|(_, address)| address.clone()).collect()
    }
}

/// `None` if there is none, or if damage has left too little of it to tell the cluster by.
fn read_cluster_id(file: &Path) -> Option<String> {
    let is_of_an_id = |byte: &u8| byte.is_ascii_hexdigit() || *byte == b'-';
    let bytes = std::fs::read(file).ok()?;
    let id = bytes
        .iter()
        .take(control::ID_CHARACTERS)
        .map(|byte| if is_of_an_id(byte) { char::from(*byte) } else { '?' });
    (id.clone().filter(|it| *it != '?').count() >= control::TELLING_CHARACTERS)
        .then(|| id.collect())
}

/// Works until all streams have ended while `draining`. Fails only if the worker's folder belongs
/// to another cluster than all the coordinators that it was given.
pub async fn serve(node: Arc<Node>, given: &[String], draining: CancellationToken) -> Result<()> {
    let (mut calls, mut called) = (JoinSet::new(), HashSet::new());
    let mut looks = tokio::time::interval(LONGEST_RETRY);
    let mut wanted: Vec<_> = given.iter().map(|address| (address.clone(), true)).collect();
    loop {
        for (address, is_given) in wanted.drain(..).filter(|it| called.insert(it.0.clone())) {
            let (node, draining) = (node.clone(), draining.clone());
            calls.spawn(async move { (call(&node, &address, is_given, &draining).await, address) });
        }
        tokio::select! {
            _ = looks.tick(), if !draining.is_cancelled() => {
                node.coordinators.record_late(|| node.stored.awaits_its_catalog());
                wanted.extend(node.coordinators.not_joined().into_iter().map(|it| (it, false)));
            }
            ended = calls.join_next() => {
                let Some(ended) = ended else { return Ok(()) };
                let (outcome, address) = ended.map_err(Error::internal)?;
                called.remove(&address);
                if calls.is_empty() {
                    return outcome;
                }
            }
        }
    }
}

/// Works for one coordinator in one incarnation after another. One that was not `given` is called
/// only for as long as it is listed.
async fn call(
    node: &Arc<Node>,
    address: &str,
    given: bool,
    draining: &CancellationToken,
) -> Result<()> {
    let (mut delay, mut last_refusal, mut disk_taken_since) = (FIRST_RETRY, None, None);
    while given || node.coordinators.not_joined().iter().any(|listed| listed == address) {
        let (reports, unsent) = mpsc::channel(MAX_UNSENT_REPORTS);
        let called_at = Instant::now();
        let Some(joined) =
            draining.run_until_cancelled(join(node, address, unsent, draining)).await
        else {
            break;
        };
        if called_at.elapsed() > FOR_AN_ANSWER && joined.is_err() {
            node.stored.note_absence();
        }
        let is_taken = joined.as_ref().is_err_and(|it| it.state == SqlState::DUPLICATE_OBJECT);
        disk_taken_since = is_taken.then(|| disk_taken_since.unwrap_or_else(Instant::now));
        if disk_taken_since.is_some_and(|since: Instant| since.elapsed() > FOR_ITS_DISK) {
            // Nothing tells an original from its copy, and either may have files that the other lacks.
            tracing::warn!("another worker has this disk's id, so it starts again as a new disk");
            node.stored.give_up_disk_id().await?;
            pivotwell_containment::restart::now();
        }
        match joined {
            Ok((host, orders)) => {
                tracing::info!(coordinator = host.name, address, "joined");
                node.peers.set_coordinator(address, true);
                let reason = incarnation::live(node.clone(), orders, reports, draining).await;
                node.peers.set_coordinator(address, false);
                node.coordinators.state.lock().joined.remove(&host.name);
                if draining.is_cancelled() {
                    break;
                }
                tracing::warn!(coordinator = host.name, %reason, "lost the coordinator");
                (delay, last_refusal) = (FIRST_RETRY, None);
            }
            Err(refusal)
                if refusal.state == SqlState::INVALID_CATALOG_NAME
                    && !node.coordinators.state.lock().ever_joined =>
            {
                tracing::error!(coordinator = address, %refusal, "cannot join");
                return Err(refusal.with_hint(
                    "Point it at its own cluster, or restore that cluster's catalog. To move it to \
                     this cluster, empty its folder, and with that give up its stored files.",
                ));
            }
            Err(refusal) if last_refusal.as_ref() != Some(&refusal) => {
                tracing::warn!(coordinator = address, %refusal, "cannot join yet");
                last_refusal = Some(refusal);
            }
            Err(_) => {}
        }
        tokio::time::sleep(delay).await;
        delay = (delay * 2).min(LONGEST_RETRY);
    }
    Ok(())
}

async fn join(
    node: &Arc<Node>,
    address: &str,
    reports: mpsc::Receiver<Report>,
    draining: &CancellationToken,
) -> Result<(Host, BoxStream<'static, Result<Order>>)> {
    let (allegiance, reports) =
        (node.coordinators.state.lock().allegiance(), ReceiverStream::new(reports));
    let (own, draining) = (node.clone(), draining.clone());
    let is_needed_elsewhere =
        move || draining.is_cancelled() || own.coordinators.state.lock().joined.len() > 1;
    let joining = control::join(
        address,
        node.hello.clone(),
        &allegiance,
        reports,
        node.peers.clone(),
        is_needed_elsewhere,
    );
    let silent = |_| Err(Error::new(SqlState::CONNECTION_FAILURE, "it does not answer"));
    let (host, orders) =
        tokio::time::timeout(JOIN_TIMEOUT, joining).await.unwrap_or_else(silent)?;
    node.coordinators.admit(&host, node.stored.awaits_its_catalog()).map(|()| (host, orders))
}
