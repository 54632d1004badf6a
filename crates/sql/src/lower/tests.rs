use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{Rows, SqlState, TableId};

use super::testing::{lowered, outline, try_lowered};

async fn plan(sql: &str) -> String {
    outline(&lowered(sql).await)
}

#[tokio::test]
async fn renaming_and_selecting_take_no_operator() {
    let sql = "SELECT x, y FROM (SELECT o.id AS x, o.id AS y, o.city FROM orders o
               JOIN customers c ON o.id = c.id) j JOIN customers d ON j.city = d.name";
    let query = lowered(sql).await;
    assert_eq!(
        outline(&query),
        "Inner(Inner(orders | customers) on o.id = c.id | customers) on city = d.name"
    );
    assert_eq!(query.query.output[0], query.query.output[1]);
    assert_eq!(query.query.tables.len(), 2);
}

#[tokio::test]
async fn a_right_join_is_mirrored_and_keeps_its_columns_in_order() {
    let query = lowered("SELECT * FROM orders o RIGHT JOIN customers c ON o.id = c.id").await;
    assert_eq!(outline(&query), "Left(customers | orders) on c.id = o.id");
    assert_eq!(query.query.columns[query.query.output[0].index()].name, "o.id");
    let anti = "SELECT name FROM orders o RIGHT ANTI JOIN customers c ON o.id = c.id";
    assert_eq!(plan(anti).await, "Anti(customers | orders) on c.id = o.id");
}

#[tokio::test]
async fn a_computed_key_does_not_split_the_join_graph() {
    let sql = "SELECT 1 FROM orders o JOIN customers c ON city = c.name
               JOIN customers d ON customer = d.id";
    assert_eq!(
        plan(sql).await,
        "Inner(Inner(orders > project | customers) on city = c.name | customers) \
         on CAST(customer AS BIGINT) = d.id > project"
    );
}

#[tokio::test]
async fn a_key_stays_above_an_outer_join_that_pads_it_and_a_join_that_guards_it() {
    for (join, key) in [("LEFT", "coalesce(c.id, 0)"), ("INNER", "100 / c.id")] {
        let sql = format!(
            "SELECT total FROM orders o {join} JOIN customers c ON city = c.name
             FULL JOIN customers d ON {key} = d.id"
        );
        let plan = plan(&sql).await;
        assert!(plan.contains("(orders | customers) on city = c.name > project | "), "{plan}");
    }
}

#[tokio::test]
async fn every_equality_between_the_sides_is_a_key() {
    let sql = "SELECT total FROM orders o FULL JOIN customers c
               ON (name IS NOT DISTINCT FROM city) AND c.id = o.id AND country < name";
    assert_eq!(
        plan(sql).await,
        "Full(orders | customers) on city <=> name on o.id = c.id if country < name"
    );
}

#[tokio::test]
async fn subqueries_become_semi_and_mark_joins() {
    let exists = "EXISTS (SELECT 1 FROM customers WHERE name = city)";
    assert_eq!(
        plan(&format!("SELECT id FROM orders WHERE {exists}")).await,
        "Semi(orders | customers) on city = name"
    );
    let plan = plan(&format!("SELECT id FROM orders WHERE id = 1 OR {exists}")).await;
    assert!(plan.starts_with("Mark(orders | customers) on city = name > filter"), "{plan}");
}

#[tokio::test]
async fn group_keys_are_columns_and_none_is_there_twice() {
    let sql = "SELECT a, b, upper(country), avg(total) FROM
               (SELECT city AS a, city AS b, country, total FROM orders) GROUP BY 1, 2, 3";
    assert_eq!(plan(sql).await, "orders > project > group(city, upper)");
}

#[tokio::test]
async fn grouping_sets_tell_two_names_of_one_column_apart() {
    let sql = "SELECT a, b, count(*) FROM (SELECT city AS a, city AS b FROM orders)
               GROUP BY ROLLUP (a, b)";
    let Relation::Aggregate { aggregate, .. } = lowered(sql).await.query.root else { panic!() };
    assert_eq!(aggregate.keys.len(), 2);
    let sets = aggregate.sets.unwrap();
    assert_eq!(sets.nulled, [[true, true], [false, true], [false, false]]);
    assert_eq!(sets.outputs.len(), 3);
    lowered("SELECT grouping(city) FROM orders GROUP BY CUBE (city, id % 2), country").await;
}

#[tokio::test]
async fn windows_with_the_same_keys_are_one() {
    let sql = "SELECT rank() OVER (PARTITION BY id % 2 ORDER BY total),
                      sum(id) OVER (PARTITION BY id % 2 ORDER BY total),
                      row_number() OVER (PARTITION BY city) FROM orders";
    let plan = plan(sql).await;
    assert_eq!(plan.matches("window(").count(), 2, "{plan}");
    assert!(plan.contains("window(id % 2)") && plan.contains("window(city)"), "{plan}");
}

#[tokio::test]
async fn a_sort_has_one_limit_directly_above_it() {
    let sql = "SELECT id FROM orders ORDER BY -total, id LIMIT 10 OFFSET 5";
    assert_eq!(plan(sql).await, "orders > project > sort(-total, id) > limit(5, Some(10))");
}

#[tokio::test]
async fn branches_yield_the_columns_of_their_union() {
    let sql = "SELECT customer, city FROM orders UNION SELECT id, name FROM customers";
    let plan = plan(sql).await;
    assert!(
        plan.starts_with("union(orders > ") && plan.ends_with("group(customer, city)"),
        "{plan}"
    );
}

#[tokio::test]
async fn a_recursive_query_reads_its_last_round() {
    let sql = "WITH RECURSIVE chain AS (SELECT id, name FROM customers WHERE id = 1 UNION ALL
               SELECT o.id, city FROM chain JOIN orders o ON o.id = chain.id) SELECT name FROM chain";
    let plan = plan(sql).await;
    assert!(plan.starts_with("recursive(customers[") && plan.contains("(last round |"), "{plan}");
}

#[tokio::test]
async fn unnesting_leaves_the_list_for_those_who_read_it() {
    let lists = "(SELECT make_array(id, id + 1) AS l, struct(id, name) AS s FROM customers)";
    let plan = plan(&format!("SELECT l, unnest(l), unnest(s) FROM {lists}")).await;
    assert!(plan.contains("unnest"), "{plan}");
    let nested = "(SELECT [[1], [2, 3]] AS a, [[4]] AS b)";
    lowered(&format!("SELECT unnest(unnest(a)), unnest(b) FROM {nested}")).await;
}

#[tokio::test]
async fn a_series_is_counted_and_not_read() {
    for (call, rows, last) in [
        ("generate_series(1, 1000000000000)", 1_000_000_000_000, 1_000_000_000_000),
        ("range(0, 9, 3)", 3, 6),
        ("generate_series(10, 1, -4)", 3, 2),
    ] {
        let query = lowered(&format!("SELECT * FROM {call}")).await;
        assert_eq!(query.query.tables[0].files.files().summary().rows, Rows(rows));
        let batch = query.program.table(TableId(0)).unwrap().rows(rows - 1..rows).unwrap();
        assert_eq!(batch.column(0).as_primitive::<Int64Type>().value(0), last);
    }
    assert_eq!(lowered("SELECT * FROM range(0)").await.query.tables[0].catalog_rows, Rows(0));
}

#[tokio::test]
async fn long_texts_count_in_the_size_of_a_generated_table() {
    let query = lowered("SELECT body FROM freight('documents', 1)").await.query;
    assert!(query.columns[query.output[0].index()].width > 5000.0);
}

#[tokio::test]
async fn small_tables_travel_in_the_program() {
    let days = "range(DATE '2024-01-01', DATE '2024-02-01', INTERVAL '1 day')";
    for (sql, rows) in [
        ("SELECT 1", 1),
        ("VALUES (1, 'a' || 'b'), (NULL, 'c')", 2),
        (&format!("SELECT * FROM {days}"), 31),
        (&format!("SELECT 1 FROM {days}"), 31),
    ] {
        let table = lowered(sql).await.program.table(TableId(0)).unwrap().clone();
        assert!(table.rows(0..rows).is_ok() && table.rows(0..rows + 1).is_err(), "{sql}");
    }
    let endless = "SELECT * FROM range(DATE '2000-01-01', DATE '2200-01-01', INTERVAL '1 second')";
    assert_eq!(try_lowered(endless).await.unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}

#[tokio::test]
async fn an_aggregate_is_shared_even_if_one_reader_needs_less_of_it() {
    let sql = "WITH t AS (SELECT city, sum(total) AS s, max(id) AS m FROM orders GROUP BY city)
               SELECT b.m FROM t a JOIN t b ON a.s < b.s";
    let plan = plan(sql).await;
    assert!(plan.starts_with("orders > group(orders.city); Inner(shared 0 | shared 0)"), "{plan}");
}

#[tokio::test]
async fn aggregates_that_differ_are_not_shared() {
    let self_join = "orders a JOIN orders b ON a.id = b.customer";
    for (a, b) in [
        ("max(id) FROM orders WHERE id < 5", "max(id) FROM orders WHERE id < 6"),
        ("max(id) FROM orders", "max(id) FROM blind"),
        ("max(random()) FROM orders", "max(random()) FROM orders"),
        ("count(*) FROM range(5)", "count(*) FROM range(6)"),
        (&format!("max(a.id) FROM {self_join}"), &format!("max(b.id) FROM {self_join}")),
    ] {
        assert!(lowered(&format!("SELECT {a} UNION ALL SELECT {b}")).await.query.shared.is_empty());
    }
}

#[tokio::test]
async fn expressions_say_whether_they_can_fail_or_vary() {
    for (expr, fallible, volatile) in [
        ("city LIKE 'a%' OR total > 5", false, false),
        ("CAST(customer AS BIGINT)", false, false),
        ("CAST(id AS INT)", true, false),
        ("CAST(city AS DATE)", true, false),
        ("TRY_CAST(city AS INT)", false, false),
        ("100 / id", true, false),
        ("id % 7", false, false),
        ("sqrt(id)", true, false),
        ("random()", false, true),
        ("rank() OVER (ORDER BY city)", false, false),
        ("row_number() OVER (ORDER BY city)", false, true),
        ("max(id) OVER (ORDER BY city ROWS 1 PRECEDING)", false, true),
        ("array_agg(id)", true, true),
        ("max(id)", false, false),
    ] {
        let exprs = lowered(&format!("SELECT {expr} FROM orders")).await.query.exprs;
        assert_eq!(exprs.iter().any(|expr| expr.fallible), fallible, "{expr}");
        assert_eq!(exprs.iter().any(|expr| expr.volatile), volatile, "{expr}");
    }
}

#[tokio::test]
async fn run5_an_order_that_cannot_show_leaves_a_query_repeatable() {
    for (query, is_repeatable) in [
        ("mode() WITHIN GROUP (ORDER BY city) FROM orders", true),
        ("percentile_disc(0.5) WITHIN GROUP (ORDER BY id::float8) FROM orders GROUP BY city", true),
        ("string_agg(DISTINCT city, ',') FROM orders GROUP BY customer", true),
        ("array_agg(DISTINCT id), count(*) FROM orders GROUP BY city HAVING max(id) > 1", true),
        ("array_agg(DISTINCT id), array_agg(DISTINCT city) FROM orders GROUP BY customer", true),
        ("count(DISTINCT city), count(DISTINCT id), min(id::float8) FROM orders", true),
        (
            "* FROM orders JOIN (SELECT id, string_agg(DISTINCT city, ',') FROM orders GROUP BY id) s USING (id)",
            true,
        ),
        ("string_agg(city, ',' ORDER BY customer) FROM orders", true),
        ("city FROM orders INTERSECT ALL SELECT city FROM orders WHERE id > 1", true),
        ("city, id FROM orders EXCEPT ALL SELECT city, 1 FROM orders", true),
        ("city, count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5", true),
        ("city, count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC LIMIT 5", false),
        ("city, count(*) FROM orders GROUP BY ROLLUP (city) ORDER BY 1 LIMIT 5", false),
        (
            "* FROM (SELECT DISTINCT city FROM orders) c JOIN orders USING (city) ORDER BY 1 LIMIT 5",
            false,
        ),
        ("mode() WITHIN GROUP (ORDER BY random()) FROM orders", false),
        ("mode() WITHIN GROUP (ORDER BY city::numeric) FROM orders", false),
        ("array_agg(DISTINCT random()) FROM orders", false),
        ("array_agg(DISTINCT city::numeric) FROM orders", false),
        ("array_agg(DISTINCT id), array_agg(id) FROM orders", false),
        ("city::numeric FROM orders EXCEPT ALL SELECT 1", false),
        ("city::float8 FROM orders EXCEPT ALL SELECT 0", false),
        ("lag(random()) OVER (ORDER BY id) FROM (SELECT id FROM orders) ids", false),
    ] {
        let lowered = lowered(&format!("SELECT {query}")).await;
        assert_eq!(lowered.query.is_repeatable(), is_repeatable, "{query}");
    }
}

#[tokio::test]
async fn a_with_query_that_can_vary_is_computed_once() {
    for varying in [
        "SELECT id, random() AS x FROM orders",
        "SELECT id, total AS x FROM orders LIMIT 5",
        "SELECT id, row_number() OVER (ORDER BY city) AS x FROM orders",
    ] {
        let sql = format!(
            "WITH t AS ({varying}), u AS (SELECT * FROM t) SELECT 1 FROM t JOIN u USING (id)
             WHERE t.id < 5 AND EXISTS (SELECT 1 FROM t v WHERE v.x > u.x)"
        );
        let plan = plan(&sql).await;
        assert!(plan.starts_with("orders > "), "{plan}");
        assert_eq!((plan.matches("orders >").count(), plan.matches("shared 0").count()), (1, 3));
    }
    let twice = "SELECT * FROM (SELECT random()) t UNION ALL SELECT * FROM (SELECT random()) t";
    assert!(lowered(twice).await.query.shared.is_empty());
}

#[tokio::test]
async fn no_column_is_fetched_late_beside_a_recursion() {
    let may_fetch_late = async |rows: &str| {
        let sql = format!(
            "WITH RECURSIVE r (n) AS ({rows}) SELECT city FROM r JOIN orders ON id = n LIMIT 5"
        );
        lowered(&sql).await.query.columns.iter().any(|it| it.row_positions.is_some())
    };
    assert!(may_fetch_late("SELECT id FROM customers").await);
    assert!(!may_fetch_late("SELECT 1 UNION ALL SELECT n + 1 FROM r").await);
}
