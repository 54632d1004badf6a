//! `has_table_privilege` and its like. Each takes a role, which may be left out, then what it asks about,
//! and then privileges, of which the role must have any.

use pivotwell_catalog::{Acl, Need, PUBLIC, Principal, Privilege, RelationEntry, RoleId};
use pivotwell_protocol::{Error, Result, SqlState};

use super::Call;
use crate::session::pg_catalog::snapshot::written_name;

/// A call without its first and last arguments.
struct Inquiry {
    who: Principal,
    /// The position of the first argument that says what it asks about.
    subject: usize,
    /// Each with whether it asks for the grant option.
    privileges: Vec<(Privilege, bool)>,
}

impl Inquiry {
    /// `subjects` arguments say what it asks about. `None` if any argument is NULL.
    fn of(call: &Call, subjects: usize, valid: &[Privilege]) -> Result<Option<Self>> {
        let subject = call.args.len().checked_sub(subjects + 1).filter(|it| *it <= 1);
        let subject = subject
            .ok_or_else(|| Error::new(SqlState::UNDEFINED_FUNCTION, "wrong number of arguments"))?;
        let Some(listed) =
            call.text(call.args.len() - 1).filter(|_| call.args.iter().all(|it| !it.is_null()))
        else {
            return Ok(None);
        };
        let privilege = |text: &str| {
            let lowered = text.trim().to_lowercase();
            let bare = [" with grant option", " with admin option"]
                .iter()
                .find_map(|it| lowered.strip_suffix(it));
            let name = bare.unwrap_or(&lowered);
            let known = if name == "temp" { Some(Privilege::Temporary) } else { name.parse().ok() };
            known.filter(|it| valid.contains(it)).map(|it| (it, bare.is_some())).ok_or_else(|| {
                Error::new(
                    SqlState::INVALID_PARAMETER_VALUE,
                    format!("unrecognized privilege type: \"{}\"", text.trim()),
                )
            })
        };
        let (snapshot, privileges) =
            (call.snapshot, listed.split(',').map(privilege).collect::<Result<_>>()?);
        let who = match subject {
            0 => snapshot.who.clone(),
            _ => snapshot.directory.principal_beside(&snapshot.who, role(call, 0)?),
        };
        Ok(Some(Self { who, subject, privileges }))
    }

    fn answer(
        &self,
        has: impl Fn(Privilege) -> bool,
        may_grant: impl Fn(Privilege) -> bool,
    ) -> Result<Option<bool>> {
        Ok(Some(
            self.privileges
                .iter()
                .any(|&(it, with_option)| if with_option { may_grant(it) } else { has(it) }),
        ))
    }
}

fn role(call: &Call, at: usize) -> Result<RoleId> {
    let (snapshot, name) = (call.snapshot, call.text(at).unwrap_or_default());
    let oid = snapshot.role(&name).or_else(|| call.number(at)?.try_into().ok());
    match oid.and_then(|it| snapshot.roles.get(&it)) {
        Some((_, id)) => Ok(*id),
        None if name == PUBLIC => Ok(RoleId::PUBLIC),
        None => snapshot.directory.role_known_to(&snapshot.who, &name),
    }
}

pub fn on_table(call: &Call) -> Result<Option<bool>> {
    on_relation(call, 1, Privilege::OF_RELATIONS, |_| false)
}

pub fn on_any_column(call: &Call) -> Result<Option<bool>> {
    on_relation(call, 1, Privilege::OF_COLUMNS, |_| true)
}

pub fn on_column(call: &Call) -> Result<Option<bool>> {
    let at = call.args.len().saturating_sub(2);
    let numbered = || {
        let position = usize::try_from(call.number(at)?).ok()?.checked_sub(1)?;
        Some(call.relation(at.checked_sub(1)?)?.schema.fields().get(position)?.name().clone())
    };
    let name = numbered().or_else(|| call.text(at));
    on_relation(call, 2, Privilege::OF_COLUMNS, |column| name.as_deref() == Some(column))
}

/// A grant on a column that `counts` is as good as one on the relation.
fn on_relation(
    call: &Call,
    subjects: usize,
    valid: &[Privilege],
    counts: impl Fn(&str) -> bool,
) -> Result<Option<bool>> {
    let Some(inquiry) = Inquiry::of(call, subjects, valid)? else { return Ok(None) };
    let (snapshot, who) = (call.snapshot, &inquiry.who);
    let entry: &RelationEntry = match call.relation(inquiry.subject).map(|it| snapshot.entry(it)) {
        Some(Some(entry)) => entry,
        Some(None) => {
            return inquiry.answer(|it| who.is_admin || it == Privilege::Select, |_| who.is_admin);
        }
        None if call.number(inquiry.subject).is_some() => return Ok(None),
        None => snapshot
            .directory
            .find(&snapshot.who, &written_name(&call.text(inquiry.subject).unwrap_or_default()))?,
    };
    let of_columns =
        || entry.column_acls.iter().filter(|(column, _)| counts(column)).map(|it| it.1);
    inquiry.answer(
        |it| {
            snapshot.directory.allows(who, entry, Need::Privilege(it))
                || of_columns().any(|acl| who.has(acl, it))
        },
        |it| of_columns().chain([&entry.acl]).any(|acl| who.may_grant(acl, entry.owner, it)),
    )
}

pub fn on_schema(call: &Call) -> Result<Option<bool>> {
    let Some(inquiry) = Inquiry::of(call, 1, Privilege::OF_SCHEMAS)? else { return Ok(None) };
    let (snapshot, who, name) =
        (call.snapshot, &inquiry.who, call.text(inquiry.subject).unwrap_or_default());
    let oid = snapshot.namespace(&name).or_else(|| call.number(inquiry.subject)?.try_into().ok());
    let schema = match oid.map(|it| snapshot.namespaces.get(&it)) {
        Some(Some((_, Some(schema)))) => schema,
        Some(Some((_, None))) => return inquiry.answer(|it| it == Privilege::Usage, |_| false),
        Some(None) => return Ok(None),
        None => snapshot.directory.schema(&name)?,
    };
    inquiry.answer(
        |it| snapshot.directory.authorize_schema(who, schema, it).is_ok(),
        |it| who.may_grant(&schema.acl, schema.owner, it),
    )
}

pub fn on_database(call: &Call) -> Result<Option<bool>> {
    let Some(inquiry) = Inquiry::of(call, 1, Privilege::OF_DATABASE)? else { return Ok(None) };
    let (who, acl): (_, &Acl) = (&inquiry.who, call.snapshot.directory.database_acl());
    inquiry.answer(|it| who.has(acl, it), |it| who.may_grant(acl, RoleId::CLUSTER, it))
}

pub fn on_role(call: &Call) -> Result<Option<bool>> {
    let Some(inquiry) = Inquiry::of(call, 1, &[Privilege::Member, Privilege::Usage])? else {
        return Ok(None);
    };
    let (who, group) = (&inquiry.who, role(call, inquiry.subject)?);
    let mut memberships = call.snapshot.directory.memberships();
    let administers = who.is_admin
        || memberships
            .any(|(role, it)| role == group && it.is_grantable && who.acts_for(it.grantee));
    inquiry.answer(|_| who.acts_for(group), |_| administers)
}
