//! Refuses what earlier versions ran, often with another meaning than its author's.
//!
//! Only a client's statement is checked. A stored view or default keeps the meaning that it had.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Join, JoinConstraint, JoinOperator,
    PipeOperator, Query, Select, Statement, TableFactor, TableWithJoins, UpdateTableFromKind,
    Visitor,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::Visit;

use crate::names::folded;
use crate::syntax::{flow, has_several_meanings, quoted};

pub fn check(statement: &impl Visit) -> Result<()> {
    statement.visit(&mut Misread).break_value().map_or(Ok(()), Err)
}

struct Misread;

impl Visitor for Misread {
    type Break = Error;

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<Error> {
        use UpdateTableFromKind::{AfterSet, BeforeSet};
        if let Statement::Update(update) = statement
            && let Some(AfterSet(from) | BeforeSet(from)) = &update.from
        {
            return flow(from.iter().try_for_each(conditions));
        }
        let Statement::Delete(delete) = statement else { return ControlFlow::Continue(()) };
        flow(delete.using.iter().flatten().try_for_each(conditions))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        flow(select.from.iter().try_for_each(conditions))
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        flow(query.pipe_operators.iter().try_for_each(|step| {
            if let PipeOperator::Join(join) = step { condition(join) } else { Ok(()) }
        }))
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        let TableFactor::NestedJoin { table_with_joins, alias: _ } = table else {
            return ControlFlow::Continue(());
        };
        flow(conditions(table_with_joins))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        flow(call(expr))
    }
}

fn conditions(table: &TableWithJoins) -> Result<()> {
    table.joins.iter().try_for_each(condition)
}

/// The parser takes the first word of `a POSITIONAL JOIN b` for an alias, and asks for no condition.
fn condition(join: &Join) -> Result<()> {
    use JoinConstraint::None;
    use JoinOperator as Op;
    if !matches!(
        join.join_operator,
        Op::Join(None)
            | Op::Inner(None)
            | Op::Left(None)
            | Op::LeftOuter(None)
            | Op::Right(None)
            | Op::RightOuter(None)
            | Op::FullOuter(None)
            | Op::LeftSemi(None)
            | Op::RightSemi(None)
            | Op::LeftAnti(None)
            | Op::RightAnti(None)
    ) {
        return Ok(());
    }
    Err(Error::new(SqlState::SYNTAX_ERROR, "syntax error: a JOIN has no ON or USING")
        .with_hint("For every pair of rows, write CROSS JOIN or ON true. An unknown word before JOIN is read as an alias."))
}

fn call(expr: &Expr) -> Result<()> {
    let Expr::Function(call) = expr else { return Ok(()) };
    let FunctionArguments::List(list) = &call.args else { return Ok(()) };
    let name = call.name.0.last().and_then(|it| it.as_ident()).map(folded).unwrap_or_default();
    let hint = match (&*name, &list.args[..]) {
        ("element_at", _) => "Write map[key] or array[position]. map_extract gives a list.",
        ("date_format", [_, FunctionArg::Unnamed(FunctionArgExpr::Expr(format))])
            if quoted(format).is_some_and(has_one_meaning) =>
        {
            return Ok(());
        }
        ("date_format", _) => {
            "Use to_char or strftime, in which %M is the minute and %B the month's name."
        }
        _ => return Ok(()),
    };
    Err(has_several_meanings(&name, hint))
}

/// Whether it has fields, and each means to Trino and MySQL what it does to `strftime`.
fn has_one_meaning(format: &str) -> bool {
    let format = format.replace("%%", "");
    let is_shared = |field: &str| field.starts_with(|it| "YymdHISjabpT".contains(it));
    format.contains('%') && format.split('%').skip(1).all(is_shared)
}

#[cfg(test)]
mod tests {
    use crate::parse::{parse, parse_unlocated};

    #[test]
    fn only_a_stored_text_keeps_its_meaning() {
        for sql in [
            "SELECT * FROM a JOIN b",
            "SELECT element_at(m, 'k') FROM a",
            "SELECT date_format(t, '%M') FROM a",
        ] {
            assert!(parse(sql).is_err() && parse_unlocated(sql).is_ok(), "{sql}");
        }
    }
}
