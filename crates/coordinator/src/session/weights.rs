//! The weights by which groups, and then their members, divide the cluster's cores.

use std::collections::{BTreeMap, HashMap};

use pivotwell_catalog::{Directory, RoleId};
use pivotwell_protocol::{Error, Result, SqlState, Weights};

/// Only `ALTER ROLE` sets it.
pub const WEIGHT: &str = "pivotwell.weight";
const HEAVIEST: u32 = 1000;

pub fn parse(value: &str) -> Result<u32> {
    value.parse().ok().filter(|it| (1..=HEAVIEST).contains(it)).ok_or_else(|| {
        let message = format!("invalid value for parameter \"{WEIGHT}\": \"{value}\"");
        Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
            .with_hint(format!("It takes a whole number from 1 to {HEAVIEST}."))
    })
}

/// Those of a user who has none, and those of each who has.
///
/// Of a user's groups that have weights, the heaviest counts. So nobody is held back by being added to one.
pub fn of_users(directory: &Directory) -> (Weights, BTreeMap<String, Weights>) {
    let stated = directory.users.settings().into_iter().filter(|it| it.1 == WEIGHT);
    let stated: HashMap<_, _> = stated.filter_map(|it| Some((it.0, parse(it.2).ok()?))).collect();
    let usual =
        stated.get(&None).map_or_else(Weights::default, |&own| Weights { own, group: None });
    let users = directory.users.all().filter(|_| !stated.is_empty()).map(|user| {
        let groups = directory.groups_of(RoleId(user.id)).into_iter().filter(|it| it.0 != user.id);
        let names = groups.map(|group| directory.role_name(group));
        let heaviest = names.filter_map(|name| Some((*stated.get(&Some(name))?, name))).max();
        let own = *stated.get(&Some(&user.name)).unwrap_or(&usual.own);
        let group = heaviest.map(|(weight, name)| (name.into(), weight));
        (user.name.clone(), Weights { own, group })
    });
    let by_user = users.filter(|it| it.1 != usual).collect();
    (usual, by_user)
}
