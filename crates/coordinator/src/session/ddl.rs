//! The statements that change the catalog and need no query. Each has a module, which parses it
//! and runs it with a [`Context`].
//!
//! A statement resolves its names here. The catalog checks its rights as it applies the change, and
//! again at the commit.

mod alter;
mod cluster;
mod comment;
mod create_index;
mod create_schema;
mod drop;
mod grant;
mod owned;
mod truncate;
mod users;
mod words;

use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_catalog::{
    Actor, Contents, Directory, DirectoryChange, Layout, Principal, QualifiedName, RelationEntry,
    Table, UserChange, WrittenName, conflict,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::Tables;
use serde::{Deserialize, Serialize};

pub(super) use self::drop::Drop;
use self::words::{Role, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Ddl {
    Alter(alter::Alter),
    ClusterBy(cluster::ClusterBy),
    Comment(comment::Comment),
    CreateIndex(create_index::CreateIndex),
    CreateSchema(create_schema::CreateSchema),
    DiscardTemporary,
    Drop(Drop),
    Grant(grant::Grant),
    Owned(owned::Owned),
    Truncate(Vec<WrittenName>),
    Users(UserChange),
}

/// What a statement says that it is about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, derive_more::Display)]
#[display(rename_all = "UPPERCASE")]
pub(super) enum ObjectKind {
    Schema,
    Table,
    View,
    Index,
}

/// All that one of these statements is given of its session.
pub(super) struct Context {
    /// Those of its transaction.
    tables: Tables,
    /// As the statement began.
    contents: Contents,
    who: Principal,
    /// A statement that changes a table's keys, and that must follow.
    pub rewrite: OnceLock<String>,
}

/// What the statement's author should know, though it is no error.
type Notice = Option<Error>;

impl Ddl {
    /// `None` if the statement is none of these.
    pub fn parse(tokens: &[Token]) -> Result<Option<Self>> {
        let parsers = [
            users::parse,
            grant::parse,
            create_schema::parse,
            create_index::parse,
            cluster::parse,
            alter::parse,
            comment::parse,
            owned::parse,
            truncate::parse,
        ];
        for parse in parsers {
            let mut words = Words::new(tokens);
            if let Some(parsed) = parse(&mut words)? {
                return words.end().map(|()| Some(parsed));
            }
        }
        Ok(None)
    }

    pub fn tag(&self) -> String {
        match self {
            Self::Alter(alter) => return format!("ALTER {}", alter.kind),
            Self::Drop(drop) => return format!("DROP {}", drop.kind),
            Self::ClusterBy(_) => "ALTER TABLE",
            Self::Comment(_) => "COMMENT",
            Self::CreateIndex(_) => "CREATE INDEX",
            Self::CreateSchema(_) => "CREATE SCHEMA",
            Self::DiscardTemporary => "DISCARD TEMP",
            Self::Grant(grant) => grant.tag(),
            Self::Owned(owned) => owned.tag(),
            Self::Truncate(_) => "TRUNCATE TABLE",
            Self::Users(change) => users::tag(change),
        }
        .into()
    }

    /// A stored table whose manifest it changes.
    pub fn written_table(&self) -> Option<&WrittenName> {
        match self {
            Self::ClusterBy(cluster) => Some(&cluster.table),
            Self::Truncate(tables) => tables.first(),
            _ => None,
        }
    }

    /// It waits for the catalog.
    pub async fn run(self, context: &Context) -> Result<Notice> {
        match self {
            Self::Alter(alter) => alter.run(context),
            Self::ClusterBy(cluster) => cluster.run(context),
            Self::Comment(comment) => comment.run(context),
            Self::CreateIndex(create) => create.run(context),
            Self::CreateSchema(create) => create.run(context),
            Self::DiscardTemporary => drop::discard_temporary(context).await,
            Self::Drop(drop) => drop.run(context).await,
            Self::Grant(grant) => grant.run(context),
            Self::Owned(owned) => owned.run(context).await,
            Self::Truncate(tables) => truncate::run(&tables, context),
            Self::Users(change) => users::run(&change, context),
        }
    }
}

impl ObjectKind {
    fn parse(words: &mut Words) -> Option<Self> {
        [Self::Schema, Self::Table, Self::View, Self::Index]
            .into_iter()
            .find(|it| words.take(&it.to_string()))
    }

    fn check(self, relation: &RelationEntry) -> Result<()> {
        let wanted = self.to_string().to_lowercase();
        let article = if self == Self::Index { "an" } else { "a" };
        (relation.kind.noun() == wanted).then_some(()).ok_or_else(|| {
            Error::new(
                SqlState::WRONG_OBJECT_TYPE,
                format!("\"{}\" is not {article} {wanted}", relation.name),
            )
            .with_hint(format!("Write {} in place of {self}.", relation.kind.noun().to_uppercase()))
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

    fn directory(&self) -> &Directory {
        &self.contents.directory
    }

    fn change(&self, changes: impl IntoIterator<Item = DirectoryChange>) -> Result<Notice> {
        self.tables.catalog().change_directory(changes)
    }

    fn find(&self, written: &WrittenName, if_exists: bool) -> Result<Option<&RelationEntry>> {
        self.directory().find_if(&self.who, written, if_exists)
    }

    /// Leaves it to the session to run `ALTER TABLE table operation`.
    fn then_alter(&self, table: &QualifiedName, operation: &str) -> Result<()> {
        let sql = format!("ALTER TABLE {} {operation}", table.to_sql());
        self.rewrite
            .set(sql)
            .map_err(|_| Error::unsupported("changing several unique indexes at once"))
    }

    fn stored_table(&self, relation: &RelationEntry) -> Result<(Arc<Table>, Layout)> {
        let name = self.directory().name_of(relation).to_string();
        let stored = self.tables.stored_table(&name)?;
        self.directory().entry_of(&stored.0).and(Some(stored)).ok_or_else(|| conflict(&name))
    }

    fn role_name(&self, role: &Role) -> String {
        role.0.clone().unwrap_or_else(|| self.who.name.clone())
    }

    fn columns(&self, relation: &QualifiedName) -> Result<&SchemaRef> {
        let name = relation.to_string();
        let of_table = self.contents.tables.get(&name).map(|it| &it.definition.schema);
        of_table.or(self.contents.view(&name).map(|it| &it.schema)).ok_or_else(|| {
            Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a table or a view"))
        })
    }

    /// Call it after the rights have been checked, so that it tells a stranger nothing.
    fn check_column(&self, relation: &QualifiedName, column: &str) -> Result<usize> {
        self.columns(relation)?.index_of(column).map_err(|_| {
            let message = format!("column \"{column}\" of relation \"{relation}\" does not exist");
            Error::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }
}
