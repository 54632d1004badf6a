//! Gives each `WITH` query a name that nothing else in its statement has.
//!
//! The planner lets no `WITH` query hide another, and its plan knows them only by name.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    Ident, ObjectName, ObjectNamePart, Query, TableAlias, TableFactor, VisitorMut,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::VisitMut;

use crate::names::{before_numbers, folded, is_numbered, numbered};

/// Returns the new names.
pub fn name_with_queries(statement: &mut Statement) -> Result<Vec<String>> {
    let mut namer = Namer::default();
    let outcome = crate::parse::standard_part(statement).map(|it| it.visit(&mut namer));
    outcome.and_then(ControlFlow::break_value).map_or(Ok(namer.names), Err)
}

pub fn name_with_queries_in(query: &mut Query) -> Result<()> {
    name_with_queries_within(query, 0).map(drop)
}

/// For the statement's own query, which is `view` 0, or one of its views. No two of them get the
/// same name. Returns the new names.
pub fn name_with_queries_within(query: &mut Query, view: usize) -> Result<Vec<String>> {
    let mut namer = Namer { names: vec![], view };
    query.visit(&mut namer).break_value().map_or(Ok(namer.names), Err)
}

#[derive(Default)]
struct Namer {
    names: Vec<String>,
    view: usize,
}

impl VisitorMut for Namer {
    type Break = Error;

    /// Inner queries come first, and take the references that they hide from outer ones.
    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let Some(mut with) = query.with.take() else { return ControlFlow::Continue(()) };
        let mut scope = Scope::default();
        for table in &mut with.cte_tables {
            if !with.recursive {
                table.query.visit(&mut scope)?;
            }
            let written = folded(&table.alias.name);
            let mut name = numbered(&written, self.names.len() + 1);
            if self.view > 0 {
                name += &format!("@{}", self.view);
            }
            table.alias.name = Ident::with_quote('"', &name);
            if scope.0.insert(written.clone(), table.alias.name.clone()).is_some() {
                let message = format!("WITH query name \"{written}\" specified more than once");
                return ControlFlow::Break(Error::new(SqlState::DUPLICATE_ALIAS, message));
            }
            self.names.push(name);
            if with.recursive {
                table.query.visit(&mut scope)?;
            }
        }
        query.visit(&mut scope)?;
        query.with = Some(with);
        ControlFlow::Continue(())
    }
}

/// The new name of each query that is in scope.
#[derive(Default)]
struct Scope(HashMap<String, Ident>);

impl VisitorMut for Scope {
    type Break = Error;

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, alias, args: None, .. } = table
            && let [ObjectNamePart::Identifier(written)] = name.0.as_mut_slice()
            && let Some(new) = self.0.get(&folded(written))
        {
            let name = std::mem::replace(written, Ident { span: written.span, ..new.clone() });
            alias.get_or_insert(TableAlias { explicit: true, name, columns: vec![], at: None });
        }
        ControlFlow::Continue(())
    }
}

/// The query with the names that its `WITH` queries and views were given. `None` if it has none.
pub fn as_written(query: &Query) -> Option<Query> {
    struct Restorer(bool);

    impl Restorer {
        fn restore(&mut self, name: &mut Ident) {
            self.0 |= is_numbered(&name.value);
            name.value = before_numbers(&name.value).into();
        }
    }

    impl VisitorMut for Restorer {
        type Break = ();

        fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
            let tables = query.with.iter_mut().flat_map(|with| &mut with.cte_tables);
            tables.for_each(|table| self.restore(&mut table.alias.name));
            ControlFlow::Continue(())
        }

        fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<()> {
            if let Some(ObjectNamePart::Identifier(own)) = name.0.last_mut() {
                self.restore(own);
            }
            ControlFlow::Continue(())
        }
    }

    let (mut query, mut restorer) = (query.clone(), Restorer(false));
    let _ = query.visit(&mut restorer);
    restorer.0.then_some(query)
}
