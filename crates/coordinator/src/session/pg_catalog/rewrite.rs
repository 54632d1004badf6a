//! Finds what a query names of the catalog, and respells its casts to `regclass` and the like.
//!
//! A value of such a type is an oid. It turns into its object's name where it is cast to text, or
//! reaches the client.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, Ident, LimitClause, ObjectName, Query, SelectItem, SetExpr, TableFactor, Value,
    VisitorMut,
};
use pivotwell_dialect::{assume_empty, call, folded, item_name, table_name};
use pivotwell_visit::{VisitMut, visit_relations};

use super::functions::{self, Function};
use super::names::{self, PG_CATALOG};
use super::{tables, vectors};

const OID_TYPES: [&str; 6] =
    ["regclass", "regtype", "regnamespace", "regrole", "regproc", "regprocedure"];

#[derive(Default)]
pub struct Named {
    pub(super) tables: BTreeSet<String>,
    pub(super) functions: Vec<&'static Function>,
    /// The query at hand reads `pg_type`.
    has_pg_type: bool,
}

impl Named {
    pub fn function_names(&self) -> impl Iterator<Item = &'static str> {
        self.functions.iter().map(|function| function.name)
    }
}

/// Adds what it names to `named`.
pub fn rewrite(query: &mut Query, named: &mut Named) {
    let is_empty = |name: &ObjectName| own_name(name).is_some_and(|name| names::is_empty(&name));
    if reads(query, is_empty) {
        assume_empty(query, &is_empty);
    }
    if let SetExpr::Select(select) = query.body.as_mut() {
        select.projection.iter_mut().for_each(show_name);
    }
    named.has_pg_type = reads(query, |name| own_name(name).is_some_and(|it| it == "pg_type"));
    let _ = query.visit(named);
}

fn reads(query: &Query, is_meant: impl Fn(&ObjectName) -> bool) -> bool {
    let search = visit_relations(query, |name| match is_meant(name) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// Workers cannot call `set_config`. But a call that is a whole column of the outermost query runs
/// exactly if that has a row, so it can be folded.
pub fn fold_settings(query: &mut Query) {
    fn fold(expr: &mut Expr) -> bool {
        match expr {
            Expr::Nested(operand) | Expr::Cast { expr: operand, .. } => fold(operand),
            Expr::Function(call)
                if table_name(&call.name)
                    .is_some_and(|(_, name)| name == functions::SET_CONFIG) =>
            {
                call.name = Ident::new(functions::SET_CONFIG_IF_ANY_ROW).into();
                true
            }
            _ => false,
        }
    }
    // The rows that are skipped would call it too.
    let skips =
        matches!(&query.limit_clause, Some(LimitClause::LimitOffset { offset: Some(_), .. }));
    match query.body.as_mut() {
        _ if skips => {}
        SetExpr::Values(values) => {
            values.rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(|cell| _ = fold(cell))
        }
        SetExpr::Select(select) => {
            for item in &mut select.projection {
                let name = item_name(item);
                if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                    && fold(expr)
                    && let Some(name) = name
                {
                    let (expr, alias) = (expr.clone(), Ident::with_quote('"', name));
                    *item = SelectItem::ExprWithAlias { expr, alias };
                }
            }
        }
        _ => {}
    }
}

fn own_name(name: &ObjectName) -> Option<String> {
    let (schema, name) = table_name(name)?;
    (schema.is_none_or(|schema| schema == PG_CATALOG) && names::is_table(&name)).then_some(name)
}

/// An item that is cast to one of the [`OID_TYPES`] shows its object's name.
fn show_name(item: &mut SelectItem) {
    if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = &*item
        && let Some(expr) = as_name(expr)
        && let Some(name) = item_name(item)
    {
        *item = SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', name) };
    }
}

/// The operand of a cast to one of the [`OID_TYPES`], and that type's name as a constant.
fn oid_cast(expr: &Expr) -> Option<(&Expr, Expr)> {
    let (operand, name) = match expr {
        Expr::Nested(inner) => return oid_cast(inner),
        Expr::Cast { expr, data_type: DataType::Regclass, .. } => (expr, "regclass".into()),
        Expr::Cast { expr, data_type: DataType::Custom(name, _), .. } => {
            (expr, folded(name.0.last()?.as_ident()?))
        }
        _ => return None,
    };
    OID_TYPES.contains(&&*name).then(|| (&**operand, Expr::value(Value::SingleQuotedString(name))))
}

fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(folded(name)),
        Expr::CompoundIdentifier(path) => path.last().map(folded),
        _ => None,
    }
}

/// Where one of the [`tables::TYPE_FUNCTIONS`] meets an oid, it is its function's oid.
fn read_functions_as_oids(expr: &mut Expr) {
    let is_oid = |it: &Expr| {
        column_name(it).as_deref() == Some("oid")
            || matches!(it, Expr::Value(it) if matches!(it.value, Value::Number(..)))
    };
    let operand = match expr {
        Expr::BinaryOp { left, right, .. } if is_oid(left) => right,
        Expr::BinaryOp { left, right, .. } if is_oid(right) => left,
        Expr::Cast { expr, data_type, .. } if data_type.to_string().eq_ignore_ascii_case("oid") => {
            expr
        }
        _ => return,
    };
    if column_name(operand).is_some_and(|it| tables::TYPE_FUNCTIONS.contains(&&*it)) {
        **operand = call(functions::TO_REGPROC, vec![Expr::clone(operand)]);
    }
}

fn as_name(expr: &Expr) -> Option<Expr> {
    oid_cast(expr).map(|(_, kind)| call(functions::NAME_OF, vec![expr.clone(), kind]))
}

impl VisitorMut for Named {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, args, .. } = table
            && let Some(own) = own_name(name)
        {
            (*name, *args) = (vec![Ident::new(PG_CATALOG), Ident::new(&own)].into(), None);
            self.tables.insert(own);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Some(expanded) = vectors::expanded(expr) {
            *expr = expanded;
        }
        if self.has_pg_type {
            read_functions_as_oids(expr);
        }
        if let Some((operand, kind)) = oid_cast(expr) {
            *expr = match kind.to_string().contains("regproc") {
                // The catalog refers to functions by their names.
                true => call(functions::NAME_OF, vec![operand.clone(), kind]),
                false => call(functions::OID_OF, vec![operand.clone(), kind]),
            };
        }
        let called = match expr {
            Expr::Cast {
                expr: operand, data_type: DataType::Text | DataType::Varchar(_), ..
            } => {
                as_name(operand).into_iter().for_each(|name| **operand = name);
                None
            }
            Expr::Function(call) => call.name.0.last().and_then(|part| part.as_ident()),
            Expr::Identifier(name) if folded(name).starts_with("current_") => Some(&*name),
            _ => None,
        };
        if let Some(function) = called.and_then(|name| functions::find(&folded(name)))
            && self.functions.iter().all(|known| known.name != function.name)
        {
            self.functions.push(function);
        }
        ControlFlow::Continue(())
    }
}
