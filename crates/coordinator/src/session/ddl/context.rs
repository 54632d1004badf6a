//! What a statement that only changes the catalog is given.

use arrow::datatypes::SchemaRef;
use pivotwell_catalog::{
    Actor, Contents, Directory, DirectoryChange, Layout, Principal, QualifiedName, RelationEntry,
    Table, WrittenName, conflict,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::Tables;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};

use super::words::{Role, Words};

/// What a statement says that it is about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, derive_more::Display)]
#[display(rename_all = "UPPERCASE")]
pub enum ObjectKind {
    Schema,
    Table,
    View,
    Index,
    #[display("MATERIALIZED VIEW")]
    MaterializedView,
}

/// All that one of these statements is given of its session.
pub struct Context {
    /// Those of its transaction.
    pub(super) tables: Tables,
    /// As the statement began.
    pub(super) contents: Contents,
    pub(super) who: Principal,
    /// A statement that changes a table's keys, and that must follow.
    pub rewrite: OnceLock<String>,
}

/// What the statement's author should know, though it is no error.
pub type Notice = Option<Error>;

impl ObjectKind {
    pub(super) fn parse(words: &mut Words) -> Option<Self> {
        [Self::Schema, Self::Table, Self::View, Self::Index, Self::MaterializedView]
            .into_iter()
            .find(|it| words.take(&it.to_string()))
    }

    /// Fails unless it has rows of its own.
    pub(super) fn check_table_or_materialized(relation: &RelationEntry) -> Result<()> {
        if relation.is_materialized() { Ok(()) } else { Self::Table.check(relation) }
    }

    pub(super) fn check(self, relation: &RelationEntry) -> Result<()> {
        let wanted = self.to_string().to_lowercase();
        let article = if self == Self::Index { "an" } else { "a" };
        (relation.noun() == wanted).then_some(()).ok_or_else(|| {
            Error::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!("\"{}\" is not {article} {wanted}", relation.name),
            )
            .with_hint(format!("Write {} in place of {self}.", relation.noun().to_uppercase()))
        })
    }
}

impl Context {
    /// It waits for the catalog.
    pub fn new(tables: Tables, actor: Actor) -> Result<Self> {
        let catalog = tables.catalog();
        catalog.refresh()?;
        let contents = catalog.contents()?;
        let who = contents.directory.principal(&actor)?;
        catalog.act_as(actor);
        Ok(Self { tables, contents, who, rewrite: OnceLock::new() })
    }

    pub(super) fn directory(&self) -> &Directory {
        &self.contents.directory
    }

    pub(super) fn change(
        &self,
        changes: impl IntoIterator<Item = DirectoryChange>,
    ) -> Result<Notice> {
        self.tables.catalog().change_directory(changes)
    }

    pub(super) fn find(
        &self,
        written: &WrittenName,
        if_exists: bool,
    ) -> Result<Option<&RelationEntry>> {
        self.directory().find_if(&self.who, written, if_exists)
    }

    /// Leaves it to the session to run `ALTER TABLE table operation`.
    pub(super) fn then_alter(&self, table: &QualifiedName, operation: &str) -> Result<()> {
        let sql = format!("ALTER TABLE {} {operation}", table.to_sql());
        self.rewrite
            .set(sql)
            .map_err(|_| Error::unsupported("changing several unique indexes at once"))
    }

    pub(super) fn stored_table(&self, relation: &RelationEntry) -> Result<(Arc<Table>, Layout)> {
        let name = self.directory().name_of(relation).to_string();
        let stored = self.tables.stored_table(&name)?;
        self.directory().entry_of(&stored.0).and(Some(stored)).ok_or_else(|| conflict(&name))
    }

    pub(super) fn role_name(&self, role: &Role) -> String {
        role.0.clone().unwrap_or_else(|| self.who.name.clone())
    }

    pub(super) fn columns(&self, relation: &QualifiedName) -> Result<&SchemaRef> {
        let name = relation.to_string();
        let of_table = self.contents.tables.get(&name).map(|it| &it.definition.schema);
        of_table.or(self.contents.view(&name).map(|it| &it.schema)).ok_or_else(|| {
            Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a table or a view"))
        })
    }

    /// Call it after the rights have been checked, so that it tells a stranger nothing.
    pub(super) fn check_column(&self, relation: &QualifiedName, column: &str) -> Result<usize> {
        self.columns(relation)?.index_of(column).map_err(|_| {
            let message = format!("column \"{column}\" of relation \"{relation}\" does not exist");
            Error::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }
}
