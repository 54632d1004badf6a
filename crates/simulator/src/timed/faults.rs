//! The faults that a timed query can meet.

use std::time::Duration;

use pivotwell_protocol::{Report, WorkerId};
use pivotwell_scheduler::Event;

use super::machine::Machine;
use super::{Cluster, Ended, Kind};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Pause(Duration),
    /// From now on the machine can spend only this share of its time on serving.
    SlowToServe(f64),
    /// From now on the machine is so many times slower.
    Slow(f64),
    /// It is lost for good, and the coordinator sees its stream end.
    Kill,
    /// It asks to leave. Once it may, a new machine takes its place.
    Restart,
    /// It is killed, and a new machine takes its place at once.
    Replace,
}

impl Cluster {
    /// Runs a query alone. Each fault comes with its time since the query began, in rising order, and
    /// with the place of its victim among the machines that are alive. None strikes during a restart.
    pub fn alone_with(
        &mut self,
        kind: Kind,
        faults: impl IntoIterator<Item = (Duration, usize, Fault)>,
    ) -> Ended {
        let (began, mut faults) = (self.now, faults.into_iter().peekable());
        self.submit(kind);
        loop {
            let is_draining = self.machines.iter().any(|it| it.is_replaced && !it.is_dead());
            if let Some((_, victim, fault)) =
                faults.next_if(|it| began + it.0 <= self.now && !is_draining)
            {
                let alive = (0..self.machines.len()).filter(|&id| !self.machines[id].is_dead());
                if let Some(id) = alive.cycle().nth(victim) {
                    self.strike(id, fault);
                }
            }
            if let Some(ended) = self.step().pop() {
                return ended;
            }
        }
    }

    pub(super) fn strike(&mut self, id: usize, fault: Fault) {
        let (worker, machine) = (WorkerId(id as u32), &mut self.machines[id]);
        machine.is_replaced |= matches!(fault, Fault::Restart | Fault::Replace);
        match fault {
            Fault::Pause(length) => machine.paused_until = self.now + length,
            Fault::SlowToServe(share) => machine.serving_share = share,
            Fault::Slow(times) => machine.speed /= times,
            Fault::Kill | Fault::Replace => self.events.push(Event::Disconnected { worker }),
            Fault::Restart => {
                self.events.push(Event::Reported { worker, report: Report::Draining })
            }
        }
    }

    /// The scheduler has ended the machine's stream.
    pub(super) fn disconnect(&mut self, worker: WorkerId) {
        let id = self.machines.len() as u32;
        if let Some(successor) = self.machines[worker.index()].die(id) {
            let report = Report::Hello(Machine::hello(&successor));
            self.events.push(Event::Reported { worker: WorkerId(id), report });
            self.machines.push(successor);
        }
    }
}
