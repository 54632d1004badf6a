//! The statements that change the catalog and need no query. Each has a module, which parses it
//! and runs it with a [`Context`].
//!
//! A statement resolves its names here. The catalog checks its rights as it applies the change, and
//! again at the commit.

mod alter;
mod cluster;
mod comment;
mod context;
mod create_index;
mod create_schema;
mod detach;
mod drop;
mod grant;
mod owned;
mod truncate;
mod undrop;
mod users;
mod words;

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_catalog::{UserChange, WrittenName};
use pivotwell_protocol::Result;
use serde::{Deserialize, Serialize};

use self::context::Notice;
pub(super) use self::context::{Context, ObjectKind};
pub(super) use self::drop::Drop;
pub(super) use self::words::{Role, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Ddl {
    Alter(alter::Alter),
    ClusterBy(cluster::ClusterBy),
    Comment(comment::Comment),
    CreateIndex(create_index::CreateIndex),
    CreateSchema(create_schema::CreateSchema),
    Detach(detach::Detach),
    DiscardTemporary,
    Drop(Drop),
    Grant(grant::Grant),
    Owned(owned::Owned),
    Truncate(Vec<WrittenName>),
    Undrop(WrittenName),
    Users(UserChange),
}

type Parse = fn(&mut Words) -> Result<Option<Ddl>>;

impl Ddl {
    /// `None` if the statement is none of these.
    pub fn parse(tokens: &[Token]) -> Result<Option<Self>> {
        let parsers: [Parse; _] = [
            |words| Ok(users::parse(words)?.map(Self::Users)),
            |words| Ok(grant::parse(words)?.map(Self::Grant)),
            |words| Ok(create_schema::parse(words)?.map(Self::CreateSchema)),
            |words| Ok(create_index::parse(words)?.map(Self::CreateIndex)),
            |words| Ok(cluster::parse(words)?.map(Self::ClusterBy)),
            |words| Ok(alter::parse(words)?.map(Self::Alter)),
            |words| Ok(comment::parse(words)?.map(Self::Comment)),
            |words| Ok(owned::parse(words)?.map(Self::Owned)),
            |words| Ok(truncate::parse(words)?.map(Self::Truncate)),
            |words| Ok(detach::parse(words)?.map(Self::Detach)),
            |words| Ok(undrop::parse(words)?.map(Self::Undrop)),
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
            Self::Detach(_) => "DETACH",
            Self::DiscardTemporary => "DISCARD TEMP",
            Self::Grant(grant) => grant.tag(),
            Self::Owned(owned) => owned.tag(),
            Self::Truncate(_) => "TRUNCATE TABLE",
            Self::Undrop(_) => "UNDROP TABLE",
            Self::Users(change) => users::tag(change),
        }
        .into()
    }

    /// A stored table whose manifest it changes.
    pub fn written_table(&self) -> Option<&WrittenName> {
        match self {
            Self::ClusterBy(cluster) => Some(&cluster.table),
            Self::Truncate(tables) => tables.first(),
            Self::Undrop(table) => Some(table),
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
            Self::Detach(detach) => detach.run(context).await,
            Self::DiscardTemporary => drop::discard_temporary(context).await,
            Self::Drop(drop) => drop.run(context).await,
            Self::Grant(grant) => grant.run(context),
            Self::Owned(owned) => owned.run(context).await,
            Self::Truncate(tables) => truncate::run(&tables, context),
            Self::Undrop(table) => undrop::run(&table, context),
            Self::Users(change) => users::run(&change, context),
        }
    }
}
