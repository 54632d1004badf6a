//! Every expression that a hiding view trusts not to fail is run on each type's extreme values.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::MemTable;
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::{Expr, LogicalPlan, col};
use datafusion::prelude::SessionContext;
use futures::TryStreamExt;
use itertools::{Itertools, iproduct};
use pivotwell_dialect::barrier::LEAKPROOF_FUNCTIONS;
use pivotwell_dialect::effects::{TOTAL_FUNCTIONS, TOTAL_GIVEN_POSITIONS, can_ever_fail};
use pivotwell_dialect::{optimize, parse, plan, session_state};
use pivotwell_visit::TreeNode;

use super::bind;
use crate::compile::run_locally;

#[rustfmt::skip]
const EDGES: &[(&str, &[&str])] = &[
    ("boolean", &["true", "false"]),
    ("smallint", &["0", "-1", "32767", "-32768"]),
    ("integer", &["0", "-1", "2147483647", "-2147483648"]),
    ("bigint", &["0", "-1", "9223372036854775807", "-9223372036854775808"]),
    ("real", &["0", "NaN", "Infinity", "-Infinity", "3.4e38", "1e-45"]),
    ("double precision", &["-0", "NaN", "Infinity", "-Infinity", "-1.79e308", "5e-324"]),
    ("numeric(12, 2)", &["0", "9999999999.99", "-9999999999.99"]),
    ("numeric(38, 1)", &["0", "9999999999999999999999999999999999999.9", "-9999999999999999999999999999999999999.9"]),
    ("numeric", &["0", "NaN", "Infinity", "-Infinity", "-9e400", "1e-400"]),
    ("text", &["", " ", "\\", "(%", "ßİ😀", "a text of more than twelve bytes"]),
    ("char(3)", &["", "a ", "😀😀😀"]),
    ("bytea", &["", "\\x00ff"]),
    ("date", &["infinity", "-infinity", "4714-11-24 BC", "5874897-12-31"]),
    ("time", &["00:00", "24:00"]),
    ("timestamp", &["infinity", "-infinity", "4714-11-24 BC", "294246-12-31 23:59:59.999999"]),
    ("timestamptz", &["infinity", "-infinity", "4714-11-24 BC", "294246-12-31 23:59:59.999999"]),
    ("interval", &["0", "178000000 years 2147483647 days", "-178000000 years -3000000 hours"]),
    ("uuid", &["ffffffff-ffff-ffff-ffff-ffffffffffff"]),
    ("jsonb", &["null", "1e400", "{\"a\": [\"\\ud83d\\ude00\"]}"]),
    ("bigint[]", &["{}", "{NULL}", "{-9223372036854775808, 9223372036854775807}"]),
    ("text[]", &["{}", "{NULL, \"\"}"]),
];

const OPERATORS: &[&str] = &["=", "<", "IS DISTINCT FROM", "+", "-", "*", "/", "%", "||"];

/// Other ways to a trusted function or operator, of a value `a`.
const FORMS: &[&str] = &[
    "-a",
    "a[1]",
    "a[2147483647]",
    "a / 3",
    "a % 3",
    "a + 1",
    "a * 2",
    "a * 1.5",
    "a LIKE '_\\%%'",
    "a ILIKE '%ß'",
    "a BETWEEN a AND a",
    "a IN (a, a, NULL, a)",
    "CASE a WHEN a THEN a END",
    "ARRAY[a, a]",
    "named_struct('f', a)",
    "(CASE WHEN a IS NULL THEN named_struct('f', a) END).f",
    "substr(a, 2)",
    "substr(a, 2147483647, 2147483647)",
    "split_part(a, '', 2)",
    "split_part(a, ' ', 2147483647)",
    "replace(a, a, a)",
    "random()",
    "a::varchar(2)",
    "a::char(3)::text",
    "a::char(3) = a::varchar",
    "a::char(3) LIKE 'a%'",
];

/// A number takes the place of the first, and a `CASE` that of the second.
const NEVER_EVALUATED: [&str; 2] = ["__round_number", "coalesce"];

/// Calls that only the rewriting of subqueries and of errors makes.
fn calls_of_plans() -> [Expr; 2] {
    let call = |name: &str, args| session_state().scalar_functions()[name].call(args);
    [
        call("__first_present", vec![col("a"), col("b")]),
        call("__of_float_bits", vec![call("__float_bits", vec![col("a")]), col("a")]),
    ]
}

async fn optimized(state: &SessionState, sql: &str) -> pivotwell_protocol::Result<LogicalPlan> {
    optimize(state, plan(state, parse(sql)?.remove(0)).await?)
}

async fn edge_values(name: &str, values: &[&str]) -> ArrayRef {
    let rows = values.iter().map(|value| format!("('{value}'::{name})")).join(", ");
    let plan =
        optimized(&session_state(), &format!("VALUES {rows}, (NULL::{name})")).await.unwrap();
    let rows = run_locally(plan, session_state()).await.unwrap();
    let rows: Vec<_> = rows.try_collect().await.unwrap();
    concat_batches(rows[0].schema_ref(), &rows).unwrap().column(0).clone()
}

/// Each value of `a` beside each of `b`.
fn pairs(a: &ArrayRef, b: &ArrayRef) -> RecordBatch {
    let (of_a, of_b): (Vec<_>, Vec<_>) = iproduct!(0..a.len() as u32, 0..b.len() as u32).unzip();
    let column = |name, values, positions| {
        (name, take(values, &UInt32Array::from(positions), None).unwrap(), true)
    };
    RecordBatch::try_from_iter_with_nullable([column("a", a, of_a), column("b", b, of_b)]).unwrap()
}

#[derive(Default)]
struct Trial {
    functions_run: BTreeSet<String>,
    failures: Vec<String>,
}

impl Trial {
    async fn run(&mut self, rows: &RecordBatch, items: &[String]) {
        let context = SessionContext::new_with_state(session_state());
        let table = MemTable::try_new(rows.schema(), vec![vec![]]).unwrap();
        context.register_table("t", Arc::new(table)).unwrap();
        let state = context.state();
        for item in items {
            let planned = optimized(&state, &format!("SELECT {item} FROM t")).await;
            if let Ok(LogicalPlan::Projection(select)) = planned
                && let LogicalPlan::TableScan(scan) = select.input.as_ref()
            {
                let search = select.expr[0].apply(|part| {
                    if can_ever_fail(part, &scan.projected_schema) {
                        return Ok(TreeNodeRecursion::Continue);
                    }
                    self.evaluate(part, rows);
                    Ok(TreeNodeRecursion::Jump)
                });
                search.unwrap();
            }
        }
    }

    fn evaluate(&mut self, trusted: &Expr, rows: &RecordBatch) {
        // What cannot be bound fails before any row is read.
        let Ok(bound) = bind(&unnormalize_col(trusted.clone()), rows.schema_ref()) else { return };
        if let Err(error) = bound.evaluate(rows) {
            let types = rows.columns().iter().map(|it| it.data_type()).join(" and ");
            self.failures.push(format!("{trusted} of {types}: {error}"));
        }
        let search = trusted.apply(|part| {
            if let Expr::ScalarFunction(call) = part {
                self.functions_run.insert(call.name().to_owned());
            }
            Ok(TreeNodeRecursion::Continue)
        });
        search.unwrap();
    }
}

#[tokio::test]
async fn sec4_what_a_hiding_view_trusts_fails_on_no_value() {
    let trusted = [&LEAKPROOF_FUNCTIONS, TOTAL_FUNCTIONS, TOTAL_GIVEN_POSITIONS].concat();
    let calls = |args: &'static str| trusted.iter().map(move |name| format!("{name}({args})"));
    let casts = EDGES.iter().map(|(to, _)| format!("a::{to}"));
    let of_one = calls("a").chain(casts).chain(FORMS.iter().map(|it| it.to_string())).collect_vec();
    let of_two = calls("a, b").chain(OPERATORS.iter().map(|op| format!("a {op} b"))).collect_vec();
    let mut columns = vec![];
    for (name, values) in EDGES {
        columns.push(edge_values(name, values).await);
    }
    let mut trial = Trial::default();
    for a in &columns {
        trial.run(&pairs(a, a), &of_one).await;
        calls_of_plans().iter().for_each(|call| trial.evaluate(call, &pairs(a, a)));
        for b in &columns {
            trial.run(&pairs(a, b), &of_two).await;
        }
    }
    assert!(trial.failures.is_empty(), "{}", trial.failures.join("\n"));
    let is_untried =
        |name: &&str| !trial.functions_run.contains(*name) && !NEVER_EVALUATED.contains(name);
    assert_eq!(trusted.into_iter().filter(is_untried).collect_vec(), [""; 0]);
}

/// `None` if a view would not trust the query, or it cannot be planned.
async fn run_if_trusted(rows: &RecordBatch, sql: &str) -> Option<Result<(), String>> {
    let context = SessionContext::new_with_state(session_state());
    context.register_batch("t", rows.clone()).unwrap();
    let plan = optimized(&context.state(), sql).await.ok()?;
    let can_fail = plan.exists(|node| {
        let Some(input) = node.inputs().pop() else { return Ok(false) };
        Ok(node.expressions().iter().any(|it| can_ever_fail(it, input.schema())))
    });
    if can_fail.unwrap() {
        return None;
    }
    let rows = run_locally(plan, context.state()).await.ok()?;
    Some(rows.try_collect::<Vec<_>>().await.map(drop).map_err(|error| error.to_string()))
}

#[tokio::test]
async fn sec4_nor_does_any_aggregate_or_window_that_it_trusts() {
    let state = session_state();
    let names = state.aggregate_functions().keys().chain(state.window_functions().keys());
    let places = ["FROM t", "FROM t GROUP BY a", "OVER (ORDER BY b ROWS 9 PRECEDING) FROM t"];
    let queries = iproduct!(names, ["", "a", "DISTINCT a", "a, b"], places)
        .map(|(name, args, place)| format!("SELECT {name}({args}) {place}"))
        .collect_vec();
    let (mut trusted, mut failures) = (0, vec![]);
    for (name, values) in EDGES {
        let column = edge_values(name, values).await;
        let rows = pairs(&column, &column);
        for sql in &queries {
            let Some(outcome) = run_if_trusted(&rows, sql).await else { continue };
            trusted += 1;
            failures.extend(outcome.err().map(|error| format!("{sql} of {name}: {error}")));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(trusted > 10 * EDGES.len());
}
