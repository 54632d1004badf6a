//! Expressions. Their names and subqueries are bound here, and DataFusion's planner does the rest.
//!
//! It is shown each bound part as a column of a made-up row, and the parts are then put back.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{
    Column, DFSchema, DataFusionError, Result, ScalarValue, Spans, internal_err, not_impl_err,
};
use datafusion::functions::core::expr_fn::named_struct;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, Subquery, lit};
use datafusion::sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, Ident, Query, Value, VisitorMut,
};
use pivotwell_protocol::SqlState;
use pivotwell_visit::{TreeNode, VisitMut};

use super::draws::is_drawn;
use super::scope::Entry;
use super::{Binder, kinds, syntax_error};
use crate::algebra::{contains, replace};
use crate::functions::{ARGUMENT, Application, JSON_OF, failure, item_type};
use crate::names::{folded, numbered, type_name};
use crate::parse::take;
use crate::session::is_aggregate;
use crate::syntax::{ROW_OR_VALUE, as_applied, as_written, has_subquery, stand_in};
use crate::typing::without_idle_casts;
use crate::with::draws;

/// The quote around the name of a bound part. No statement can write it.
const BOUND: char = '\0';

/// The most nodes of an argument that a macro copies. Copies of copies would grow exponentially.
const LARGEST_COPY: usize = 24;

impl Binder<'_> {
    #[recursive::recursive]
    pub(super) fn expr(&mut self, mut written: ast::Expr) -> Result<Expr> {
        let mut parts = Parts { binder: self, fields: vec![], values: HashMap::new() };
        written.visit(&mut parts).break_value().map_or(Ok(()), Err)?;
        let Parts { fields, values, .. } = parts;
        let row = DFSchema::from_unqualified_fields(fields.into(), HashMap::new())?;
        let planned = self.context.sql_to_expr(written, &row)?.unalias_nested().data;
        let planned = kinds::apply(planned, &row)?;
        let bound = replace(planned, |part| values.get(&part.try_as_col()?.name).cloned())?;
        match self.own_scope()?.has_sets {
            true => without_idle_casts(bound, &self.enclosing_rows(&[])),
            false => Ok(bound),
        }
    }

    /// An expression of one row, in a `clause` that has neither groups nor windows.
    pub(super) fn scalar(&mut self, written: ast::Expr, clause: &str) -> Result<Expr> {
        let bound = self.expr(written)?;
        refuse(&bound, clause, &[Call::Aggregate, Call::Window, Call::Rows]).map(|()| bound)
    }

    /// The `body` of a macro or a lambda, which reads `value` or its items as its argument of this `number`.
    fn applied(
        &mut self,
        how: Application,
        body: &ast::Expr,
        number: usize,
        value: &ast::Expr,
    ) -> Result<Expr> {
        let (value, mut nodes) = (self.expr(value.clone())?, 0);
        value.apply(|_| {
            nodes += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        // Only a copy can guard a subquery.
        let is_copied = how == Application::Once
            && !is_drawn(&value)
            && (nodes <= LARGEST_COPY || has_subquery(body));
        let read = if is_copied {
            value.clone()
        } else {
            let (_, field) = value.to_field(&self.own_scope()?.schema)?;
            let marks = FieldMetadata::new_from_field(&field);
            if how.takes_items() && item_type(field.data_type()).is_none() {
                let message =
                    format!("a lambda needs an array, not {}", type_name(field.data_type()));
                return Err(failure(SqlState::DATATYPE_MISMATCH, message));
            }
            let null = ScalarValue::try_from(how.parameter_type(field.data_type()))?;
            let like = Expr::Literal(null, Some(marks));
            ARGUMENT.call(vec![like, lit(number as u64)])
        };
        self.arguments.push((number, read.clone()));
        let body = self.expr(body.clone());
        self.arguments.pop();
        let body = body?;
        if how != Application::Once {
            refuse(&body, "a lambda or try", &[Call::Rows])?;
            let groups_items = |part: &Expr| {
                matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_))
                    && contains(part, |it| *it == read)
            };
            if contains(&body, groups_items) {
                let message = "an aggregate or a window function cannot read a lambda's parameter";
                return Err(failure(SqlState::GROUPING_ERROR, message));
            }
        }
        if how == Application::KeptItems
            && let own = body.get_type(&self.own_scope()?.schema)?
            && !matches!(own, DataType::Boolean | DataType::Null)
        {
            let message = format!("the lambda of filter must be boolean, not {}", type_name(&own));
            return Err(failure(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(if is_copied { body } else { how.written().call(vec![body, lit(number as u64), value]) })
    }

    /// An aggregate belongs to the innermost query whose columns it reads. If that is an enclosing
    /// one, the call is computed there, and this is the reference to its result.
    fn enclosing_aggregate(&mut self, call: &ast::Function) -> Result<Option<Expr>> {
        let name = call.name.0.last().and_then(|it| it.as_ident()).map(folded).unwrap_or_default();
        if self.scopes.len() < 2 || call.over.is_some() || !is_aggregate(&name) {
            return Ok(None);
        }
        let (since, own) = (self.references.len(), self.scopes.len() - 1);
        let mut parts = Parts { binder: self, fields: vec![], values: HashMap::new() };
        call.clone().visit(&mut parts).break_value().map_or(Ok(()), Err)?;
        let reads_own = parts.values.values().any(Expr::any_column_refs);
        let innermost = self.open_references(since).map(|(scope, _)| *scope).max();
        self.references.truncate(since);
        let Some(scope) = innermost.filter(|it| *it < own && !reads_own) else { return Ok(None) };

        // Only the tables before a `LATERAL` have names and no rows.
        if self.scopes[scope].schema.fields().is_empty() {
            let message = "aggregate functions are not allowed in FROM of their own query";
            return Err(failure(SqlState::GROUPING_ERROR, message));
        }
        let inner = self.scopes.split_off(scope + 1);
        let value = self.expr(ast::Expr::Function(call.clone()));
        self.scopes.extend(inner);
        let made = self.references.split_off(since);
        self.references.extend(made.into_iter().filter(|(other, _)| *other < scope));
        let (value, owner) = (value?, &mut self.scopes[scope]);
        let name = numbered(&format!("{name} of query {scope}"), owner.inner_aggregates.len());
        let (column, field) = (Column::from_name(&name), value.to_field(&owner.schema)?.1);
        owner.inner_aggregates.push((value, column.clone()));
        Ok(Some(self.refer(scope, Entry { name, column, field }, &[])))
    }

    /// What a name means to a function that builds JSON. A table's means a struct of the JSON of each
    /// column. That comes after a column of this name, and before an item of a select list.
    fn row_or_value(&mut self, name: &Ident) -> Result<Expr> {
        let table = [folded(name)];
        let is_column = |it: &Entry| it.name == table[0];
        let has_column =
            self.scopes.iter().any(|it| it.columns.iter().chain(&it.functions).any(is_column));
        let of_table = self.scopes.iter().rfind(|it| it.columns_of(&table).is_some());
        let Some(scope) = of_table.filter(|_| !has_column) else {
            return self.resolve(std::slice::from_ref(name)).map(|(value, _)| value);
        };
        // A padded row would be NULL, and cannot be told from a row of NULLs.
        let pads =
            |it: &LogicalPlan| matches!(it, LogicalPlan::Join(join) if join.join_type.is_outer());
        let mut joins: Vec<&LogicalPlan> = scope.rows.iter().map(Arc::as_ref).collect();
        while let Some(plan) = joins.pop() {
            if pads(plan) {
                return not_impl_err!(
                    "a table's whole row beside an outer join is not supported: name its columns"
                );
            } else if !matches!(plan, LogicalPlan::SubqueryAlias(_)) {
                joins.extend(plan.inputs());
            }
        }
        let columns = self.wildcard(&table, Default::default())?.into_iter();
        Ok(named_struct(
            columns.flat_map(|(name, it)| [lit(name), JSON_OF.call(vec![it])]).collect(),
        ))
    }

    /// For the clauses that come before grouping.
    pub(super) fn refuse_inner_aggregates(&self) -> Result<()> {
        let mut calls = self.own_scope()?.inner_aggregates.iter();
        calls.try_for_each(|(call, _)| refuse(call, "FROM or WHERE", &[Call::Aggregate]))
    }

    /// Its `outer_ref_columns` are exactly the references that leave it.
    fn subquery(&mut self, query: Query) -> Result<Subquery> {
        let (since, written) = (self.references.len(), as_written(&query));
        let mut subquery = Arc::new(self.query(query)?);
        // A key must equal the item that it repeats, though their `WITH` queries have other names.
        if let (Some(written), Some(own)) = (written, self.scopes.last_mut())
            && !draws(&subquery)
        {
            match own.renamed_subqueries.iter().find(|(earlier, _)| *earlier == written) {
                Some((_, plan)) => subquery = plan.clone(),
                None => own.renamed_subqueries.push((written, subquery.clone())),
            }
        }
        let outer_ref_columns = self.open_references(since).map(|it| it.1.clone()).collect();
        Ok(Subquery { subquery, outer_ref_columns, spans: Spans::new() })
    }

    fn column_subquery(&mut self, query: Query) -> Result<Subquery> {
        let subquery = self.subquery(query)?;
        match subquery.subquery.schema().fields().len() {
            1 => Ok(subquery),
            0 => Err(syntax_error("subquery has too few columns")),
            _ => Err(syntax_error("subquery must return only one column")),
        }
    }

    /// `value op ANY (query)`, or `ALL`.
    fn quantified(
        &mut self,
        value: ast::Expr,
        op: &BinaryOperator,
        quantifier: SetQuantifier,
        query: Query,
    ) -> Result<Expr> {
        let op = match op {
            BinaryOperator::Eq => Operator::Eq,
            BinaryOperator::NotEq => Operator::NotEq,
            BinaryOperator::Lt => Operator::Lt,
            BinaryOperator::LtEq => Operator::LtEq,
            BinaryOperator::Gt => Operator::Gt,
            BinaryOperator::GtEq => Operator::GtEq,
            other => return not_impl_err!("{other} {quantifier} of a subquery is not supported"),
        };
        let (value, rows) = (self.expr(value)?, self.column_subquery(query)?);
        Ok(Expr::SetComparison(SetComparison::new(value.into(), rows, op, quantifier)))
    }
}

fn row_or_value(call: &ast::Function) -> Option<&Ident> {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr};
    let ast::FunctionArguments::List(list) = &call.args else { return None };
    let [Unnamed(FunctionArgExpr::Expr(ast::Expr::Identifier(name)))] = &list.args[..] else {
        return None;
    };
    (call.name.0.last()?.as_ident()?.value == ROW_OR_VALUE).then_some(name)
}

/// The calls that only some clauses can have.
#[derive(Clone, Copy, PartialEq)]
pub enum Call {
    Aggregate,
    Window,
    /// Of a function that yields rows.
    Rows,
}

pub fn refuse(expr: &Expr, clause: &str, refused: &[Call]) -> Result<()> {
    let check = |part: &Expr| {
        let (call, state, kind) = match part {
            Expr::AggregateFunction(_) => (Call::Aggregate, SqlState::GROUPING_ERROR, "aggregate"),
            Expr::WindowFunction(_) => (Call::Window, SqlState::WINDOWING_ERROR, "window"),
            Expr::Unnest(_) => (Call::Rows, SqlState::FEATURE_NOT_SUPPORTED, "set-returning"),
            _ => return Ok(false),
        };
        match refused.contains(&call) {
            true => Err(failure(state, format!("{kind} functions are not allowed in {clause}"))),
            false => Ok(false),
        }
    };
    expr.exists(check).map(drop)
}

/// Replaces the names and subqueries of an expression by columns of the made-up row.
struct Parts<'b, 'a> {
    binder: &'b mut Binder<'a>,
    fields: Vec<Field>,
    values: HashMap<String, Expr>,
}

impl Parts<'_, '_> {
    /// It is named after its value, since an error may quote it.
    fn column(&mut self, value: Expr) -> Result<ast::Expr> {
        let mut name = value.schema_name().to_string();
        if self.values.get(&name).is_some_and(|other| *other != value) {
            name = numbered(&name, self.fields.len());
        }
        if !self.values.contains_key(&name) {
            let (_, field) = value.to_field(&self.binder.own_scope()?.schema)?;
            self.fields.push(Field::clone(&field).with_name(&name).with_nullable(true));
            self.values.insert(name.clone(), value);
        }
        let mut name = Ident::new(name);
        name.quote_style = Some(BOUND);
        Ok(ast::Expr::Identifier(name))
    }

    /// A dotted name, and the subscripts and fields that follow it.
    fn path(&mut self, names: &[Ident], rest: Vec<AccessExpr>) -> Result<ast::Expr> {
        let (value, fields) = self.binder.resolve(names)?;
        let root = self.column(value)?;
        let field = |it| AccessExpr::Dot(ast::Expr::value(Value::SingleQuotedString(folded(it))));
        let access_chain: Vec<_> = fields.iter().map(field).chain(rest).collect();
        Ok(match access_chain.is_empty() {
            true => root,
            false => ast::Expr::CompoundFieldAccess { root: Box::new(root), access_chain },
        })
    }

    fn bind(&mut self, written: ast::Expr) -> Result<ast::Expr> {
        use ast::Expr as Sql;
        let binder = &mut *self.binder;
        let subquery = match written {
            Sql::Identifier(name) if name.quote_style != Some(BOUND) => {
                return self.path(&[name], vec![]);
            }
            Sql::Collate { expr, collation } if collation.to_string() == "\"C\"" => {
                return Ok(Sql::Nested(expr));
            }
            Sql::CompoundIdentifier(names) => return self.path(&names, vec![]),
            Sql::CompoundFieldAccess { root, access_chain } => {
                let mut names = match *root {
                    Sql::Identifier(name) => vec![name],
                    Sql::CompoundIdentifier(names) => names,
                    _ => return Ok(Sql::CompoundFieldAccess { root, access_chain }),
                };
                let mut rest = access_chain.into_iter().peekable();
                while let Some(AccessExpr::Dot(Sql::Identifier(name))) = rest.peek() {
                    names.push(name.clone());
                    rest.next();
                }
                return self.path(&names, rest.collect());
            }
            // The planner makes a struct of `(a, b)` only if `a` is a name or a constant.
            Sql::Tuple(fields) => return Ok(crate::syntax::call("struct", fields)),
            Sql::Subquery(query) => Expr::ScalarSubquery(binder.column_subquery(*query)?),
            Sql::Exists { subquery, negated } => {
                Expr::Exists(Exists::new(binder.subquery(*subquery)?, negated))
            }
            Sql::InSubquery { expr, subquery, negated } => {
                let (value, rows) = (binder.expr(*expr)?, binder.column_subquery(*subquery)?);
                Expr::InSubquery(InSubquery::new(value.into(), rows, negated))
            }
            Sql::AnyOp { left, compare_op, right, is_some } => match *right {
                Sql::Subquery(query) => {
                    binder.quantified(*left, &compare_op, SetQuantifier::Any, *query)?
                }
                _ => return Ok(Sql::AnyOp { left, compare_op, right, is_some }),
            },
            Sql::AllOp { left, compare_op, right } => match *right {
                Sql::Subquery(query) => {
                    binder.quantified(*left, &compare_op, SetQuantifier::All, *query)?
                }
                _ => return Ok(Sql::AllOp { left, compare_op, right }),
            },
            ref call if let Some((how, body, number, value)) = as_applied(call) => {
                let value = binder.applied(how, body, number, value)?;
                return self.column(value);
            }
            ref call if let Some(number) = stand_in(call) => {
                let found = binder.arguments.iter().rfind(|(own, _)| *own == number).cloned();
                let Some((_, value)) = found else {
                    return internal_err!("an argument is outside its macro");
                };
                return self.column(value);
            }
            Sql::Function(ref call) if let Some(name) = row_or_value(call) => {
                let value = binder.row_or_value(name)?;
                return self.column(value);
            }
            Sql::Function(ref call) if let Some(result) = binder.enclosing_aggregate(call)? => {
                return self.column(result);
            }
            other => return Ok(other),
        };
        let (subquery, _) = subquery.infer_placeholder_types(&binder.own_scope()?.schema)?;
        self.column(subquery)
    }
}

impl VisitorMut for Parts<'_, '_> {
    type Break = DataFusionError;

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<DataFusionError> {
        let bound = self.bind(take(expr)).map(|bound| *expr = bound);
        bound.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<DataFusionError> {
        ControlFlow::Break(syntax_error("a subquery must have brackets of its own"))
    }
}
