//! Whether a write needs copies in two zones. It does in a cluster that has workers in several, also
//! while only those of one answer, since rows that are confirmed must outlive any one zone.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use pivotwell_catalog::Manifests;
use pivotwell_protocol::{DiskId, Holder, count_zones};

use super::disk_registry::Member;

type Members = BTreeMap<DiskId, Member>;

/// One or two, if there are any disks.
pub(super) fn needed(members: &Members, known: &Manifests) -> usize {
    count_zones(staying(members, known).map(|(_, holder)| holder)).min(2)
}

/// The disks of other zones, if all live ones are in one. The catalog must not forget these, however
/// long they are away, or writes would go on in that one zone without an administrator's word.
pub(super) fn awaited(members: &Members, known: &Manifests) -> Vec<DiskId> {
    let live = members.values().filter(|it| it.serves() && !it.retiring);
    let Ok(Some(zone)) = live.map(|it| &it.holder.zone).all_equal_value() else {
        return Vec::new();
    };
    let others = staying(members, known).filter(|(_, it)| it.zone.as_ref() != Some(zone));
    others.map(|(disk, _)| disk).collect()
}

/// Each disk that is not retiring, with its worker as that last joined. A worker that has not joined
/// since the start may be in any zone, and counts as in one of its own.
fn staying<'a>(
    members: &'a Members,
    known: &'a Manifests,
) -> impl Iterator<Item = (DiskId, &'a Holder)> {
    // Of a worker that has had several disks, the live one comes last and so counts.
    let members = members.values().sorted_by_key(|it| it.live);
    let joined: HashMap<_, _> = members.map(|it| (&it.holder.name, &it.holder)).collect();
    let staying = known.disks.iter().filter(|(_, it)| !it.retiring && !it.is_given_up);
    staying.map(move |(disk, it)| {
        (*disk, &**joined.get(&it.holder.name).copied().unwrap_or(&it.holder))
    })
}
