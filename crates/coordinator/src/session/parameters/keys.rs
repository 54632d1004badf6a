//! Keeps two keys of grouping sets apart that differ only in which parameter they have.
//!
//! Items are matched to keys after the values are bound. With equal values, `kg / $1` would be `kg / $2`.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, VisitorMut,
};
use pivotwell_dialect::{NAMED_CAST, call, folded, item_name};
use pivotwell_visit::{Visit, VisitMut, visit_expressions};

use super::{Parameter, index, placeholder, restore_names};

pub fn tell_apart(query: &mut ast::Query, parameters: &[Parameter]) {
    let mut keys = InKeys::default();
    let _ = query.visit(&mut keys);
    let has_twin =
        |own: &Parameter| parameters.iter().filter(|it| it.value == own.value).count() > 1;
    keys.0.retain(|at| parameters.get(*at).is_some_and(has_twin));
    if keys.0.is_empty() {
        return;
    }
    let _ = query.visit(&mut Numbering { twins: keys.0, names: Vec::new() });
}

/// The operand without its brackets, and without the number that tells it from a twin.
pub fn unnumbered(mut operand: &mut Expr) -> Option<&mut Expr> {
    while let Expr::Nested(inner) = operand {
        operand = inner;
    }
    let Expr::Function(function) = operand else { return Some(operand) };
    let FunctionArguments::List(list) = &mut function.args else { return None };
    match list.args.first_mut()? {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => {
            (function.name.to_string().trim_matches('"') == NAMED_CAST.name()).then_some(value)
        }
        _ => None,
    }
}

struct Numbering {
    twins: BTreeSet<usize>,
    /// Of the columns of each `SELECT` that is being visited, as it was written.
    names: Vec<Vec<Option<String>>>,
}

impl VisitorMut for Numbering {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        self.names.push(select.projection.iter().map(item_name).collect());
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        restore_names(select, self.names.pop().unwrap_or_default());
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Some(at) = placeholder(expr).and_then(index).filter(|at| self.twins.contains(at)) {
            let number = Expr::value(ast::Value::Number(at.to_string(), false));
            *expr = call(NAMED_CAST.name(), vec![expr.clone(), number]);
        }
        ControlFlow::Continue(())
    }
}

/// The parameters in the keys of each `SELECT` that has grouping sets.
#[derive(Default)]
struct InKeys(BTreeSet<usize>);

impl InKeys {
    fn add(&mut self, part: &impl Visit) {
        let _ = visit_expressions(part, |expr| {
            self.0.extend(placeholder(expr).and_then(index));
            ControlFlow::<()>::Continue(())
        });
    }
}

impl VisitorMut for InKeys {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        let GroupByExpr::Expressions(keys, modifiers) = &select.group_by else {
            return ControlFlow::Continue(());
        };
        let is_set =
            |it: &Expr| matches!(it, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_));
        if modifiers.is_empty() && !keys.iter().any(is_set) {
            return ControlFlow::Continue(());
        }
        self.add(keys);
        visit_expressions(keys, |key| {
            let is_meant = |(item, position): &(&ast::SelectItem, usize)| match key {
                Expr::Identifier(name) => item_name(item) == Some(folded(name)),
                Expr::Value(number) => number.to_string() == position.to_string(),
                _ => false,
            };
            select.projection.iter().zip(1..).filter(is_meant).for_each(|it| self.add(it.0));
            ControlFlow::Continue(())
        })
    }
}
