import { PostgreSQL } from "@codemirror/lang-sql";
import { classHighlighter, highlightCode } from "@lezer/highlight";
import { memo, type ReactNode } from "react";

const MOST_HIGHLIGHTED = 20_000;

/** SQL in colour. It becomes text nodes and never markup, whatever it holds. */
export const SqlText = memo(({ sql }: { sql: string }) => {
  const head = sql.slice(0, MOST_HIGHLIGHTED);
  const pieces: ReactNode[] = [];
  const put = (text: string, classes: string) =>
    pieces.push(
      classes ? (
        <span key={pieces.length} className={classes}>
          {text}
        </span>
      ) : (
        text
      ),
    );
  const tree = PostgreSQL.language.parser.parse(head);
  highlightCode(head, tree, classHighlighter, put, () => pieces.push("\n"));
  return (
    <code className="sql">
      {pieces}
      {sql.slice(MOST_HIGHLIGHTED)}
    </code>
  );
});
