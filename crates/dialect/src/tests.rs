//! Statements are planned here, and run by DataFusion's own operators. Answers are compared with
//! DuckDB's in `tests/sql`, so these check what that cannot: names, plans, bits and limits.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Float64Array, Int32Array, RecordBatch};
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::MemTable;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_plan::collect;
use datafusion::prelude::SessionContext;
use pivotwell_protocol::{Result, SqlState};
use pivotwell_visit::TreeNode;

use crate::{column_names, optimize, parse, plan, session_state, to_error};

/// Tables `a` and `b`, of `k`, `v` and `x`, with each row in a partition of its own.
fn state() -> SessionState {
    let context = SessionContext::new_with_state(session_state());
    let row = |(k, v, x): (Option<i32>, i32, f64)| {
        let columns: [(_, ArrayRef, _); 3] = [
            ("k", Arc::new(Int32Array::from(vec![k])), true),
            ("v", Arc::new(Int32Array::from(vec![v])), true),
            ("x", Arc::new(Float64Array::from(vec![x])), true),
        ];
        vec![RecordBatch::try_from_iter_with_nullable(columns).unwrap()]
    };
    let rows =
        [(Some(1), 1, 1e100), (Some(1), 2, 0.25), (Some(1), 3, -1e100), (None, 4, 0.5)].map(row);
    for name in ["a", "b"] {
        let table = MemTable::try_new(rows[0][0].schema(), rows.to_vec()).unwrap();
        context.register_table(name, Arc::new(table)).unwrap();
    }
    context.state()
}

async fn optimized(sql: &str) -> Result<LogicalPlan> {
    let state = state();
    optimize(&state, plan(&state, parse(sql)?.remove(0)).await?)
}

/// Each row as text, with commas between its values.
async fn run(sql: &str) -> Result<Vec<String>> {
    let (state, plan) = (state(), optimized(sql).await?);
    let physical =
        state.query_planner().create_physical_plan(&plan, &state).await.map_err(to_error)?;
    let mut rows = vec![];
    for batch in collect(physical, state.task_ctx()).await.map_err(to_error)? {
        for row in 0..batch.num_rows() {
            let values =
                batch.columns().iter().map(|column| array_value_to_string(column, row).unwrap());
            rows.push(values.collect::<Vec<_>>().join(","));
        }
    }
    Ok(rows)
}

/// The type and the number of keys of each join, from the root down.
async fn joins(sql: &str) -> Vec<String> {
    let mut joins = vec![];
    let note = |node: &LogicalPlan| {
        if let LogicalPlan::Join(join) = node {
            joins.push(format!("{} {}", join.join_type, join.on.len()));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    optimized(sql).await.unwrap().apply(note).unwrap();
    joins
}

#[tokio::test]
async fn names_are_postgresqls_and_may_repeat() {
    let sql = "SELECT a.k, b.k, count(*), count(a.v), 1 + 1, 2, max(a.v)::text, 3::int, 4 AS k \
               FROM a, b GROUP BY 1, 2";
    let plan = plan(&state(), parse(sql).unwrap().remove(0)).await.unwrap();
    assert_eq!(
        column_names(&plan),
        ["k", "k", "count", "count", "?column?", "?column?", "max", "int4", "k"]
    );
}

#[tokio::test]
async fn errors_have_their_sqlstates() {
    for (sql, state) in [
        ("SELEC 1", SqlState::SYNTAX_ERROR),
        ("SELECT * FROM missing", SqlState::UNDEFINED_TABLE),
        ("SELECT missing FROM a", SqlState::UNDEFINED_COLUMN),
        ("SELECT k FROM a, b", SqlState::AMBIGUOUS_COLUMN),
        ("SELECT missing(k) FROM a", SqlState::UNDEFINED_FUNCTION),
        ("SELECT k, count(*) FROM a", SqlState::GROUPING_ERROR),
        ("SELECT 'ten'::int", SqlState::INVALID_TEXT_REPRESENTATION),
        ("SELECT v / (k - 1) FROM a", SqlState::DIVISION_BY_ZERO),
        ("SELECT CASE k WHEN 1 / (v - 4) THEN 1 END FROM a", SqlState::DIVISION_BY_ZERO),
        ("SELECT v * 9223372036854775807 FROM a", SqlState::NUMERIC_VALUE_OUT_OF_RANGE),
        ("SELECT (SELECT k FROM a)", SqlState::CARDINALITY_VIOLATION),
    ] {
        assert_eq!(run(sql).await.unwrap_err().state, state, "{sql}");
    }
}

#[tokio::test]
async fn errors_point_at_their_place() {
    for marked in [
        "SELECT 'é',\n  1 FORM ^a",
        "SELECT 1 +^",
        "SELECT\n^'open",
        "SELECT k\nFROM ^missing",
        "WITH t AS (SELECT k FROM a)\nSELECT 'é', ^missing FROM t",
        "SELECT 1 FROM a WHERE v = ^a.missing",
        "SELECT ^k FROM a, b",
        "SELECT ^missing(k) FROM a",
        "SELECT ^k, count(*) FROM a",
    ] {
        let expected = marked.chars().position(|character| character == '^').unwrap() as u32 + 1;
        let error = run(&marked.replace('^', "")).await.unwrap_err();
        assert_eq!(error.position, Some(expected), "{marked}: {error}");
    }
}

#[test]
fn our_own_statements_parse() {
    assert_eq!(parse("ANALYZE a; ALTER TABLE a SET (row_count = 50)").unwrap().len(), 2);
}

#[tokio::test]
async fn a_subquery_correlated_by_equality_is_one_join_on_that_key() {
    let exists = "SELECT * FROM a WHERE EXISTS (SELECT * FROM b WHERE b.k = a.k AND b.v <> a.v)";
    assert_eq!(joins(exists).await, ["LeftSemi 1"]);
    let above_average = "SELECT * FROM a WHERE v > (SELECT avg(v) FROM b WHERE b.k = a.k)";
    assert_eq!(joins(above_average).await, ["Inner 1"]);
    let latest = "SELECT (SELECT v FROM b WHERE b.k = a.k ORDER BY x LIMIT 1) FROM a";
    assert_eq!(joins(latest).await, ["Left 1"]);
}

#[tokio::test]
async fn not_in_keeps_its_keys() {
    let one = "SELECT * FROM a WHERE k NOT IN (SELECT k FROM b)";
    assert_eq!(joins(one).await, ["LeftAnti 1", "LeftAnti 0"]);
    let two = "SELECT * FROM a WHERE (k, v) NOT IN (SELECT k, v FROM b)";
    assert_eq!(joins(two).await, ["LeftAnti 2", "LeftAnti 0", "LeftAnti 1", "LeftAnti 1"]);
}

#[tokio::test]
async fn a_disjunction_yields_a_key_and_a_filter_for_each_table() {
    let sql = "SELECT * FROM a, b WHERE a.k = b.k AND a.v = 1 AND b.v = 2 OR b.k = a.k AND a.v = 2 AND b.v = 1";
    assert_eq!(joins(sql).await, ["Inner 1"]);
    let plan = optimized(sql).await.unwrap().display_indent().to_string();
    assert!(plan.contains("Filter: a.v = Int32(1) OR a.v = Int32(2)\n"), "{plan}");
    assert!(plan.contains("Filter: b.v = Int32(2) OR b.v = Int32(1)\n"), "{plan}");
}

#[tokio::test]
async fn a_filter_on_a_key_reaches_both_tables() {
    let plan = optimized("SELECT * FROM a LEFT JOIN b ON a.k = b.k WHERE a.k = 7").await.unwrap();
    assert!(plan.display_indent().to_string().contains("Filter: b.k = Int32(7)"));
}

#[tokio::test]
async fn float_sums_are_exact_in_groups_totals_and_windows() {
    assert_eq!(run("SELECT sum(x), avg(x) FROM a").await.unwrap(), ["0.75,0.1875"]);
    assert_eq!(run("SELECT sum(x) FROM a GROUP BY k ORDER BY k").await.unwrap(), ["0.25", "0.5"]);
    let sliding = "SELECT sum(CASE v WHEN 1 THEN 'inf'::float WHEN 2 THEN '-inf' ELSE x / x END) \
                   OVER (ORDER BY v ROWS 1 PRECEDING) FROM a ORDER BY v";
    assert_eq!(run(sliding).await.unwrap(), ["inf", "NaN", "-inf", "2.0"]);
    let spread = "SELECT var_pop(1e15::float + v), corr(-v, v) FROM a";
    assert_eq!(run(spread).await.unwrap(), ["1.25,-1.0"]);
}

#[tokio::test]
async fn quotients_are_rounded_where_postgresql_rounds_them() {
    let row = "0.66666666666666666667,-0.66666666666666666667,2.5000000000000000";
    assert_eq!(run("SELECT 2.0 / 3, -2 / 3.00, avg(v * 1.0)::text FROM a").await.unwrap(), [row]);
}

#[tokio::test]
async fn huge_statements_are_refused_and_long_ones_are_not() {
    let doubling = (1..40)
        .map(|n| format!(", t{n} AS (SELECT * FROM t{0} UNION ALL SELECT * FROM t{0})", n - 1));
    for sql in [
        format!("SELECT {}1{}", "(".repeat(50_000), ")".repeat(50_000)),
        format!("SELECT 1{}", " + 1".repeat(50_000)),
        format!("SELECT 1{}", "::int".repeat(50_000)),
        format!("SELECT 1{}", " UNION SELECT 1".repeat(20_000)),
        format!("WITH t0 AS (SELECT 1){} SELECT * FROM t39", doubling.collect::<String>()),
    ] {
        assert_eq!(run(&sql).await.unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
    }
    let alternatives: String = (2..1_000).map(|n| format!(" OR (k = {n} AND v = {n})")).collect();
    assert_eq!(run(&format!("SELECT v FROM a WHERE v = 4{alternatives}")).await.unwrap(), ["4"]);
}

#[tokio::test]
async fn tests_of_json_keys_bind_as_concatenation_does() {
    let sql = r#"SELECT '{"a": {"b": 1}}'::jsonb -> 'a' ? 'b' = true, NOT '{"a": 1}'::jsonb ?| ARRAY['x', 'a'],
        '{"a": 1}'::jsonb || '{"b": 2}' ?& ARRAY['a', 'b'] AND true"#;
    assert_eq!(run(sql).await.unwrap(), ["true,false,true"]);
}

/// These fail for no ordinary row, but nothing has shown them to have a value for every one.
#[tokio::test]
async fn a_hiding_view_trusts_neither_overlaps_nor_lookups() {
    use crate::effects::{can_ever_fail, is_fallible};
    for (sql, function) in [
        ("SELECT ARRAY[k] && ARRAY[v] FROM a", "array_overlaps"),
        ("SELECT (SELECT max(b.v) FROM b WHERE b.v < a.v) FROM a", "__first_match_by"),
    ] {
        let mut calls = 0;
        let check = |node: &LogicalPlan| {
            let input = crate::input_schema(node)?;
            for expr in node.expressions() {
                expr.apply(|part| {
                    if matches!(part, Expr::ScalarFunction(call) if call.name() == function) {
                        assert!(can_ever_fail(part, &input) && !is_fallible(part, &input), "{sql}");
                        calls += 1;
                    }
                    Ok(TreeNodeRecursion::Continue)
                })?;
            }
            Ok(TreeNodeRecursion::Continue)
        };
        optimized(sql).await.unwrap().apply(check).unwrap();
        assert_eq!(calls, 1, "{sql}");
    }
}

/// The last item takes its outer values from a copy of the lookup before it, whose matches tie.
#[tokio::test]
async fn a_lookup_whose_row_another_subquery_reads_is_made_once() {
    let sql = "SELECT * FROM a
        CROSS JOIN LATERAL (SELECT count(*) AS n FROM b WHERE b.v < a.v) earlier
        LEFT JOIN LATERAL (SELECT b.v FROM b WHERE b.v <> a.v ORDER BY b.k LIMIT 1) tied ON true
        CROSS JOIN LATERAL (SELECT count(*) AS m FROM b WHERE b.v < tied.v) later";
    let (mut shared, mut apart) = (0, 0);
    let is_lookup = |node: &LogicalPlan| matches!(node, LogicalPlan::Join(join) if crate::functions::first_match::keeps_first_match(join));
    let count = |node: &LogicalPlan| {
        if crate::computed_once(node).is_some() {
            shared += usize::from(crate::algebra::any_node(node, is_lookup));
            return Ok(TreeNodeRecursion::Jump);
        }
        apart += usize::from(is_lookup(node));
        Ok(TreeNodeRecursion::Continue)
    };
    optimized(sql).await.unwrap().apply(count).unwrap();
    assert_eq!((shared, apart), (2, 0));
}
