//! The directory's rows: one for each schema, relation, role and attached catalog, and one for the database.
//!
//! A record is JSON, which names its fields. So a later version can add one with a default, and needs
//! no migration for that.

use std::collections::BTreeMap;
use std::sync::Arc;

use pivotwell_protocol::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::names::PUBLIC_SCHEMA;
use super::{
    Acl, Directory, Grant, Privilege, QualifiedName, RelationEntry, RelationId, RelationKind,
    RoleId, SchemaEntry, SchemaId, ViewLinks,
};
use crate::{Cached, Reads, Transaction, Users, users, values};

const DATABASE: &str = "database";
const SCHEMA: &str = "schema";
const RELATION: &str = "relation";
const ROLE: &str = "role";
const CATALOG: &str = "catalog";

pub(crate) const fn cache() -> Cached<Directory> {
    Cached::new(users::VERSION, load)
}

pub(crate) fn load(db: &Transaction) -> Result<Directory> {
    let mut directory = Directory { users: Arc::new(Users::load(db)?), ..Directory::default() };
    for row in db.rows("SELECT kind, id, record FROM directory", &[])? {
        let record = row.get::<String>(2)?;
        match &*row.get::<String>(0)? {
            DATABASE => directory.database = decode(&record)?,
            SCHEMA => {
                let schema: SchemaEntry = decode(&record)?;
                directory.schema_ids.insert(schema.name.clone(), schema.id);
                directory.schemas.insert(schema.id, schema);
            }
            RELATION => directory.add_relation(decode(&record)?),
            ROLE => drop(directory.roles.insert(RoleId(row.get(1)?), decode(&record)?)),
            CATALOG => drop(directory.catalogs.insert(row.get(1)?, decode(&record)?)),
            other => return Err(Error::internal(format!("the directory has a {other}"))),
        }
    }
    Ok(directory)
}

/// Turns the rows of the directory `before` into those of the directory `after`.
pub(crate) fn save(db: &Transaction, before: &Directory, after: &Directory) -> Result<()> {
    if before.users.version == after.users.version {
        return Ok(());
    }
    users::save(db, &before.users, &after.users)?;
    save_records(db, before, after)
}

pub(crate) fn save_records(db: &Transaction, before: &Directory, after: &Directory) -> Result<()> {
    let [was, is] = [before, after].map(|it| BTreeMap::from([(0, &it.database)]));
    save_kind(db, DATABASE, &was, &is, |id| id)?;
    save_kind(db, SCHEMA, &before.schemas, &after.schemas, |id| id.0)?;
    save_kind(db, RELATION, &before.relations, &after.relations, |id| id.0)?;
    save_kind(db, CATALOG, &before.catalogs, &after.catalogs, |id| id)?;
    save_kind(db, ROLE, &before.roles, &after.roles, |id| id.0)
}

fn save_kind<Id: Copy + Ord, Record: PartialEq + Serialize>(
    db: &Transaction,
    kind: &str,
    before: &BTreeMap<Id, Record>,
    after: &BTreeMap<Id, Record>,
    number: fn(Id) -> i64,
) -> Result<()> {
    let gone = before.keys().filter(|id| !after.contains_key(id));
    db.execute_each(
        "DELETE FROM directory WHERE kind = $1 AND id = $2",
        gone.map(|id| values![kind, number(*id)]),
    )?;
    let changed = after.iter().filter(|(id, record)| before.get(id) != Some(record));
    let rows = changed.map(|(id, record)| {
        Ok(values![kind, number(*id), serde_json::to_string(record).map_err(Error::internal)?])
    });
    let sql = "INSERT INTO directory VALUES ($1, $2, $3) ON CONFLICT (kind, id) DO UPDATE SET record = $3";
    db.execute_each(sql, rows.collect::<Result<Vec<_>>>()?).map(drop)
}

fn decode<T: DeserializeOwned>(record: &str) -> Result<T> {
    serde_json::from_str(record).map_err(Error::internal)
}

/// The migration that makes the directory. Each user can read just what they could before it.
///
/// All relations go into `public`, and the cluster owns them. A view's recorded author was only a
/// name, which may be a stranger's by now. Their ids are negative, so that no counter need move.
pub(crate) fn convert(db: &Transaction) -> Result<()> {
    let (nothing, public) = (Directory::default(), SchemaId(0));
    let mut directory = nothing.clone();
    let grant = |grantee, privilege| Grant {
        grantee,
        privilege,
        grantor: RoleId::CLUSTER,
        is_grantable: false,
    };
    directory.database = Acl::of_owner(RoleId::CLUSTER, Privilege::OF_DATABASE);
    directory.database.add(grant(RoleId::PUBLIC, Privilege::Connect));
    directory.database.add(grant(RoleId::PUBLIC, Privilege::Temporary));
    directory.add_schema(public, PUBLIC_SCHEMA, RoleId::CLUSTER);
    directory
        .schemas
        .values_mut()
        .for_each(|it| it.acl.add(grant(RoleId::PUBLIC, Privilege::Usage)));

    let pairs = |sql| db.map(sql, &[], |row| Ok((row.get::<String>(0)?, row.get::<i64>(1)?)));
    let tables = pairs("SELECT name, id FROM tables ORDER BY length(name) DESC")?;
    let views = db.map("SELECT name, reads FROM views", &[], |row| {
        Ok((row.get::<String>(0)?, decode::<Reads>(&row.get::<String>(1)?).ok()))
    })?;
    let mut kinds =
        BTreeMap::from_iter(tables.iter().map(|(name, id)| (name, RelationKind::Table(*id))));
    for (name, _) in &views {
        kinds.insert(name, RelationKind::View(ViewLinks::new(name)));
    }
    let mut readers = itertools::Itertools::into_group_map(
        pairs("SELECT relation, user_id FROM grants")?.into_iter(),
    );
    for ((name, kind), number) in kinds.into_iter().zip(1..) {
        let mut entry =
            RelationEntry::new(RelationId(-number), public, name, RoleId::CLUSTER, kind);
        for user in readers.remove(name).unwrap_or_default() {
            entry.acl.add(grant(RoleId(user), Privilege::Select));
        }
        directory.add_relation(entry);
    }

    // A name with a dot or a quote is now quoted. It gets longer, so the longest go first.
    let full = |name: &String| QualifiedName::new(PUBLIC_SCHEMA, name);
    let quoted = tables.iter().filter(|(name, _)| full(name).to_string() != *name);
    db.execute_each(
        "UPDATE tables SET name = $1 WHERE id = $2",
        quoted.map(|(name, id)| values![full(name).to_string(), id]),
    )?;
    // A view whose record is damaged stays unreadable.
    for (name, reads) in views.into_iter().filter_map(|(name, reads)| Some((name, reads?))) {
        directory.bind_by_name(
            directory.relation(&full(&name))?.id,
            &Vec::from_iter(reads.keys().map(full)),
        );
        let reads = Reads::from_iter(
            reads.into_iter().map(|(name, columns)| (full(&name).to_string(), columns)),
        );
        let reads = serde_json::to_string(&reads).map_err(Error::internal)?;
        db.execute("UPDATE views SET reads = $1 WHERE name = $2", &values![reads, name])?;
    }
    save_records(db, &nothing, &directory)
}
