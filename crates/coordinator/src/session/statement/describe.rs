//! `DESCRIBE`, and each `SHOW` that is about the catalog. All but one are queries of `pg_catalog`.

use pivotwell_catalog::WrittenName;
use pivotwell_dialect::quote_name;
use pivotwell_protocol::Result;

use super::{Command, Place, Statement};
use crate::session::ddl::Words;
use crate::session::script::Piece;

const BUILT_IN: &str = "('pg_catalog', 'information_schema')";

/// `None` if the statement is none of these.
pub(super) fn parse(piece: &Piece) -> Result<Option<Statement>> {
    let mut words = Words::new(&piece.tokens);
    let describes = words.take("DESCRIBE") || words.take("DESC");
    if describes
        && ["SELECT", "WITH", "VALUES", "FROM"].iter().any(|it| words.peek(it))
        && let Some(query) = piece.part(1..piece.tokens.len())
    {
        let command = Command::Describe(Statement::parse_query(query)?.into());
        return Ok(Some(Statement::new(piece, command)));
    }
    let sql = if describes || words.take("SHOW COLUMNS FROM") || words.take("SHOW COLUMNS IN") {
        words.form = "DESCRIBE name, or DESCRIBE query.";
        let _ = words.take("TABLE") || words.take("VIEW");
        format!(
            "SELECT attname AS column_name, format_type(atttypid, atttypmod) AS data_type,
                CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
                adbin AS column_default, col_description(attrelid, attnum) AS comment
            FROM pg_catalog.pg_attribute
            LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
            WHERE attrelid = {} ORDER BY attnum",
            oid_of(&words.relation()?)
        )
    } else if words.take("SHOW CREATE") {
        words.form = "SHOW CREATE {TABLE | VIEW | MATERIALIZED VIEW} name.";
        let _ = words.take("TABLE") || words.take("VIEW") || words.take("MATERIALIZED VIEW");
        format!("SELECT pg_get_tabledef({}) AS create_statement", oid_of(&words.relation()?))
    } else if words.take("SHOW DATABASES") {
        "SELECT current_database() AS database_name".into()
    } else if words.take("SHOW SCHEMAS") {
        words.form = "SHOW SCHEMAS.";
        format!(
            "SELECT schema_name FROM information_schema.schemata
            WHERE schema_name NOT IN {BUILT_IN} ORDER BY schema_name"
        )
    } else if words.take("SHOW TABLES") {
        words.form = "SHOW TABLES [FROM schema].";
        let wanted = match words.take("FROM") || words.take("IN") {
            true => format!("= {}::regnamespace::text", text(&quote_name(&words.name()?))),
            false => format!("NOT IN {BUILT_IN}"),
        };
        format!(
            "SELECT nspname AS table_schema, relname AS table_name FROM pg_catalog.pg_class
            JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
            WHERE relkind <> 'i' AND nspname {wanted} ORDER BY 1, 2"
        )
    } else {
        return Ok(None);
    };
    words.end()?;
    Ok(Some(Statement::unwritten(sql.into(), Command::Query(Place::Coordinator))))
}

fn oid_of(WrittenName { schema, name }: &WrittenName) -> String {
    let parts = Vec::from_iter(schema.iter().chain([name]).map(|it| quote_name(it)));
    format!("{}::regclass", text(&parts.join(".")))
}

fn text(value: &str) -> String {
    format!("'{}'", value.replace('\'', "''"))
}
