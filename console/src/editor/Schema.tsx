import type { SQLNamespace } from "@codemirror/lang-sql";
import { useMemo, useState } from "react";
import { useSelect } from "../api/hooks";
import { Search } from "../parts/Controls";

const COLUMNS = `
  SELECT table_schema AS schema, table_name AS "table", column_name AS name, data_type AS type
  FROM information_schema.columns
  WHERE table_schema NOT IN ('pg_catalog', 'information_schema')
  ORDER BY table_schema, table_name, ordinal_position`;

interface ColumnRow {
  schema: string;
  table: string;
  name: string;
  type: string;
}

/** The columns of each table, by its name with its schema's. */
export type Tables = Map<string, ColumnRow[]>;

export function useSchema(): Tables {
  const { data } = useSelect<ColumnRow>(COLUMNS);
  return useMemo(() => Map.groupBy(data ?? [], (it) => `${it.schema}.${it.table}`), [data]);
}

export const namespaceOf = (tables: Tables): SQLNamespace =>
  Object.fromEntries([...tables].map(([name, columns]) => [name, columns.map((it) => it.name)]));

export const quoted = (name: string) =>
  /^[a-z_][a-z0-9_]*$/.test(name) ? name : `"${name.replaceAll('"', '""')}"`;

export function SchemaTree(props: { tables: Tables; onChoose: (name: string) => void }) {
  const [search, setSearch] = useState("");
  const matches = (name: string) => name.toLowerCase().includes(search.toLowerCase());
  const shown = [...props.tables].filter(
    ([name, columns]) => matches(name) || columns.some((column) => matches(column.name)),
  );
  return (
    <aside className="card schema" aria-label="Schema">
      <Search what="Find a table or column" value={search} onChange={setSearch} />
      {shown.map(([name, columns]) => (
        <details key={name} open={search !== "" && shown.length <= 5}>
          <summary className="line">{name.replace(/^public\./, "")}</summary>
          {columns.map((column) => (
            <button
              key={column.name}
              type="button"
              onClick={() => props.onChoose(quoted(column.name))}
            >
              <span>{column.name}</span>
              <span className="muted line">{column.type}</span>
            </button>
          ))}
        </details>
      ))}
    </aside>
  );
}
