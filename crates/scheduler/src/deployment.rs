//! A query's program, and the workers that have been sent it.
//!
//! Only those workers hold anything of the query, so only they are told to release or close it.

use std::collections::BTreeSet;

use pivotwell_protocol::{Bytes, Order, Owners, Payer, Term, WorkerId};

use crate::context::Context;

#[derive(Debug)]
pub struct Deployment {
    program: bytes::Bytes,
    payer: Payer,
    opened: BTreeSet<WorkerId>,
    /// As of its first task.
    smallest_budget: Option<Bytes>,
}

impl Deployment {
    pub fn new(program: bytes::Bytes) -> Self {
        Self { program, payer: Payer::default(), opened: BTreeSet::new(), smallest_budget: None }
    }

    pub fn charge_to(&mut self, payer: Payer) {
        self.payer = payer;
    }

    pub fn user(&self) -> &str {
        &self.payer.user
    }

    pub fn program_bytes(&self) -> usize {
        self.program.len()
    }

    pub fn workers(&self) -> &BTreeSet<WorkerId> {
        &self.opened
    }

    /// Sends `worker` the program, unless it has it already.
    pub fn open(
        &mut self,
        cx: &mut Context<'_>,
        worker: WorkerId,
        term: Term,
        recoverable: bool,
        owners: Option<&Owners>,
    ) {
        if self.opened.insert(worker) {
            let (program, payer) = (self.program.clone(), self.payer.clone());
            let owners = owners.cloned().unwrap_or_default();
            let smallest = || cx.workers.smallest_budget().unwrap_or_default();
            let smallest_budget = *self.smallest_budget.get_or_insert_with(smallest);
            cx.send(
                worker,
                Order::Open { term, program, recoverable, payer, owners, smallest_budget },
            );
        }
    }

    pub fn send_to_all(&self, cx: &mut Context<'_>, order: &Order) {
        self.opened.iter().for_each(|&worker| cx.send(worker, order.clone()));
    }
}
