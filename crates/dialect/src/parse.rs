//! Text to statements, grouped as PostgreSQL groups them.

mod as_of;
mod constants;
mod file_format;
mod joins;
mod lambdas;
mod merge;
mod precedence;
mod steps;
mod tokens;
mod upsert;

use std::convert::Infallible;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::parser::{CopyToSource, CopyToStatement, DFParserBuilder, Statement};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, Value, VisitorMut};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::VisitMut;

pub use self::file_format::UNSTATED_FORMAT;
pub use self::merge::DO_NOTHING;
pub use self::precedence::ESCAPE;
use self::steps::Counted;
use self::tokens::{COLLATED, MATERIALIZED, UNLISTED, respell};
pub use self::tokens::{tokenize, tokens_until_error};
pub use self::upsert::{INDEX_PREDICATE, WHOLE_ROW};
use crate::accepted::{self, Keywords};
use crate::algebra::balanced;
use crate::error::position;
use crate::limits::{self, DEEPEST_NESTING};
use crate::to_error;

/// Parses any number of statements, separated by semicolons.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    let checked = || {
        let mut statements = parse_tokens(tokenize(sql)?)?;
        for statement in &mut statements {
            match statement {
                Statement::CopyTo(CopyToStatement {
                    source: CopyToSource::Query(query), ..
                }) => accepted::misread::check(&**query)?,
                other => {
                    standard_part(other).map_or(Ok(()), |it| accepted::misread::check(&*it))?
                }
            }
        }
        Ok(statements)
    };
    limits::with_stack_for(sql.len(), checked).map_err(|error: Error| {
        let is_at_end = error.position.is_none() && error.message.ends_with("found: EOF");
        let end = is_at_end.then(|| position(sql.chars().count() as u64 + 1));
        Error { position: end.unwrap_or(error.position), ..error }
    })
}

/// For a text that the client did not send, so that no error points into it.
pub fn parse_unlocated(sql: &str) -> Result<Vec<Statement>> {
    let tokens = tokenize(sql)?.into_iter().map(|located| TokenWithSpan::wrap(located.token));
    limits::with_stack_for(sql.len(), || parse_tokens(tokens.collect()))
}

fn parse_tokens(tokens: Vec<TokenWithSpan>) -> Result<Vec<Statement>> {
    let tokens = lambdas::desugar(constants::join_constants(merge::desugar(tokens)?)?);
    let mut tokens = joins::bracket_nested(respell(upsert::desugar(tokens)?)?);
    crate::sampling::respell_seeds(&mut tokens);
    drop_unlogged(&mut tokens);
    let keywords = Keywords::of(&tokens);
    limits::check_types(&tokens)?;
    file_format::mark_unstated(&mut tokens);
    let dialect = Counted::for_tokens(&tokens);
    let parser = DFParserBuilder::new(tokens).with_dialect(&dialect);
    let parsed = parser
        .with_recursion_limit(DEEPEST_NESTING)
        .build()
        .and_then(|mut it| it.parse_statements());
    if dialect.is_spent() {
        return Err(limits::too_deep());
    }
    let mut statements = parsed.map_err(to_error)?;
    for statement in statements.iter_mut().filter_map(standard_part) {
        let _ = statement.visit(&mut Collations);
        let _ = statement.visit(&mut Balance);
        let _ = statement.visit(&mut Materialized);
        limits::check(&*statement)?;
        if let ast::Statement::Insert(insert) = statement {
            unbracket(insert);
        }
    }
    statements.iter().try_for_each(accepted::check)?;
    // A session parses one statement at a time.
    if let [only] = statements.make_contiguous() {
        keywords.check_kept_by(only)?;
    }
    Ok(statements.into())
}

/// `UNLOGGED` only allows a table to lose its rows in a crash. Ours keeps them.
fn drop_unlogged(tokens: &mut Vec<TokenWithSpan>) {
    let mut words =
        tokens.iter().enumerate().filter(|it| !matches!(it.1.token, Token::Whitespace(_)));
    let mut next_is = |word: &str| {
        words.next().filter(|it| it.1.token.to_string().eq_ignore_ascii_case(word)).map(|it| it.0)
    };
    if let [Some(_), Some(at), Some(_)] = ["CREATE", "UNLOGGED", "TABLE"].map(&mut next_is) {
        tokens.remove(at);
    }
}

/// The part of a statement that is not an extension of DataFusion's.
pub fn standard_part(statement: &mut Statement) -> Option<&mut ast::Statement> {
    match statement {
        Statement::Statement(standard) => Some(standard),
        Statement::Explain(explain) => standard_part(&mut explain.statement),
        _ => None,
    }
}

/// The two parts of `WITH … INSERT`, or of `WITH …` before another statement that changes rows.
pub fn change_after_with(statement: &ast::Statement) -> Option<(&ast::With, &ast::Statement)> {
    use ast::SetExpr::{Delete, Insert, Merge, Update};
    let ast::Statement::Query(query) = statement else { return None };
    let (Insert(change) | Update(change) | Delete(change) | Merge(change)) = &*query.body else {
        return None;
    };
    Some((query.with.as_ref()?, change))
}

pub fn take(expr: &mut Expr) -> Expr {
    mem::replace(expr, Expr::value(Value::Null))
}

/// Brackets around the whole query of an `INSERT` mean nothing, so its `VALUES` can say `DEFAULT`.
fn unbracket(insert: &mut ast::Insert) {
    let is_mark = |it: &ast::ObjectName| it.0[0].as_ident().is_some_and(|it| it.value == UNLISTED);
    insert.columns.retain(|it| !is_mark(it));
    while let Some(outer) = &mut insert.source
        && let ast::SetExpr::Query(inner) = &*outer.body
        && matches!(*inner.body, ast::SetExpr::Query(_) | ast::SetExpr::Values(_))
        && outer.to_string() == outer.body.to_string()
    {
        *outer = inner.clone();
    }
}

/// Puts back the word that [`respell`] has turned into a mark.
struct Materialized;

impl VisitorMut for Materialized {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        let is_mark = |it: &mut _| matches!(it, ast::PipeOperator::As { alias } if alias.value == MATERIALIZED);
        for table in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            let mark = table.query.pipe_operators.pop_if(is_mark);
            table.materialized = mark.map(|_| ast::CteAsMaterialized::Materialized);
        }
        ControlFlow::Continue(())
    }
}

/// Drops the casts that [`respell`] has made of collations. Only a bare name or number keeps one, with
/// which it is an expression as a key, and no item of the select list.
struct Collations;

impl VisitorMut for Collations {
    type Break = Infallible;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::Cast { expr: operand, data_type: ast::DataType::Custom(name, _), .. } = expr
            && name.0[0].as_ident().is_some_and(|it| it.value == COLLATED)
        {
            let may_name_item = match unbracketed(operand) {
                Expr::Value(constant) => matches!(constant.value, Value::Number(..)),
                other => matches!(other, Expr::Identifier(_)),
            };
            let (operand, collation) = (take(operand), ast::Ident::with_quote('"', "C").into());
            *expr = match may_name_item {
                true => Expr::Collate { expr: Box::new(operand), collation },
                false => operand,
            };
        }
        ControlFlow::Continue(())
    }
}

pub fn unbracketed(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// Tools write chains of thousands of `OR`s, which need not count as nesting.
struct Balance;

impl VisitorMut for Balance {
    type Break = Infallible;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        use BinaryOperator::{And, Or};
        let Expr::BinaryOp { op: chained @ (And | Or), .. } = expr else {
            return ControlFlow::Continue(());
        };
        let chained = chained.clone();
        let (mut terms, mut rest) = (vec![], take(expr));
        loop {
            match rest {
                Expr::BinaryOp { left, op, right } if op == chained => {
                    terms.push(*right);
                    rest = *left;
                }
                first => break terms.push(first),
            }
        }
        terms.reverse();
        let combine = |left, right| Expr::BinaryOp {
            left: Box::new(left),
            op: chained.clone(),
            right: Box::new(right),
        };
        if let Some(tree) = balanced(terms, combine) {
            *expr = tree;
        }
        ControlFlow::Continue(())
    }
}
