use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf, lit};
use pivotwell_protocol::SqlState;
use pivotwell_visit::TreeNode;

use super::*;

fn round_trip(expr: &Expr, state: &SessionState) -> Result<Expr> {
    let mut program = Program::default();
    let id = program.add_expr(expr, &state.task_ctx())?;
    Program::decode(&program.encode(), state)?.expr(id).cloned()
}

#[tokio::test]
async fn nothing_is_lost_on_the_way() {
    let state = pivotwell_dialect::session_state();
    let rows = "(VALUES (1, 'a', DATE '2024-01-01'), (2, 'b', DATE '2024-01-02')) t (n, s, d)";
    for select in [
        "lag(n, 2, 0) IGNORE NULLS OVER (PARTITION BY s ORDER BY d DESC NULLS LAST)",
        "sum(n) OVER (ORDER BY d RANGE BETWEEN INTERVAL '3 days' PRECEDING AND CURRENT ROW)",
        "max(n) OVER (ORDER BY n GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)",
        "count(DISTINCT n) FILTER (WHERE s > 'a') OVER ()",
        "array_agg(DISTINCT s ORDER BY s DESC) FILTER (WHERE n > 1), sum(n * 1.5e0)",
        "first_value(s ORDER BY d) IGNORE NULLS",
        "percentile_cont(0.25) WITHIN GROUP (ORDER BY n DESC)",
        "CAST(s AS DECIMAL(20, 3)) AS x, TRY_CAST(s AS TIMESTAMPTZ), CAST(n AS DOUBLE) / n",
        r"s NOT ILIKE 'a\%_' ESCAPE '\', s SIMILAR TO '(a|b)%', s ~* 'x.y', s || s",
        "n NOT IN (1, 5, 7, NULL), n IS DISTINCT FROM 2, n << 2, n & 3, -n",
        "CASE n WHEN 1 THEN [1.5] ELSE [] END, named_struct('a', n, 'b', MAP {'k': 1})",
    ] {
        let statement = pivotwell_dialect::parse(&format!("SELECT {select} FROM {rows}"));
        let plan = pivotwell_dialect::plan(&state, statement.unwrap().remove(0)).await.unwrap();
        let plan = pivotwell_dialect::optimize(&state, plan).unwrap();
        let checked = plan.apply(|node| {
            for expr in node.expressions() {
                let expr = expr.unalias_nested().data;
                assert_eq!(round_trip(&expr, &state)?, expr, "{select}");
            }
            Ok(TreeNodeRecursion::Continue)
        });
        checked.unwrap();
    }
}

#[test]
fn an_expression_may_be_taller_than_protocol_buffers_allow() {
    let tall = (0..150).fold(column(ColumnId(0)), |so_far, n| (so_far + lit(n)) * lit(2));
    assert_eq!(round_trip(&tall, &pivotwell_dialect::session_state()).unwrap(), tall);
}

#[test]
fn a_function_that_workers_lack_is_refused_when_it_is_added() {
    let body = Arc::new(|args: &[ColumnarValue]| Ok(args[0].clone()));
    let local = create_udf("local", vec![], DataType::Int32, Volatility::Immutable, body);
    let functions = pivotwell_dialect::session_state().task_ctx();
    let error = Program::default().add_expr(&local.call(vec![]), &functions).unwrap_err();
    assert_eq!(pivotwell_dialect::to_error(error).state, SqlState::FEATURE_NOT_SUPPORTED);
}
