//! Puts a backup's directory in the place of an empty cluster's.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::names::PUBLIC_SCHEMA;
use super::{Directory, RelationKind, is_temporary};

impl Directory {
    /// Describes something that a new cluster lacks, if it has any. Administrators do not count.
    pub(crate) fn first_own_object(&self) -> Option<String> {
        let relations = self.relations().map(|it| (it.noun(), self.name_of(it).to_string()));
        let schemas =
            self.schemas().filter(|it| it.name != PUBLIC_SCHEMA && !is_temporary(&it.name));
        let users = self.users.all().filter(|it| !it.admin);
        let mut all = relations
            .chain(schemas.map(|it| ("schema", it.name.clone())))
            .chain(users.map(|it| ("user", it.name.clone())));
        all.next().map(|(noun, name)| format!("the {noun} \"{name}\""))
    }

    /// The same, without temporary schemas, and with each table under the id that `ids` gives for its own.
    pub(crate) fn with_table_ids(&self, ids: &BTreeMap<i64, i64>) -> Self {
        let mut next = self.clone();
        let temporary = self.relations().filter(|it| is_temporary(&self.schema_of(it).name));
        temporary.for_each(|it| next.remove_relation(it.id));
        next.schemas.retain(|_, it| !is_temporary(&it.name));
        next.schema_ids.retain(|name, _| !is_temporary(name));
        for entry in next.relations.values_mut() {
            if let RelationKind::Table(id) = &mut Arc::make_mut(entry).kind {
                *id = ids.get(id).copied().unwrap_or(*id);
            }
        }
        next
    }

    pub(crate) fn restore(&mut self, backup: &Self) {
        *self = Self { users: self.users.restored(&backup.users).into(), ..backup.clone() };
    }
}
