// The editor's text, which is shown only to the login that wrote it.
//
// A copy in the tab's storage outlasts a reload. A browser may write that to disk, so it has no
// passwords, and is there only while the login holds.

import { PostgreSQL } from "@codemirror/lang-sql";

const KEY = "draft";
const AUTHOR = "draft's author";
const FIRST = "SELECT name, row_count, analyzed_at\nFROM system.tables\nORDER BY row_count DESC;\n";

let draft = sessionStorage.getItem(KEY) ?? FIRST;
/** The text before a statement was added, and where that statement is now. */
let added: { before: string; selection: { anchor: number; head: number } } | undefined;

/** What a new editor begins with. An added statement comes as an edit, so that it can be undone. */
export function openDraft() {
  const edit = added && {
    changes: { from: 0, to: added.before.length, insert: draft },
    selection: added.selection,
    scrollIntoView: true,
  };
  const opened = { doc: added?.before ?? draft, edit };
  added = undefined;
  return opened;
}

export function saveDraft(sql: string) {
  draft = sql;
  try {
    sessionStorage.setItem(KEY, withoutPasswords(sql));
  } catch {
    // It is over the browser's quota. An older text must not come back in its place.
    sessionStorage.setItem(KEY, "");
  }
}

/** Puts a statement at the end, and has the next editor select it, so that Run runs nothing else. */
export function addToDraft(sql: string) {
  // The editor counts a line's end as one character.
  const statement = sql.replace(/\r\n?/g, "\n").trim();
  const before = draft;
  const kept = draft === FIRST ? "" : draft.trimEnd();
  const gap = kept === "" ? "" : kept.endsWith(";") ? "\n\n" : "\n;\n\n";
  saveDraft(kept.endsWith(statement) ? kept : kept + gap + statement);
  added = { before, selection: { anchor: draft.length, head: draft.length - statement.length } };
}

/** The page still has the text, should its author log in again. */
export const unstoreDraft = () => sessionStorage.removeItem(KEY);

export function forgetDraft() {
  [draft, added] = [FIRST, undefined];
  unstoreDraft();
}

/** Deletes the draft, unless it is that of `account`. */
export function claimDraft(account: string) {
  if (sessionStorage.getItem(AUTHOR) !== account) forgetDraft();
  sessionStorage.setItem(AUTHOR, account);
  if (sessionStorage.getItem(KEY) === null) saveDraft(draft);
}

/** One that the parser passes over: in a comment, or in a form that is no plain string. */
const MISTYPED_PASSWORD =
  /(\b(?:create|alter)\s+(?:user|role)\b[^;]{0,200}?\bpassword\b[\s=]*)(?:U&|E)?(?:(['"]).*?(?:\2|$))+/gim;

/** What takes a password's place is a syntax error, so that no user gets it as their password. */
function withoutPasswords(sql: string): string {
  if (!/password/i.test(sql)) return sql;
  let [kept, end, follows] = ["", 0, false];
  PostgreSQL.language.parser.parse(sql).iterate({
    enter: ({ name, node, from, to }) => {
      if (node.firstChild || name.endsWith("Comment")) return;
      // A doubled quote begins another token.
      if (follows && name === "String") [kept, end] = [`${kept}${sql.slice(end, from)}?`, to];
      else follows = sql.slice(from, to).toLowerCase() === "password";
    },
  });
  return (kept + sql.slice(end)).replace(MISTYPED_PASSWORD, "$1?");
}
