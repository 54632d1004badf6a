//! Row policies, with PostgreSQL's rules for whom they bind and how they combine.
//!
//! A condition is kept as text. Its names must never come to mean something else, since a name that falls out
//! of a subquery can make the condition true for every row. So it is tied to its relations as a view is, no
//! column that it names can be dropped or renamed, and a query fails if one has changed in any other way.

use std::collections::BTreeSet;

use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{
    Directory, Principal, Privilege, QualifiedName, Reference, RelationEntry, RelationId,
    RelationKind, RoleId, WrittenName,
};
use crate::{FullNames, Reads, check_name_length};

/// Every coordinator holds them all in memory.
const MOST_POLICIES_OF_A_TABLE: usize = 256;
const LONGEST_CONDITION_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSecurity {
    pub is_enabled: bool,
    /// It binds the table's owner too.
    pub is_forced: bool,
    pub policies: Vec<Policy>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub name: String,
    /// `None` stands for all.
    pub command: Option<Privilege>,
    /// A row must pass one permissive policy, and all others.
    pub is_permissive: bool,
    pub roles: Vec<RoleId>,
    pub using: Option<Condition>,
    pub check: Option<Condition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub text: ConditionText,
    /// Those of its table that are among its words.
    pub columns: Vec<String>,
    pub sources: Vec<ConditionSource>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConditionText {
    pub sql: String,
    /// All words in it that could be names.
    pub words: BTreeSet<String>,
    /// The name that its table had when it was written.
    pub alias: String,
    /// When it was written, for constants such as `'today'`.
    pub origin: String,
}

/// A relation that a condition's subqueries read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConditionSource {
    pub written: WrittenName,
    /// Those that are among the condition's words.
    pub columns: Vec<String>,
    pub(super) reference: Reference,
}

/// A condition as a statement gives it, with what planning it has found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedCondition {
    pub text: ConditionText,
    pub reads: Reads,
    pub full_names: FullNames,
}

/// `None` leaves a part as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PolicyParts {
    pub name: Option<String>,
    pub roles: Option<Vec<String>>,
    pub using: Option<PlannedCondition>,
    pub check: Option<PlannedCondition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PolicyChange {
    Enable(bool),
    Force(bool),
    Create { name: String, command: Option<Privilege>, is_permissive: bool, parts: PolicyParts },
    Alter { name: String, parts: PolicyParts },
    Drop { name: String, if_exists: bool },
}

/// Which rows a policy is asked about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PolicyRows {
    Existing,
    New,
}

impl RelationEntry {
    /// Whether `who` gets only the rows that its policies allow.
    pub fn has_policies_for(&self, who: &Principal) -> bool {
        let RowSecurity { is_enabled, is_forced, .. } = self.row_security;
        is_enabled && !who.is_admin && (is_forced || !who.acts_for(self.owner))
    }

    /// A row must pass one condition of each list. So none passes if no permissive policy applies.
    pub fn conditions(
        &self,
        who: &Principal,
        command: Privilege,
        rows: PolicyRows,
    ) -> Vec<Vec<&Condition>> {
        let (mut permissive, mut restrictive) = (Vec::new(), Vec::new());
        for policy in &self.row_security.policies {
            let check = policy.check.as_ref().filter(|_| rows == PolicyRows::New);
            let applies = policy.command.is_none_or(|it| it == command)
                && policy.roles.iter().any(|it| who.acts_for(*it));
            match check.or(policy.using.as_ref()).filter(|_| applies) {
                Some(condition) if policy.is_permissive => permissive.push(condition),
                Some(condition) => restrictive.push(vec![condition]),
                None => {}
            }
        }
        [permissive].into_iter().chain(restrictive).collect()
    }
}

impl Policy {
    fn conditions(&self) -> impl Iterator<Item = &Condition> {
        self.using.iter().chain(&self.check)
    }
}

impl RowSecurity {
    pub(super) fn references(&self) -> impl Iterator<Item = &Reference> {
        let conditions = self.policies.iter().flat_map(Policy::conditions);
        conditions.flat_map(|it| &it.sources).map(|it| &it.reference)
    }

    pub(super) fn references_mut(&mut self) -> impl Iterator<Item = &mut Reference> {
        let conditions =
            self.policies.iter_mut().flat_map(|it| it.using.iter_mut().chain(&mut it.check));
        conditions.flat_map(|it| &mut it.sources).map(|it| &mut it.reference)
    }
}

impl Directory {
    /// `None` if it has been dropped.
    pub fn source_of_condition(&self, source: &ConditionSource) -> Option<&RelationEntry> {
        let Reference::Bound(id) = &source.reference else { return None };
        self.relations.get(id).map(|it| &**it)
    }

    pub(super) fn change_policies(
        &mut self,
        who: &Principal,
        table: &QualifiedName,
        change: &PolicyChange,
    ) -> Result<()> {
        let entry = self.own(who, table)?;
        if !matches!(entry.kind, RelationKind::Table(_)) {
            let message = format!("\"{}\" is not a table", entry.name);
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let mut own = entry.row_security.clone();
        let find = |name: &String| {
            own.policies.iter().position(|it| it.name == *name).ok_or_else(|| {
                let message =
                    format!("policy \"{name}\" for table \"{}\" does not exist", table.name);
                Error::new(SqlState::UNDEFINED_OBJECT, message)
            })
        };
        let changed = match change {
            PolicyChange::Enable(on) => {
                own.is_enabled = *on;
                None
            }
            PolicyChange::Force(on) => {
                own.is_forced = *on;
                None
            }
            PolicyChange::Create { name, command, is_permissive, parts } => {
                let (name, roles) = (name.clone(), vec![RoleId::PUBLIC]);
                let (command, is_permissive) = (*command, *is_permissive);
                Some((
                    Policy { name, command, is_permissive, roles, using: None, check: None },
                    parts,
                ))
            }
            PolicyChange::Alter { name, parts } => Some((own.policies.remove(find(name)?), parts)),
            PolicyChange::Drop { name, if_exists: true } if find(name).is_err() => None,
            PolicyChange::Drop { name, .. } => {
                own.policies.remove(find(name)?);
                None
            }
        };
        if let Some((policy, parts)) = changed {
            let policy = self.with_parts(policy, parts, table)?;
            check_fit(&policy, &own.policies, table)?;
            own.policies.push(policy);
        }
        self.relation_mut(entry.id).row_security = own;
        Ok(())
    }

    fn with_parts(
        &self,
        old: Policy,
        parts: &PolicyParts,
        table: &QualifiedName,
    ) -> Result<Policy> {
        let role = |name: &String| match &**name {
            crate::PUBLIC => Ok(RoleId::PUBLIC),
            name => self.role_id(name),
        };
        let roles = parts.roles.as_ref().map(|it| it.iter().map(role).collect::<Result<_>>());
        let [using, check] = [&parts.using, &parts.check]
            .map(|it| it.as_ref().map(|it| self.bound(it, table)).transpose());
        Ok(Policy {
            name: parts.name.clone().unwrap_or(old.name),
            roles: roles.transpose()?.unwrap_or(old.roles),
            using: using?.or(old.using),
            check: check?.or(old.check),
            ..old
        })
    }

    fn bound(&self, planned: &PlannedCondition, table: &QualifiedName) -> Result<Condition> {
        let PlannedCondition { text, reads, full_names } = planned;
        let columns = |relation: &QualifiedName| {
            let all = reads.get(&relation.to_string()).into_iter().flatten().map(|it| &it.0);
            Vec::from_iter(all.filter(|it| text.words.contains(*it)).cloned())
        };
        let sources =
            full_names.iter().filter(|(_, full)| *full != table).map(|(written, full)| {
                let reference = Reference::Bound(self.relation(full)?.id);
                Ok(ConditionSource { written: written.clone(), columns: columns(full), reference })
            });
        let sources = sources.collect::<Result<_>>()?;
        Ok(Condition { text: text.clone(), columns: columns(table), sources })
    }

    fn policies(&self) -> impl Iterator<Item = (&RelationEntry, &Policy)> {
        self.relations()
            .flat_map(|table| table.row_security.policies.iter().map(move |it| (table, it)))
    }

    /// For a column that is to be dropped or renamed.
    pub(super) fn check_no_policy_names(
        &self,
        relation: RelationId,
        column: &String,
    ) -> Result<()> {
        let names_it = |table: &RelationEntry, condition: &Condition| {
            let mut sources = condition.sources.iter();
            table.id == relation && condition.columns.contains(column)
                || sources.any(|it| {
                    it.reference == Reference::Bound(relation) && it.columns.contains(column)
                })
        };
        let found =
            self.policies().find(|(table, it)| it.conditions().any(|it| names_it(table, it)));
        found.map_or(Ok(()), |(table, policy)| {
            Err(self.needed_by(&format!("column \"{column}\""), table, policy))
        })
    }

    /// For a role that is to be dropped.
    pub(super) fn check_no_policy_binds(&self, role: RoleId, name: &str) -> Result<()> {
        let found = self.policies().find(|(_, it)| it.roles.contains(&role));
        found.map_or(Ok(()), |(table, policy)| {
            Err(self.needed_by(&format!("role \"{name}\""), table, policy))
        })
    }

    fn needed_by(&self, object: &str, table: &RelationEntry, policy: &Policy) -> Error {
        let message = format!(
            "policy \"{}\" on table {} depends on {object}",
            policy.name,
            self.name_of(table)
        );
        Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_hint("Alter or drop the policy first. Do both in one transaction, so that no query comes between.")
    }
}

fn check_fit(policy: &Policy, others: &[Policy], table: &QualifiedName) -> Result<()> {
    use Privilege::{Delete, Insert, Select};
    let (state, message) = match policy {
        _ if others.iter().any(|it| it.name == policy.name) => (
            SqlState::DUPLICATE_OBJECT,
            format!("policy \"{}\" for table \"{}\" already exists", policy.name, table.name),
        ),
        Policy { command: Some(Select | Delete), check: Some(_), .. } => {
            (SqlState::SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE".into())
        }
        Policy { command: Some(Insert), using: Some(_), .. } => {
            (SqlState::SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT".into())
        }
        _ if others.len() >= MOST_POLICIES_OF_A_TABLE => (
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("a table can have at most {MOST_POLICIES_OF_A_TABLE} policies"),
        ),
        _ if policy.conditions().any(|it| it.text.sql.len() > LONGEST_CONDITION_BYTES) => (
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("a policy's condition can have at most {LONGEST_CONDITION_BYTES} bytes"),
        ),
        _ => return check_name_length(&policy.name),
    };
    Err(Error::new(state, message))
}
