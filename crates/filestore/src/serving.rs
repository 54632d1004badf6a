//! A holder's consent to second reads.
//!
//! A reader whose holder is late also asks the file's other holder. If both are merely busy, that would add to
//! the load that makes them late. So a holder takes a second read only while it has few reads to answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pivotwell_protocol::{Error, Result, SqlState, Urgency};

const READS_A_NETWORK_THREAD: usize = 2;

pub struct Serving {
    most_for_second_reads: usize,
    reads: AtomicUsize,
}

/// A read that is being answered. Its stream ends only as fast as the link takes its bytes.
pub struct Served(Arc<Serving>);

impl Serving {
    pub fn new(network_threads: usize) -> Arc<Self> {
        let most_for_second_reads = READS_A_NETWORK_THREAD * network_threads;
        Arc::new(Self { most_for_second_reads, reads: AtomicUsize::new(0) })
    }

    pub fn admit(self: &Arc<Self>, urgency: Urgency) -> Result<Option<Served>> {
        // Background reads are paced, so they last long and cost little.
        if urgency == Urgency::Background {
            return Ok(None);
        }
        let (others, served) = (self.reads.fetch_add(1, Relaxed), Served(self.clone()));
        match urgency == Urgency::SecondRead && others >= self.most_for_second_reads {
            true => Err(Error::new(SqlState::INSUFFICIENT_RESOURCES, "it is busy")),
            false => Ok(Some(served)),
        }
    }
}

pub fn is_refusal(error: &Error) -> bool {
    error.state == SqlState::INSUFFICIENT_RESOURCES
}

impl Drop for Served {
    fn drop(&mut self) {
        self.0.reads.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_holder_refuses_only_second_reads() {
        let serving = Serving::new(1);
        let admit = |urgency| serving.admit(urgency).ok();
        let paced = [Urgency::Background; 3].map(admit);
        let [first, second] = [Urgency::Statement, Urgency::SecondRead].map(admit);
        assert!(paced.iter().chain([&first, &second]).all(Option::is_some));
        assert!(serving.admit(Urgency::SecondRead).is_err_and(|it| is_refusal(&it)));
        assert!(admit(Urgency::Statement).is_some());
        drop(first);
        assert!(admit(Urgency::SecondRead).is_some());
    }
}
