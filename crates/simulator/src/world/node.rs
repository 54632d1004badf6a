//! A make-believe worker, its stream to the coordinator, and what faults do to them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{
    AttemptId, Blocks, Bytes, ExchangeId, Failure, Finished, Heartbeat, Hello, Manifest, Order,
    QueryId, Report, Task, WorkerId,
};
use pivotwell_scheduler::Event;
use rand::{RngExt, SeedableRng};

use super::{Happening, MEMORY, World};
use crate::Random;
use crate::execute::{Execution, Stored};
use crate::faults::{Fault, Strike};

/// How long a reader waits for a holder that does not answer.
pub const READ_DEADLINE: Duration = Duration::from_secs(2);
const HEARTBEAT: Duration = Duration::from_millis(200);

type OutputKey = (QueryId, AttemptId, ExchangeId);
type Outcome = Result<(Finished, Vec<Stored>), Failure>;

#[derive(Default)]
pub struct Node {
    slots: u32,
    /// `None` while it is down.
    id: Option<WorkerId>,
    manifests: BTreeMap<(QueryId, ExchangeId), Arc<Manifest>>,
    outputs: BTreeMap<OutputKey, Rc<Stored>>,
    running: BTreeMap<(QueryId, AttemptId), Outcome>,
    /// When the last order and the last report arrive. A stream keeps its order.
    orders_at: Duration,
    reports_at: Duration,
    draining: bool,
    paused_until: Duration,
    unreachable_until: Duration,
    deaf_until: Duration,
    slow_until: Duration,
    full_until: Duration,
}

impl Node {
    pub fn new(slots: u32) -> Self {
        Self { slots, ..Self::default() }
    }
}

impl World {
    /// The node of an incarnation that is still alive.
    fn alive(&self, worker: WorkerId) -> Option<usize> {
        let node = self.incarnations[worker.index()];
        (self.nodes[node].id == Some(worker)).then_some(node)
    }

    pub(super) fn connect(&mut self, node: usize) {
        let (worker, slots) = (WorkerId(self.incarnations.len() as u32), self.nodes[node].slots);
        self.incarnations.push(node);
        self.nodes[node] = Node { id: Some(worker), ..Node::new(slots) };
        let (name, address) = (format!("worker-{node}"), node.to_string());
        self.report(
            node,
            Report::Hello(Hello {
                name,
                address,
                version: String::new(),
                slots,
                memory_budget: MEMORY,
                disk: Default::default(),
            }),
        );
        self.at(self.now + HEARTBEAT, Happening::Heartbeat { worker });
    }

    pub(super) fn hang_up(&mut self, worker: WorkerId) {
        if let Some(node) = self.alive(worker) {
            self.nodes[node].id = None;
            self.coverage.note(if self.nodes[node].draining {
                "a draining worker was let go"
            } else {
                "a silent worker was given up"
            });
            self.at(self.nodes[node].reports_at.max(self.now), Happening::Connect { node });
        }
    }

    pub(super) fn stop_draining(&mut self, worker: WorkerId) {
        if let Some(node) = self.alive(worker) {
            self.coverage.note("a drain ran out of time");
            let fault = Fault::Crash { noticed: true };
            self.strike(node, Strike { fault, lasting: Duration::ZERO });
        }
    }

    pub(super) fn send(&mut self, worker: WorkerId, order: Order) {
        let Some(node) = self.alive(worker) else { return };
        let time = self.soon().max(self.nodes[node].orders_at);
        self.nodes[node].orders_at = time;
        self.at(time, Happening::Order { worker, order });
    }

    fn report(&mut self, node: usize, report: Report) {
        let Some(worker) = self.nodes[node].id else { return };
        let time = self.soon().max(self.nodes[node].reports_at);
        self.nodes[node].reports_at = time;
        if matches!(report, Report::Ended { .. }) && self.random.random_bool(0.01) {
            self.coverage.note("a report came twice");
            self.at(
                time + HEARTBEAT,
                Happening::ToScheduler(Event::Reported { worker, report: report.clone() }),
            );
        }
        self.at(time, Happening::ToScheduler(Event::Reported { worker, report }));
    }

    pub(super) fn heartbeat(&mut self, worker: WorkerId) {
        let Some(node) = self.alive(worker) else { return };
        let running = self.nodes[node].running.iter();
        let running = running.filter_map(|(&(query, attempt), outcome)| {
            Some((query, attempt, outcome.as_ref().ok()?.0.counts.clone()))
        });
        self.report(
            node,
            Report::Heartbeat(Heartbeat { running: running.collect(), ..Heartbeat::default() }),
        );
        self.at(
            self.nodes[node].reports_at.max(self.now + HEARTBEAT),
            Happening::Heartbeat { worker },
        );
    }

    pub(super) fn obey(&mut self, worker: WorkerId, order: Order) {
        let Some(node) = self.alive(worker) else { return };
        let stops = self.random.random_bool(0.7);
        let state = &mut self.nodes[node];
        match order {
            Order::Open { .. } | Order::Release { .. } | Order::Pace(_) => {}
            Order::Seal { query, manifest } => {
                if manifest.only.is_some() {
                    self.coverage.note("a manifest came as an excerpt");
                }
                state.manifests.insert((query, manifest.exchange), manifest);
            }
            Order::Run(task) => self.start(node, worker, &task),
            Order::Cancel { query, attempt } => {
                state.outputs.retain(|key, _| (key.0, key.1) != (query, attempt));
                // A cancellation may come too late to stop the report of success.
                match state.running.get_mut(&(query, attempt)) {
                    Some(outcome) if stops => *outcome = Err(Failure::Cancelled),
                    Some(_) => {
                        self.coverage.note("an attempt finished although it had been dismissed")
                    }
                    None => {}
                }
            }
            Order::Close { query } => state.outputs.retain(|key, _| key.0 != query),
        }
    }

    fn start(&mut self, node: usize, worker: WorkerId, task: &Task) {
        let mut took = Duration::from_millis(self.random.random_range(1..=self.longest_task));
        let mut random = Random::seed_from_u64(self.random.random());
        let refused = task
            .fragment
            .joins()
            .find(|join| join.build.broadcast.is_some() && self.now < self.nodes[node].full_until);
        let mut outcome = match refused {
            Some(join) => Err(Failure::Refused {
                join: join.id,
                needed: join.build.size.bytes,
                available: Bytes(0),
            }),
            None => {
                let fetch = &mut |blocks: &Blocks| self.fetch_blocks(node, task.query, blocks);
                Execution {
                    case: &self.witnesses[task.query.index()].case,
                    task,
                    fetch,
                    random: &mut random,
                }
                .run()
            }
        };
        match &outcome {
            Err(Failure::Unreadable { .. }) => {
                took += READ_DEADLINE;
                self.coverage.note("an output could not be read");
            }
            Err(_) => self.coverage.note("a broadcast was refused"),
            Ok(_) if task.stage.0 > u32::MAX / 2 => {
                self.coverage.note("an unrepeatable output was copied")
            }
            Ok(_) if task.stage.0 > u32::MAX / 4 => self.coverage.note("a relay ran"),
            Ok(_) => {}
        }
        if self.now < self.nodes[node].slow_until {
            took *= 10;
        }
        outcome.iter_mut().for_each(|(finished, _)| finished.counts.busy = took);
        self.nodes[node].running.insert((task.query, task.attempt), outcome);
        self.at(
            self.now + took,
            Happening::Finish { worker, query: task.query, attempt: task.attempt },
        );
    }

    pub(super) fn finish(&mut self, worker: WorkerId, query: QueryId, attempt: AttemptId) {
        let Some(node) = self.alive(worker) else { return };
        let state = &mut self.nodes[node];
        let Some(outcome) = state.running.remove(&(query, attempt)) else { return };
        let outcome = outcome.map(|(finished, stored)| {
            state.outputs.extend(
                stored
                    .into_iter()
                    .map(|stored| ((query, attempt, stored.sink.exchange), Rc::new(stored))),
            );
            finished
        });
        self.report(node, Report::Ended { query, attempt, outcome });
    }

    fn fetch_blocks(
        &self,
        reader: usize,
        query: QueryId,
        blocks: &Blocks,
    ) -> Result<Vec<Rc<Stored>>, Failure> {
        let manifest = &self.nodes[reader].manifests[&(query, blocks.exchange)];
        let outputs = manifest.locate(&blocks.outputs).expect("the manifest lists what is read");
        let held = outputs.iter().filter(|output| output.rows.0 > 0);
        held.map(|output| {
            self.fetch(
                Some(reader),
                &manifest.holders[output.holder as usize],
                (query, output.attempt, blocks.exchange),
            )
        })
        .collect()
    }

    /// Reads an output, for a worker or else for the coordinator.
    pub(super) fn fetch(
        &self,
        reader: Option<usize>,
        holder: &str,
        key: OutputKey,
    ) -> Result<Rc<Stored>, Failure> {
        let index: usize = holder.parse().unwrap_or_default();
        let node = &self.nodes[index];
        let deaf = reader.is_some_and(|reader| self.now < self.nodes[reader].deaf_until);
        let unreachable =
            self.now < node.unreachable_until && reader.is_none_or(|reader| reader % 2 == 0);
        let answers = reader == Some(index)
            || node.id.is_some() && self.now >= node.paused_until && !deaf && !unreachable;
        let stored = node.outputs.get(&key).filter(|_| answers).cloned();
        stored.ok_or_else(|| Failure::Unreadable {
            exchange: key.2,
            holder: holder.to_owned(),
            reason: String::new(),
        })
    }

    pub(super) fn strike(&mut self, node: usize, Strike { fault, lasting }: Strike) {
        let (until, state) = (self.now + lasting, &mut self.nodes[node]);
        let Some(worker) = state.id else { return };
        match fault {
            Fault::Crash { noticed } => {
                state.id = None;
                let last_report = state.reports_at.max(self.now);
                if noticed {
                    self.at(last_report, Happening::ToScheduler(Event::Disconnected { worker }));
                }
                self.at(until.max(last_report), Happening::Connect { node });
            }
            Fault::Pause | Fault::CutFromCoordinator => {
                (state.orders_at, state.reports_at) =
                    (state.orders_at.max(until), state.reports_at.max(until));
                if matches!(fault, Fault::Pause) {
                    state.paused_until = until;
                }
            }
            Fault::Unreachable => state.unreachable_until = until,
            Fault::Deaf => state.deaf_until = until,
            Fault::Corrupt => state.outputs.retain(|_, _| self.random.random()),
            Fault::Slow => state.slow_until = until,
            Fault::Full => state.full_until = until,
            Fault::Drain if state.draining => {}
            Fault::Drain => {
                state.draining = true;
                self.report(node, Report::Draining);
                self.at(until, Happening::DrainDeadline { worker });
            }
        }
    }
}
