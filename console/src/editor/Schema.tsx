import type { SQLNamespace } from "@codemirror/lang-sql";
import { useMemo, useState } from "react";
import { useSelect } from "../api/hooks";
import { matches, Search } from "../parts/Controls";

const COLUMNS = `
  SELECT table_schema AS schema, table_name AS "table", column_name AS name, data_type AS type,
    quote_ident(table_name) AS table_sql, quote_ident(column_name) AS name_sql
  FROM information_schema.columns
  WHERE table_schema NOT IN ('pg_catalog', 'information_schema')
  ORDER BY table_schema, table_name, ordinal_position`;

interface ColumnRow {
  schema: string;
  table: string;
  name: string;
  type: string;
  /** The names as they are written in SQL. Only the server knows which words need quotes. */
  table_sql: string;
  name_sql: string;
}

/** The columns of each table, by its name with its schema's. */
export type Tables = Map<string, ColumnRow[]>;

export function useSchema(): Tables {
  const { data } = useSelect<ColumnRow>(COLUMNS);
  return useMemo(() => Map.groupBy(data ?? [], (it) => `${it.schema}.${it.table}`), [data]);
}

export const columnsOf = (tables: Tables) => [
  ...new Set([...tables.values()].flat().map((it) => it.name_sql)),
];

export function namespaceOf(tables: Tables): SQLNamespace {
  const entries = [...tables.values()].flatMap((columns) => {
    const children = columns.map((it) => ({
      label: it.name,
      apply: it.name_sql,
      type: "property",
    }));
    return columns.slice(0, 1).map(({ schema, table, table_sql }) => {
      const self = { label: table, apply: table_sql, type: "type" };
      // CodeMirror splits a key at each dot that is not escaped.
      return [`${schema}.${table.replaceAll(".", "\\.")}`, { self, children }];
    });
  });
  return Object.fromEntries(entries);
}

export function SchemaTree(props: { tables: Tables; onChoose: (name: string) => void }) {
  const [search, setSearch] = useState("");
  const shown = [...props.tables].filter(
    ([name, columns]) =>
      matches(name, search) || columns.some((column) => matches(column.name, search)),
  );
  return (
    <aside className="card schema" aria-label="Schema">
      <Search what="Find a table or column" value={search} onChange={setSearch} />
      {shown.map(([name, columns]) => (
        <details key={name} open={search !== "" && shown.length <= 5}>
          <summary className="line">{name.replace(/^public\./, "")}</summary>
          {columns.map((column) => (
            <button key={column.name} type="button" onClick={() => props.onChoose(column.name_sql)}>
              <span>{column.name}</span>
              <span className="muted line">{column.type}</span>
            </button>
          ))}
        </details>
      ))}
    </aside>
  );
}
