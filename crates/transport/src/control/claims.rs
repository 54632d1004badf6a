//! One worker to a disk, and one to a name.
//!
//! A folder that was copied has the id of its original, and what a worker says of the one would be
//! believed of the other. The catalog's replicas go by name, so namesakes would be one replica.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_protocol::{DiskId, Hello};
use tonic::Status;

/// After this silence a worker may come back at another address, though its stream has not ended.
const SILENCE_BEFORE_A_MOVE: Duration = Duration::from_secs(3);

/// A worker that still speaks so long after another has asked for its disk is not that one's earlier run.
const SPEAKS_BESIDE_A_COPY: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Claims {
    claimants: Arc<Mutex<HashMap<DiskId, Claimant>>>,
    /// The disks that two workers have had at once.
    cloned: Arc<Mutex<HashSet<DiskId>>>,
}

struct Claimant {
    hello: Arc<Hello>,
    heard_at: Instant,
    /// When another worker first asked for its disk.
    contested_at: Option<Instant>,
    /// Those whose refusal has been logged. They call several times a second.
    namesakes: HashSet<DiskId>,
}

/// It lasts as long as the worker's stream.
pub struct Claim {
    claims: Claims,
    hello: Arc<Hello>,
}

impl Claims {
    pub fn is_cloned(&self, disk: DiskId) -> bool {
        self.cloned.lock().contains(&disk)
    }

    /// Fails while another worker has the disk's id, or the name.
    pub fn claim(&self, hello: &Hello) -> Result<Claim, Status> {
        let mut claimants = self.claimants.lock();
        let is_in_the_way = |other: &Claimant| {
            let has_moved =
                other.hello.name == hello.name && other.heard_at.elapsed() > SILENCE_BEFORE_A_MOVE;
            other.hello.address != hello.address && !has_moved
        };
        if let Some(other) = claimants.get_mut(&hello.disk.id).filter(|it| is_in_the_way(it)) {
            other.contested_at.get_or_insert_with(Instant::now);
            return Err(Status::already_exists(format!(
                "{} at {} has the disk {}, so one of the two folders is a copy",
                other.hello.name, other.hello.address, hello.disk.id
            )));
        }
        let namesake = claimants.values_mut().find(|it| it.hello.name == hello.name);
        if let Some(other) = namesake.filter(|it| is_in_the_way(it)) {
            let refusal = format!(
                "the worker at {} is named {} too, and each needs a --name of its own",
                other.hello.address, hello.name
            );
            if other.namesakes.insert(hello.disk.id) {
                tracing::warn!(address = hello.address, refusal, "refused a worker");
            }
            return Err(Status::unavailable(refusal));
        }
        claimants.retain(|_, other| other.hello.name != hello.name);
        let (hello, heard_at) = (Arc::new(hello.clone()), Instant::now());
        let claimant = Claimant {
            hello: hello.clone(),
            heard_at,
            contested_at: None,
            namesakes: HashSet::new(),
        };
        claimants.insert(hello.disk.id, claimant);
        Ok(Claim { claims: self.clone(), hello })
    }
}

impl Claim {
    /// The worker has spoken. Says whether the disk and the name are still its own.
    pub fn renew(&self) -> bool {
        let mut claimants = self.claims.claimants.lock();
        let own = claimants.get_mut(&self.hello.disk.id).filter(|it| self.is(it));
        let Some(own) = own else { return false };
        own.heard_at = Instant::now();
        if own.contested_at.is_some_and(|it| it.elapsed() > SPEAKS_BESIDE_A_COPY) {
            self.claims.cloned.lock().insert(self.hello.disk.id);
        }
        true
    }

    fn is(&self, claimant: &Claimant) -> bool {
        Arc::ptr_eq(&claimant.hello, &self.hello)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claimants = self.claims.claimants.lock();
        if claimants.get(&self.hello.disk.id).is_some_and(|it| self.is(it)) {
            claimants.remove(&self.hello.disk.id);
        }
    }
}
