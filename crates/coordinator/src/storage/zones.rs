//! Whether a write needs copies in two zones. It does in a cluster that has workers in several, also
//! while only those of one answer, since rows that are confirmed must outlive any one zone.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use pivotwell_catalog::Manifests;
use pivotwell_protocol::{DiskId, Holder, count_zones};
use pivotwell_replication::ReplicaSet;

use super::disk_registry::Member;

type Members = BTreeMap<DiskId, Member>;

/// One or two, if there are any disks.
pub(super) fn needed(members: &Members, known: &Manifests, set: &ReplicaSet) -> usize {
    count_zones(staying(members, known, set).iter().map(|(_, holder)| holder)).min(2)
}

/// The disks of other zones, if all live ones are in one. The catalog must not forget these, however
/// long they are away, or writes would go on in that one zone without an administrator's word.
pub(super) fn awaited(members: &Members, known: &Manifests, set: &ReplicaSet) -> Vec<DiskId> {
    let live = members.values().filter(|it| it.serves() && !it.retiring);
    let Ok(Some(zone)) = live.map(|it| &it.holder.zone).all_equal_value() else {
        return Vec::new();
    };
    let staying = staying(members, known, set).into_iter();
    staying.filter(|(_, it)| it.zone.as_ref() != Some(zone)).map(|(disk, _)| disk).collect()
}

/// Each disk that is not retiring, with its worker as that last joined.
///
/// Of the workers that have not joined since the start, only the catalog's replicas have a recorded
/// zone. The others are left out: the replicas are in two zones whenever the workers are.
fn staying(members: &Members, known: &Manifests, set: &ReplicaSet) -> Vec<(DiskId, Holder)> {
    let replicas = set.previous.iter().chain(&set.members).map(|it| (&it.worker, &it.zone));
    // Of a worker that has had several disks, the live one comes last and so counts.
    let members = members.values().sorted_by_key(|it| it.live);
    let zones: HashMap<_, _> =
        replicas.chain(members.map(|it| (&it.holder.name, &it.holder.zone))).collect();
    let staying = known.disks.iter().filter(|(_, it)| !it.retiring && !it.is_given_up);
    let placed = staying.filter_map(|(disk, it)| {
        let zone = Option::clone(zones.get(&it.holder.name)?);
        Some((*disk, Holder { zone, ..Holder::clone(&it.holder) }))
    });
    placed.collect()
}
