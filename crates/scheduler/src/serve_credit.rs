//! A holder's consent to strangers' reads of its stored files.
//!
//! A worker serves its readers before it computes, so readers that were sent to relieve a late holder can
//! make it later. Each task that reads from afar therefore takes a part of its holder's [`ServeCredit`],
//! for as long as it runs. The credit is reckoned from what heartbeats report of the cost of serving.

use std::collections::BTreeMap;
use std::time::Duration;

use pivotwell_protocol::{AttemptId, Bytes, QueryId, TrafficUsage, WorkerId};

use crate::fading::Fading;

/// Readers may take this share of a holder's cores.
const SHARE_FOR_READERS: f64 = 0.5;
/// Sending costs a machine so many times what its worker can measure. The rest is spent in the kernel,
/// and on some machines in a tunnel.
const UNSEEN: f64 = 3.0;
/// Until more than so many bytes have lately been sent, each is taken to cost this many seconds.
const FEW_BYTES: f64 = 16e6;
const USUAL_COST: f64 = 4e-9;
/// The seconds that a task's calls cost a holder, however little they ask for.
const CALLS: f64 = 0.5e-3;

/// Of one holder, over all queries.
#[derive(Debug, Default)]
struct ServeCredit {
    /// The cores that the tasks which read from it are expected to take.
    lent: f64,
    /// The processor seconds that it has lately spent on serving, of files and of exchanges.
    serving: Fading<1>,
}

#[derive(Debug, Default)]
pub struct ServeCredits {
    by_holder: BTreeMap<WorkerId, ServeCredit>,
    /// By each reader's worker and task: the holder, and the cores that it has lent.
    loans: BTreeMap<(WorkerId, QueryId, AttemptId), Loan>,
    /// What all workers have lately sent, and the processor seconds that they have measured for it.
    sent: Fading<300>,
    spent: Fading<300>,
}

/// A holder's consent to one task.
#[derive(Clone, Copy, Debug)]
pub struct Loan {
    pub holder: WorkerId,
    cores: f64,
}

impl ServeCredits {
    pub fn note_traffic(&mut self, worker: WorkerId, traffic: &TrafficUsage, now: Duration) {
        let sent = traffic.sent + traffic.files.sent;
        if sent > Bytes(0) {
            let spent = traffic.cpu.as_secs_f64() * UNSEEN;
            self.by_holder.entry(worker).or_default().serving.add(spent, now);
            self.sent.add(sent.0 as f64, now);
            self.spent.add(spent, now);
        }
    }

    /// The seconds of a core that it costs a holder to send so many `bytes` to one task.
    pub fn cost_of_sending(&self, bytes: f64, now: Duration) -> f64 {
        let spent = self.spent.at(now) + FEW_BYTES * USUAL_COST;
        CALLS + bytes * spent / (self.sent.at(now) + FEW_BYTES)
    }

    /// For a task that will keep this part of one of the holder's `cores` busy with sending. A holder
    /// of one slot consents to one task that costs it dear, or to hundreds that read little.
    pub fn ask(&self, holder: WorkerId, slots: u32, cores: f64, now: Duration) -> Option<Loan> {
        let taken = self.by_holder.get(&holder).map_or(0.0, |it| it.lent.max(it.serving.rate(now)));
        (taken < SHARE_FOR_READERS * f64::from(slots))
            .then_some(Loan { holder, cores: cores.min(1.0) })
    }

    /// In thousandths of a core.
    pub fn lent_by(&self, holder: WorkerId) -> u64 {
        self.by_holder.get(&holder).map_or(0, |it| (it.lent * 1000.0) as u64)
    }

    pub fn lend(&mut self, loan: Loan, reader: WorkerId, (query, attempt): (QueryId, AttemptId)) {
        self.by_holder.entry(loan.holder).or_default().lent += loan.cores;
        self.loans.insert((reader, query, attempt), loan);
    }

    /// A task has ended, whether or not it had a loan.
    pub fn give_back(&mut self, reader: WorkerId, (query, attempt): (QueryId, AttemptId)) {
        if let Some(Loan { holder, cores }) = self.loans.remove(&(reader, query, attempt)) {
            self.by_holder.entry(holder).and_modify(|credit| credit.lent -= cores);
        }
    }

    pub fn forget(&mut self, holder: WorkerId) {
        self.by_holder.remove(&holder);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDER: WorkerId = WorkerId(0);
    const NOW: Duration = Duration::from_secs(100);

    /// Lends to tasks that each take so many `cores` for as long as the holder consents.
    fn readers(credits: &mut ServeCredits, cores: f64) -> u32 {
        let lend = |&reader: &u32| {
            let loan = credits.ask(HOLDER, 1, cores, NOW);
            loan.map(|it| credits.lend(it, WorkerId(reader), Default::default())).is_some()
        };
        (1..).take_while(lend).count() as u32
    }

    #[test]
    fn a_holder_takes_many_cheap_readers_or_one_costly_one_until_that_ends() {
        assert_eq!(readers(&mut ServeCredits::default(), 1.0 / 256.0), 128);
        let mut credits = ServeCredits::default();
        assert_eq!([3.0; 2].map(|cores| readers(&mut credits, cores)), [1, 0]);
        credits.give_back(WorkerId(1), Default::default());
        assert_eq!(readers(&mut credits, 3.0), 1);
    }

    #[test]
    fn a_holder_that_is_busy_serving_takes_no_reader_until_that_has_passed() {
        let mut credits = ServeCredits::default();
        let traffic = TrafficUsage {
            sent: Bytes::mib(100),
            cpu: Duration::from_secs(1),
            ..Default::default()
        };
        credits.note_traffic(HOLDER, &traffic, NOW);
        assert!(credits.ask(HOLDER, 1, 0.01, NOW).is_none());
        assert!(credits.ask(HOLDER, 1, 0.01, NOW + Duration::from_secs(3)).is_some());
    }
}
