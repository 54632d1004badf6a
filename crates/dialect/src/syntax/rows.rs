//! Comparisons of rows, such as `(a, b) < (1, 2)` and `(a, b) IN (SELECT …)`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArguments, Ident, Query, SelectItem, SetExpr, TableAlias,
    TableFactor, UnaryOperator, Value,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::visit_expressions;

use super::exprs::is_quoted;
use super::exprs::{binary, call, unnamed};
use super::once::each_once;
use super::tables::all_of;
use crate::functions::{OF_ARRAY, ROW, TO_CHARACTER};

/// Where rows are compared, `ROW(a, b)` is `(a, b)`. The planner would make a struct of it, whose
/// NULLs compare as values.
pub fn without_keyword(test: &mut Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let operands: Vec<&mut Expr> = match test {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => vec![left, right],
        Expr::InList { expr, list, .. } => list.iter_mut().chain([expr.as_mut()]).collect(),
        Expr::InSubquery { expr, .. } => vec![expr],
        _ => return,
    };
    if let Some(rows) = operands.iter().map(|it| fields(it)).collect::<Option<Vec<_>>>() {
        operands.into_iter().zip(rows).for_each(|(operand, row)| *operand = Expr::Tuple(row));
    }
}

fn fields(row: &Expr) -> Option<Vec<Expr>> {
    match row {
        Expr::Tuple(fields) => Some(fields.clone()),
        Expr::Nested(inner) => fields(inner),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("row") => {
            let FunctionArguments::List(list) = &call.args else { return None };
            list.args.clone().iter_mut().map(|arg| unnamed(arg).cloned()).collect()
        }
        _ => None,
    }
}

pub fn not(expr: Expr, negated: bool) -> Expr {
    if negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(expr) } } else { expr }
}

fn unequal_rows() -> Error {
    Error::new(SqlState::SYNTAX_ERROR, "unequal number of entries in row expressions")
}

/// Rows compare field by field, with three-valued logic.
pub fn compare_rows(left: Vec<Expr>, op: &BinaryOperator, right: Vec<Expr>) -> Result<Expr> {
    each_once(&[&left[..], &right].concat(), |fields| {
        let (left, right) = fields.split_at(left.len());
        compare_copies(left.to_vec(), op, right.to_vec())
    })
}

fn compare_copies(left: Vec<Expr>, op: &BinaryOperator, right: Vec<Expr>) -> Result<Expr> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    if *op == BinaryOperator::Overlaps {
        return super::time::overlaps(&left, &right);
    }
    if left.len() != right.len() {
        return Err(unequal_rows());
    }
    let mut pairs = left.into_iter().zip(right).rev();
    let last = pairs
        .next()
        .map(|(left, right)| binary(left, op.clone(), right))
        .ok_or_else(unequal_rows)?;
    pairs.try_fold(last, |rest, (left, right)| {
        let strictly = match op {
            Eq => return Ok(binary(binary(left, Eq, right), And, rest)),
            NotEq => return Ok(binary(binary(left, NotEq, right), Or, rest)),
            Lt | LtEq => Lt,
            Gt | GtEq => Gt,
            _ => {
                return Err(Error::new(
                    SqlState::UNDEFINED_FUNCTION,
                    format!("rows have no operator {op}"),
                ));
            }
        };
        let tied = binary(binary(left.clone(), Eq, right.clone()), And, rest);
        Ok(binary(binary(left, strictly, right), Or, tied))
    })
}

/// `BETWEEN` and `IS DISTINCT FROM`, if they are of rows.
pub fn field_by_field(test: Expr) -> Result<Expr> {
    use BinaryOperator::{And, GtEq, LtEq, Or};
    match &test {
        Expr::Between { expr, negated, low, high }
            if let (Some(row), Some(low), Some(high)) =
                (fields(expr), fields(low), fields(high)) =>
        {
            each_once(&[&row[..], &low, &high].concat(), |fields| {
                let (row, bounds) = fields.split_at(row.len());
                let (low, high) = bounds.split_at(low.len());
                let from = compare_copies(row.to_vec(), &GtEq, low.to_vec())?;
                let until = compare_copies(row.to_vec(), &LtEq, high.to_vec())?;
                Ok(not(binary(from, And, until), *negated))
            })
        }
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right)
            if let (Some(left), Some(right)) = (fields(left), fields(right)) =>
        {
            let is_even = left.len() == right.len();
            let each =
                left.into_iter().zip(right).map(|(a, b)| Expr::IsDistinctFrom(a.into(), b.into()));
            let any = crate::algebra::balanced(each.collect(), |a, b| binary(a, Or, b));
            let any = any.filter(|_| is_even).ok_or_else(unequal_rows)?;
            Ok(not(any, matches!(test, Expr::IsNotDistinctFrom(..))))
        }
        _ => Ok(test),
    }
}

pub fn row_in_list(row: &Expr, list: Vec<Expr>, negated: bool) -> Result<Expr> {
    let Expr::Tuple(row) = row else { return Err(unequal_rows()) };
    let mut fields = row.clone();
    for item in list {
        match item {
            Expr::Tuple(item) if item.len() == row.len() => fields.extend(item),
            _ => return Err(unequal_rows()),
        }
    }
    each_once(&fields, |fields| {
        let (row, items) = fields.split_at(row.len());
        let equals =
            |item: &[Expr]| compare_copies(row.to_vec(), &BinaryOperator::Eq, item.to_vec());
        let tests = items.chunks(row.len().max(1)).map(equals).collect::<Result<_>>()?;
        let any =
            crate::algebra::balanced(tests, |left, right| binary(left, BinaryOperator::Or, right));
        Ok(not(any.ok_or_else(unequal_rows)?, negated))
    })
}

pub fn is_written_out(operand: &Expr, set: &Expr) -> bool {
    match set {
        // Only the operand's type tells whether the inner arrays or their items are meant.
        Expr::Array(array) if matches!(array.elem.first(), Some(Expr::Array(it)) if it.named) => {
            false
        }
        Expr::Array(array) => !array.elem.is_empty() && !is_of_numbers(operand, &array.elem),
        Expr::Subquery(_) => matches!(operand, Expr::Tuple(_)),
        _ => false,
    }
}

/// An array's numbers keep their own type, while beside a `real` those of `IN` become `real`s.
fn is_of_numbers(operand: &Expr, items: &[Expr]) -> bool {
    let has = |item: &Expr, test: fn(&Value) -> bool| {
        let search = visit_expressions(item, |part| match part {
            Expr::Value(constant) if test(&constant.value) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        });
        search.is_break()
    };
    let is_open = |it: &Expr| {
        matches!(it, Expr::Tuple(_))
            || is_quoted(it)
            // Its number is a width.
            || matches!(it, Expr::Function(cast) if cast.name.to_string() == TO_CHARACTER.name())
            || has(it, |value| matches!(value, Value::Placeholder(_)))
    };
    !is_open(operand)
        && !items.iter().any(is_open)
        && items.iter().any(|item| has(item, |value| matches!(value, Value::Number(..))))
}

/// `= ANY` and `<> ALL`, as `IN` and `NOT IN`.
pub fn membership(operand: Box<Expr>, set: Expr, negated: bool) -> Result<Expr> {
    match set {
        Expr::Subquery(subquery) => in_subquery(*operand, subquery, negated),
        Expr::Array(mut array) => {
            array.elem.push(call(OF_ARRAY.name(), vec![Expr::value(Value::Null)]));
            Ok(Expr::InList { expr: operand, list: array.elem, negated })
        }
        other => Err(Error::internal(format!("{other} is not a set"))),
    }
}

/// The planner takes only one column on either side, so rows are packed into one.
pub fn in_subquery(operand: Expr, subquery: Box<Query>, negated: bool) -> Result<Expr> {
    let Expr::Tuple(fields) = operand else {
        return Ok(Expr::InSubquery { expr: Box::new(operand), subquery, negated });
    };
    let name = Ident::new("__rows");
    let alias = Some(TableAlias { explicit: true, name, columns: vec![], at: None });
    let mut packed =
        all_of(TableFactor::Derived { lateral: false, subquery, alias, sample: None })?;
    if let SetExpr::Select(select) = packed.body.as_mut() {
        select.projection = vec![SelectItem::UnnamedExpr(call(ROW.name(), vec![]))];
    }
    Ok(Expr::InSubquery { expr: Box::new(call(ROW.name(), fields)), subquery: packed, negated })
}
