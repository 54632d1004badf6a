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
<<<<<<< main
mod earlier;
||||||| base
=======
mod resolve;
>>>>>>> growth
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

<<<<<<< main
pub use self::earlier::{keep_names_and_types, nest_after_natural_joins};
||||||| base
=======
pub(crate) use self::columns::check_granted;
pub use self::resolve::{Found, Meaning, Relations, UsedRelations};
>>>>>>> growth
pub use self::sealed::{SealedViews, plan_behind};
use crate::names::folded;
use crate::parse::parse_unlocated;
use crate::syntax::name_with_queries_within;

/// The schema of the tables that stand for views. No statement may name it.
const STAND_INS: &str = "__views";

#[derive(PartialEq)]
pub struct StoredView {
    pub query: String,
    pub columns: SchemaRef,
<<<<<<< main
    /// The columns that each relation in the query had when the view was made, each with its type.
    /// That is `Null` if it had none yet.
    pub reads: BTreeMap<String, Vec<(String, String)>>,
||||||| base
    /// The columns that each relation in the query had when the view was made.
    pub reads: BTreeMap<String, Vec<String>>,
=======
    /// The columns that each relation in the query had when the view was made, by its full name now.
    pub reads: BTreeMap<String, Vec<ReadColumn>>,
>>>>>>> growth
}

<<<<<<< main
/// What a name in `FROM` means, given its schema if one is written.
pub trait Relations {
    fn view(&self, schema: Option<&str>, name: &str) -> Option<Definition>;
    /// False in doubt, and so for a name that means nothing.
    fn is_readable(&self, schema: Option<&str>, name: &str) -> bool;
}

/// The views that a query reads, at any depth. Each comes after those that it reads.
#[derive(Default, PartialEq)]
pub struct UsedViews(Vec<Use>);

#[derive(PartialEq)]
struct Use {
    name: String,
    /// Its name among the [`STAND_INS`].
    stand_in: String,
    view: StoredView,
    query: Box<Query>,
    /// It names something that the reader may not read.
    hides: bool,
    /// It or a view around it hides.
    is_hidden: bool,
}

impl UsedViews {
    /// Puts a stand-in in the place of each view in `query`.
    pub fn of(query: &mut Query, relations: &dyn Relations) -> Result<Self> {
        let search = visit_relations(query, |name| match table_name(name) {
            Some((schema, _)) if schema.as_deref() == Some(STAND_INS) => {
                let message = format!("relation \"{name}\" does not exist");
                ControlFlow::Break(Error::new(SqlState::UNDEFINED_TABLE, message))
            }
            _ => ControlFlow::Continue(()),
        });
        search.break_value().map_or(Ok(()), Err)?;
        let search = visit_relations(query, |name| match definition(name, relations) {
            Some(_) => ControlFlow::Break(()),
            None => ControlFlow::Continue(()),
        });
        if search.is_continue() {
            return Ok(Self::default());
        }
        let mut finder = Finder::new(relations);
        name_with_queries_within(query, 0)?;
        finder.replace_views(query)?;
        Ok(Self(finder.uses))
    }

    pub fn names(&self) -> Vec<String> {
        self.0.iter().map(|it| it.name.clone()).collect()
    }

    /// Their queries, each with whether it is hidden from the reader.
    pub fn queries(&mut self) -> impl Iterator<Item = (&mut Box<Query>, bool)> {
        self.0.iter_mut().map(|it| (&mut it.query, it.is_hidden))
    }
||||||| base
/// What a name in `FROM` means, given its schema if one is written.
pub trait Relations {
    fn view(&self, schema: Option<&str>, name: &str) -> Option<Definition>;
    /// False in doubt, and so for a name that means nothing.
    fn is_readable(&self, schema: Option<&str>, name: &str) -> bool;
}

/// The views that a query reads, at any depth. Each comes after those that it reads.
#[derive(Default, PartialEq)]
pub struct UsedViews(Vec<Use>);

#[derive(PartialEq)]
struct Use {
    name: String,
    /// Its name among the [`STAND_INS`].
    stand_in: String,
    view: StoredView,
    query: Box<Query>,
    /// It names something that the reader may not read.
    hides: bool,
    /// It or a view around it hides.
    is_hidden: bool,
}

impl UsedViews {
    /// Puts a stand-in in the place of each view in `query`.
    pub fn of(query: &mut Query, relations: &dyn Relations) -> Result<Self> {
        let search = visit_relations(query, |name| match table_name(name) {
            Some((schema, _)) if schema.as_deref() == Some(STAND_INS) => {
                let message = format!("relation \"{name}\" does not exist");
                ControlFlow::Break(Error::new(SqlState::UNDEFINED_TABLE, message))
            }
            _ => ControlFlow::Continue(()),
        });
        search.break_value().map_or(Ok(()), Err)?;
        let search = visit_relations(query, |name| match definition(name, relations) {
            Some(_) => ControlFlow::Break(()),
            None => ControlFlow::Continue(()),
        });
        if search.is_continue() {
            return Ok(Self::default());
        }
        let mut finder = Finder::new(relations);
        name_with_queries_within(query, 0)?;
        finder.replace_views(query)?;
        Ok(Self(finder.uses))
    }

    /// Their queries, each with whether it is hidden from the reader.
    pub fn queries(&mut self) -> impl Iterator<Item = (&mut Box<Query>, bool)> {
        self.0.iter_mut().map(|it| (&mut it.query, it.is_hidden))
    }
=======
#[derive(Clone, Debug, PartialEq)]
pub struct ReadColumn {
    /// Its name when the view was made.
    pub then: String,
    /// `None` if it has been dropped.
    pub now: Option<String>,
>>>>>>> growth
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
