//! `CREATE VIEW` and `DROP VIEW`, and the views that a statement can name.
//!
//! A view is bound late: it reads whichever tables have its names when it is used, by the columns
//! that they had when it was made. Grants are
//! checked on the names that a statement itself has, so a view reads with its owner's rights.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::TableReference;
use datafusion::datasource::empty::EmptyTable;
use datafusion::sql::sqlparser::ast::Query;
use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use itertools::Itertools;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_catalog::{Catalog, Users, View, Views, conflict};
use pivotwell_dialect::{
    self as dialect, Definition, Relations, SCHEMA, StoredView, UsedViews, folded, quote_identifier,
};
use pivotwell_protocol::{Error, Identity, Result, SqlState};
use pivotwell_sql::tables::remote::{Outline, RemoteTables, ViewOutline};
use serde::{Deserialize, Serialize};

use super::script::Piece;
use super::statement::{Command, is_system_table};
use super::utility::{query_after, syntax};
use super::view_upgrade::UP_TO_DATE;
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

    /// The other views that must go with the relations of these `names`. The transaction does not
    /// commit if there are more by then.
    pub fn to_drop(self, names: &[String], catalog: &Catalog) -> Result<Vec<String>> {
        if self == Self::Stay {
            return Ok(Vec::new());
        }
        let found = self.among(names, &*catalog.views()?)?;
        let (names, known) = (names.to_vec(), found.clone());
        catalog.require_of_views(move |views| {
            let now = Self::Cascade.among(&names, views)?;
            now.iter().find(|view| !known.contains(view)).map_or(Ok(()), |it| Err(conflict(it)))
        })?;
        Ok(found)
    }

    fn among(self, names: &[String], views: &Views) -> Result<Vec<String>> {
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

/// The view of a name, if there is one.
type FindView<'a> = &'a dyn Fn(&str) -> Result<Option<Arc<View>>>;

/// Replaces the catalog's views, and these, by stand-ins.
pub fn used_by(
    query: &mut Query,
    views: FindView,
    users: &Users,
    reader: &Identity,
) -> Result<UsedViews> {
    let namespace = Namespace { views, users, reader, unreadable: OnceLock::new() };
    let used = UsedViews::of(query, &namespace);
    namespace.unreadable.into_inner().map_or(used, Err)
}

struct Namespace<'a> {
    views: FindView<'a>,
    users: &'a Users,
    reader: &'a Identity,
    /// Of the first view that was asked for, and could not be had or decoded.
    unreadable: OnceLock<Error>,
}

impl Relations for Namespace<'_> {
    fn view(&self, schema: Option<&str>, name: &str) -> Option<Definition> {
        if let Some(query) = pg_catalog::view(schema, name) {
            return Some(Definition::BuiltIn(query));
        }
        let note = |error| self.unreadable.set(error).ok();
        let view = is_public(schema).then(|| (self.views)(name))?.map_err(note).ok()??;
        view.check_readable().map_err(note).ok()?;
        let View { query, schema, reads, .. } = &*view;
        Some(Definition::Stored(StoredView {
            query: query.clone(),
            columns: schema.clone(),
            reads: reads.clone(),
        }))
    }

    fn is_readable(&self, schema: Option<&str>, name: &str) -> bool {
        let table =
            schema.map_or(TableReference::bare(name), |it| TableReference::partial(it, name));
        let is_granted = is_public(schema) && self.users.may_read(self.reader, name);
        self.reader.admin || is_granted || is_system_table(&table)
    }
}

/// As a view records them.
pub fn columns_of(schema: &Schema) -> Vec<(String, String)> {
    schema.fields().iter().map(|it| (it.name().clone(), it.data_type().to_string())).collect()
}

/// The columns that `view` has now, given those of all `tables`. They are its first ones, unless a
/// column below it has another type by now. Then it is planned against empty tables.
pub async fn current_columns(
    name: &str,
    view: &ViewOutline,
    tables: &[Outline],
    catalog: &RemoteTables,
) -> Result<SchemaRef> {
    let views = catalog.view_outlines()?;
    let (mut below, mut seen, mut read, mut has_changed) =
        (vec![view], HashSet::new(), Vec::new(), false);
    while let Some(view) = below.pop() {
        for (name, then) in &view.reads {
            let (table, inner) = (tables.iter().find(|it| it.name == *name), views.get(name));
            let now = table.map(|it| &it.schema).or(inner.map(|it| &it.schema));
            let now = now.map(|it| columns_of(it)).unwrap_or_default();
            has_changed |= then.iter().any(|column| !now.contains(column));
            if seen.insert(name) {
                below.extend(inner);
                read.extend(table);
            }
        }
    }
    let planning = async {
        let state = catalog.state_for(&[])?;
        let public = state.schema_for_ref(TableReference::bare(name)).map_err(dialect::to_error)?;
        for Outline { name, schema, .. } in read {
            let empty = Arc::new(EmptyTable::new(schema.clone()));
            public.register_table(name.clone(), empty).map_err(dialect::to_error)?;
        }
        let sql = format!("SELECT * FROM {SCHEMA}.{}", quote_identifier(name));
        let mut query = Statement::parse_all(&sql)?.remove(0).query()?;
        let owner = Identity::trusted(&view.owner);
        let used = used_by(&mut query, &|name| catalog.view(name), &*catalog.users()?, &owner)?;
        let plan = used.seal(&state).await?.plan(&state, query).await?;
        let plan = dialect::in_time_zone(&state, dialect::optimize(&state, plan)?)?;
        Result::<_>::Ok(plan.schema().inner().clone())
    };
    let planned = if has_changed { planning.await.ok() } else { None };
    Ok(planned.unwrap_or_else(|| view.schema.clone()))
}

/// The name of each view, and its [`current_columns`].
pub async fn describe_all(catalog: &RemoteTables) -> Result<Vec<(String, SentSchema)>> {
    let (tables, mut described) = (catalog.outlines()?, Vec::new());
    for (name, view) in catalog.view_outlines()?.iter() {
        let columns = current_columns(name, view, &tables, catalog).await?;
        described.push((name.clone(), SentSchema(columns)));
    }
    Ok(described)
}

impl Session {
    pub(super) async fn create_view(&self, create: CreateView) -> Result<&'static str> {
        self.interrupt.guard(self.request(&create.query, Vec::new()).look_for_columns()).await?;
        let (_, schema) = self.describe_bound(&create.query, Vec::new()).await?;
        let query = create.held_to(schema.fields().iter().map(|field| field.name()).collect())?;
        let held = self.parse(&query).await.map_err(Error::unlocated)?.pop();
        let held = held.ok_or_else(|| Error::internal("a view has no query"))?;
        let described = self.interrupt.guard(self.request(&held, Vec::new()).describe_view()).await;
        let (schema, reads) = described.map_err(Error::unlocated)?;
        let origin = dialect::origin(&self.variables.time_zone(), self.start_times());
        let origin = [(dialect::WRITTEN_IN.into(), origin)];
        let schema = Arc::new(Arc::unwrap_or_clone(schema).with_metadata(origin.into()));
        let CreateView { name, replace, if_not_exists, .. } = create;
        let (owner, definition) = (self.identity().name.clone(), create.query.text.to_string());
        let view = View { name, owner, definition, query, schema, reads };
        let (catalog, author) = (self.tables().catalog().clone(), self.identity().clone());
        let creating = self.engine.threads.finish(async move {
            if replace {
                let (others, new) = (catalog.views()?, Arc::new(view.clone()));
                let find = |name: &str| {
                    Ok(if name == new.name { Some(&new) } else { others.get(name) }.cloned())
                };
                used_by(&mut *held.query()?, &find, &*catalog.users()?, &author)?;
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
        let catalog = self.tables().catalog().clone();
        let dropping = self.engine.threads.finish(async move {
            catalog.refresh()?;
            let views = catalog.views()?;
            let existing: Vec<_> =
                names.iter().filter(|it| views.contains_key(*it)).cloned().collect();
            let dependents = dependents.to_drop(&existing, &catalog)?;
            catalog.drop_views(&[names, dependents].concat(), if_exists)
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
            true => format!("{UP_TO_DATE}SELECT {list} FROM ({query}) AS __view"),
            false => format!("{UP_TO_DATE}SELECT * FROM ({query}) AS __view ({list})"),
        })
    }
}
