//! Lets an expansion use an argument several times, though it is written and computed once.
//!
//! `__let(body, n, value)` is `body`, in which each `__argument(n)` stands for `value`. The binder copies a value
//! that is small and cannot vary, which lets conditions reach the scans. Typing makes the rest
//! [`Applied`](crate::functions::Applied) calls.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Value,
};
use pivotwell_protocol::Result;
use pivotwell_visit::{visit_expressions, visit_expressions_mut};

use super::exprs::call;
use crate::functions::{ARGUMENT, Application, LET};

/// What `expand` makes of the `args`. It is shown stand-ins for those that it must not copy, and
/// takes no expression from elsewhere, whose stand-ins could have the same numbers.
pub fn each_once(args: &[Expr], expand: impl FnOnce(&[Expr]) -> Result<Expr>) -> Result<Expr> {
    // The arguments may hold the stand-ins of an enclosing expansion.
    let first = free_number(args);
    let shown = args.iter().zip(first..).map(|(arg, own)| match can_copy(arg) {
        true => arg.clone(),
        false => call(ARGUMENT.name(), vec![number(own)]),
    });
    let mut body = expand(&shown.collect::<Vec<_>>())?;
    let mut uses = vec![0; args.len()];
    let position = |own: usize| own.checked_sub(first).filter(|at| *at < args.len());
    stand_ins(&body).into_iter().filter_map(position).for_each(|at| uses[at] += 1);
    let _ = visit_expressions_mut(&mut body, |part| {
        if let Some(at) = stand_in(part).and_then(position).filter(|at| uses[*at] == 1) {
            *part = args[at].clone();
        }
        ControlFlow::<Infallible>::Continue(())
    });
    let repeated = (0..args.len()).filter(|at| uses[*at] > 1);
    Ok(repeated
        .fold(body, |body, at| call(LET.name(), vec![body, number(first + at), args[at].clone()])))
}

/// One that no stand-in in these expressions has.
pub fn free_number(exprs: &[Expr]) -> usize {
    exprs.iter().flat_map(stand_ins).max().map_or(0, |last| last + 1)
}

pub fn number(it: usize) -> Expr {
    Expr::value(Value::Number(it.to_string(), false))
}

/// For the constants that a table function takes, which no binder sees. None of them is volatile.
pub fn copy_arguments(expr: &mut Expr) {
    let _ = visit_expressions_mut(expr, |part| {
        if let Some((Application::Once, body, number, value)) = as_applied(part) {
            let mut body = body.clone();
            let _ = visit_expressions_mut(&mut body, |read| {
                if stand_in(read) == Some(number) {
                    *read = value.clone();
                }
                ControlFlow::<Infallible>::Continue(())
            });
            *part = body;
        }
        ControlFlow::<Infallible>::Continue(())
    });
}

/// Only a call or a subquery can vary, or expand to much more than was written.
fn can_copy(arg: &Expr) -> bool {
    let is_call = |part: &Expr| match part {
        Expr::Function(it) => !it.name.to_string().starts_with("__"),
        _ => is_subquery(part),
    };
    // The fields of a row are found by its spelling.
    matches!(arg, Expr::Tuple(_)) || !has(arg, is_call)
}

pub fn has_subquery(expr: &Expr) -> bool {
    has(expr, is_subquery)
}

fn is_subquery(expr: &Expr) -> bool {
    matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. })
}

fn has(expr: &Expr, test: impl Fn(&Expr) -> bool) -> bool {
    let search = visit_expressions(expr, |part| match test(part) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    });
    search.is_break()
}

fn stand_ins(expr: &Expr) -> Vec<usize> {
    let mut found = vec![];
    let _ = visit_expressions(expr, |part| {
        found.extend(stand_in(part));
        ControlFlow::<Infallible>::Continue(())
    });
    found
}

/// The `n` of `__argument(n)`.
pub fn stand_in(expr: &Expr) -> Option<usize> {
    let [number] = arguments_of(expr, ARGUMENT.name())?;
    number.to_string().parse().ok()
}

/// The parts of `__let(body, n, value)`, or of one of its kin.
pub fn as_applied(expr: &Expr) -> Option<(Application, &Expr, usize, &Expr)> {
    Application::ALL.into_iter().find_map(|how| {
        let [body, number, value] = arguments_of(expr, how.written().name())?;
        Some((how, body, number.to_string().parse().ok()?, value))
    })
}

fn arguments_of<'e, const N: usize>(expr: &'e Expr, name: &str) -> Option<[&'e Expr; N]> {
    let Expr::Function(call) = expr else { return None };
    let FunctionArguments::List(list) = &call.args else { return None };
    if call.name.0.last()?.as_ident()?.value != name {
        return None;
    }
    let args = list.args.iter().filter_map(|arg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
        _ => None,
    });
    args.collect::<Vec<_>>().try_into().ok()
}
