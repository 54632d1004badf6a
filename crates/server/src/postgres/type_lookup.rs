//! The query by which asyncpg asks about a type, before it first sends or reads an array of it.
//!
//! It follows domains and composite types by a recursion inside a subquery, which cannot be planned.
//! There are no such types here, so a plain query has the same rows.

use pgwire::api::Type;

const PLAIN: &str = "\
SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, t.typtype AS kind,
    CAST(NULL AS int) AS basetype, t.typelem AS elemtype, e.typdelim AS elemdelim,
    CAST(NULL AS int) AS range_subtype, NULL AS attrtypoids, NULL AS attrnames,
    CASE WHEN t.oid = ANY($1) THEN 0 ELSE 1 END AS depth,
    NULL AS basetype_name, t.typelem::regtype::text AS elemtype_name, NULL AS range_subtype_name
FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_type e ON t.typlen = -1 AND t.typelem = e.oid
WHERE t.oid = ANY($1) OR t.oid IN (SELECT typelem FROM pg_catalog.pg_type WHERE oid = ANY($1))
ORDER BY depth DESC";

/// What to prepare instead, if `sql` is that query, and the type of its parameter. Of any other array
/// the driver would have to ask first.
pub fn instead_of(sql: &str) -> Option<(String, Vec<u32>)> {
    let is_lookup = sql.starts_with("WITH RECURSIVE typeinfo_tree(")
        && sql.contains("WITH RECURSIVE typebases(")
        && sql.contains("ti.oid = any($1::oid[])");
    is_lookup.then(|| (PLAIN.into(), vec![Type::OID_ARRAY.oid()]))
}
