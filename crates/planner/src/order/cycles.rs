//! Joins that form a cycle of many-to-many edges, such as a triangle in a graph.
//!
//! Any tree of binary joins first makes every path of two edges, and only then finds the few that
//! close. With a few busy nodes those paths outnumber the answer without limit, and no order helps.
//! But if one input drives and all the others are broadcast, a worker may take the joins in another
//! order for every row, always extending it by the table that has the fewest matches. That is
//! *generic join* (Ngo, Ré and Rudra, 2013), whose work is within the largest answer that tables
//! of these sizes could have. This module finds such cycles, and the chain of joins for one.

use pivotwell_protocol::MOST_MULTIWAY_JOINS;

use crate::graph::{Graph, Set, members, within};

/// Fewer than three edges make no cycle that a key does not bound.
const FEWEST_EDGES: usize = 3;

/// The inputs that lie on cycles of many-to-many joins. Empty if there are none, or too many.
pub fn cyclic_core(graph: &Graph<'_>) -> Set {
    let classes = || graph.classes.iter().filter(|class| !class.null_safe);
    let mut core = classes().fold(0, |set, class| set | class.inputs);
    // An *ear* shares its keys with the rest only through one other input. Taking ears off until
    // there is none leaves nothing of an acyclic graph (Graham; Yu and Özsoyoğlu, 1979).
    let is_ear = |input: usize, core: Set| {
        let rest = core & !(1 << input);
        let shared = classes().filter(|it| it.inputs & 1 << input != 0 && it.inputs & rest != 0);
        rest == 0 || shared.fold(rest, |covers, class| covers & class.inputs) != 0
    };
    while let Some(ear) = members(core).find(|&input| is_ear(input, core)) {
        core &= !(1 << ear);
    }
    let keyed = classes().filter(|class| (class.inputs & core).count_ones() > 1);
    let unique = keyed.flat_map(|class| &class.members).filter(|member| member.is_key());
    let edges = unique.fold(core, |set, member| set & !(1 << member.input));
    let fits = core.count_ones() as usize <= MOST_MULTIWAY_JOINS + 1;
    if edges.count_ones() as usize >= FEWEST_EDGES && fits { core } else { 0 }
}

/// The other inputs of `core` in an order in which `driver` can meet them: first what closes a
/// cycle, and small inputs last, since the last is built first and can filter the others.
pub fn chain(graph: &Graph<'_>, core: Set, driver: usize) -> Option<Vec<usize>> {
    let (mut joined, mut chain) = (1 << driver, Vec::new());
    while !within(core, joined) {
        let keys = |input: usize| {
            let classes = graph.classes.iter();
            classes.filter(|it| it.inputs & 1 << input != 0 && it.inputs & joined != 0).count()
        };
        let rank = |&input: &usize| (keys(input), graph.inputs[input].rows as u64);
        let next = members(core & !joined).filter(|&input| keys(input) > 0).max_by_key(rank)?;
        joined |= 1 << next;
        chain.push(next);
    }
    Some(chain)
}
