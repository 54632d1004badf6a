-- The views of `pg_catalog` and `information_schema`. Each begins with its name and AS.

CREATE VIEW pg_catalog.pg_tables AS
SELECT n.nspname AS schemaname, c.relname AS tablename, pg_get_userbyid(c.relowner) AS tableowner,
       NULL::text AS tablespace, c.relhasindex AS hasindexes, false AS hasrules,
       false AS hastriggers, c.relrowsecurity AS rowsecurity
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'r';

CREATE VIEW pg_catalog.pg_policies AS
SELECT schema_name AS schemaname, table_name AS tablename, name AS policyname,
       CASE WHEN is_permissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive,
       string_to_array(roles, ', ') AS roles, command AS cmd, using_condition AS qual,
       check_condition AS with_check
FROM system.policies;

CREATE VIEW pg_catalog.pg_views AS
SELECT n.nspname AS schemaname, c.relname AS viewname, pg_get_userbyid(c.relowner) AS viewowner,
       pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT n.nspname AS schemaname, c.relname AS matviewname,
       pg_get_userbyid(c.relowner) AS matviewowner, NULL::text AS tablespace,
       c.relhasindex AS hasindexes, true AS ispopulated, pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT n.nspname AS schemaname, t.relname AS tablename, c.relname AS indexname,
       NULL::text AS tablespace, pg_get_indexdef(c.oid) AS indexdef
FROM pg_index i
JOIN pg_class c ON c.oid = i.indexrelid
JOIN pg_class t ON t.oid = i.indrelid
JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT c.oid AS relid, n.nspname AS schemaname, c.relname, c.reltuples::bigint AS n_live_tup,
       0 AS n_dead_tup
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'r' AND n.nspname NOT IN ('pg_catalog', 'system');

CREATE VIEW pg_catalog.pg_sequences AS
SELECT '' AS schemaname, '' AS sequencename, '' AS sequenceowner, '' AS data_type,
       0::bigint AS start_value, 0::bigint AS min_value, 0::bigint AS max_value,
       0::bigint AS increment_by, false AS cycle, 0::bigint AS cache_size, 0::bigint AS last_value
WHERE false;

CREATE VIEW pg_catalog.pg_stat_user_indexes AS
SELECT t.oid AS relid, i.indexrelid, n.nspname AS schemaname, t.relname,
       c.relname AS indexrelname, 0::bigint AS idx_scan, 0::bigint AS idx_tup_read,
       0::bigint AS idx_tup_fetch
FROM pg_index i
JOIN pg_class c ON c.oid = i.indexrelid
JOIN pg_class t ON t.oid = i.indrelid
JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, false AS usecreatedb, rolsuper AS usesuper,
       false AS userepl, false AS usebypassrls, '********' AS passwd,
       NULL::timestamptz AS valuntil, NULL::text[] AS useconfig
FROM pg_roles;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name,
       pg_get_userbyid(nspowner) AS schema_owner, NULL::text AS default_character_set_catalog,
       NULL::text AS default_character_set_schema, NULL::text AS default_character_set_name,
       NULL::text AS sql_path
FROM pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
       CASE c.relkind WHEN 'v' THEN 'VIEW' WHEN 'm' THEN 'MATERIALIZED VIEW'
            ELSE 'BASE TABLE' END AS table_type,
       NULL::text AS self_referencing_column_name, NULL::text AS reference_generation,
       NULL::text AS user_defined_type_catalog, NULL::text AS user_defined_type_schema,
       NULL::text AS user_defined_type_name, 'NO' AS is_insertable_into, 'NO' AS is_typed,
       NULL::text AS commit_action
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind <> 'i';

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
       pg_get_viewdef(c.oid) AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable,
       'NO' AS is_insertable_into
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind = 'v';

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, c.relname AS table_name,
       a.attname AS column_name, a.attnum::int AS ordinal_position, d.adbin AS column_default,
       CASE WHEN a.attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
       CASE WHEN a.attndims > 0 THEN 'ARRAY' ELSE format_type(t.oid, NULL) END AS data_type,
       CASE WHEN t.typname IN ('bpchar', 'varchar') THEN nullif(a.atttypmod, -1) - 4
            END::int AS character_maximum_length,
       CASE WHEN t.typname IN ('bpchar', 'varchar') THEN (nullif(a.atttypmod, -1) - 4) * 4
            END::int AS character_octet_length,
       CASE t.typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64
            WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
            WHEN 'numeric' THEN nullif(a.atttypmod, -1) / 65536 END::int AS numeric_precision,
       CASE WHEN t.typname = 'numeric' THEN 10
            WHEN t.typcategory = 'N' THEN 2 END::int AS numeric_precision_radix,
       CASE WHEN t.typname = 'numeric' THEN (nullif(a.atttypmod, -1) - 4) % 65536
            WHEN t.typname IN ('int2', 'int4', 'int8') THEN 0 END::int AS numeric_scale,
       CASE WHEN t.typname = 'date' THEN 0
            WHEN t.typcategory IN ('D', 'T') THEN coalesce(nullif(a.atttypmod, -1), 6)
            END::int AS datetime_precision,
       NULL::text AS interval_type, NULL::text AS character_set_name, NULL::text AS collation_name,
       NULL::text AS domain_schema, NULL::text AS domain_name, current_database() AS udt_catalog,
       'pg_catalog' AS udt_schema, t.typname AS udt_name, 'NO' AS is_identity,
       NULL::text AS identity_generation, 'NEVER' AS is_generated,
       NULL::text AS generation_expression, 'NO' AS is_updatable
FROM pg_attribute a
JOIN pg_class c ON c.oid = a.attrelid
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_type t ON t.oid = a.atttypid
LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
WHERE c.relkind <> 'i';

CREATE VIEW information_schema.table_privileges AS
SELECT grantor, CASE user_name WHEN 'public' THEN 'PUBLIC' ELSE user_name END AS grantee,
       current_database() AS table_catalog, schema_name AS table_schema, table_name,
       privilege AS privilege_type, CASE WHEN is_grantable THEN 'YES' ELSE 'NO' END AS is_grantable,
       CASE privilege WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM system.grants
WHERE column_name IS NULL;

CREATE VIEW information_schema.column_privileges AS
SELECT grantor, CASE user_name WHEN 'public' THEN 'PUBLIC' ELSE user_name END AS grantee,
       current_database() AS table_catalog, schema_name AS table_schema, table_name, column_name,
       privilege AS privilege_type, CASE WHEN is_grantable THEN 'YES' ELSE 'NO' END AS is_grantable
FROM system.grants
WHERE column_name IS NOT NULL;

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges;

CREATE VIEW information_schema.routines AS
SELECT current_database() AS specific_catalog, 'pg_catalog' AS specific_schema,
       proname AS specific_name, current_database() AS routine_catalog,
       'pg_catalog' AS routine_schema, proname AS routine_name, 'FUNCTION' AS routine_type,
       pg_get_function_result(oid) AS data_type, NULL::text AS routine_definition
FROM pg_proc
WHERE prolang <> 12;

CREATE VIEW information_schema.character_sets AS
SELECT NULL::text AS character_set_catalog, NULL::text AS character_set_schema,
       'UTF8' AS character_set_name, 'UCS' AS character_repertoire, 'UTF8' AS form_of_use;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
       k.conname AS constraint_name, current_database() AS table_catalog,
       n.nspname AS table_schema, t.relname AS table_name,
       CASE k.contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'c' THEN 'CHECK' ELSE 'UNIQUE' END AS constraint_type,
       'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced,
       CASE k.contype WHEN 'u' THEN 'YES' END AS nulls_distinct
FROM pg_constraint k
JOIN pg_class t ON t.oid = k.conrelid
JOIN pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW information_schema.check_constraints AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
       k.conname AS constraint_name, substr(pg_get_constraintdef(k.oid), 7) AS check_clause
FROM pg_constraint k JOIN pg_namespace n ON n.oid = k.connamespace
WHERE k.contype = 'c';

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema,
       k.conname AS constraint_name, current_database() AS table_catalog,
       n.nspname AS table_schema, t.relname AS table_name, a.attname AS column_name,
       a.attnum::int AS ordinal_position, NULL::int AS position_in_unique_constraint
FROM pg_constraint k
JOIN pg_class t ON t.oid = k.conrelid
JOIN pg_namespace n ON n.oid = t.relnamespace
JOIN pg_attribute a ON a.attrelid = k.conindid;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, t.relname AS table_name,
       a.attname AS column_name, current_database() AS constraint_catalog,
       n.nspname AS constraint_schema, k.conname AS constraint_name
FROM pg_constraint k
JOIN pg_class t ON t.oid = k.conrelid
JOIN pg_namespace n ON n.oid = t.relnamespace
JOIN pg_attribute a ON a.attrelid = k.conindid;

CREATE VIEW information_schema.referential_constraints AS
SELECT '' AS constraint_catalog, '' AS constraint_schema, '' AS constraint_name,
       '' AS unique_constraint_catalog, '' AS unique_constraint_schema,
       '' AS unique_constraint_name, '' AS match_option, '' AS update_rule, '' AS delete_rule
WHERE false;
