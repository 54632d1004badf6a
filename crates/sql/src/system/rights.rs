//! `system.grants`, `system.policies` and `system.audit`, and whose tables the other system tables show.

use std::ops::Range;

use arrow::array::RecordBatch;
use pivotwell_catalog::{AuditEntry, Catalog, Grant, Policy, QualifiedName, Table};
use pivotwell_protocol::{Identity, Result};

use super::rows::Columns;

const AUDIT_ENTRIES_A_BATCH: usize = 4096;

pub struct GrantRow<'a> {
    relation: QualifiedName,
    column: Option<&'a String>,
    grant: &'a Grant,
    grantee: &'a str,
    grantor: &'a str,
}

/// Whether `reader` may read all of a table, and so may know its size.
pub fn readable_by(
    catalog: &Catalog,
    reader: &Identity,
) -> Result<impl Fn(&Table) -> bool + use<>> {
    let directory = catalog.directory()?;
    let who = directory.principal(&reader.clone().into())?;
    Ok(move |table: &Table| {
        directory.entry_of(table).is_some_and(|it| directory.is_open_to(&who, it))
    })
}

/// Those that `reader` has, has made, or owns the relation of. An owner's own rights are left out.
pub fn grants(catalog: &Catalog, reader: &Identity) -> Result<RecordBatch> {
    let directory = catalog.directory()?;
    let (who, mut rows) = (directory.principal(&reader.clone().into())?, Vec::new());
    for relation in directory.visible(&who) {
        let of_columns = relation.column_acls.iter().map(|(column, acl)| (Some(column), acl));
        for (column, acl) in [(None, &relation.acl)].into_iter().chain(of_columns) {
            let is_shown = |it: &&Grant| {
                it.grantee != relation.owner
                    && [it.grantee, it.grantor, relation.owner]
                        .into_iter()
                        .any(|role| who.acts_for(role))
            };
            rows.extend(acl.grants().filter(is_shown).map(|grant| {
                let grantor = directory.role_shown_to(&who, grant.grantor);
                let [grantee, grantor] = [grant.grantee, grantor].map(|it| directory.role_name(it));
                GrantRow { relation: directory.name_of(relation), column, grant, grantee, grantor }
            }));
        }
    }
    grant_rows(&rows)
}

pub fn grant_rows(rows: &[GrantRow]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("table_name", |it| Some(&it.relation.name))
        .text("user_name", |it| Some(it.grantee))
        .text("schema_name", |it| Some(&it.relation.schema))
        .text("column_name", |it| it.column)
        .text("privilege", |it| Some(it.grant.privilege.to_string()))
        .text("grantor", |it| Some(it.grantor))
        .flag("is_grantable", |it| it.grant.is_grantable)
        .finish()
}

/// With its table, and the names of its roles.
type PolicyRow<'a> = (QualifiedName, &'a Policy, String);

/// Those of the tables that `reader` owns. A condition may have constants that others must not learn.
pub fn policies(catalog: &Catalog, reader: &Identity) -> Result<RecordBatch> {
    let directory = catalog.directory()?;
    let (who, mut rows) = (directory.principal(&reader.clone().into())?, Vec::new());
    for table in directory.visible(&who).filter(|it| who.acts_for(it.owner)) {
        rows.extend(table.row_security.policies.iter().map(|policy| {
            let roles = Vec::from_iter(policy.roles.iter().map(|it| directory.role_name(*it)));
            (directory.name_of(table), policy, roles.join(", "))
        }));
    }
    policy_rows(&rows)
}

pub fn policy_rows(rows: &[PolicyRow]) -> Result<RecordBatch> {
    Columns::of(rows)
        .text("schema_name", |it| Some(&it.0.schema))
        .text("table_name", |it| Some(&it.0.name))
        .text("name", |it| Some(&it.1.name))
        .flag("is_permissive", |it| it.1.is_permissive)
        .text("roles", |it| Some(&it.2))
        .text("command", |it| Some(it.1.command.map_or("ALL".into(), |it| it.to_string())))
        .text("using_condition", |it| Some(&it.1.using.as_ref()?.text.sql))
        .text("check_condition", |it| Some(&it.1.check.as_ref()?.text.sql))
        .finish()
}

/// The first page of the entries among `ids`. Only an administrator sees those of others.
pub fn audit(catalog: &Catalog, ids: Range<u64>, reader: &Identity) -> Result<RecordBatch> {
    catalog.audit().save_logins()?;
    let user = (!reader.admin).then(|| reader.into());
    audit_rows(&catalog.audit().entries(ids, user.as_ref(), AUDIT_ENTRIES_A_BATCH)?)
}

pub fn audit_rows(rows: &[(u64, AuditEntry)]) -> Result<RecordBatch> {
    Columns::of(rows)
        .count("event_id", |(id, _)| *id)
        .time("occurred_at", |(_, it)| it.occurred_at)
        .text("user_name", |(_, it)| Some(&it.user.name))
        .text("action", |(_, it)| Some(&it.action))
        .text("object", |(_, it)| it.object.as_ref())
        .text("detail", |(_, it)| it.detail.as_ref())
        .finish()
}
