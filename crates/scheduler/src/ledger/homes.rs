//! The waiting slices of a stage that has [`Homes`], by the worker that each should run on.

mod agenda;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pivotwell_planner::{Homes, Stage};
use pivotwell_protocol::{Blocks, ExchangeId, Fragment, Step, WorkerId};

use self::agenda::Agenda;

#[derive(Debug)]
pub struct HomeIndex {
    waiting: BTreeMap<WorkerId, BTreeSet<usize>>,
    /// For each worker, the position of its team.
    teams: BTreeMap<WorkerId, usize>,
    /// The relays' exchanges of which a slice needs only its own inputs.
    pub relayed: BTreeSet<ExchangeId>,
    /// For each such exchange and the first position of a parcel, the slices that read it.
    readers: BTreeMap<(ExchangeId, u32), Vec<usize>>,
    /// The stage's fragment without the build sides that are among those, and for each such side the
    /// position of its join and its exchange.
    bare: Fragment,
    sides: Vec<(usize, ExchangeId)>,
    pub agenda: RefCell<Agenda>,
}

impl HomeIndex {
    pub fn of(stage: &Stage, waiting: &BTreeSet<usize>) -> Option<Box<Self>> {
        let Homes { inputs, teams, .. } = stage.routing.homes.as_ref()?;
        let relayed: BTreeSet<_> = inputs.iter().flatten().map(|it| it.exchange).collect();
        let teams =
            teams.iter().enumerate().flat_map(|(at, it)| it.iter().map(move |&id| (id, at)));
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for (slice, own) in inputs.iter().enumerate().filter(|_| !stage.is_relay) {
            own.iter().for_each(|it| {
                readers.entry((it.exchange, it.outputs.start)).or_default().push(slice)
            });
        }
        let (mut bare, mut sides) = (Fragment::clone(&stage.fragment), Vec::new());
        for (position, step) in bare.steps.iter_mut().enumerate() {
            if let Step::Join(join) = step
                && let Some(first) =
                    join.build.side.first().filter(|it| relayed.contains(&it.exchange))
            {
                sides.push((position, first.exchange));
                join.build.side = Vec::new();
            }
        }
        let mut index = Self {
            waiting: BTreeMap::new(),
            teams: teams.collect(),
            relayed,
            readers,
            bare,
            sides,
            agenda: RefCell::default(),
        };
        waiting.iter().for_each(|&slice| index.set_waiting(stage, slice, true));
        Some(Box::new(index))
    }

    pub fn set_waiting(&mut self, stage: &Stage, slice: usize, is_waiting: bool) {
        let Some(home) = stage.slices[slice].near else { return };
        let own = self.waiting.entry(home).or_default();
        if is_waiting {
            own.insert(slice);
            self.agenda.get_mut().extend([home]);
        } else {
            own.remove(&slice);
        }
        if own.is_empty() {
            self.waiting.remove(&home);
        }
    }

    /// `slice` is new, and has these `inputs`.
    pub fn add_reader(&mut self, slice: usize, inputs: &[Blocks]) {
        for blocks in inputs {
            self.readers.entry((blocks.exchange, blocks.outputs.start)).or_default().push(slice);
        }
    }

    pub fn waiting_at(&self, home: WorkerId) -> Option<&BTreeSet<usize>> {
        self.waiting.get(&home)
    }

    /// Those that have slices waiting.
    pub fn homes(&self) -> impl Iterator<Item = WorkerId> {
        self.waiting.keys().copied()
    }

    /// The slices that read the same outputs as one of them does with these `blocks`. Of a relay, none.
    pub fn readers_of(&self, blocks: &Blocks) -> &[usize] {
        self.readers.get(&(blocks.exchange, blocks.outputs.start)).map_or(&[], Vec::as_slice)
    }

    pub fn team_of(&self, worker: WorkerId) -> Option<usize> {
        self.teams.get(&worker).copied()
    }

    /// Whether `worker` would call the same peers as `other`. One that is in no team may stand in for any.
    pub fn are_teammates(&self, worker: WorkerId, other: WorkerId) -> bool {
        self.team_of(worker).zip(self.team_of(other)).is_none_or(|(own, others)| own == others)
    }

    /// The fragment for one task. The stage's own names the parcels of all workers.
    pub fn fragment_for(&self, stage: &Stage, slice: usize) -> Arc<Fragment> {
        let (Some(homes), [_, ..]) = (&stage.routing.homes, &self.sides[..]) else {
            return stage.fragment.clone();
        };
        let mut fragment = self.bare.clone();
        for &(position, exchange) in &self.sides {
            if let Step::Join(join) = &mut fragment.steps[position] {
                let own = homes.inputs[slice].iter().filter(|it| it.exchange == exchange);
                join.build.side = own.cloned().collect();
            }
        }
        Arc::new(fragment)
    }
}
