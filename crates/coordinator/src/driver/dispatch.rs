//! Takes orders from the scheduling thread to the workers' streams.
//!
//! ```text
//! scheduling thread --one batch a step--> one task --> a task for each worker --> its stream
//! ```
//!
//! The scheduling thread wakes one task for a whole step, and each worker's task names the files of
//! its scans. Each link is a queue, so a worker gets its orders in the order in which they were given.
//! The stream writes all orders that are waiting at once.

use pivotwell_protocol::{DiskId, Order, WorkerId};
use pivotwell_scheduler::ScanTask;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::Driver;

#[allow(clippy::large_enum_variant, reason = "a box would cost each order an allocation")]
pub enum Outgoing {
    Order(Order),
    Scan(Box<ScanTask>),
}

/// Dropping all its clones ends the worker's stream, after the orders that are on their way.
pub type Outbox = UnboundedSender<Outgoing>;

pub struct Dispatcher {
    batch: Vec<(Outbox, Outgoing)>,
    batches: UnboundedSender<Vec<(Outbox, Outgoing)>>,
}

impl Dispatcher {
    pub fn start() -> Self {
        let (batches, mut waiting) = unbounded_channel::<Vec<(Outbox, _)>>();
        tokio::spawn(async move {
            while let Some(batch) = waiting.recv().await {
                // If a stream has ended, the scheduler is about to hear of it.
                batch.into_iter().for_each(|(outbox, outgoing)| drop(outbox.send(outgoing)));
            }
        });
        Self { batch: Vec::new(), batches }
    }

    pub fn add(&mut self, outbox: &Outbox, outgoing: Outgoing) {
        self.batch.push((outbox.clone(), outgoing));
    }

    pub fn flush(&mut self) {
        if !self.batch.is_empty() {
            // The task ends only with the process.
            let _ = self.batches.send(std::mem::take(&mut self.batch));
        }
    }
}

impl Driver {
    pub(super) fn open_outbox(
        &self,
        worker: WorkerId,
        disk: DiskId,
        stream: UnboundedSender<Order>,
    ) -> Outbox {
        let (driver, (outbox, mut waiting)) = (self.clone(), unbounded_channel());
        tokio::spawn(async move {
            while let Some(outgoing) = waiting.recv().await {
                let mut order = match outgoing {
                    Outgoing::Order(order) => order,
                    Outgoing::Scan(task) => task.into_order(),
                };
                if let Order::Run(task) = &mut order {
                    driver.file_locations.tell(task, disk);
                    driver.tails.attach(&mut task.slice, worker);
                }
                let _ = stream.send(order);
            }
        });
        outbox
    }
}
