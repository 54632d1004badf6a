//! The tables of `pg_catalog` that show the directory: schemas, roles, grants, comments, and what
//! each view reads.

use std::sync::Arc;

use arrow::array::{ArrayRef, ListBuilder, StringBuilder};
use itertools::Itertools;
use pivotwell_catalog::{Acl, Privilege, RoleId};
use pivotwell_dialect::quote_name;

use super::columns::{Columns, numbers, texts};
use super::snapshot::{OWNER, Snapshot, role_oid};

pub fn namespaces(snapshot: &Snapshot) -> Columns {
    let entries = || snapshot.namespaces.values().map(|(_, entry)| entry.as_ref());
    let owner = |role| role_oid(snapshot.directory.role_shown_to(&snapshot.who, role));
    vec![
        ("oid", numbers(snapshot.namespaces.keys().copied())),
        ("nspname", texts(snapshot.namespaces.values().map(|(name, _)| name))),
        ("nspowner", numbers(entries().map(|it| it.map_or(OWNER, |it| owner(it.owner))))),
        (
            "nspacl",
            acls(
                snapshot,
                entries().map(|it| it.map(|it| (&it.acl, it.owner))),
                Privilege::OF_SCHEMAS,
            ),
        ),
    ]
}

/// `pg_class.relacl`.
pub fn of_relations(snapshot: &Snapshot) -> ArrayRef {
    let entries =
        snapshot.relations.values().map(|it| snapshot.entry(it).filter(|_| it.key.is_none()));
    acls(snapshot, entries.map(|it| it.map(|it| (&it.acl, it.owner))), Privilege::OF_RELATIONS)
}

/// As PostgreSQL prints them, such as `bob=r*w/ada`. An object that nobody has granted on has NULL.
/// As in `system.grants`, what others have granted to others is left out.
fn acls<'a>(
    snapshot: &Snapshot,
    all: impl Iterator<Item = Option<(&'a Acl, RoleId)>>,
    privileges: &[Privilege],
) -> ArrayRef {
    let name = |role| {
        if role == RoleId::PUBLIC {
            String::new()
        } else {
            quote_name(snapshot.directory.role_name(role))
        }
    };
    let (who, directory) = (&snapshot.who, &snapshot.directory);
    let mut lists = ListBuilder::new(StringBuilder::new());
    for object in all {
        let changed = object.filter(|(acl, owner)| **acl != Acl::of_owner(*owner, privileges));
        lists.append_option(changed.map(|(acl, owner)| {
            let shown = acl.grants().filter(|it| {
                it.grantee == owner
                    || [it.grantee, it.grantor, owner].into_iter().any(|role| who.acts_for(role))
            });
            let by_pair = shown.into_group_map_by(|it| {
                let grantee = match it.grantee == owner {
                    true => directory.role_shown_to(who, owner),
                    false => it.grantee,
                };
                (grantee.0, directory.role_shown_to(who, it.grantor).0)
            });
            by_pair.into_iter().sorted().map(|((grantee, grantor), grants)| {
                let letters = grants
                    .iter()
                    .flat_map(|it| [letter(it.privilege), if it.is_grantable { "*" } else { "" }]);
                Some(format!(
                    "{}={}/{}",
                    name(RoleId(grantee)),
                    String::from_iter(letters),
                    name(RoleId(grantor))
                ))
            })
        }));
    }
    Arc::new(lists.finish())
}

fn letter(privilege: Privilege) -> &'static str {
    match privilege {
        Privilege::Insert => "a",
        Privilege::Select => "r",
        Privilege::Update => "w",
        Privilege::Delete => "d",
        Privilege::Truncate => "D",
        Privilege::References => "x",
        Privilege::Trigger => "t",
        Privilege::Usage => "U",
        Privilege::Create => "C",
        Privilege::Temporary => "T",
        Privilege::Connect => "c",
        Privilege::Member => "",
    }
}

/// An administrator sees all, and anyone else themselves and their groups.
pub fn roles(snapshot: &Snapshot) -> Columns {
    let is_shown = |id: RoleId| {
        id == RoleId::CLUSTER
            || snapshot.who.acts_for(id)
            || Some(id.0) == snapshot.viewer.identity.account
    };
    let all = || snapshot.roles.iter().filter(|(_, (_, id))| is_shown(*id));
    let users = || all().map(|(_, (_, id))| snapshot.directory.users.by_id(id.0));
    vec![
        ("oid", numbers(all().map(|(oid, _)| *oid))),
        ("rolname", texts(all().map(|(_, (name, _))| name))),
        ("rolsuper", numbers(users().map(|it| it.is_none_or(|it| it.admin)))),
        ("rolinherit", numbers([true])),
        ("rolcanlogin", numbers(users().map(|it| it.is_none_or(|it| it.can_log_in)))),
        ("rolconnlimit", numbers([-1])),
    ]
}

pub fn members(snapshot: &Snapshot) -> Columns {
    let all =
        || snapshot.directory.memberships().filter(|(_, it)| snapshot.who.acts_for(it.grantee));
    vec![
        ("roleid", numbers(all().map(|(group, _)| role_oid(group)))),
        ("member", numbers(all().map(|(_, it)| role_oid(it.grantee)))),
        ("grantor", numbers([OWNER])),
        ("admin_option", numbers(all().map(|(_, it)| it.is_grantable))),
        ("inherit_option", numbers([true])),
        ("set_option", numbers([true])),
    ]
}

/// That of the schema or the relation with this oid, or of its `column` from 1.
pub fn comment(snapshot: &Snapshot, oid: i32, column: usize) -> Option<&String> {
    let Some(relation) = snapshot.relations.get(&oid) else {
        return snapshot.namespaces.get(&oid)?.1.as_ref()?.comment.as_ref();
    };
    match column.checked_sub(1) {
        Some(at) => {
            snapshot.entry(relation)?.column_comments.get(relation.schema.fields().get(at)?.name())
        }
        None => snapshot.entry(relation)?.comment.as_ref(),
    }
}

pub fn descriptions(snapshot: &Snapshot) -> Columns {
    let [classes, namespaces] =
        ["pg_class", "pg_namespace"].map(|it| snapshot.relation(it).unwrap_or(0));
    let of_relations = snapshot.relations.iter().flat_map(|(oid, it)| {
        (0..=it.schema.fields().len()).map(move |column| (classes, *oid, column))
    });
    let subjects = of_relations.chain(snapshot.namespaces.keys().map(|oid| (namespaces, *oid, 0)));
    let all = subjects.filter_map(|(class, oid, column)| {
        Some((class, oid, column as i64, comment(snapshot, oid, column)?))
    });
    let (classes, oids, columns, comments): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = all.multiunzip();
    vec![
        ("objoid", numbers(oids)),
        ("classoid", numbers(classes)),
        ("objsubid", numbers(columns)),
        ("description", texts(comments)),
    ]
}

/// In PostgreSQL a view's query is a rule. Here that has the oid of its view.
pub fn view_rules(snapshot: &Snapshot) -> Columns {
    let oids = numbers(
        snapshot
            .relations
            .iter()
            .filter(|(_, it)| snapshot.query_of(it).is_some())
            .map(|(oid, _)| *oid),
    );
    vec![
        ("oid", oids.clone()),
        ("ev_class", oids),
        ("rulename", texts(["_RETURN"])),
        ("ev_type", texts(["1"])),
        ("ev_enabled", texts(["O"])),
        ("is_instead", numbers([true])),
    ]
}

/// From the rule of each view to the view itself, and to what it reads. dbt learns from these what `CASCADE` drops.
pub fn dependencies(snapshot: &Snapshot) -> Columns {
    let all = snapshot.relations.iter().flat_map(|(view, it)| {
        let read = snapshot.query_of(it).into_iter().flat_map(|entry| entry.references());
        let own = snapshot.query_of(it).map(|_| (*view, *view, "i"));
        own.into_iter().chain(read.filter_map(|id| Some((*view, snapshot.oid_of(id)?, "n"))))
    });
    let (views, read, kinds): (Vec<_>, Vec<_>, Vec<_>) = all.multiunzip();
    vec![
        ("objid", numbers(views)),
        ("classid", numbers(snapshot.relation("pg_rewrite"))),
        ("objsubid", numbers([0])),
        ("refobjid", numbers(read)),
        ("refclassid", numbers(snapshot.relation("pg_class"))),
        ("refobjsubid", numbers([0])),
        ("deptype", texts(kinds)),
    ]
}
