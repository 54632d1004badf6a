//! Windows that are named or build on a named one, whose clauses the planner would silently leave out.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, NamedWindowDefinition, NamedWindowExpr, Select, Value, WindowFrame,
    WindowFrameBound, WindowSpec, WindowType,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::{VisitMut, visit_expressions_mut};

use crate::names::folded;

pub fn inherit_in_select(select: &mut Select) -> Result<()> {
    let mut windows = std::mem::take(&mut select.named_window);
    for at in 0..windows.len() {
        let (earlier, rest) = windows.split_at_mut(at);
        let mut own = match &rest[0].1 {
            NamedWindowExpr::WindowSpec(own) => own.clone(),
            NamedWindowExpr::NamedWindow(name) => same_as(name),
        };
        inherit(&mut own, earlier)?;
        rest[0].1 = NamedWindowExpr::WindowSpec(own);
    }
    inherit_in(&mut select.projection, &windows)?;
    inherit_in(&mut select.distinct, &windows)?;
    inherit_in(&mut select.having, &windows)?;
    inherit_in(&mut select.qualify, &windows)?;
    select.named_window = windows;
    Ok(())
}

pub fn inherit_in(clause: &mut impl VisitMut, windows: &[NamedWindowDefinition]) -> Result<()> {
    let outcome = visit_expressions_mut(clause, |expr| match expr {
        Expr::Function(call) => match &mut call.over {
            Some(WindowType::WindowSpec(own)) => super::flow(inherit(own, windows)),
            Some(WindowType::NamedWindow(name)) => {
                let mut own = same_as(name);
                super::flow(inherit(&mut own, windows))?;
                call.over = Some(WindowType::WindowSpec(own));
                ControlFlow::Continue(())
            }
            None => ControlFlow::Continue(()),
        },
        _ => ControlFlow::Continue(()),
    });
    outcome.break_value().map_or(Ok(()), Err)
}

fn same_as(name: &Ident) -> WindowSpec {
    let (partition_by, order_by, window_frame) = Default::default();
    WindowSpec { window_name: Some(name.clone()), partition_by, order_by, window_frame }
}

/// The planner takes only a bare constant as an offset, and a long one has been respelled as a cast.
fn bare_offsets(frame: &mut WindowFrame) {
    for bound in frame.end_bound.iter_mut().chain([&mut frame.start_bound]) {
        if let WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) =
            bound
            && let Some(digits) = super::exprs::digits_of_long_number(offset)
        {
            **offset = Expr::value(Value::Number(digits, false));
        }
    }
}

fn inherit(own: &mut WindowSpec, windows: &[NamedWindowDefinition]) -> Result<()> {
    own.window_frame.iter_mut().for_each(bare_offsets);
    let Some(name) = own.window_name.take().as_ref().map(folded) else { return Ok(()) };
    let base = windows.iter().find(|window| folded(&window.0) == name);
    let Some(NamedWindowDefinition(_, NamedWindowExpr::WindowSpec(base))) = base else {
        return Err(Error::new(
            SqlState::SYNTAX_ERROR,
            format!("window \"{name}\" does not exist"),
        ));
    };
    if !own.partition_by.is_empty() || !(own.order_by.is_empty() || base.order_by.is_empty()) {
        let message = format!("cannot override a clause of window \"{name}\"");
        return Err(Error::new(SqlState::SYNTAX_ERROR, message));
    }
    own.partition_by = base.partition_by.clone();
    own.order_by.extend(base.order_by.clone());
    own.window_frame = own.window_frame.take().or_else(|| base.window_frame.clone());
    Ok(())
}
