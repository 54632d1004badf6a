use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::*;

fn parse(sql: &str) -> Vec<Statement> {
    Parser::parse_sql(&PostgreSqlDialect {}, sql).unwrap()
}

/// A callback that notes what it is shown, and breaks with `last` when it meets it.
fn note<T: ToString>(seen: &mut Vec<String>, last: &str, node: &T) -> ControlFlow<String> {
    seen.push(node.to_string());
    match node.to_string() {
        text if text == last => ControlFlow::Break(text),
        _ => ControlFlow::Continue(()),
    }
}

#[test]
fn expressions_are_read_from_the_top_and_changed_from_the_bottom() {
    let mut statements = parse("SELECT a + b; SELECT c");
    let mut seen = Vec::new();
    assert!(visit_expressions(&statements, |it| note(&mut seen, "", it)).is_continue());
    assert_eq!(seen, ["a + b", "a", "b", "c"]);

    let flow = visit_expressions_mut(&mut statements, |expr| {
        *expr = Expr::Nested(Box::new(expr.clone()));
        ControlFlow::<()>::Continue(())
    });
    assert!(flow.is_continue());
    assert_eq!(statements, parse("SELECT ((a) + (b)); SELECT (c)"));
}

#[test]
fn a_break_ends_the_walk_and_returns_its_value() {
    let mut statements = parse("SELECT a FROM t, (SELECT b, c FROM u), v; SELECT d FROM w");
    let mut seen = Vec::new();
    let flow = visit_relations(&statements, |it| note(&mut seen, "u", it));
    assert_eq!((flow.break_value().unwrap().as_str(), seen.join(" ").as_str()), ("u", "t u"));

    seen.clear();
    let flow = visit_expressions_mut(&mut statements, |it| note(&mut seen, "b", it));
    assert_eq!((flow.break_value().unwrap().as_str(), seen.join(" ").as_str()), ("b", "a b"));
}
