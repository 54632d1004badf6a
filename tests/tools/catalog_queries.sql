-- Questions of the kinds that DBeaver, Metabase and Grafana ask of the catalog, with the constructs that they use.
-- The schema `shop` has the tables `parcels` and `stops`, and the view `heavy`. PostgreSQL must give the same rows.

-- Grafana: the version, an extension, and tables and columns by the search path.
SELECT current_setting('server_version_num')::int / 100 >= 1400;
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';
SELECT quote_ident(table_name) AS "table" FROM information_schema.tables
WHERE quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                         array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
         string_to_array(current_setting('search_path'), ',') s);
SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('shop."stops"'), 1) = 2
    THEN quote_ident(table_schema) = (parse_ident('shop."stops"'))[1]
        AND quote_ident(table_name) = (parse_ident('shop."stops"'))[2] END;

-- Metabase: tables with comments and estimates, columns with keys, rights, enums, indexes and foreign keys.
SELECT n.nspname, c.relname, CASE c.relkind WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' END, d.description,
    nullif(stat.n_live_tup, 0)
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON c.relnamespace = n.oid
LEFT JOIN pg_catalog.pg_description d ON c.oid = d.objoid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass
LEFT JOIN pg_stat_user_tables stat ON n.nspname = stat.schemaname AND c.relname = stat.relname
WHERE n.nspname !~ '^pg_' AND n.nspname = 'shop' AND c.relkind IN ('r', 'p', 'v', 'f', 'm');
SELECT c.table_name, c.column_name, c.ordinal_position - 1, pk.column_name IS NOT NULL,
    CASE WHEN c.udt_schema IN ('public', 'pg_catalog') THEN format('%s', c.udt_name) END,
    col_description(CAST(CAST(format('%I.%I', CAST(c.table_schema AS text), CAST(c.table_name AS text)) AS regclass) AS oid),
        c.ordinal_position),
    (column_default IS NULL OR lower(column_default) = 'null') AND is_nullable = 'NO' AND is_identity = 'NO'
FROM information_schema.columns c
LEFT JOIN (SELECT tc.table_schema, tc.table_name, kc.column_name FROM information_schema.table_constraints tc
    JOIN information_schema.key_column_usage kc USING (constraint_name, table_schema, table_name)
    WHERE tc.constraint_type = 'PRIMARY KEY') pk
ON c.table_schema = pk.table_schema AND c.table_name = pk.table_name AND c.column_name = pk.column_name
WHERE c.table_schema = 'shop';
SELECT t.name, pg_catalog.has_any_column_privilege(current_user, '"' || t.schemaname || '"."' || t.name || '"', 'select')
FROM (SELECT schemaname, tablename AS name FROM pg_catalog.pg_tables
    UNION SELECT schemaname, viewname FROM pg_catalog.pg_views
    UNION SELECT schemaname, matviewname FROM pg_catalog.pg_matviews) t
WHERE t.schemaname = 'shop' AND pg_catalog.has_schema_privilege(current_user, t.schemaname, 'usage');
SELECT nspname, typname FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
WHERE t.oid IN (SELECT DISTINCT enumtypid FROM pg_enum);
SELECT tmp.relname, trim(BOTH '"' FROM pg_catalog.pg_get_indexdef(tmp.index_oid, tmp.pos, false))
FROM (SELECT ct.relname, i.indexrelid AS index_oid, (information_schema._pg_expandarray(i.indkey)).n AS pos
    FROM pg_catalog.pg_class ct JOIN pg_catalog.pg_namespace n ON ct.relnamespace = n.oid
    JOIN pg_catalog.pg_index i ON ct.oid = i.indrelid
    WHERE pg_catalog.pg_get_expr(i.indpred, i.indrelid) IS NULL AND n.nspname = 'shop') tmp
WHERE tmp.pos = 1;
SELECT own.attname, other.attname FROM pg_constraint c
JOIN pg_attribute own ON c.conrelid = own.attrelid JOIN pg_attribute other ON c.confrelid = other.attrelid
WHERE c.contype = 'f'::char AND own.attnum = ANY (c.conkey) AND other.attnum = ANY (c.confkey);

-- DBeaver: the session, schemas, types, tables, columns, constraints, indexes and the other branches of its tree.
SELECT current_schema(), session_user = current_user, count(*) FROM pg_catalog.pg_database WHERE datname = current_database();
SELECT string_agg(word, ',') LIKE '%select%' FROM pg_catalog.pg_get_keywords() WHERE word <> ALL ('{a,abs}'::text[]);
SELECT n.nspname, d.description FROM pg_catalog.pg_namespace n
LEFT JOIN pg_catalog.pg_description d ON d.objoid = n.oid AND d.objsubid = 0 AND d.classoid = 'pg_namespace'::regclass
WHERE nspname = 'shop';
SELECT t.oid::int, t.typname, c.relkind, format_type(nullif(t.typbasetype, 0), t.typtypmod) FROM pg_catalog.pg_type t
LEFT JOIN pg_catalog.pg_type et ON et.oid = t.typelem LEFT JOIN pg_catalog.pg_class c ON c.oid = t.typrelid
WHERE t.typname LIKE '%int4' AND (c.relkind IS NULL OR c.relkind = 'c') AND (et.typcategory IS NULL OR et.typcategory <> 'C');
SELECT c.relname, pg_catalog.pg_get_expr(c.relpartbound, c.oid), pg_catalog.pg_get_partkeydef(c.oid),
    pg_catalog.pg_total_relation_size(c.oid) >= 0
FROM pg_catalog.pg_class c WHERE c.relnamespace = 'shop'::regnamespace AND c.relkind NOT IN ('i', 'I', 'c');
SELECT c.relname, a.attname, a.attnotnull, pg_catalog.pg_get_expr(ad.adbin, ad.adrelid, true), dsc.description
FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON a.attrelid = c.oid
LEFT JOIN pg_catalog.pg_attrdef ad ON a.attrelid = ad.adrelid AND a.attnum = ad.adnum
LEFT JOIN pg_catalog.pg_description dsc ON c.oid = dsc.objoid AND a.attnum = dsc.objsubid
LEFT JOIN pg_depend dep ON dep.refobjid = a.attrelid AND dep.deptype = 'i' AND dep.refobjsubid = a.attnum
    AND dep.classid = dep.refclassid
WHERE NOT a.attisdropped AND a.attnum > 0 AND c.oid = 'shop.parcels'::regclass;
SELECT c.conname, t.relname, rt.relnamespace,
    CASE WHEN c.contype = 'c' THEN "substring"(pg_get_constraintdef(c.oid), 7) END
FROM pg_catalog.pg_constraint c JOIN pg_catalog.pg_class t ON t.oid = c.conrelid
LEFT JOIN pg_catalog.pg_class rt ON rt.oid = c.confrelid WHERE t.relnamespace = 'shop'::regnamespace;
SELECT c.relname, i.indisprimary, i.indkey AS keys, pg_catalog.pg_get_expr(i.indexprs, i.indrelid, true),
    pg_catalog.pg_stat_get_numscans(i.indexrelid)
FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid WHERE i.indrelid = 'shop.parcels'::regclass;
SELECT i.inhrelid FROM pg_catalog.pg_inherits i, pg_catalog.pg_class c WHERE i.inhparent = 'shop.parcels'::regclass AND c.oid = i.inhrelid;
SELECT x.tgname FROM pg_catalog.pg_trigger x LEFT JOIN pg_catalog.pg_proc p ON p.oid = x.tgfoid WHERE NOT x.tgisinternal;
SELECT p.proname, pg_catalog.pg_get_expr(p.proargdefaults, 0) FROM pg_catalog.pg_proc p WHERE p.pronamespace = 'shop'::regnamespace;
SELECT policyname FROM pg_catalog.pg_policies WHERE schemaname = 'shop';
SELECT sequencename FROM pg_catalog.pg_sequences WHERE schemaname = 'shop';
SELECT rulename FROM pg_catalog.pg_rewrite r WHERE r.ev_class = 'shop.parcels'::regclass AND r.ev_type <> '1'::"char";
SELECT column_name, data_type, udt_name, character_maximum_length, datetime_precision
FROM information_schema.columns WHERE table_schema = 'shop';
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'shop.places'::regclass AND attnum > 0;
SELECT ns.nspname, t.typname, t.oid::int, p.proname = 'array_recv', r.rngsubtype::int
FROM pg_type t JOIN pg_namespace ns ON ns.oid = t.typnamespace JOIN pg_proc p ON p.oid = t.typreceive
LEFT JOIN pg_range r ON r.rngtypid = t.oid WHERE t.typname IN ('int4', '_int4', 'text', 'uuid');
SELECT t.typname, item.typname, c.relkind
FROM (SELECT pg_type.*, proname FROM pg_type LEFT JOIN pg_proc ON pg_proc.oid = pg_type.typreceive) t
JOIN pg_type item ON item.oid = CASE WHEN t.proname = 'array_recv' THEN t.typelem END
LEFT JOIN pg_class c ON c.oid = item.typrelid WHERE item.typname IN ('numeric', 'jsonb');
SELECT t.oid, e.enumlabel FROM pg_enum e JOIN pg_type t ON t.oid = e.enumtypid ORDER BY oid, enumsortorder;
