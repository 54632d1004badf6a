//! One worker to a disk. A folder that was copied has the id of its original, and what a worker says
//! of the one would be believed of the other.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pivotwell_protocol::{DiskId, Hello};

/// After this silence a worker may come back at another address, though its stream has not ended.
const SILENCE_BEFORE_A_MOVE: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct Claims(Arc<Mutex<HashMap<DiskId, Claimant>>>);

struct Claimant {
    hello: Arc<Hello>,
    heard_at: Instant,
}

/// It lasts as long as the worker's stream.
pub struct Claim {
    claims: Claims,
    hello: Arc<Hello>,
}

impl Claims {
    /// Fails, with the reason, while another worker has the disk's id.
    pub fn claim(&self, hello: &Hello) -> Result<Claim, String> {
        let mut claimants = self.0.lock();
        if let Some(Claimant { hello: other, heard_at }) = claimants.get(&hello.disk.id) {
            let has_moved = other.name == hello.name && heard_at.elapsed() > SILENCE_BEFORE_A_MOVE;
            if other.address != hello.address && !has_moved {
                return Err(format!(
                    "{} at {} has the disk {}, so one of the two folders is a copy",
                    other.name, other.address, hello.disk.id
                ));
            }
        }
        let hello = Arc::new(hello.clone());
        claimants
            .insert(hello.disk.id, Claimant { hello: hello.clone(), heard_at: Instant::now() });
        Ok(Claim { claims: self.clone(), hello })
    }
}

impl Claim {
    /// The worker has spoken. Says whether the disk is still its own.
    pub fn renew(&self) -> bool {
        let mut claimants = self.claims.0.lock();
        let own = claimants.get_mut(&self.hello.disk.id).filter(|it| self.is(it));
        own.map(|claimant| claimant.heard_at = Instant::now()).is_some()
    }

    fn is(&self, claimant: &Claimant) -> bool {
        Arc::ptr_eq(&claimant.hello, &self.hello)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claimants = self.claims.0.lock();
        if claimants.get(&self.hello.disk.id).is_some_and(|it| self.is(it)) {
            claimants.remove(&self.hello.disk.id);
        }
    }
}
