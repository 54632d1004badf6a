//! The coordinators that a worker works for: those that it was given, and those that they name.
//!
//! It has at most one stream to each, by name, and all belong to one cluster. That is the one whose
//! id its folder has, since query ids and stored files mean nothing in another.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::stream::BoxStream;
use parking_lot::Mutex;
use pivotwell_filestore::FileStore;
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

#[derive(Default)]
pub struct Coordinators {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ever_joined: bool,
    joined: BTreeSet<String>,
    /// The address of each by its name, as one of them last listed them.
    listed: BTreeMap<String, String>,
}

impl State {
    fn allegiance(&self, stored: &FileStore) -> Allegiance {
        Allegiance {
            disk: Some(stored.mount().id),
            cluster: stored.cluster().id(),
            joined: self.joined.clone(),
        }
    }
}

impl Coordinators {
    pub fn list(&self, coordinators: BTreeMap<String, String>) {
        self.state.lock().listed = coordinators;
    }

    /// Two calls may be under way at once, so this checks again what the coordinator has checked.
    fn admit(&self, host: &Host, stored: &FileStore) -> Result<()> {
        let (mut state, mark) = (self.state.lock(), stored.cluster());
        state.allegiance(stored).check(host)?;
        let is_former = mark.id().is_some_and(|own| !host.cluster.is_current(&own));
        // A used disk that has lost its cluster's id may have met another cluster.
        if mark.id().is_none() && stored.awaits_its_catalog()
            || !is_former && state.ever_joined
            || is_former && !host.adopts
        {
            mark.assume(&host.cluster.current);
        } else {
            mark.follow(&host.cluster).map_err(|cause| {
                Error::new(SqlState::IO_ERROR, format!("cannot write the cluster's id: {cause}"))
            })?;
        }
        if is_former && host.adopts && !state.joined.is_empty() {
            tracing::warn!("a restored catalog has adopted this worker, so it starts again");
            pivotwell_containment::restart::now();
        }
        state.joined.insert(host.name.clone());
        state.ever_joined = true;
        Ok(())
    }

    fn not_joined(&self) -> Vec<String> {
        let state = self.state.lock();
        let listed = state.listed.iter().filter(|(name, _)| !state.joined.contains(*name));
        listed.map(|(_, address)| address.clone()).collect()
    }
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
                return Err(refusal.with_hint(format!(
                    "Point it at its own cluster. If that cluster's catalog is lost, restore a backup \
                     of it with: pivotwell restore --adopt {}. Never do so if this folder is a trial's: \
                     its changes would replace the cluster's. To move the worker to this cluster \
                     instead, empty its folder, and with that give up its stored files.",
                    node.stored.cluster().id().unwrap_or_default()
                )));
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
        (node.coordinators.state.lock().allegiance(&node.stored), ReceiverStream::new(reports));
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
    node.coordinators.admit(&host, &node.stored).map(|()| (host, orders))
}
