//! `CREATE VIEW` and `DROP VIEW`, and the views that a statement can name.
//!
//! A view is bound late: it reads whichever tables have its names when it is used. Grants are
//! checked on the names that a statement itself has, so a view reads with its owner's rights.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::Query;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use itertools::Itertools;
use pivotwell_catalog::{View, Views};
use pivotwell_dialect::{self as dialect, SCHEMA, folded, quote_identifier};
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::script::Piece;
use super::statement::Command;
use super::utility::{query_after, syntax};
use super::{Session, Statement, pg_catalog};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CreateView {
    name: String,
    columns: Vec<String>,
    query: Statement,
    replace: bool,
    if_not_exists: bool,
}

/// What becomes of the views that read a relation when it is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Dependents {
    /// They fail until it is back.
    Stay,
    Cascade,
    Restrict,
}

impl Dependents {
    pub fn of(cascade: bool, restrict: bool) -> Self {
        match (cascade, restrict) {
            (true, _) => Self::Cascade,
            (false, true) => Self::Restrict,
            (false, false) => Self::Stay,
        }
    }

    /// The other views that must go with the relations of these `names`.
    pub fn to_drop(self, names: &[String], views: &Views) -> Result<Vec<String>> {
        if self == Self::Stay {
            return Ok(Vec::new());
        }
        let reads =
            views.values().map(|view| Ok((&view.name, dialect::relations_of_view(&view.query)?)));
        let reads: Vec<_> = reads.collect::<Result<_>>()?;
        let mut gone = names.to_vec();
        while let Some((view, _)) = reads
            .iter()
            .find(|(view, read)| !gone.contains(view) && read.iter().any(|it| gone.contains(it)))
        {
            if self == Self::Restrict {
                let message =
                    format!("cannot drop {} because view {view} depends on it", names.join(", "));
                return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_hint("Use CASCADE to drop the views too."));
            }
            gone.push((*view).clone());
        }
        Ok(gone.split_off(names.len()))
    }
}

/// `None` if the statement is neither of these.
pub fn parse(parser: &mut Parser, piece: &Piece) -> Result<Option<Command>> {
    if parser.parse_keywords(&[K::DROP, K::VIEW]) {
        let if_exists = parser.parse_keywords(&[K::IF, K::EXISTS]);
        let names =
            parser.parse_comma_separated(|it| it.parse_object_name(false)).map_err(syntax)?;
        let names = names.iter().map(public_name).collect::<Result<_>>()?;
        let word = parser.parse_one_of_keywords(&[K::CASCADE, K::RESTRICT]);
        let dependents = Dependents::of(word == Some(K::CASCADE), word == Some(K::RESTRICT));
        return Ok(Some(Command::DropViews { names, if_exists, dependents }));
    }
    let replace = parser.parse_keywords(&[K::CREATE, K::OR, K::REPLACE, K::VIEW]);
    if !replace && !parser.parse_keywords(&[K::CREATE, K::VIEW]) {
        return Ok(None);
    }
    let if_not_exists = !replace && parser.parse_keywords(&[K::IF, K::NOT, K::EXISTS]);
    let name = public_name(&parser.parse_object_name(false).map_err(syntax)?)?;
    let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false);
    let columns = columns.map_err(syntax)?.iter().map(folded).collect();
    let query = query_after(parser, piece)?;
    Ok(Some(Command::CreateView(Box::new(CreateView {
        name,
        columns,
        query,
        replace,
        if_not_exists,
    }))))
}

pub fn public_name(name: &datafusion::sql::sqlparser::ast::ObjectName) -> Result<String> {
    let public = dialect::table_name(name).filter(|(schema, _)| is_public(schema.as_deref()));
    public.map(|(_, name)| name).ok_or_else(|| {
        Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("{name} cannot be created or changed"))
            .with_hint(format!("Only views in the schema \"{SCHEMA}\" can."))
    })
}

fn is_public(schema: Option<&str>) -> bool {
    schema.is_none_or(|schema| schema == SCHEMA)
}

/// Replaces the catalog's views, and these, by their queries.
pub fn expand(query: &mut Query, views: &Views, readable: &dyn Fn(&str) -> bool) -> Result<()> {
    let definition = |schema: Option<&str>, name: &str| {
        let own = || views.get(name).filter(|_| is_public(schema)).map(|view| view.query.clone());
        pg_catalog::view(schema, name).map(String::from).or_else(own)
    };
    dialect::expand_views(query, &definition, readable)
}

impl Session {
    pub(super) async fn create_view(&self, create: CreateView) -> Result<&'static str> {
        let (_, schema) = self.describe_query(&create.query, Vec::new()).await?;
        let query = create.held_to(schema.fields().iter().map(|field| field.name()).collect())?;
        let held = self.parse(&query).await.map_err(Error::unlocated)?.pop();
        let held = held.ok_or_else(|| Error::internal("a view has no query"))?;
        let (_, schema) = self.describe_query(&held, Vec::new()).await.map_err(Error::unlocated)?;
        let CreateView { name, replace, if_not_exists, .. } = create;
        let (owner, definition) = (self.identity().name.clone(), create.query.text.to_string());
        let view = View { name, owner, definition, query, schema };
        let catalog = self.engine.catalog().clone();
        let creating = self.engine.threads.finish(async move {
            if replace {
                let mut views = Arc::unwrap_or_clone(catalog.views()?);
                views.insert(view.name.clone(), view.clone());
                expand(&mut *held.query()?, &views, &|_| true)?;
            }
            catalog.create_view(&view, replace)
        });
        match creating.await {
            Err(error) if !(if_not_exists && error.state == SqlState::DUPLICATE_TABLE) => {
                Err(error)
            }
            _ => Ok("CREATE VIEW"),
        }
    }

    pub(super) async fn drop_views(
        &self,
        names: Vec<String>,
        if_exists: bool,
        dependents: Dependents,
    ) -> Result<&'static str> {
        let catalog = self.engine.catalog().clone();
        let dropping = self.engine.threads.finish(async move {
            catalog.refresh()?;
            let views = catalog.views()?;
            let existing: Vec<_> =
                names.iter().filter(|it| views.contains_key(*it)).cloned().collect();
            catalog.drop_views(&[names, dependents.to_drop(&existing, &views)?].concat(), if_exists)
        });
        dropping.await.map(|()| "DROP VIEW")
    }
}

impl CreateView {
    /// The query under the view's names. It keeps its columns if a table that it reads gains some.
    fn held_to<'a>(&'a self, mut names: Vec<&'a String>) -> Result<String> {
        if self.columns.len() > names.len() {
            let message = "CREATE VIEW specifies more column names than columns";
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        }
        names.splice(..self.columns.len(), &self.columns);
        if let Some(twice) = names.iter().duplicates().next() {
            return Err(Error::duplicate_column(twice)
                .with_hint("Give the view's columns distinct aliases."));
        }
        let list = names.iter().map(|name| quote_identifier(name)).join(", ");
        let query = &self.query.text;
        Ok(match self.columns.is_empty() {
            true => format!("SELECT {list} FROM ({query}) AS __view"),
            false => format!("SELECT * FROM ({query}) AS __view ({list})"),
        })
    }
}
