//! Views. Each is planned by itself, and its reader is planned against a table with its columns.
//! Only then does the view's plan take that table's place, so that the two are optimized as one.
//!
//! - No name in a view resolves outside it, and nothing that its reader writes changes its plan.
//! - A view sees each relation with the columns that it had when the view was made.
//! - A view that names anything which its reader may not read goes behind a
//!   [barrier](crate::barrier), and its errors are concealed.
//!
//! [`resolve`] finds the tables and views in the syntax tree, and [`sealed`] plans the views.

mod columns;
mod earlier;
mod past;
mod policies;
mod resolve;
mod sealed;

use std::collections::{BTreeMap, HashSet};
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, ObjectName, Query, TableFactor, VisitorMut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::{VisitMut, visit_relations};

pub(crate) use self::columns::check_granted;
pub use self::earlier::{keep_names_and_types, nest_after_natural_joins};
pub use self::past::{no_past_of, set_times, written_times};
pub use self::policies::{
    PolicyCondition, PolicySource, RowCheck, RowFilter, RowUse, outdated_policy,
};
pub use self::resolve::{Found, Meaning, Relations, UsedRelations};
pub use self::sealed::{SealedViews, plan_behind};
use crate::names::folded;
use crate::parse::parse_unlocated;
use crate::syntax::name_with_queries_within;

/// The schema of the tables that stand for views. No statement may name it.
const STAND_INS: &str = "__views";

#[derive(Clone, PartialEq)]
pub struct StoredView {
    pub query: String,
    pub columns: SchemaRef,
    /// The columns that each relation in the query had when the view was made, by its full name now.
    pub reads: BTreeMap<String, Vec<ReadColumn>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ReadColumn {
    /// Its name when the view was made.
    pub then: String,
    /// `None` if it has been dropped.
    pub now: Option<String>,
    /// The text of its Arrow type when the view was made. That is `Null` if it had none yet.
    pub type_then: String,
}

/// The schema, if one is written, and the name of a table of this database.
pub fn table_name(name: &ObjectName) -> Option<(Option<String>, String)> {
    let parts = name.0.iter().map(|part| part.as_ident().map(folded));
    let mut parts: Vec<String> = parts.collect::<Option<_>>()?;
    let (table, schema) = (parts.pop()?, parts.pop());
    parts.iter().all(|database| database == crate::CATALOG).then_some((schema, table))
}

/// The tables, views and table functions in a query, as they are written.
pub fn written_relations(mut query: Box<Query>) -> Vec<ObjectName> {
    // Planning reports any error.
    let (with, mut names) = (name_with_queries_within(&mut query, 0).unwrap_or_default(), vec![]);
    let _ = visit_relations(&query, |name| {
        names.extend((!is_among(name, &with)).then(|| name.clone()));
        ControlFlow::<()>::Continue(())
    });
    names
}

fn is_among(name: &ObjectName, with_queries: &[String]) -> bool {
    matches!(table_name(name), Some((None, name)) if with_queries.contains(&name))
}

/// The relations that the view of an earlier version names itself. All were in `public`.
pub fn relations_of_view(sql: &str) -> Result<Vec<String>> {
    let mut query = parse_view(sql)?;
    let with = name_with_queries_within(&mut query, 0)?;
    Ok(relations_in(&mut query, &with).iter().filter_map(|it| name_in(crate::SCHEMA, it)).collect())
}

/// Earlier versions lowered all capitals in an alias and in the name of a view, and not only those of
/// ASCII. Returns their `sql` with each name so lowered that it also has in that form, or that
/// `is_in_catalog` in that form. A name that is in the catalog as it is read now stays.
pub fn with_names_lowered(sql: &str, is_in_catalog: impl Fn(&str) -> bool) -> String {
    let tokens =
        Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().unwrap_or_default();
    let names = Vec::from_iter(tokens.into_iter().filter_map(|it| match it.token {
        Token::Word(word) => Some(word.into_ident(it.span)),
        _ => None,
    }));
    let written: HashSet<_> = names.iter().map(folded).collect();
    let mut lines: Vec<Vec<_>> =
        sql.split_inclusive('\n').map(|line| line.chars().map(String::from).collect()).collect();
    for name in names.iter().filter(|it| it.quote_style.is_none()) {
        let (now, then, start) = (folded(name), name.value.to_lowercase(), name.span.start);
        if now != then && !is_in_catalog(&now) && (written.contains(&then) || is_in_catalog(&then))
        {
            let line = lines.get_mut(start.line as usize - 1).into_iter().flatten();
            let letters = line.skip(start.column as usize - 1).take(name.value.chars().count());
            let mut lowered = Some(then);
            letters.for_each(|letter| *letter = lowered.take().unwrap_or_default());
        }
    }
    lines.concat().concat()
}

/// The relation's own name, if it is in `schema`.
fn name_in(schema: &str, relation: &ObjectName) -> Option<String> {
    let (written, name) = table_name(relation)?;
    (written.as_deref().unwrap_or(crate::SCHEMA) == schema).then_some(name)
}

/// The tables and views in `FROM`, given the names that its `WITH` queries have got.
fn relations_in(query: &mut Query, with: &[String]) -> Vec<ObjectName> {
    struct Names(Vec<ObjectName>);

    impl VisitorMut for Names {
        type Break = ();

        fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
            if let TableFactor::Table { name, args: None, .. } = table {
                self.0.push(name.clone());
            }
            ControlFlow::Continue(())
        }
    }

    let mut names = Names(vec![]);
    let _ = query.visit(&mut names);
    names.0.retain(|it| !is_among(it, with));
    names.0
}

fn parse_view(sql: &str) -> Result<Box<Query>> {
    if let Some(Statement::Statement(statement)) = parse_unlocated(sql)?.pop()
        && let ast::Statement::Query(query) = *statement
    {
        return Ok(query);
    }
    Err(Error::internal("a view holds no query"))
}
