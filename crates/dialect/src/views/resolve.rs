//! The one walk that gives the names in a query's `FROM` clauses their meaning, also inside views.
//!
//! A query is then planned in a state that has only what was resolved for it. So a name that this
//! walk missed would not exist.
//!
//! In that state every table is in the schema `public`, under the text of its full name. A plan thus
//! never has two tables of one name. A name that is replaced stays behind as an alias, with its schema
//! in [`TableAlias::at`], which no statement can write.

use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectName, Query, SelectItem, SetExpr, TableAlias, TableFactor, VisitorMut,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::VisitMut;

use super::past::{no_past_of, time_of};
use super::policies::{self, PolicyCondition, PolicySource, RowFilter, RowUse, VERDICT};
use super::{STAND_INS, StoredView, is_among, parse_view, relations_in, table_name};
use crate::barrier::conceal;
use crate::error::position;
use crate::names::numbered;
use crate::syntax::name_with_queries_within;
use crate::{SCHEMA, limits, quote_identifier};

/// What a name in `FROM` means, given its schema if one is written. `within` is the full name of the
/// view whose query has it.
pub trait Relations {
    /// Fails unless the user, or the owner of the view `within`, may read it.
    fn resolve(
        &self,
        schema: Option<&str>,
        name: &str,
        within: Option<&str>,
        row_use: RowUse,
    ) -> Result<Meaning>;
    /// The same in a policy's condition, which has these `sources`.
    fn resolve_in_policy(
        &self,
        schema: Option<&str>,
        name: &str,
        within: Option<&str>,
        sources: &[PolicySource],
    ) -> Result<Meaning>;
    /// The same for a table as of a time, in microseconds. Only the query itself can name one.
    fn resolve_past(&self, schema: Option<&str>, name: &str, time: i64) -> Result<Meaning>;
    /// Whether nothing about it need be hidden from the user. False in doubt.
    fn is_open(&self, schema: Option<&str>, name: &str, within: &str) -> bool;
}

pub enum Meaning {
    /// A table of `system` or `pg_catalog`, which shows each user only what they may see.
    BuiltInTable,
    /// One of `pg_catalog`'s. It hides nothing, and is written out in its reader's query.
    BuiltInView(&'static str),
    /// With the id by which the caller knows that it has pinned the right one, and with its policies if any bind
    /// the reader.
    Table(Found, i64, Option<RowFilter>),
    View(Found, StoredView),
}

pub struct Found {
    /// The text of its full name.
    pub full_name: String,
    /// The schema in which the query's author found it.
    pub schema: String,
    /// `None` if all may be read.
    pub granted_columns: Option<Vec<String>>,
}

/// The tables and views that a query reads, at any depth.
#[derive(Default, PartialEq)]
pub struct UsedRelations {
    /// Each comes after those that it reads.
    pub(super) views: Vec<Use>,
    /// What the query itself names.
    pub(super) named: Vec<Named>,
    /// By their full names, each with its id and with whether only hidden views read it.
    tables: BTreeMap<String, (i64, bool)>,
}

#[derive(PartialEq)]
pub(super) struct Named {
    pub full_name: String,
    /// Of a view, its name among the [`STAND_INS`].
    pub stand_in: Option<String>,
    pub granted_columns: Option<Vec<String>>,
}

#[derive(PartialEq)]
pub(super) struct Use {
    pub name: String,
    pub stand_in: String,
    pub body: Body,
    pub query: Box<Query>,
    pub named: Vec<Named>,
    /// It names something that the reader may not read.
    pub hides: bool,
    /// It or a view around it hides.
    pub is_hidden: bool,
}

#[derive(PartialEq)]
pub(super) enum Body {
    View(StoredView),
    /// It filters or judges the table of its name.
    Policies {
        conditions: Vec<PolicyCondition>,
        is_verdict: bool,
    },
}

/// A view or a table whose query or policies are being searched.
struct Enclosing {
    name: String,
    is_hidden: bool,
    /// Those of the condition at hand, if it is a table.
    sources: Option<Vec<PolicySource>>,
}

impl UsedRelations {
    /// Writes each table in `query` under its full name, and puts a stand-in in the place of each view.
    pub fn of(query: &mut Query, relations: &dyn Relations) -> Result<Self> {
        let (mut resolver, mut resolved) = (Resolver::new(relations), query.clone());
        resolver.with_queries = name_with_queries_within(&mut resolved, 0)?;
        resolved.visit(&mut resolver).break_value().map_or(Ok(()), Err)?;
        if resolver.parsed > 0 {
            limits::check_with_views(&resolved, &resolver.sizes)?;
        }
        if resolver.has_replaced {
            *query = resolved;
        }
        Ok(resolver.used)
    }

    /// The full names of the views.
    pub fn view_names(&self) -> Vec<String> {
        let views = self.views.iter().filter(|it| matches!(it.body, Body::View(_)));
        views.map(|it| it.name.clone()).collect()
    }

    /// The queries of the views, each with whether it is hidden from the reader.
    pub fn queries(&mut self) -> impl Iterator<Item = (&mut Box<Query>, bool)> {
        self.views.iter_mut().map(|it| (&mut it.query, it.is_hidden))
    }

    /// The full name and the id of each table, or only of those that are not hidden from the reader.
    pub fn tables(&self, with_hidden: bool) -> Vec<(String, i64)> {
        let wanted = self.tables.iter().filter(|(_, (_, is_hidden))| with_hidden || !is_hidden);
        wanted.map(|(name, (id, _))| (name.clone(), *id)).collect()
    }
}

struct Resolver<'a> {
    relations: &'a dyn Relations,
    /// Its `named` are those of the query that is being searched.
    used: UsedRelations,
    /// The names that the `WITH` queries of that query have got.
    with_queries: Vec<String>,
    /// Outermost first.
    enclosing: Vec<Enclosing>,
    /// The stand-ins that serve every use of a view, by its name and whether it is in a hidden one.
    reusable: HashMap<(String, bool), String>,
    /// How many tables and `SELECT`s are behind each stand-in.
    sizes: HashMap<String, usize>,
    parsed: usize,
    /// How many `WITH` queries and samples have been met. Each use of a view needs its own.
    draws: usize,
    has_replaced: bool,
}

impl<'a> Resolver<'a> {
    fn new(relations: &'a dyn Relations) -> Self {
        let (used, with_queries, enclosing, reusable, sizes, parsed, draws, has_replaced) =
            Default::default();
        Self {
            relations,
            used,
            with_queries,
            enclosing,
            reusable,
            sizes,
            parsed,
            draws,
            has_replaced,
        }
    }

    /// Resolves the query of a view, whose `WITH` queries have got the names `with`. Returns its size,
    /// and what it names.
    fn descend(&mut self, query: &mut Query, with: Vec<String>) -> Result<(usize, Vec<Named>)> {
        let outer_with = std::mem::replace(&mut self.with_queries, with);
        let outer_named = std::mem::take(&mut self.used.named);
        query.visit(self).break_value().map_or(Ok(()), Err)?;
        self.with_queries = outer_with;
        let named = std::mem::replace(&mut self.used.named, outer_named);
        Ok((limits::check_with_views(query, &self.sizes)?, named))
    }

    /// Also returns the names of its `WITH` queries, which no other query of the statement has.
    fn parse(&mut self, sql: &str) -> Result<(Box<Query>, Vec<String>)> {
        self.parsed += 1;
        limits::check_views(self.parsed, self.enclosing.len())?;
        let mut query = parse_view(sql)?;
        let with = name_with_queries_within(&mut query, self.parsed)?;
        self.draws += with.len();
        Ok((query, with))
    }

    fn is_in_hidden(&self) -> bool {
        self.enclosing.last().is_some_and(|it| it.is_hidden)
    }

    /// The view whose owner's rights apply. Policies have no rights of their own.
    fn within(&self) -> Option<&str> {
        self.enclosing.iter().rfind(|it| it.sources.is_none()).map(|it| &*it.name)
    }

    /// The stand-in for the table of this name and `id`, under its policies.
    fn guarded(
        &mut self,
        name: &str,
        id: i64,
        filter: RowFilter,
        is_verdict: bool,
    ) -> Result<String> {
        let mut tables = self.enclosing.iter().rev().take_while(|it| it.sources.is_some());
        if tables.any(|it| it.name == name) {
            let message = format!("infinite recursion detected in policy for relation \"{name}\"");
            return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        let (is_hidden, mut named, mut size) = (!is_verdict || self.is_in_hidden(), Vec::new(), 1);
        let mut lists = Vec::new();
        for any in &filter {
            let mut list = Vec::new();
            for condition in any {
                let (mut query, with) =
                    self.parse(&format!("SELECT 1 WHERE ({}\n)", condition.sql))?;
                let sources = Some(condition.sources.clone());
                self.enclosing.push(Enclosing { name: name.into(), is_hidden, sources });
                let found = self.descend(&mut query, with);
                self.enclosing.pop();
                let (own_size, own_named) = found.map_err(Error::unlocated)?;
                size += own_size;
                named.extend(own_named);
                list.extend(query.body.as_select().and_then(|it| it.selection.clone()));
            }
            lists.push(list);
        }
        self.used.tables.entry(name.into()).or_insert((id, true)).1 &= is_hidden;
        named.push(Named { full_name: name.into(), stand_in: None, granted_columns: None });

        let conditions = filter.concat();
        let qualifying = conditions.iter().find(|it| it.words.contains(&it.alias));
        let [table, alias] = [name, qualifying.map_or(name, |it| &it.alias)].map(quote_identifier);
        let mut query = parse_view(&format!("SELECT * FROM {SCHEMA}.{table} AS {alias}"))?;
        let SetExpr::Select(select) = &mut *query.body else {
            return Err(Error::internal("the query for policies selects nothing"));
        };
        match policies::combined(lists) {
            passes if is_verdict => {
                let (expr, alias) =
                    (Expr::IsTrue(Expr::Nested(passes.into()).into()), VERDICT.into());
                select.projection = vec![SelectItem::ExprWithAlias { expr, alias }];
            }
            passes => select.selection = Some(passes),
        }
        let stand_in = numbered(name, self.used.views.len() + 1);
        self.sizes.insert(stand_in.clone(), size);
        self.used.views.push(Use {
            name: name.into(),
            stand_in: stand_in.clone(),
            body: Body::Policies { conditions, is_verdict },
            query,
            named,
            hides: !is_verdict,
            is_hidden,
        });
        Ok(stand_in)
    }

    fn stand_in(&mut self, name: &str, view: StoredView) -> Result<String> {
        if self.enclosing.iter().any(|it| it.name == name) {
            let message = format!("view \"{name}\" is defined in terms of itself");
            return Err(Error::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        let is_in_hidden = self.is_in_hidden();
        if let Some(stand_in) = self.reusable.get(&(name.into(), is_in_hidden)) {
            return Ok(stand_in.clone());
        }
        let draws_before = self.draws;
        let (mut query, with) = self.parse(&view.query)?;
        let hides = !relations_in(&mut query, &with).iter().all(|relation| {
            table_name(relation).is_some_and(|(schema, read)| {
                self.relations.is_open(schema.as_deref(), &read, name)
            })
        });
        let is_hidden = hides || is_in_hidden;
        self.enclosing.push(Enclosing { name: name.into(), is_hidden, sources: None });
        let found = self.descend(&mut query, with);
        self.enclosing.pop();
        let (size, named) =
            found.map_err(|it| if hides && !is_in_hidden { conceal(it, None) } else { it })?;

        let stand_in = numbered(name, self.used.views.len() + 1);
        self.sizes.insert(stand_in.clone(), size);
        if self.draws == draws_before {
            self.reusable.insert((name.into(), is_in_hidden), stand_in.clone());
        }
        let name = name.into();
        self.used.views.push(Use {
            name,
            stand_in: stand_in.clone(),
            body: Body::View(view),
            query,
            named,
            hides,
            is_hidden,
        });
        Ok(stand_in)
    }

    fn look_up(
        &self,
        written: &ObjectName,
        time: Option<i64>,
        row_use: RowUse,
    ) -> Result<(Option<String>, String, Meaning)> {
        let (within, sources) =
            (self.within(), self.enclosing.last().and_then(|it| it.sources.as_ref()));
        let found = match table_name(written) {
            Some((schema, name)) if schema.as_deref() != Some(STAND_INS) => match time {
                Some(time) => self.relations.resolve_past(schema.as_deref(), &name, time),
                None if let Some(sources) = sources => {
                    self.relations.resolve_in_policy(schema.as_deref(), &name, within, sources)
                }
                None => self.relations.resolve(schema.as_deref(), &name, within, row_use),
            }
            .map(|it| (schema, name, it)),
            _ => Err(Error::new(
                SqlState::UNDEFINED_TABLE,
                format!("relation \"{written}\" does not exist"),
            )),
        };
        let start = written.0.first().and_then(|it| position(it.as_ident()?.span.start.column));
        found.map_err(|error| Error { position: start, ..error })
    }

    fn replace(&mut self, table: &mut TableFactor) -> Result<()> {
        let TableFactor::Table { name, alias, args: None, sample, version, partitions, .. } = table
        else {
            return Ok(());
        };
        let row_use = RowUse::take(partitions)
            .inspect(|_| self.has_replaced = true)
            .unwrap_or(RowUse::Select);
        self.draws += usize::from(sample.is_some());
        let time = version
            .take()
            .map(|it| {
                time_of(&it)
                    .filter(|_| self.enclosing.is_empty())
                    .ok_or_else(|| no_past_of("in a view"))
            })
            .transpose()?;
        if is_among(name, &self.with_queries) {
            return time.map_or(Ok(()), |_| Err(no_past_of("of a WITH query")));
        }
        let (written_schema, own, meaning) = self.look_up(name, time, row_use)?;
        let quoted = |name: &str| Ident::with_quote('"', name);
        let as_written = |at: Option<&str>| TableAlias {
            explicit: true,
            name: quoted(&own),
            columns: vec![],
            at: at.map(quoted),
        };
        let (Found { full_name, schema, granted_columns }, stand_in) = match meaning {
            Meaning::BuiltInTable => return Ok(()),
            Meaning::BuiltInView(sql) => {
                let (mut subquery, with) = self.parse(sql)?;
                self.descend(&mut subquery, with)?;
                let (alias, sample) = (alias.take().or(Some(as_written(None))), sample.take());
                *table = TableFactor::Derived { lateral: false, subquery, alias, sample };
                self.has_replaced = true;
                return Ok(());
            }
            Meaning::Table(found, id, Some(filter)) => {
                let is_verdict = matches!(row_use, RowUse::Verdict(_));
                let stand_in = self.guarded(&found.full_name, id, filter, is_verdict)?;
                (found, Some(stand_in))
            }
            Meaning::Table(found, id, None) => {
                let is_hidden = self.is_in_hidden();
                self.used.tables.entry(found.full_name.clone()).or_insert((id, true)).1 &=
                    is_hidden;
                (found, None)
            }
            Meaning::View(found, view) => {
                let stand_in = self.stand_in(&found.full_name, view)?;
                (found, Some(stand_in))
            }
        };
        let place = stand_in.as_ref().map_or([SCHEMA, &full_name], |it| [STAND_INS, it]);
        if place != [written_schema.as_ref().unwrap_or(&schema), &own] {
            alias.get_or_insert(as_written(Some(&schema)));
            (*name, self.has_replaced) = (Vec::from(place.map(quoted)).into(), true);
        }
        let named = Named { full_name, stand_in, granted_columns };
        if !self.used.named.contains(&named) {
            self.used.named.push(named);
        }
        Ok(())
    }
}

impl VisitorMut for Resolver<'_> {
    type Break = Error;

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        self.replace(table).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}
