//! Views are expanded in the syntax tree, so that they are planned as if they were written out.

use std::ops::ControlFlow;

use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    self, Ident, ObjectName, Query, TableAlias, TableFactor, VisitMut, VisitorMut, visit_relations,
};
use pivotwell_protocol::{Error, Result, SqlState};

use crate::barrier;
use crate::limits;
use crate::names::folded;
use crate::parse::parse_unlocated;
use crate::syntax::{all_of, name_with_queries_in};

/// The query of the view with this schema, if one is written, and name.
pub type Views<'a> = dyn Fn(Option<&str>, &str) -> Option<String> + 'a;

/// Replaces each view, at any depth, by its query. One that names a relation that is not `readable`
/// goes behind a [barrier](crate::barrier).
pub fn expand_views(
    query: &mut Query,
    views: &Views,
    readable: &dyn Fn(&str) -> bool,
) -> Result<()> {
    let search = visit_relations(query, |name| match definition(name, views) {
        Some(_) => ControlFlow::Break(()),
        None => ControlFlow::Continue(()),
    });
    if search.is_continue() {
        return Ok(());
    }
    name_with_queries_in(query)?;
    Expander { views, readable, enclosing: vec![], expanded: 0 }.expand(query)?;
    limits::check(query)
}

/// The schema, if one is written, and the name of a table of this database.
pub fn table_name(name: &ObjectName) -> Option<(Option<String>, String)> {
    let parts = name.0.iter().map(|part| part.as_ident().map(folded));
    let mut parts: Vec<String> = parts.collect::<Option<_>>()?;
    let (table, schema) = (parts.pop()?, parts.pop());
    parts.iter().all(|database| database == crate::CATALOG).then_some((schema, table))
}

/// The tables and views of `public` that a view's query names itself.
pub fn relations_of_view(sql: &str) -> Result<Vec<String>> {
    let mut query = parse_view(sql)?;
    name_with_queries_in(&mut query)?;
    Ok(relations_of(&query))
}

/// Its `WITH` queries must have their own names. They are listed too.
fn relations_of(query: &Query) -> Vec<String> {
    let mut names = Vec::new();
    let _ = visit_relations(query, |name| {
        let public =
            table_name(name).filter(|it| it.0.as_ref().is_none_or(|it| it == crate::SCHEMA));
        names.extend(public.map(|(_, name)| name));
        ControlFlow::<()>::Continue(())
    });
    names
}

fn parse_view(sql: &str) -> Result<Box<Query>> {
    if let Some(Statement::Statement(statement)) = parse_unlocated(sql)?.pop()
        && let ast::Statement::Query(query) = *statement
    {
        return Ok(query);
    }
    Err(Error::internal("a view holds no query"))
}

fn alias_of(name: String) -> TableAlias {
    TableAlias { explicit: true, name: Ident::with_quote('"', name), columns: vec![], at: None }
}

fn definition(name: &ObjectName, views: &Views) -> Option<(String, String)> {
    let (schema, name) = table_name(name)?;
    views(schema.as_deref(), &name).map(|sql| (name, sql))
}

struct Expander<'a> {
    views: &'a Views<'a>,
    readable: &'a dyn Fn(&str) -> bool,
    /// The queries of the views that are being expanded.
    enclosing: Vec<String>,
    expanded: usize,
}

impl Expander<'_> {
    /// The `WITH` queries must have their own names. Then none is taken for a view, nor a view's
    /// table for one of them.
    fn expand(&mut self, query: &mut Query) -> Result<()> {
        query.visit(self).break_value().map_or(Ok(()), Err)
    }

    fn query_of(&mut self, name: &str, sql: String) -> Result<Box<Query>> {
        if self.enclosing.contains(&sql) {
            let message = format!("view \"{name}\" is defined in terms of itself");
            return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        self.expanded += 1;
        limits::check_views(self.expanded, self.enclosing.len())?;
        let mut query = parse_view(&sql)?;
        name_with_queries_in(&mut query)?;
        let hides = !relations_of(&query).iter().all(|name| (self.readable)(name));
        self.enclosing.push(sql);
        self.expand(&mut query)?;
        self.enclosing.pop();
        if !hides {
            return Ok(query);
        }
        let alias = Some(alias_of(format!("{}{name}", barrier::MARK)));
        all_of(TableFactor::Derived { lateral: false, subquery: query, alias, sample: None })
    }
}

impl VisitorMut for Expander<'_> {
    type Break = Error;

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, alias, args: None, sample, .. } = table
            && let Some((name, sql)) = definition(name, self.views)
        {
            let subquery = match self.query_of(&name, sql) {
                Ok(query) => query,
                Err(error) => return ControlFlow::Break(error),
            };
            let (alias, sample) = (alias.take().or(Some(alias_of(name))), sample.take());
            *table = TableFactor::Derived { lateral: false, subquery, alias, sample };
        }
        ControlFlow::Continue(())
    }
}
