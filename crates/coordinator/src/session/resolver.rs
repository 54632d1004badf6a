//! What the names in a query mean to its user. It joins the walk over a query, which the dialect has,
//! to the directory.
//!
//! A name in the query itself is looked up along `search_path`, and needs the user's rights. A name in
//! a view means the relation that it meant when the view was made, and needs the rights that the
//! view's owner has now. A name in a policy needs the rights of whoever the policy binds.

mod policies;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use chrono::DateTime;
use datafusion::sql::sqlparser::ast::Query;
use pivotwell_catalog::{
    Directory, FullNames, Need, PastName, Principal, Privilege, QualifiedName, RelationEntry,
    RelationKind, UsedRight, ViewLinks, WrittenName, conflict,
};
use pivotwell_dialect::{
    Found, Meaning, PolicySource, ReadColumn, Relations, RowUse, StoredView, UsedRelations,
    no_past_of,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::system::SYSTEM;
use pivotwell_sql::tables::remote::RemoteTables;
use pivotwell_sql::tables::same_columns;

use self::policies::row_filter;
use super::pg_catalog::names as built_in;

/// By the full name of each view, the id of its query.
pub type ViewVersions = BTreeMap<String, String>;

pub struct Resolver<'a> {
    directory: Arc<Directory>,
    tables: &'a RemoteTables,
    reader: &'a Principal,
    /// What views must still be, in a transaction that is repeatable.
    promised: Option<&'a ViewVersions>,
    full_names: RefCell<FullNames>,
    pub rights: RefCell<Vec<UsedRight>>,
    /// The name in the query itself that is being resolved. Its user may not know those below it.
    outermost: RefCell<String>,
    /// A name in the query itself that means nothing. An attached catalog may have a new table of that name.
    unknown: Cell<Option<WrittenName>>,
    /// The id of the table that the statement changes, until it has been met. To name it once takes no right
    /// to read it. To read a column of it does.
    pub target: Cell<Option<i64>>,
}

impl<'a> Resolver<'a> {
    /// By the directory that the coordinator has sent last.
    pub fn new(
        tables: &'a RemoteTables,
        reader: &'a Principal,
        promised: Option<&'a ViewVersions>,
    ) -> Result<Self> {
        let (directory, (full_names, rights, outermost, unknown, target)) =
            (tables.directory()?, Default::default());
        Ok(Self {
            directory,
            tables,
            reader,
            promised,
            full_names,
            rights,
            outermost,
            unknown,
            target,
        })
    }

    /// Also returns what the names in the query itself mean.
    pub fn run(&mut self, query: &mut Query) -> Result<(UsedRelations, FullNames)> {
        let target = self.target.get();
        loop {
            let used = UsedRelations::of(query, &*self);
            match self.unknown.take() {
                Some(name) if self.tables.discover(self.reader, &name)? => {
                    self.directory = self.tables.directory()?;
                    self.full_names.take();
                    self.rights.take();
                    self.target.set(target);
                }
                _ => return Ok((used?, self.full_names.take())),
            }
        }
    }

    fn view(&self, full_name: &str) -> Result<(&RelationEntry, &ViewLinks)> {
        match self.directory.relation(&QualifiedName::from_text(full_name))? {
            view @ RelationEntry { kind: RelationKind::View(links), .. } => Ok((view, links)),
            _ => Err(Error::internal("a table has a query")),
        }
    }

    /// `schema` is where the author of the query found the relation.
    fn read_as(
        &self,
        who: &Principal,
        relation: &RelationEntry,
        schema: String,
        row_use: RowUse,
    ) -> Result<Meaning> {
        // No row of the table is read for it.
        let is_verdict = matches!(row_use, RowUse::Verdict(_));
        match self.target.get() {
            _ if is_verdict => {}
            Some(id)
                if std::ptr::eq(who, self.reader) && relation.kind == RelationKind::Table(id) =>
            {
                self.target.set(None)
            }
            _ => self.directory.authorize(who, relation, Need::OnSomeColumn(Privilege::Select))?,
        }
        let granted_columns = self
            .directory
            .granted_columns(who, relation, Privilege::Select)
            .filter(|_| !is_verdict);
        if !is_verdict {
            self.note_right(who, relation, granted_columns.clone());
        }
        let found = Found {
            full_name: self.directory.name_of(relation).to_string(),
            schema,
            granted_columns,
        };
        let body =
            if let RelationKind::View(links) = &relation.kind { Some(&links.body) } else { None };
        if self.promised.is_some_and(|then| then.get(&found.full_name) != body) {
            return Err(conflict(&self.outermost.borrow()));
        }
        match &relation.kind {
            RelationKind::Table(id) => {
                Ok(Meaning::Table(found, *id, row_filter(&self.directory, who, relation, row_use)?))
            }
            RelationKind::View(links) => Ok(Meaning::View(found, self.stored_view(links)?)),
            RelationKind::Index(_) => {
                let message = format!("\"{}\" is an index", found.full_name);
                Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
            }
        }
    }

    fn note_right(&self, who: &Principal, relation: &RelationEntry, columns: Option<Vec<String>>) {
        let through = (!std::ptr::eq(who, self.reader)).then_some(who.role);
        let policies = relation.has_policies_for(who).then(|| relation.row_security.clone());
        self.rights.borrow_mut().push(UsedRight {
            through,
            relation: relation.id,
            columns,
            policies,
        });
    }

    fn stored_view(&self, links: &ViewLinks) -> Result<StoredView> {
        let view =
            self.tables.view(&links.body)?.ok_or_else(|| Error::internal("a view has no query"))?;
        view.check_readable()?;
        let reads = view.reads.iter().filter_map(|(then, columns)| {
            let now = self.directory.name_of(self.directory.referenced(links, then)?);
            let column = |(name, data_type): &(String, String)| ReadColumn {
                then: name.clone(),
                type_then: data_type.clone(),
                now: links.column_now(then, name),
            };
            Some((now.to_string(), columns.iter().map(column).collect()))
        });
        Ok(StoredView {
            query: view.query.clone(),
            columns: view.schema.clone(),
            reads: reads.collect(),
        })
    }

    /// For a repeatable transaction, a view that has gone is a conflict, and not a wrong name.
    fn unless_promised(&self, name: &str, error: Error) -> Error {
        let was_a_view = self.promised.into_iter().flat_map(|it| it.keys()).any(|then| {
            let then = QualifiedName::from_text(then);
            then.name == name && self.directory.relation(&then).is_err()
        });
        if was_a_view { conflict(&self.outermost.borrow()) } else { error }
    }
}

impl Relations for Resolver<'_> {
    fn resolve(
        &self,
        schema: Option<&str>,
        name: &str,
        within: Option<&str>,
        row_use: RowUse,
    ) -> Result<Meaning> {
        if is_built_in(schema, name) {
            return Ok(built_in(schema, name));
        }
        let (written, missing) = (written(schema, name), |error| self.unless_promised(name, error));
        let Some(within) = within else {
            self.outermost.replace(written.to_string());
            let found = self.directory.find_rows(self.reader, &written);
            let relation =
                found.inspect_err(|_| self.unknown.set(Some(written.clone()))).map_err(missing)?;
            let full = self.directory.name_of(relation);
            self.full_names.borrow_mut().insert(written, full.clone());
            return self.read_as(self.reader, relation, full.schema, row_use);
        };
        let (view, links) = self.view(within)?;
        let (relation, then) = self.directory.find_in_view(links, &written).map_err(missing)?;
        self.read_as(
            &self.directory.principal_beside(self.reader, view.owner),
            relation,
            then.schema,
            row_use,
        )
    }

    fn resolve_in_policy(
        &self,
        schema: Option<&str>,
        name: &str,
        within: Option<&str>,
        sources: &[PolicySource],
    ) -> Result<Meaning> {
        if is_built_in(schema, name) {
            return Ok(built_in(schema, name));
        }
        let source =
            sources.iter().find(|it| (it.written.0.as_deref(), &*it.written.1) == (schema, name));
        // The policy's own table is the only one that is no source.
        let source = source.ok_or_else(|| {
            let message = format!("infinite recursion detected in policy for relation \"{name}\"");
            Error::new(SqlState::INVALID_OBJECT_DEFINITION, message)
        })?;
        let full = QualifiedName::from_text(&source.full_name);
        let owner = within.map(|it| self.view(it)).transpose()?.map(|(view, _)| view.owner);
        let who = owner
            .map_or(self.reader.clone(), |it| self.directory.principal_beside(self.reader, it));
        let relation = self.directory.relation(&full)?;
        self.read_as(&who, relation, schema.map_or(full.schema, String::from), RowUse::Select)
    }

    /// Today's rights and policies apply. A grant or a condition on a column covers it only as far back as it was the same column.
    fn resolve_past(&self, schema: Option<&str>, name: &str, time: i64) -> Result<Meaning> {
        if is_built_in(schema, name) {
            return Err(no_past_of("of a system table"));
        }
        let relation = self.directory.find_rows(self.reader, &written(schema, name))?;
        self.directory.authorize(self.reader, relation, Need::OnSomeColumn(Privilege::Select))?;
        let RelationKind::Table(id) = relation.kind else { return Err(no_past_of("of a view")) };
        let QualifiedName { schema, .. } = self.directory.name_of(relation);
        let time = DateTime::from_timestamp_micros(time)
            .ok_or_else(|| Error::internal("a time is out of range"))?;
        let past = PastName { table: self.directory.name_of(relation).to_string(), time };
        let mut granted_columns =
            self.directory.granted_columns(self.reader, relation, Privilege::Select);
        self.note_right(self.reader, relation, granted_columns.clone());
        let filter = row_filter(&self.directory, self.reader, relation, RowUse::Select)?;
        if granted_columns.is_some() || filter.is_some() {
            let versions = self.tables.past_table(&past)?;
            let same = same_columns(versions.each_ref().map(|(table, layout)| (table, layout)));
            granted_columns.iter_mut().for_each(|all| all.retain(|it| same.contains(it)));
            let mut named = filter.iter().flatten().flatten().flat_map(|it| &it.columns);
            if !named.all(|it| same.contains(it)) {
                let message =
                    format!("the policies of table {} cannot be applied as of then", past.table);
                return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_detail(
                    "They name a column that has been added, renamed or replaced since.",
                ));
            }
        }
        Ok(Meaning::Table(
            Found { full_name: past.to_string(), schema, granted_columns },
            id,
            filter,
        ))
    }

    fn is_open(&self, schema: Option<&str>, name: &str, within: &str) -> bool {
        let is_open = |(view, links): (&RelationEntry, _)| match self
            .directory
            .find_in_view(links, &written(schema, name))
        {
            Ok((relation, _)) => self.directory.is_open_to(self.reader, relation),
            // The view's owner wrote the name, and must learn that it is what the view lacks.
            Err(_) => self.reader.acts_for(view.owner),
        };
        is_built_in(schema, name) || self.view(within).is_ok_and(is_open)
    }
}

/// Everybody may read these, since each shows only what its reader may see. As in PostgreSQL, a bare
/// name is looked for in `pg_catalog` first. So the text of a query says where it runs.
pub fn is_built_in(schema: Option<&str>, name: &str) -> bool {
    schema == Some(SYSTEM) || built_in::has(schema, name)
}

fn built_in(schema: Option<&str>, name: &str) -> Meaning {
    built_in::view(schema, name).map_or(Meaning::BuiltInTable, Meaning::BuiltInView)
}

fn written(schema: Option<&str>, name: &str) -> WrittenName {
    WrittenName { schema: schema.map(String::from), name: name.into() }
}
