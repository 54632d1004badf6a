//! Which tables and views the two schemas have.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use datafusion_pg_catalog::pg_catalog::PG_CATALOG_TABLES;

pub const PG_CATALOG: &str = "pg_catalog";
pub const INFORMATION_SCHEMA: &str = "information_schema";

/// The tables that are the same in every PostgreSQL.
pub const CONSTANT: [&str; 5] =
    ["pg_am", "pg_get_keywords", "pg_language", "pg_tablespace", "pg_type"];
/// Those that are made for each statement.
pub const LIVE: [&str; 17] = [
    "pg_auth_members",
    "pg_depend",
    "pg_description",
    "pg_rewrite",
    "pg_attrdef",
    "pg_attribute",
    "pg_class",
    "pg_constraint",
    "pg_cursors",
    "pg_database",
    "pg_index",
    "pg_namespace",
    "pg_prepared_statements",
    "pg_proc",
    "pg_roles",
    "pg_settings",
    "pg_stat_activity",
];

/// The query of each of `views.sql`, by its schema and name.
static VIEWS: LazyLock<BTreeMap<(&str, &str), &str>> = LazyLock::new(|| {
    let definitions = include_str!("views.sql").split("CREATE VIEW ").skip(1);
    let view = |definition: &'static str| {
        let (name, query) = definition.split_once(" AS")?;
        Some((name.split_once('.')?, query))
    };
    definitions.filter_map(view).collect()
});

/// The query of one of the catalog's views.
pub fn view(schema: Option<&str>, name: &str) -> Option<&'static str> {
    VIEWS.get(&(schema.unwrap_or(PG_CATALOG), name)).copied()
}

/// Whether it is in either schema. A bare name is looked for in `pg_catalog` first.
pub fn has(schema: Option<&str>, name: &str) -> bool {
    match schema {
        Some(schema) => [PG_CATALOG, INFORMATION_SCHEMA].contains(&schema),
        None => is_table(name) || view(None, name).is_some(),
    }
}

pub fn is_table(name: &str) -> bool {
    let is_known = || [PG_CATALOG_TABLES, &CONSTANT, &LIVE].iter().any(|it| it.contains(&name));
    name.starts_with("pg_") && is_known() && view(None, name).is_none()
}

/// Whether a table never has rows.
pub fn is_empty(name: &str) -> bool {
    !CONSTANT.contains(&name) && !LIVE.contains(&name)
}
