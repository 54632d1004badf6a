use pivotwell_planner::query::{Column, Relation};

use crate::lower::testing::lowered;

async fn share(table: &str, filter: &str) -> f64 {
    match lowered(&format!("SELECT id FROM {table} WHERE {filter}")).await.query.root {
        Relation::Scan { selectivity, .. } => selectivity,
        other => panic!("{other:?}"),
    }
}

async fn assert_shares(table: &str, cases: &[(&str, f64)]) {
    for (filter, expected) in cases {
        let share = share(table, filter).await;
        assert!((share / expected - 1.0).abs() < 0.02, "{filter}: {share}, not {expected}");
    }
}

async fn column(expr: &str) -> Column {
    let query = lowered(&format!("SELECT {expr} FROM orders")).await.query;
    query.columns[query.output[0].index()].clone()
}

#[tokio::test]
async fn a_sample_sees_correlation_and_patterns() {
    let cases = [("city = 'city3' AND country = 'country3'", 0.05), ("city LIKE '%1_'", 0.5)];
    assert_shares("orders", &cases).await;
}

#[tokio::test]
async fn a_sample_without_hits_bounds_the_estimate() {
    assert_shares("orders", &[("city = 'city3' AND country = 'country4'", 0.0005)]).await;
    assert_shares("orders", &[("id = 5000 AND city = 'city1'", 0.000_025)]).await;
}

#[tokio::test]
async fn a_predicate_that_fails_on_the_sample_is_still_estimated() {
    assert_shares("orders", &[("CAST(city AS INT) IS NOT NULL", 1.0)]).await;
}

#[tokio::test]
async fn without_a_sample_counts_and_ranges_decide() {
    let cases = [
        ("city = 'city3' AND country = 'country3'", 0.005),
        ("city IN ('a', 'b', 'c', 'd')", 0.2),
        ("city <> 'a'", 0.95),
        ("customer IS NULL", 0.25),
        ("id >= 100 AND id < 200", 0.1),
        ("total BETWEEN 100 AND 350", 0.25),
        ("placed < DATE '2020-01-11'", 0.01),
        ("extract(month FROM placed) = 3", 1.0 / 12.0),
        ("date_part('month', placed) = 3", 1.0 / 12.0),
        ("id < 100 OR city = 'a'", 0.145),
        ("id > 5000", 0.001),
    ];
    assert_shares("blind", &cases).await;
}

#[tokio::test]
async fn a_predicate_over_two_tables_is_estimated_from_the_sample_of_each() {
    let sql = "SELECT 1 FROM orders o JOIN customers c ON o.id = c.id
               WHERE city LIKE '%1_' OR name LIKE '%7'";
    let exprs = lowered(sql).await.query.exprs;
    assert!((exprs[0].selectivity - 0.55).abs() < 0.001, "{exprs:?}");
}

#[tokio::test]
async fn limits_carry_through_simple_expressions() {
    for (expr, limit) in [
        ("placed", Some(1000.0)),
        ("CAST(customer AS BIGINT)", Some(199.0)),
        ("date_part('year', placed)", Some(3.0)),
        ("extract(year FROM placed)", Some(3.0)),
        ("id % 7", Some(7.0)),
        ("CASE WHEN id > 5 THEN 'a' ELSE 'b' END", Some(2.0)),
        ("id > 5", Some(2.0)),
        ("city", None),
    ] {
        assert_eq!(column(expr).await.distinct_limit, limit, "{expr}");
    }
    let city = column("upper(city) AS town").await;
    assert_eq!((city.name.as_str(), city.distinct, city.width), ("town", Some(20.0), 11.0));
}
