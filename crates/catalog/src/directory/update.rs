//! The difference between two directories, or two sets of views, for a process that has the earlier one.
//!
//! Every planning process holds a copy of both. Without this, one analyst's `CREATE VIEW` would have all
//! relations encoded and decoded again for each of those processes.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    Acl, AttachedCatalog, Directory, RelationEntry, RelationId, RoleEntry, RoleId, SchemaEntry,
    SchemaId,
};
use crate::Users;

#[derive(Serialize, Deserialize)]
pub struct MapUpdate<K, V> {
    removed: Vec<K>,
    changed: Vec<(K, V)>,
}

#[derive(Serialize, Deserialize)]
pub struct DirectoryUpdate {
    users: Arc<Users>,
    database: Acl,
    schemas: MapUpdate<SchemaId, SchemaEntry>,
    relations: MapUpdate<RelationId, Arc<RelationEntry>>,
    roles: MapUpdate<RoleId, RoleEntry>,
    catalogs: MapUpdate<i64, AttachedCatalog>,
    schema_ids: MapUpdate<String, SchemaId>,
    relation_ids: MapUpdate<(SchemaId, String), RelationId>,
}

impl<K: Clone + Ord, V: Clone + PartialEq> MapUpdate<K, V> {
    /// With nothing `before`, it has all of `after`.
    pub fn between(before: Option<&BTreeMap<K, V>>, after: &BTreeMap<K, V>) -> Self {
        use itertools::EitherOrBoth::{Both, Left, Right};
        let (mut removed, mut changed) = (Vec::new(), Vec::new());
        for pair in
            itertools::merge_join_by(before.into_iter().flatten(), after, |was, is| was.0.cmp(is.0))
        {
            match pair {
                Left((key, _)) => removed.push(key.clone()),
                Both((_, was), (_, is)) if was == is => {}
                Both(_, (key, value)) | Right((key, value)) => {
                    changed.push((key.clone(), value.clone()))
                }
            }
        }
        Self { removed, changed }
    }

    pub fn apply_to(self, map: &mut BTreeMap<K, V>) {
        self.removed.iter().for_each(|key| _ = map.remove(key));
        map.extend(self.changed);
    }
}

impl DirectoryUpdate {
    pub fn between(before: Option<&Directory>, after: &Directory) -> Self {
        let Directory {
            users,
            database,
            schemas,
            relations,
            roles,
            catalogs,
            schema_ids,
            relation_ids,
        } = after;
        Self {
            users: users.clone(),
            database: database.clone(),
            schemas: MapUpdate::between(before.map(|it| &it.schemas), schemas),
            relations: MapUpdate::between(before.map(|it| &it.relations), relations),
            roles: MapUpdate::between(before.map(|it| &it.roles), roles),
            catalogs: MapUpdate::between(before.map(|it| &it.catalogs), catalogs),
            schema_ids: MapUpdate::between(before.map(|it| &it.schema_ids), schema_ids),
            relation_ids: MapUpdate::between(before.map(|it| &it.relation_ids), relation_ids),
        }
    }

    pub fn apply_to(self, directory: &mut Directory) {
        (directory.users, directory.database) = (self.users, self.database);
        self.schemas.apply_to(&mut directory.schemas);
        self.relations.apply_to(&mut directory.relations);
        self.roles.apply_to(&mut directory.roles);
        self.catalogs.apply_to(&mut directory.catalogs);
        self.schema_ids.apply_to(&mut directory.schema_ids);
        self.relation_ids.apply_to(&mut directory.relation_ids);
    }
}
