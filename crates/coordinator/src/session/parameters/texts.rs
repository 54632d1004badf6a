//! Binds the parameters of `text`, `varchar`, `char(n)` and `name` as values of those types.
//!
//! Drivers send dates, numbers and JSON as `text` or `varchar`, and many functions need a constant. So a
//! value of those two stays a quoted constant, which any type can read. Only where it can meet another
//! text does it also say which type it has.

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem,
    SetExpr,
};
use pivotwell_dialect::{BaseType, typed_as};
use pivotwell_protocol::Result;

use super::{Parameter, Value, cast, keys, parameter};

/// The functions whose arguments meet in one type, and `grouping`, whose arguments repeat keys.
const CHOICES: [&str; 10] = [
    "array_agg",
    "array_append",
    "array_prepend",
    "coalesce",
    "greatest",
    "grouping",
    "lag",
    "lead",
    "least",
    "nullif",
];

/// The `literal` of a parameter, in the parameter's type if that changes its value or is an array's.
pub fn cast_if_needed(mut literal: Expr, bound: &Parameter) -> Result<Expr> {
    match (bound.text_type, &mut literal) {
        (None | Some(BaseType::Text), _) => Ok(literal),
        (Some(_), Expr::Array(array)) => {
            for item in &mut array.elem {
                let bare = std::mem::replace(item, Expr::value(ast::Value::Null));
                *item = marked(cast_if_needed(bare, bound)?, bound);
            }
            Ok(literal)
        }
        (_, Expr::Cast { data_type: ast::DataType::Array(_), .. }) => Ok(literal),
        (Some(BaseType::Char), _) => cast(literal, "bpchar"),
        (Some(BaseType::Name), _) => cast(literal, "name"),
        (Some(BaseType::Byte), _) => cast(literal, "\"char\""),
        _ => Ok(literal),
    }
}

fn marked(literal: Expr, bound: &Parameter) -> Expr {
    match bound.text_type {
        Some(own @ (BaseType::Text | BaseType::Varchar)) => typed_as(literal, own.into()),
        // A NULL is cast to `text`, and has no more of a type than any other value would.
        None if bound.value == Value::Null => typed_as(literal, BaseType::Unknown.into()),
        _ => literal,
    }
}

/// Binds the list of `= ANY ($1)` if its items are texts of no declared type, which take that of the operand.
pub fn bind_open_list(test: &mut Expr, parameters: &[Parameter]) -> Result<()> {
    if let Expr::AnyOp { right: list, .. } | Expr::AllOp { right: list, .. } = test
        && let Some(bound @ Parameter { text_type: None, .. }) = parameter(list, parameters)?
        && let Expr::Array(mut array) = bound.literal()?
        && array.elem.iter().all(|it| matches!(it, Expr::Value(it) if matches!(it.value, ast::Value::SingleQuotedString(_))))
    {
        let open = |item| typed_as(item, BaseType::Unknown.into());
        array.elem = array.elem.into_iter().map(open).collect();
        **list = Expr::Array(array);
    }
    Ok(())
}

/// Binds those of the `operands` that are parameters of text.
pub fn bind(operands: Vec<&mut Expr>, parameters: &[Parameter]) -> Result<()> {
    for operand in operands.into_iter().filter_map(keys::unnumbered) {
        if let Some(bound) = parameter(operand, parameters)?
            && bound.data_type.as_ref().is_some_and(|it| it.is_string())
        {
            *operand = marked(bound.literal()?, bound);
        }
    }
    Ok(())
}

/// Those that an expression compares, or of which it yields some.
pub fn operands_that_meet(expr: &mut Expr) -> Vec<&mut Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::AnyOp { left: value, .. }
        | Expr::AllOp { left: value, .. }
        | Expr::InSubquery { expr: value, .. } => vec![value],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        // Several constants take the type of what is looked up, so a long list of them needs no marks.
        Expr::InList { expr, list, .. } => {
            let are_constants =
                list.len() > 1 && list.iter().all(|it| matches!(it, Expr::Value(_)));
            let is_open = matches!(**expr, Expr::Value(_));
            list.iter_mut().filter(|_| is_open || !are_constants).chain([&mut **expr]).collect()
        }
        Expr::Tuple(items) | Expr::Array(ast::Array { elem: items, .. }) => {
            items.iter_mut().collect()
        }
        // A key must be marked as the item is that repeats it.
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
            sets.iter_mut().flatten().collect()
        }
        Expr::Case { operand, conditions, else_result, .. } => {
            let compares = operand.is_some();
            let whens = conditions.iter_mut().flat_map(|ast::CaseWhen { condition, result }| {
                compares.then_some(condition).into_iter().chain([result])
            });
            whens.chain(operand.as_deref_mut()).chain(else_result.as_deref_mut()).collect()
        }
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
            if CHOICES.contains(&&*name.to_string().to_lowercase()) =>
        {
            // The second argument of `lag` and `lead` is a count.
            let step = if list.args.len() > 1 && is_shift(name) { 2 } else { 1 };
            let args = list.args.iter_mut().step_by(step).filter_map(|arg| match arg {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            args.collect()
        }
        _ => vec![],
    }
}

fn is_shift(function: &ast::ObjectName) -> bool {
    matches!(&*function.to_string().to_lowercase(), "lag" | "lead")
}

pub fn items_of(select: &mut ast::Select) -> Vec<&mut Expr> {
    let values = select.projection.iter_mut().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    values.collect()
}

/// Of each `VALUES` that a query's body is, or is a set operation of.
pub fn cells_of(body: &mut SetExpr) -> Vec<&mut Expr> {
    let (mut cells, mut parts) = (vec![], vec![body]);
    while let Some(part) = parts.pop() {
        match part {
            SetExpr::Values(list) => {
                cells.extend(list.rows.iter_mut().flat_map(|it| it.iter_mut()))
            }
            SetExpr::SetOperation { left, right, .. } => parts.extend([&mut **left, right]),
            _ => {}
        }
    }
    cells
}
