//! The functions that take a lambda, as in `transform(list, x -> x + 1)`, and `try`.
//!
//! [The parser](crate::parse) has made that call `transform(list, 'x', x + 1)`. Its body reads the parameter
//! as a macro's body reads [an argument](super::once).

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, CastKind, DataType, Expr, Function, FunctionArguments, Query, Value, VisitorMut,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::VisitMut;

use super::exprs::{call, is_volatile, unnamed};
use super::macros::{fill, quoted};
use super::once::{free_number, number};
use crate::functions::ARGUMENT;
use crate::functions::Application::{self, EachItem, KeptItems};
use crate::names::folded;
use crate::parse::take;

/// A name, what it does with its lambda, and what it makes of the list that this gives.
const FUNCTIONS: [(&str, Application, &str); 11] = [
    ("all_match", EachItem, "true = ALL ($1)"),
    ("any_match", EachItem, "true = ANY ($1)"),
    ("array_apply", EachItem, "$1"),
    ("array_filter", KeptItems, "$1"),
    ("array_transform", EachItem, "$1"),
    ("filter", KeptItems, "$1"),
    ("list_apply", EachItem, "$1"),
    ("list_filter", KeptItems, "$1"),
    ("list_transform", EachItem, "$1"),
    ("none_match", EachItem, "false = ALL ($1)"),
    ("transform", EachItem, "$1"),
];

/// Other systems give these a lambda too.
const MISSING: [&str; 9] = [
    "array_reduce",
    "list_reduce",
    "map_filter",
    "map_zip_with",
    "reduce",
    "reduce_agg",
    "transform_keys",
    "transform_values",
    "zip_with",
];

pub fn names() -> impl Iterator<Item = &'static str> {
    FUNCTIONS.iter().map(|it| it.0).chain(["try"])
}

pub fn takes_lambda(name: &str) -> bool {
    FUNCTIONS.iter().any(|it| it.0.eq_ignore_ascii_case(name))
}

/// `None` if the call is of none of these functions.
pub fn expand(name: &str, function: &mut Function) -> Result<Option<Expr>> {
    let mut args = arguments(function);
    if let ("try", [value]) = (name, &mut args[..]) {
        // The cast of a literal would fail as the statement is analysed.
        if let Expr::Cast { expr, .. } = &mut **value
            && matches!(&**expr, Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_)))
        {
            let (kind, literal, data_type) = (CastKind::Cast, take(expr).into(), DataType::Text);
            **expr = Expr::Cast { kind, expr: literal, data_type, array: false, format: None };
        }
        let (value, unread) = (take(value), Expr::value(Value::Boolean(true)));
        let own = number(free_number(std::slice::from_ref(&value)));
        return Ok(Some(call(Application::Attempted.written().name(), vec![value, own, unread])));
    }
    if MISSING.contains(&name) {
        let message = format!("function {name} does not exist");
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message)
            .with_hint("Take the array or the map apart with unnest, and aggregate its rows."));
    }
    let Some((_, how, around)) = FUNCTIONS.iter().find(|it| it.0 == name) else { return Ok(None) };
    let parameter = parameter_of(&args);
    let ([list, _, body], Some(parameter)) = (&mut args[..], parameter) else {
        let message = format!("function {name} takes an array and a lambda of one parameter");
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message)
            .with_hint(format!("Write {name}(array, x -> …).")));
    };
    if is_volatile(body) {
        return Err(Error::unsupported("a volatile function in a lambda")
            .with_hint("Take the array apart with unnest."));
    }
    let (list, mut body) = (take(list), take(body));
    let own = free_number(std::slice::from_ref(&body));
    let mut reads = Reads { parameter, number: own, open_queries: 0 };
    body.visit(&mut reads).break_value().map_or(Ok(()), Err)?;
    fill(around, &[call(how.written().name(), vec![body, number(own), list])]).map(Some)
}

fn arguments(function: &mut Function) -> Vec<&mut Expr> {
    let FunctionArguments::List(list) = &mut function.args else { return vec![] };
    list.args.iter_mut().filter_map(unnamed).collect()
}

fn parameter_of(args: &[&mut Expr]) -> Option<String> {
    quoted(args.get(1)?).map(String::from)
}

/// Puts a stand-in wherever a body reads its `parameter`.
struct Reads {
    parameter: String,
    number: usize,
    open_queries: usize,
}

impl Reads {
    fn replace(&self, expr: &mut Expr) -> Result<()> {
        let fields = match expr {
            Expr::Identifier(name) if folded(name) == self.parameter => vec![],
            Expr::CompoundIdentifier(path) if folded(&path[0]) == self.parameter => {
                path.split_off(1)
            }
            // An inner lambda hides a parameter of the same name.
            Expr::Function(inner) => {
                let name = inner.name.to_string().to_lowercase();
                if takes_lambda(&name)
                    && parameter_of(&arguments(inner)).as_ref() == Some(&self.parameter)
                {
                    *expr = expand(&name, inner)?.unwrap_or_else(|| take(expr));
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        if self.open_queries > 0 {
            return Err(Error::unsupported("a lambda's parameter in a subquery"));
        }
        let root = Box::new(Expr::Nested(call(ARGUMENT.name(), vec![number(self.number)]).into()));
        let access_chain: Vec<_> =
            fields.into_iter().map(|it| AccessExpr::Dot(Expr::Identifier(it))).collect();
        *expr = match access_chain.is_empty() {
            true => *root,
            false => Expr::CompoundFieldAccess { root, access_chain },
        };
        Ok(())
    }
}

impl VisitorMut for Reads {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.open_queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.open_queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        super::flow(self.replace(expr))
    }
}
