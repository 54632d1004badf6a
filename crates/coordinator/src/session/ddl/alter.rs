//! `ALTER … RENAME TO`, `SET SCHEMA` and `OWNER TO`, for schemas, tables, views and indexes.

use pivotwell_catalog::{DirectoryChange, Need, QualifiedName, WrittenName};
use pivotwell_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Context, Notice, ObjectKind, Role, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alter {
    pub(super) kind: ObjectKind,
    name: WrittenName,
    if_exists: bool,
    action: Action,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Action {
    Rename(String),
    SetSchema(String),
    SetOwner(Role),
}

pub fn parse(words: &mut Words) -> Result<Option<Alter>> {
    let Some(kind) = words.take("ALTER").then(|| ObjectKind::parse(words)).flatten() else {
        return Ok(None);
    };
    words.form = "ALTER {SCHEMA | TABLE | VIEW | INDEX} name {RENAME TO name | OWNER TO role | SET SCHEMA name}.";
    let is_schema = kind == ObjectKind::Schema;
    let if_exists = !is_schema && words.take("IF EXISTS");
    words.take("ONLY");
    let name = if is_schema {
        WrittenName { schema: None, name: words.name()? }
    } else {
        words.relation()?
    };
    let action = if words.take("RENAME TO") {
        Action::Rename(words.name()?)
    } else if words.take("OWNER TO") {
        Action::SetOwner(words.role()?)
    } else if !is_schema && words.take("SET SCHEMA") {
        Action::SetSchema(words.name()?)
    } else if kind == ObjectKind::Table {
        return Ok(None);
    } else {
        return Err(Error::unsupported(format!("this form of ALTER {kind}")).with_hint(words.form));
    };
    Ok(Some(Alter { kind, name, if_exists, action }))
}

impl Alter {
    pub(super) fn run(self, context: &Context) -> Result<Notice> {
        let name = self.name.name.clone();
        context.change(match (self.kind, &self.action) {
            (ObjectKind::Schema, Action::Rename(to)) => {
                Some(DirectoryChange::RenameSchema { name, to: to.clone() })
            }
            (ObjectKind::Schema, Action::SetOwner(role)) => {
                Some(DirectoryChange::SetSchemaOwner { name, owner: context.role_name(role) })
            }
            _ => self.of_relation(context)?,
        })
    }

    fn of_relation(self, context: &Context) -> Result<Option<DirectoryChange>> {
        let Some(relation) = context.find(&self.name, self.if_exists)? else { return Ok(None) };
        let (directory, who) = (context.directory(), &context.who);
        directory.authorize(who, relation, Need::Ownership)?;
        // As in PostgreSQL, `ALTER TABLE` takes any relation. dbt renames its views so.
        if self.kind != ObjectKind::Table {
            self.kind.check(relation)?;
        }
        let name = directory.name_of(relation);
        Ok(match self.action {
            Action::Rename(to) => Some(DirectoryChange::MoveRelation {
                to: QualifiedName::new(&name.schema, &to),
                name,
            }),
            Action::SetSchema(_) if ObjectKind::Index.check(relation).is_ok() => {
                return Err(Error::unsupported("moving an index away from its table"));
            }
            Action::SetSchema(schema) => {
                let to = directory.place(
                    who,
                    &WrittenName { schema: Some(schema), name: name.name.clone() },
                    false,
                )?;
                (to != name).then_some(DirectoryChange::MoveRelation { name, to })
            }
            Action::SetOwner(role) => {
                Some(DirectoryChange::SetRelationOwner { name, owner: context.role_name(&role) })
            }
        })
    }
}
