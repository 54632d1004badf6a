//! The audit log: who logged in, and who granted, changed or dropped what.
//!
//! A change's entry is written by the commit that makes the change, so neither exists without the
//! other. Like the history of queries, the log is in backups and not in the workers' replicas.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use chrono::{DateTime, SubsecRound, Utc};
use itertools::Itertools;
use parking_lot::Mutex;
use pivotwell_protocol::{Owner, Result};

use crate::contents::Edit;
use crate::{
    Catalog, Contents, Database, DirectoryChange, Durability, GrantAction, GrantChange, Object,
    PolicyChange, QualifiedName, RelationKind, Transaction, UserChange, UserOptions, is_temporary,
    values,
};

const IDS: &str = "audit";
const KEPT_FOR: Duration = Duration::from_hours(400 * 24);
const LOGINS_KEPT_FOR: Duration = Duration::from_hours(30 * 24);
/// While the catalog is away, later logins are only in the coordinator's log.
const MOST_UNSAVED_LOGINS: usize = 100_000;
const LOGIN: &str = "LOGIN";
const FAILED_LOGIN: &str = "FAILED LOGIN";

#[derive(Clone, Debug, PartialEq)]
pub struct AuditEntry {
    pub occurred_at: DateTime<Utc>,
    pub user: Owner,
    pub action: String,
    pub object: Option<String>,
    pub detail: Option<String>,
}

/// What the coordinator's own log says of a commit. It outlasts a loss of the catalog.
pub enum LoggedChange {
    /// Of `users`, or of their rights `on` something.
    Access { statement: &'static str, users: String, on: Option<String> },
    /// A committed table or view is taken away. If it `is_replaced`, another gets its name.
    Removal { name: String, is_view: bool, is_replaced: bool },
}

/// A handle on the audit log. Its calls block, but for [`Self::note_login`].
pub struct Audit<'a> {
    database: &'a Database,
    unsaved_logins: &'a Mutex<Vec<AuditEntry>>,
}

/// The action, the object and the detail of an entry.
type Event = (&'static str, String, Option<String>);

impl AuditEntry {
    fn is_about_temporary(&self) -> bool {
        let object = self.object.as_deref().unwrap_or_default();
        match &*self.action {
            "DROP SCHEMA" => is_temporary(object),
            "GRANT" | "REVOKE" => object.strip_prefix("table ").is_some_and(is_in_temporary_schema),
            _ => is_in_temporary_schema(object),
        }
    }
}

fn is_in_temporary_schema(relation: &str) -> bool {
    is_temporary(&QualifiedName::from_text(relation).schema)
}

impl Catalog {
    pub fn audit(&self) -> Audit<'_> {
        Audit { database: self.database(), unsaved_logins: &self.0.unsaved_logins }
    }
}

impl Audit<'_> {
    /// It waits in memory for [`Self::save_logins`], so that a login never waits for a write.
    pub fn note_login(&self, user: Owner, from: String, has_succeeded: bool) {
        let action = if has_succeeded { LOGIN } else { FAILED_LOGIN }.into();
        let mut unsaved = self.unsaved_logins.lock();
        if unsaved.len() < MOST_UNSAVED_LOGINS {
            unsaved.push(AuditEntry {
                occurred_at: now(),
                user,
                action,
                object: None,
                detail: Some(from),
            });
        } else {
            tracing::warn!(user = user.name, action, from, "a login is not in system.audit");
        }
    }

    pub fn save_logins(&self) -> Result<()> {
        let logins = std::mem::take(&mut *self.unsaved_logins.lock());
        if logins.is_empty() {
            return Ok(());
        }
        let saved = self.database.write(Durability::Soon, |db| insert(db, &logins));
        saved.inspect_err(|_| self.unsaved_logins.lock().splice(..0, logins).for_each(drop))
    }

    pub fn forget_old_entries(&self) -> Result<()> {
        let sql = "DELETE FROM audit WHERE occurred_at < now_micros() - $1
                   OR occurred_at < now_micros() - $2 AND action IN ($3, $4)";
        let limits = values![KEPT_FOR, LOGINS_KEPT_FOR, LOGIN, FAILED_LOGIN];
        self.database.write(Durability::Soon, |db| db.execute(sql, &limits)).map(drop)
    }

    /// The first `limit` entries among `ids`, of one `user` or of all, each with its id.
    pub fn entries(
        &self,
        ids: Range<u64>,
        user: Option<&Owner>,
        limit: usize,
    ) -> Result<Vec<(u64, AuditEntry)>> {
        let sql = "SELECT id, occurred_at, user_name, account, action, object, detail FROM audit
                   WHERE id >= $1 AND id < $2 AND coalesce(account, -1) BETWEEN $3 AND $4
                   ORDER BY id LIMIT $5";
        let own = user.map(|it| it.account.unwrap_or(-1));
        let [from, to] = [ids.start, ids.end].map(|it| i64::try_from(it).unwrap_or(i64::MAX));
        let wanted = values![from, to, own.unwrap_or(i64::MIN), own.unwrap_or(i64::MAX), limit];
        self.database.read(|db| {
            db.map(sql, &wanted, |row| {
                let (occurred_at, user) =
                    (row.get(1)?, Owner { name: row.get(2)?, account: row.get(3)? });
                let (action, object, detail) = (row.get(4)?, row.get(5)?, row.get(6)?);
                Ok((row.get(0)?, AuditEntry { occurred_at, user, action, object, detail }))
            })
        })
    }
}

/// Adds the entries for the `edits` of a commit. What the cluster does by itself is left out.
pub(crate) fn save(db: &Transaction, edits: &[Edit]) -> Result<()> {
    let (occurred_at, mut user, mut entries) = (now(), None, Vec::new());
    for edit in edits {
        if let Edit::ActAs(actor) = edit {
            user = Some(Owner::from(&actor.identity));
        }
        if let Edit::RestoreCluster(restored) = edit {
            entries.extend_from_slice(&restored.audit);
        }
        let Some(user) = &user else { continue };
        entries.extend(events(edit).into_iter().map(|(action, object, detail)| AuditEntry {
            occurred_at,
            user: user.clone(),
            action: action.into(),
            object: Some(object),
            detail,
        }));
    }
    // Nobody else may learn of a session's temporary relations.
    entries.retain(|it| !it.is_about_temporary());
    insert(db, &entries)
}

/// Of the `edits` that lead from `before` to `after`.
pub(crate) fn logged_changes(
    edits: &[Edit],
    before: &Contents,
    after: &Contents,
) -> Vec<LoggedChange> {
    let mut changes = Vec::from_iter(edits.iter().flat_map(access_changes));
    let may_remove = |edit: &Edit| {
        edit.redefined_name().is_some()
            || matches!(edit, Edit::Directory(DirectoryChange::DropDependents { .. }))
    };
    if !edits.iter().any(may_remove) {
        return changes;
    }
    // A relation that has only been renamed keeps its contents.
    let tables = BTreeSet::from_iter(after.tables.values().map(|it| it.id));
    for relation in before.directory.relations() {
        let is_view = match &relation.kind {
            RelationKind::Table(id) if !tables.contains(id) => false,
            RelationKind::View(links) if !after.views.contains_key(&links.body) => true,
            _ => continue,
        };
        let name = before.directory.name_of(relation);
        if !is_temporary(&name.schema) {
            let is_replaced = after.directory.relation(&name).is_ok();
            changes.push(LoggedChange::Removal { name: name.to_string(), is_view, is_replaced });
        }
    }
    changes
}

fn access_changes(edit: &Edit) -> Vec<LoggedChange> {
    let change = |(statement, object, _): Event| {
        let (users, on) = match edit {
            Edit::Directory(DirectoryChange::Grant(Object::Relation(name), change)) => {
                (change.grantees.join(", "), Some(name.to_string()))
            }
            Edit::Directory(DirectoryChange::Grant(_, change)) => {
                (change.grantees.join(", "), Some(object))
            }
            Edit::Users(UserChange::ReadAll { users, .. }) => {
                (users.join(", "), Some("ALL".into()))
            }
            Edit::Users(_) | Edit::Directory(DirectoryChange::RevokeAllFrom(_)) => (object, None),
            _ => return None,
        };
        Some(LoggedChange::Access { statement, users, on })
    };
    events(edit).into_iter().filter_map(change).collect()
}

fn insert(db: &Transaction, entries: &[AuditEntry]) -> Result<()> {
    if entries.is_empty() {
        return Ok(());
    }
    let first = db.advance(IDS, entries.len() as u64)? + 1 - entries.len() as u64;
    let rows = entries.iter().zip(first..).map(|(it, id)| {
        values![id, it.occurred_at, it.user.name, it.user.account, it.action, it.object, it.detail]
    });
    db.execute_each("INSERT INTO audit VALUES ($1, $2, $3, $4, $5, $6, $7)", rows).map(drop)
}

fn now() -> DateTime<Utc> {
    Utc::now().trunc_subsecs(6)
}

/// Rows and statistics are left out: the history of queries has those writes.
fn events(edit: &Edit) -> Vec<Event> {
    let replacing = |replace: &bool| replace.then(|| "OR REPLACE".to_owned());
    vec![match edit {
        Edit::CreateTable { table, replace, .. } => {
            ("CREATE TABLE", table.definition.name.clone(), replacing(replace))
        }
        Edit::Refill { table, reason, .. } => (reason.tag(), table.definition.name.clone(), None),
        Edit::Alter { table, .. } => ("ALTER TABLE", table.definition.name.clone(), None),
        Edit::Retention { table, retention } => {
            let to = retention.map_or("DEFAULT".into(), |it| format!("{} s", it.as_secs_f64()));
            ("ALTER TABLE", table.definition.name.clone(), Some(format!("SET retention = {to}")))
        }
        Edit::Undrop { table, .. } => ("UNDROP TABLE", table.definition.name.clone(), None),
        Edit::RestoreCluster(_) => ("RESTORE CLUSTER", String::new(), None),
        Edit::DropTable { name, .. } => ("DROP TABLE", name.clone(), None),
        Edit::CreateView { name, replace, .. } => {
            ("CREATE VIEW", name.to_string(), replacing(replace))
        }
        Edit::DropView { name, .. } => ("DROP VIEW", name.to_string(), None),
        Edit::Users(change) => return of_users(change),
        Edit::Directory(change) => return of_directory(change),
        _ => return Vec::new(),
    }]
}

fn of_directory(change: &DirectoryChange) -> Vec<Event> {
    use DirectoryChange::*;
    vec![match change {
        CreateSchema { name, owner, .. } => {
            ("CREATE SCHEMA", name.clone(), owner.as_ref().map(|it| format!("AUTHORIZATION {it}")))
        }
        DropSchema(name) => ("DROP SCHEMA", name.clone(), None),
        RenameSchema { name, to } => {
            ("ALTER SCHEMA", name.clone(), Some(format!("RENAME TO {to}")))
        }
        SetSchemaOwner { name, owner } => {
            ("ALTER SCHEMA", name.clone(), Some(format!("OWNER TO {owner}")))
        }
        MoveRelation { name, to } => {
            ("ALTER TABLE", name.to_string(), Some(format!("RENAME TO {to}")))
        }
        SetRelationOwner { name, owner } => {
            ("ALTER TABLE", name.to_string(), Some(format!("OWNER TO {owner}")))
        }
        ForgetColumnGrants(table) => {
            ("ALTER TABLE", table.to_string(), Some("REVOKE ALL on its columns".into()))
        }
        FollowColumn { table, column, to } => {
            let renamed = to.as_ref().map(|to| format!("RENAME COLUMN {column} TO {to}"));
            (
                "ALTER TABLE",
                table.to_string(),
                renamed.or_else(|| Some(format!("DROP COLUMN {column}"))),
            )
        }
        DropDependents { views, .. } => {
            let event =
                |view: &QualifiedName| ("DROP VIEW", view.to_string(), Some("CASCADE".into()));
            return views.iter().map(event).collect();
        }
        CreateIndex { name, table, .. } => (
            "CREATE INDEX",
            QualifiedName::new(&table.schema, name).to_string(),
            Some(format!("ON {table}")),
        ),
        DropIndex(name) => ("DROP INDEX", name.to_string(), None),
        CommentOnSchema { name, .. } => ("COMMENT", name.clone(), None),
        CommentOnRelation { name, column, .. } => ("COMMENT", name.to_string(), column.clone()),
        Grant(object, change) => {
            let (action, detail) = of_grant(change);
            (action, object.to_string(), Some(detail))
        }
        ReassignOwned { from, to } => ("REASSIGN OWNED", from.clone(), Some(format!("TO {to}"))),
        RevokeAllFrom(role) => ("DROP OWNED", role.clone(), None),
        Attach(catalog) => ("ATTACH", catalog.name.clone(), Some(catalog.location.clone())),
        Policies(table, change) => {
            let switch = |words: &str| ("ALTER TABLE", format!("{words} ROW LEVEL SECURITY"));
            let (action, detail) = match &**change {
                PolicyChange::Enable(on) => switch(if *on { "ENABLE" } else { "DISABLE" }),
                PolicyChange::Force(on) => switch(if *on { "FORCE" } else { "NO FORCE" }),
                PolicyChange::Create { name, .. } => ("CREATE POLICY", name.clone()),
                PolicyChange::Alter { name, .. } => ("ALTER POLICY", name.clone()),
                PolicyChange::Drop { name, .. } => ("DROP POLICY", name.clone()),
            };
            (action, table.to_string(), Some(detail))
        }
        Detach(name) => ("DETACH", name.clone(), None),
        SetNamespace { .. } | Succeed(..) => return Vec::new(),
        Materialize { table, query } => {
            ("CREATE MATERIALIZED VIEW", table.to_string(), Some(format!("AS {query}")))
        }
    }]
}

fn of_grant(
    GrantChange { action, privileges, on_columns, grantees }: &GrantChange,
) -> (&'static str, String) {
    let on_columns = on_columns
        .iter()
        .flat_map(|(column, all)| all.iter().map(move |it| format!("{it} ({column})")));
    let (what, whom) = (
        privileges.iter().map(ToString::to_string).chain(on_columns).join(", "),
        grantees.join(", "),
    );
    match action {
        GrantAction::Grant { with_option: true } => {
            ("GRANT", format!("{what} TO {whom} WITH GRANT OPTION"))
        }
        GrantAction::Grant { .. } => ("GRANT", format!("{what} TO {whom}")),
        GrantAction::Revoke { only_option: true, .. } => {
            ("REVOKE", format!("GRANT OPTION FOR {what} FROM {whom}"))
        }
        GrantAction::Revoke { .. } => ("REVOKE", format!("{what} FROM {whom}")),
    }
}

fn of_users(change: &UserChange) -> Vec<Event> {
    let of_options = |UserOptions { verifier, admin, can_log_in }: &UserOptions| {
        let word = |option: Option<bool>, yes, no| option.map(|it| if it { yes } else { no });
        let password = word(verifier.as_ref().map(Option::is_some), "PASSWORD", "PASSWORD NULL");
        let words = [
            word(*admin, "SUPERUSER", "NOSUPERUSER"),
            word(*can_log_in, "LOGIN", "NOLOGIN"),
            password,
        ];
        Some(words.into_iter().flatten().join(" ")).filter(|it| !it.is_empty())
    };
    vec![match change {
        UserChange::Create { name, options } => ("CREATE ROLE", name.clone(), of_options(options)),
        UserChange::Alter { name, options } => ("ALTER ROLE", name.clone(), of_options(options)),
        UserChange::Drop { names, .. } => {
            return names.iter().map(|name| ("DROP ROLE", name.clone(), None)).collect();
        }
        UserChange::Set { user, name, value } => {
            let name = name.as_deref().unwrap_or("ALL");
            let detail =
                value.as_ref().map_or(format!("RESET {name}"), |it| format!("SET {name} = {it}"));
            ("ALTER ROLE", user.clone().unwrap_or("ALL".into()), Some(detail))
        }
        UserChange::ReadAll { users, is_granted } => {
            let (action, word) = if *is_granted { ("GRANT", "TO") } else { ("REVOKE", "FROM") };
            (
                action,
                "role pg_read_all_data".into(),
                Some(format!("MEMBER {word} {}", users.join(", "))),
            )
        }
        UserChange::EndToken { .. } => return Vec::new(),
    }]
}
