//! What the names in one query can mean, and the rules by which a name is looked up.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{
    Column, DFSchema, DFSchemaRef, DataFusionError, ExprSchema, Result, SchemaError, Span,
    TableReference,
};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::sql::sqlparser::ast::{Ident, Query};
use pivotwell_protocol::{Error, SqlState};

use super::Binder;
use super::keys::Dependency;
use crate::algebra::{contains, replace};
use crate::error::{position, raise};
use crate::names::{folded, unnumbered};
use crate::subquery::is_subquery;
use crate::views::check_granted;

#[derive(Clone)]
pub struct Scope {
    /// What `*` shows, and what a name without a table can mean.
    pub columns: Vec<Entry>,
    /// The columns of each table, under the name that the query has for it.
    pub tables: Vec<(TableReference, Vec<Entry>)>,
    /// The one column of each function in `FROM`, under the function's alias, and each `tableoid`.
    pub functions: Vec<Entry>,
    pub dependencies: Vec<Dependency>,
    /// The select list, in the clauses that can name its items.
    pub aliases: Vec<(String, Expr)>,
    /// Of the rows that its expressions read.
    pub schema: DFSchemaRef,
    /// The plans of those rows. A later one can read the earlier ones, if it is `LATERAL`.
    pub rows: Vec<Arc<LogicalPlan>>,
    /// It has grouping sets, to which it matters which expressions are the same key.
    pub has_sets: bool,
    /// Its subqueries whose `WITH` queries or views have been renamed, each as it was written.
    pub renamed_subqueries: Vec<(Query, Arc<LogicalPlan>)>,
    /// The aggregates of those rows that its subqueries hold, and the columns by which they read them.
    pub inner_aggregates: Vec<(Expr, Column)>,
}

/// A column of the plan, under the name that the query has for it.
#[derive(Clone)]
pub struct Entry {
    pub name: String,
    pub column: Column,
    pub field: FieldRef,
}

impl Default for Scope {
    fn default() -> Self {
        let (columns, tables, functions, aliases, rows, inner_aggregates) = Default::default();
        Self {
            columns,
            tables,
            functions,
            aliases,
            rows,
            dependencies: vec![],
            has_sets: false,
            renamed_subqueries: vec![],
            inner_aggregates,
            schema: Arc::new(DFSchema::empty()),
        }
    }
}

impl Scope {
    /// The columns of a plan, in tables that are named as the plan names them.
    pub fn of(plan: &LogicalPlan) -> Self {
        let mut scope = Self::default();
        scope.read(plan);
        for (table, field) in plan.schema().iter() {
            let (name, column) = (unnumbered(field.name()).into(), Column::from((table, field)));
            let entry = Entry { name, column, field: field.clone() };
            match scope.tables.iter_mut().find(|(known, _)| Some(known) == table) {
                Some((_, columns)) => columns.push(entry.clone()),
                None => scope.tables.extend(table.map(|it| (it.clone(), vec![entry.clone()]))),
            }
            scope.columns.push(entry);
        }
        scope
    }

    /// From now on its names mean columns of this plan.
    pub fn read(&mut self, plan: &LogicalPlan) {
        (self.schema, self.rows) = (plan.schema().clone(), vec![Arc::new(plan.clone())]);
    }

    pub fn extend(&mut self, other: Self) {
        self.rows.extend(other.rows);
        self.dependencies.extend(other.dependencies);
        self.columns.extend(other.columns);
        self.tables.extend(other.tables);
        self.functions.extend(other.functions);
    }

    /// `None` if it has no such table.
    pub fn columns_of(&self, table: &[String]) -> Option<Vec<&Entry>> {
        let wanted = match table {
            [table] => TableReference::bare(&**table),
            [schema, table] => TableReference::partial(&**schema, &**table),
            [catalog, schema, table] => TableReference::full(&**catalog, &**schema, &**table),
            _ => return None,
        };
        let mut tables =
            self.tables.iter().filter(|(name, _)| name.resolved_eq(&wanted)).peekable();
        tables.peek()?;
        Some(tables.flat_map(|(_, columns)| columns).collect())
    }

    pub fn column(&self, name: &Ident) -> Result<Option<&Entry>> {
        only(&self.columns, name)
    }

    /// Items of one name are ambiguous only if they differ.
    pub fn alias(&self, name: &Ident) -> Result<Option<&Expr>> {
        let wanted = folded(name);
        let mut items = self.aliases.iter().filter(|it| it.0 == wanted).map(|it| &it.1);
        let first = items.next();
        if items.all(|other| Some(other) == first) { Ok(first) } else { Err(ambiguous(name)) }
    }

    pub fn unknown(&self, names: &[Ident]) -> DataFusionError {
        let table = names.split_last().map_or(&[][..], |(_, table)| table);
        let table = table.iter().map(folded).reduce(|outer, inner| format!("{outer}.{inner}"));
        let name = names.last().map(folded).unwrap_or_default();
        let field = Box::new(located(Column::new(table.map(TableReference::bare), name), names));
        let known = self.columns.iter().map(|it| Column::new(it.column.relation.clone(), &it.name));
        let error = SchemaError::FieldNotFound { field, valid_fields: known.collect() };
        DataFusionError::SchemaError(Box::new(error), Box::new(None))
    }
}

fn only<'s>(among: impl IntoIterator<Item = &'s Entry>, name: &Ident) -> Result<Option<&'s Entry>> {
    let wanted = folded(name);
    let mut found = among.into_iter().filter(|entry| entry.name == wanted);
    match (found.next(), found.next()) {
        (first, None) => Ok(first),
        _ => Err(ambiguous(name)),
    }
}

fn ambiguous(name: &Ident) -> DataFusionError {
    let message = format!("column reference \"{}\" is ambiguous", folded(name));
    let error = Error::new(SqlState::AMBIGUOUS_COLUMN, message)
        .with_hint("Qualify it with its table, or give the tables or columns distinct aliases.");
    raise(Error { position: position(name.span.start.column), ..error })
}

fn located(mut column: Column, names: &[Ident]) -> Column {
    if let Some(span) = names.first().and_then(|it| Span::try_from_sqlparser_span(it.span)) {
        column.spans_mut().add_span(span);
    }
    column
}

impl Binder<'_> {
    pub(super) fn own_scope(&self) -> Result<&Scope> {
        self.scopes.last().ok_or_else(|| raise(Error::internal("an expression has no scope")))
    }

    /// The rows that an outer reference can mean, outermost first.
    pub(super) fn enclosing_rows(&self, before: &[&Scope]) -> Vec<Arc<LogicalPlan>> {
        let scopes = self.scopes.iter().chain(before.iter().copied());
        scopes.flat_map(|scope| scope.rows.iter().cloned()).collect()
    }

    /// What a dotted name begins with, and the names after that, which are fields of a struct.
    ///
    /// A table's column comes first, then a column by its bare name, then a function by its alias, and
    /// only then an item of a select list. Each is looked for from the innermost query outwards.
    pub(super) fn resolve<'n>(&mut self, names: &'n [Ident]) -> Result<(Expr, &'n [Ident])> {
        let path: Vec<String> = names.iter().map(folded).collect();
        for length in (1..names.len()).rev() {
            let mut scopes = self.scopes.iter().enumerate().rev();
            let table = scopes.find_map(|(at, it)| Some((at, it.columns_of(&path[..length])?)));
            if let Some((at, columns)) = table
                && let Some(entry) = only(columns, &names[length])?.cloned()
            {
                check_granted(&entry.field).map_err(raise)?;
                return Ok((self.refer(at, entry, names), &names[length + 1..]));
            }
        }
        let fits = |it: &DataType| names.len() == 1 || it.is_nested();
        for at in (0..self.scopes.len()).rev() {
            let entry = self.scopes[at].column(&names[0])?;
            if let Some(entry) = entry.filter(|it| fits(it.field.data_type())).cloned() {
                check_granted(&entry.field).map_err(raise)?;
                return Ok((self.refer(at, entry, names), &names[1..]));
            }
        }
        for at in (0..self.scopes.len()).rev().filter(|_| names.len() == 1) {
            if let Some(entry) = only(&self.scopes[at].functions, &names[0])?.cloned() {
                return Ok((self.refer(at, entry, names), &[]));
            }
        }
        for at in (0..self.scopes.len()).rev() {
            if let Some(item) = self.scopes[at].alias(&names[0])?.cloned()
                && fits(&item.get_type(&self.scopes[at].schema)?)
                && let Some(item) = self.refer_to_item(at, item)?
            {
                return Ok((item, &names[1..]));
            }
        }
        Err(self.own_scope()?.unknown(names))
    }

    /// The column of the scope at this position, as the innermost scope reads it.
    pub(super) fn refer(&mut self, scope: usize, entry: Entry, written: &[Ident]) -> Expr {
        let column = located(entry.column, written);
        if scope + 1 == self.scopes.len() {
            return Expr::Column(column);
        }
        let reference = Expr::OuterReferenceColumn(entry.field, column);
        self.references.push((scope, reference.clone()));
        reference
    }

    /// A subquery can use an enclosing query's item only if it can compute that item again.
    fn refer_to_item(&mut self, scope: usize, item: Expr) -> Result<Option<Expr>> {
        if scope + 1 == self.scopes.len() {
            return Ok(Some(item));
        }
        let stays = |part: &Expr| {
            matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_) | Expr::Unnest(_))
                || matches!(part, Expr::OuterReferenceColumn(..))
                || is_subquery(part)
                || part.is_volatile_node()
        };
        if contains(&item, stays) {
            return Ok(None);
        }
        let schema = self.scopes[scope].schema.clone();
        let outer = replace(item, |part| {
            let column = part.try_as_col()?.clone();
            let field = schema.field_from_column(&column).ok()?.clone();
            Some(self.refer(scope, Entry { name: column.name.clone(), column, field }, &[]))
        });
        outer.map(Some)
    }
}
