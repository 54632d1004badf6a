// What a page says in place of its content.

import type { ReactNode } from "react";
import type { Problem } from "../api/types";

export function ProblemNote({ problem }: { problem: Problem }) {
  return (
    <div className="problem" role="alert">
      <strong>{problem.message}</strong>
      {problem.sqlstate && <code>{problem.sqlstate}</code>}
      {problem.detail && <p>{problem.detail}</p>}
      {problem.hint && <p>{problem.hint}</p>}
    </div>
  );
}

export const Warnings = ({ warnings }: { warnings: string[] }) =>
  warnings.map((message) => (
    <div key={message} className="problem warning" role="status">
      <strong>{message}</strong>
    </div>
  ));

export function Empty({ title, children }: { title: string; children?: ReactNode }) {
  return (
    <div className="empty">
      <strong>{title}</strong>
      {children && <p>{children}</p>}
    </div>
  );
}
