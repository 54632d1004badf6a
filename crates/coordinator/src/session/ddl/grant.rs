//! `GRANT`, `REVOKE` and `ALTER DEFAULT PRIVILEGES`.

use itertools::{Itertools, iproduct};
use pivotwell_catalog::{
    DirectoryChange, GrantAction, GrantChange, Object, Privilege, RelationKind, UserChange,
    WrittenName,
};
use pivotwell_dialect::{CATALOG, SCHEMA};
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::{Context, Notice, Role, Words, users};

/// PostgreSQL's role for those who may read every table.
const READ_ALL: &str = "pg_read_all_data";
const FORM: &str = "GRANT privilege [(column, …)], … ON {table, … | ALL TABLES IN SCHEMA name | SCHEMA name | \
    DATABASE pivotwell} TO {role, … | PUBLIC} [WITH GRANT OPTION], or GRANT role TO role [WITH ADMIN OPTION]. \
    REVOKE … FROM takes either back.";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    objects: Objects,
    action: GrantAction,
    /// Each with its columns, if it is not on the whole object.
    privileges: Vec<(Privilege, Vec<String>)>,
    grantees: Vec<Role>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Objects {
    Relations(Vec<WrittenName>),
    /// The tables and views that these schemas have when it runs.
    AllIn(Vec<String>),
    Schemas(Vec<String>),
    Database,
    Roles(Vec<String>),
    Future {
        creators: Vec<Role>,
        schemas: Vec<Option<String>>,
    },
}

pub fn parse(words: &mut Words) -> Result<Option<Grant>> {
    words.form = FORM;
    let future = words.take("ALTER DEFAULT PRIVILEGES").then(|| future(words)).transpose()?;
    let grants = words.take("GRANT");
    if !grants && !words.take("REVOKE") {
        return future.map_or(Ok(None), |_| Err(words.error()));
    }
    let only_option = !grants && (words.take("GRANT OPTION FOR") || words.take("ADMIN OPTION FOR"));
    let listed = words.list(|words| {
        let name = if words.take("ALL PRIVILEGES") { "all".into() } else { words.name()? };
        Ok((name, words.bracketed(Words::name)?))
    })?;
    let (objects, privileges) = if words.take("ON") {
        let objects = match future {
            Some(future) => words.expect("TABLES").map(|()| future)?,
            None => objects(words)?,
        };
        let privileges = listed.iter().map(|(name, columns)| objects.privileges(name, columns));
        let privileges = privileges.flatten_ok().try_collect()?;
        (objects, privileges)
    } else if future.is_none() && listed.iter().all(|(_, columns)| columns.is_empty()) {
        (
            Objects::Roles(listed.into_iter().map(|it| it.0).collect()),
            vec![(Privilege::Member, vec![])],
        )
    } else {
        return Err(words.error());
    };
    words.expect(if grants { "TO" } else { "FROM" })?;
    let grantees = words.list(|words| {
        words.take("GROUP");
        words.role()
    })?;
    let action = match (grants, &objects) {
        (true, Objects::Roles(_)) => {
            GrantAction::Grant { with_option: words.take("WITH ADMIN OPTION") }
        }
        (true, _) => GrantAction::Grant { with_option: words.take("WITH GRANT OPTION") },
        (false, _) => GrantAction::Revoke {
            only_option,
            cascade: !words.take("RESTRICT") && words.take("CASCADE"),
        },
    };
    Ok(Some(Grant { objects, action, privileges, grantees }))
}

fn future(words: &mut Words) -> Result<Objects> {
    let (mut creators, mut schemas) = (vec![Role(None)], vec![None]);
    loop {
        if words.take("FOR ROLE") || words.take("FOR USER") {
            creators = words.list(Words::role)?;
        } else if words.take("IN SCHEMA") {
            schemas = words.list(|it| it.name().map(Some))?;
        } else {
            return Ok(Objects::Future { creators, schemas });
        }
    }
}

fn objects(words: &mut Words) -> Result<Objects> {
    if words.take("ALL TABLES IN SCHEMA") {
        words.list(Words::name).map(Objects::AllIn)
    } else if words.take("ALL TABLES") {
        Ok(Objects::AllIn(vec![SCHEMA.into()]))
    } else if take_kind(words, "SCHEMA") {
        words.list(Words::name).map(Objects::Schemas)
    } else if take_kind(words, "DATABASE") {
        let name = words.name()?;
        let missing = || {
            Error::new(
                SqlState::INVALID_CATALOG_NAME,
                format!("database \"{name}\" does not exist"),
            )
        };
        (name == CATALOG).then_some(Objects::Database).ok_or_else(missing)
    } else {
        words.take("TABLE");
        words.list(Words::relation).map(Objects::Relations)
    }
}

/// A table may be called `schema` or `database`.
fn take_kind(words: &mut Words, kind: &str) -> bool {
    let mut after = words.clone();
    let names_one =
        after.take(kind) && !after.peek("TO") && !after.peek("FROM") && after.name().is_ok();
    names_one && words.take(kind)
}

impl Objects {
    /// Those that a statement means by this `name`.
    fn privileges(&self, name: &str, columns: &[String]) -> Result<Vec<(Privilege, Vec<String>)>> {
        let all = match (self, columns) {
            (Self::Relations(_) | Self::AllIn(_), [_, ..]) => Privilege::OF_COLUMNS,
            (_, [_, ..]) => {
                let message = "column privileges are only valid for relations";
                return Err(Error::new(SqlState::INVALID_GRANT_OPERATION, message));
            }
            (Self::Schemas(_), _) => Privilege::OF_SCHEMAS,
            (Self::Database, _) => Privilege::OF_DATABASE,
            _ => Privilege::OF_RELATIONS,
        };
        let unknown = |_| {
            Error::new(SqlState::SYNTAX_ERROR, format!("unrecognized privilege type \"{name}\""))
        };
        let meant = match name {
            "all" => all.to_vec(),
            "temp" => vec![Privilege::Temporary],
            _ => vec![name.parse().map_err(unknown)?],
        };
        Ok(meant.into_iter().map(|it| (it, columns.to_vec())).collect())
    }

    fn resolve(self, context: &Context) -> Result<Vec<Object>> {
        let (directory, who) = (context.directory(), &context.who);
        let object = |relation| Object::Relation(directory.name_of(relation));
        Ok(match self {
            Self::Relations(names) => {
                names.iter().map(|it| directory.find(who, it).map(object)).try_collect()?
            }
            Self::AllIn(schemas) => {
                let schemas =
                    schemas.iter().map(|it| directory.usable_schema(who, it).map(|it| it.id));
                let schemas: Vec<_> = schemas.try_collect()?;
                let inside = directory
                    .relations()
                    .filter(|it| schemas.contains(&it.schema) && !it.is_hidden());
                inside.filter(|it| !matches!(it.kind, RelationKind::Index(_))).map(object).collect()
            }
            Self::Schemas(names) => names.into_iter().map(Object::Schema).collect(),
            Self::Database => vec![Object::Database],
            Self::Roles(names) => {
                names.into_iter().filter(|it| it != READ_ALL).map(Object::Role).collect()
            }
            Self::Future { creators, schemas } => iproduct!(creators, schemas)
                .map(|(Role(creator), schema)| Object::FutureRelations { creator, schema })
                .collect(),
        })
    }
}

impl Grant {
    pub(super) fn tag(&self) -> &'static str {
        match (&self.objects, self.action) {
            (Objects::Future { .. }, _) => "ALTER DEFAULT PRIVILEGES",
            (_, GrantAction::Grant { .. }) => "GRANT",
            (_, GrantAction::Revoke { .. }) => "REVOKE",
        }
    }

    pub(super) fn run(self, context: &Context) -> Result<Notice> {
        let Self { objects, action, privileges, grantees } = self;
        let grantees = grantees.iter().map(|it| context.role_name(it)).collect_vec();
        if matches!(&objects, Objects::Roles(names) if names.iter().any(|it| it == READ_ALL)) {
            let is_granted = match action {
                GrantAction::Grant { with_option: false } => true,
                GrantAction::Revoke { only_option: false, .. } => false,
                _ => return Err(Error::unsupported(format!("ADMIN OPTION for {READ_ALL}"))),
            };
            users::run(&UserChange::ReadAll { users: grantees.clone(), is_granted }, context)?;
        }
        let on_columns = privileges
            .iter()
            .flat_map(|(privilege, columns)| columns.iter().map(|it| (it.clone(), *privilege)));
        let on_columns = on_columns.into_group_map().into_iter().sorted().collect();
        let privileges = privileges.iter().filter(|it| it.1.is_empty()).map(|it| it.0).collect();
        let (change, objects) =
            (GrantChange { action, privileges, on_columns, grantees }, objects.resolve(context)?);
        let notice = context
            .change(objects.iter().map(|it| DirectoryChange::Grant(it.clone(), change.clone())))?;
        for (object, (column, _)) in iproduct!(&objects, &change.on_columns) {
            if let Object::Relation(relation) = object {
                context.check_column(relation, column)?;
            }
        }
        Ok(notice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::session::ddl::Ddl;
    use crate::session::script::split;

    #[test]
    fn names_fold_as_in_postgres() {
        let name = |schema: Option<&str>, name: &str| WrittenName {
            schema: schema.map(Into::into),
            name: name.into(),
        };
        let expected = Grant {
            objects: Objects::Relations(vec![name(Some("public"), "scans"), name(None, "Depots")]),
            action: GrantAction::Revoke { only_option: false, cascade: false },
            privileges: vec![(Privilege::Select, vec![])],
            grantees: vec![Role(Some("ada".into())), Role(Some("public".into()))],
        };
        let sql = r#"revoke SELECT on table Public.Scans, "Depots" from ADA, PUBLIC"#;
        assert_eq!(Ddl::parse(&split(sql).unwrap()[0].tokens), Ok(Some(Ddl::Grant(expected))));
    }
}
