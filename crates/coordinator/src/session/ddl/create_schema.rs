//! `CREATE SCHEMA`.

use pivotwell_catalog::DirectoryChange;
use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use super::{Context, Notice, Role, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateSchema {
    /// With none, it has its owner's name.
    name: Option<String>,
    owner: Role,
    if_not_exists: bool,
}

pub fn parse(words: &mut Words) -> Result<Option<CreateSchema>> {
    if !words.take("CREATE SCHEMA") {
        return Ok(None);
    }
    words.form = "CREATE SCHEMA [IF NOT EXISTS] [name] [AUTHORIZATION role].";
    let if_not_exists = words.take("IF NOT EXISTS");
    let name = if words.peek("AUTHORIZATION") { None } else { Some(words.name()?) };
    let owner = if words.take("AUTHORIZATION") { words.role()? } else { Role(None) };
    Ok(Some(CreateSchema { name, owner, if_not_exists }))
}

impl CreateSchema {
    pub(super) fn run(self, context: &Context) -> Result<Notice> {
        let Self { name, owner, if_not_exists } = self;
        let name = name.unwrap_or_else(|| context.role_name(&owner));
        context.change([DirectoryChange::CreateSchema { name, owner: owner.0, if_not_exists }])
    }
}
