//! A query's program, and the workers that have been sent it.
//!
//! Only those workers hold anything of the query, so only they are told to release or close it.

use std::collections::{BTreeMap, BTreeSet};

use pivotwell_protocol::{
    Bytes, Move, Order, Owners, Payer, QueryId, Route, Term, Waypoint, WorkerId, places_on_route,
};

use crate::context::Context;

/// A worker that has lately needed so many times the usual time passes nothing on.
const SLOWEST_ANCESTOR: f64 = 2.0;

#[derive(Debug)]
pub struct Deployment {
    program: bytes::Bytes,
    payer: Payer,
    opened: BTreeSet<WorkerId>,
    /// As of its first task.
    smallest_budget: Option<Bytes>,
    /// The same workers, by their places in the tree along which they read the pages of hot keys.
    tree: Vec<WorkerId>,
    /// How many of the ledger's moves each worker knows, from its first task on.
    moves_told: BTreeMap<WorkerId, usize>,
}

impl Deployment {
    pub fn new(program: bytes::Bytes) -> Self {
        Self {
            program,
            payer: Payer::default(),
            opened: BTreeSet::new(),
            smallest_budget: None,
            tree: Vec::new(),
            moves_told: BTreeMap::new(),
        }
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
            let places = places_on_route(self.tree.len());
            self.tree.push(worker);
            let route = route_through(cx, places.map(|place| (place, self.tree[place])));
            let smallest = || cx.workers.smallest_budget().unwrap_or_default();
            let smallest_budget = *self.smallest_budget.get_or_insert_with(smallest);
            let open =
                Order::Open { term, program, recoverable, payer, owners, smallest_budget, route };
            cx.send(worker, open);
        }
    }

    /// Tells `worker` of those of all the query's `moves` that its manifests lack.
    pub fn tell_moves(
        &mut self,
        cx: &mut Context<'_>,
        worker: WorkerId,
        query: QueryId,
        moves: &[Move],
    ) {
        let told = self.moves_told.insert(worker, moves.len());
        if let Some(told) = told.filter(|&told| told < moves.len()) {
            cx.send(worker, Order::Moved { query, moves: moves[told..].to_vec() });
        }
    }

    pub fn send_to_all(&self, cx: &mut Context<'_>, order: &Order) {
        self.opened.iter().for_each(|&worker| cx.send(worker, order.clone()));
    }
}

/// `places` are those of a worker and then of its ancestors. The ancestors that are unwell are left out.
pub fn route_through(cx: &Context<'_>, places: impl Iterator<Item = (usize, WorkerId)>) -> Route {
    let waypoints = places.enumerate().filter_map(|(generation, (place, id))| {
        let worker = cx.workers.get(id)?;
        let is_well = worker.takes_work() && worker.slowness.factor() < SLOWEST_ANCESTOR;
        (generation == 0 || is_well)
            .then(|| Waypoint { place, address: worker.hello.address.clone() })
    });
    waypoints.collect()
}
