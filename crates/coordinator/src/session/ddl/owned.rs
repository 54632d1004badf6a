//! `REASSIGN OWNED` and `DROP OWNED`, which clear the way for dropping a role.

use itertools::Itertools;
use pivotwell_catalog::{DirectoryChange, Need};
use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use super::drop::{Dependents, drop_all};
use super::{Context, Notice, Role, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Owned {
    Reassign { from: Vec<Role>, to: Role },
    Drop { by: Vec<Role>, dependents: Dependents },
}

pub fn parse(words: &mut Words) -> Result<Option<Owned>> {
    words.form = "REASSIGN OWNED BY role [, …] TO role, or DROP OWNED BY role [, …] [CASCADE].";
    let owned = if words.take("REASSIGN OWNED BY") {
        let from = words.list(Words::role)?;
        words.expect("TO")?;
        Owned::Reassign { from, to: words.role()? }
    } else if words.take("DROP OWNED BY") {
        let by = words.list(Words::role)?;
        let cascades = !words.take("RESTRICT") && words.take("CASCADE");
        Owned::Drop {
            by,
            dependents: if cascades { Dependents::Cascade } else { Dependents::Restrict },
        }
    } else {
        return Ok(None);
    };
    Ok(Some(owned))
}

impl Owned {
    pub(super) fn tag(&self) -> &'static str {
        match self {
            Self::Reassign { .. } => "REASSIGN OWNED",
            Self::Drop { .. } => "DROP OWNED",
        }
    }

    pub(super) async fn run(self, context: &Context) -> Result<Notice> {
        let names = |roles: &[Role]| roles.iter().map(|it| context.role_name(it)).collect_vec();
        match self {
            Self::Reassign { from, to } => {
                let reassign =
                    |from| DirectoryChange::ReassignOwned { from, to: context.role_name(&to) };
                context.change(names(&from).into_iter().map(reassign))
            }
            Self::Drop { by, dependents } => {
                let (directory, who, by) = (context.directory(), &context.who, names(&by));
                let owners: Vec<_> =
                    by.iter().map(|it| directory.assumable_role(who, it)).try_collect()?;
                let relations = directory.relations().filter(|it| {
                    owners.contains(&it.owner) && directory.allows(who, it, Need::Dropping)
                });
                let (relations, schemas) = (
                    relations.collect(),
                    directory.schemas().filter(|it| owners.contains(&it.owner)).collect(),
                );
                drop_all(relations, schemas, dependents, true, context).await?;
                context.change(by.into_iter().map(DirectoryChange::RevokeAllFrom))
            }
        }
    }
}
