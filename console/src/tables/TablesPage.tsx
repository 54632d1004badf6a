// The catalog's row counts against those that queries have since counted, the most wrong first.

import { useMutation } from "@tanstack/react-query";
import { useState } from "react";
import { Link } from "wouter";
import { problemOf, select } from "../api/client";
import { cache, useOverview, useSelect } from "../api/hooks";
import { count, exact, moment } from "../format";
import { Meter, matches, Search } from "../parts/Controls";
import { isNoteworthy, Misestimate } from "../parts/Misestimate";
import { Empty, ProblemNote } from "../parts/Notes";

const STATISTICS = `
  SELECT name, quote_ident(name) AS name_sql,
    catalog_rows, counted_rows, error_factor, query_id, auto_analyze,
    date_part('epoch', counted_at) AS counted_at, date_part('epoch', analyzed_at) AS analyzed_at
  FROM system.table_statistics ORDER BY error_factor DESC NULLS LAST, name`;

const MOST_LISTED = 200;
/** A bar is full at a factor of ten to this. */
const DIGITS = 6;

interface Statistics {
  name: string;
  name_sql: string;
  catalog_rows: number;
  counted_rows: number | null;
  error_factor: number | null;
  query_id: number | null;
  auto_analyze: "t" | "f";
  counted_at: number | null;
  analyzed_at: number | null;
}

export function TablesPage() {
  const { data: tables, error } = useSelect<Statistics>(STATISTICS, 5000);
  const [search, setSearch] = useState("");
  const found = tables?.filter((table) => matches(table.name, search));
  return (
    <main>
      <div className="heading">
        <h1>Tables</h1>
        <span className="muted grow">
          What the catalog says, against what queries have counted. The most wrong come first.
        </span>
        <Search what="Find a table" value={search} onChange={setSearch} />
      </div>
      {error && <ProblemNote problem={problemOf(error)} />}
      {found?.length === 0 && <Empty title="No tables" />}
      {found && found.length > MOST_LISTED && (
        <span className="muted" role="status">
          The first {MOST_LISTED} of {exact(found.length)} tables. A search finds the others.
        </span>
      )}
      {found && found.length > 0 && (
        <div className="card">
          <table>
            <thead>
              <tr>
                <th>Table</th>
                <th className="number">Catalog</th>
                <th className="number">Counted</th>
                <th colSpan={2}>Off by</th>
                <th>Counted by</th>
                <th>Analyzed</th>
                <th />
              </tr>
            </thead>
            <tbody>
              {found.slice(0, MOST_LISTED).map((table) => (
                <TableRow key={table.name} table={table} />
              ))}
            </tbody>
          </table>
        </div>
      )}
    </main>
  );
}

function TableRow({ table }: { table: Statistics }) {
  const { catalog_rows: believed, counted_rows: counted, error_factor: factor } = table;
  const wrong = counted !== null && isNoteworthy(believed, counted);
  const admin = useOverview().data?.admin;
  return (
    <tr>
      <td>
        <strong>{table.name}</strong>
      </td>
      <td className="number muted" title={exact(believed)}>
        {count(believed)}
      </td>
      <td className="number" title={counted === null ? undefined : exact(counted)}>
        {counted === null ? "–" : count(counted)}
      </td>
      <td className="muted">
        {wrong ? (
          <Misestimate estimated={believed} counted={counted} />
        ) : (
          counted !== null && slightly(believed, counted)
        )}
      </td>
      <td className="wide">
        {wrong && <Meter share={Math.log10(factor ?? 1) / DIGITS} tone="warn" />}
      </td>
      <td className="muted">
        {table.query_id !== null && (
          <Link href={`/queries/${table.query_id}`}>q{table.query_id}</Link>
        )}{" "}
        {table.counted_at === null ? "no query yet" : moment(table.counted_at * 1000)}
      </td>
      <td className="muted">
        {table.analyzed_at === null ? "never" : moment(table.analyzed_at * 1000)}
        {table.auto_analyze === "t" && ", heals itself"}
      </td>
      <td className="number">{admin && <AnalyzeButton table={table} />}</td>
    </tr>
  );
}

function AnalyzeButton({ table }: { table: Statistics }) {
  const analyze = useMutation({
    mutationFn: () => select(`ANALYZE public.${table.name_sql}`, null),
    onSuccess: () => cache.invalidateQueries(),
  });
  return (
    <button
      type="button"
      disabled={analyze.isPending}
      title={analyze.error ? problemOf(analyze.error).message : undefined}
      onClick={() => analyze.mutate()}
    >
      {analyze.isPending ? "Analyzing…" : analyze.error ? "Failed: retry" : "Analyze"}
    </button>
  );
}

function slightly(believed: number, counted: number): string {
  const factor = Math.max(believed, counted) / Math.max(Math.min(believed, counted), 1);
  return believed === counted ? "exact" : `${factor.toFixed(1)}×`;
}
