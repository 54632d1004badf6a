//! `DETACH`. It drops the schemas of an attached catalog, and changes nothing in that catalog.

use pivotwell_catalog::{DirectoryChange, RelationKind};
use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use super::drop::{Dependents, drop_all};
use super::{Context, Notice, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detach {
    name: String,
    if_exists: bool,
    dependents: Dependents,
}

pub fn parse(words: &mut Words) -> Result<Option<Detach>> {
    if !words.take("DETACH") {
        return Ok(None);
    }
    words.form = "DETACH [IF EXISTS] name [CASCADE].";
    let _ = words.take("CATALOG") || words.take("DATABASE");
    let (if_exists, name) = (words.take("IF EXISTS"), words.name()?);
    let dependents = if words.take("CASCADE") { Dependents::Cascade } else { Dependents::Stay };
    Ok(Some(Detach { name, if_exists, dependents }))
}

impl Detach {
    pub(super) async fn run(self, context: &Context) -> Result<Notice> {
        let directory = context.directory();
        context.who.require_admin("detach a catalog")?;
        if self.if_exists && directory.attached_catalog(&self.name).is_err() {
            return Ok(None);
        }
        let schemas = Vec::from_iter(directory.schemas_of(&self.name).map(|it| it.0));
        let tables = directory.relations().filter(|it| {
            matches!(it.kind, RelationKind::Table(_))
                && schemas.iter().any(|own| own.id == it.schema)
        });
        let tables = tables.collect();
        context.change([DirectoryChange::Detach(self.name.clone())])?;
        drop_all(tables, schemas, self.dependents, false, context).await
    }
}
