// The editor's text. It is kept in the tab, with the login that wrote it, and shown to no other.

const KEY = "draft";
const AUTHOR = "draft's author";
const FIRST = "SELECT name, row_count, analyzed_at\nFROM system.tables\nORDER BY row_count DESC;\n";

export const loadDraft = () => sessionStorage.getItem(KEY) ?? FIRST;

export const saveDraft = (sql: string) => sessionStorage.setItem(KEY, sql);

let offered: string | undefined;

/** Has the next editor replace the draft, in a way that can be undone. */
export function offerDraft(sql: string) {
  offered = sql;
}

export function takeOffer(): string | undefined {
  const sql = offered;
  offered = undefined;
  return sql;
}

export const forgetDraft = () => sessionStorage.removeItem(KEY);

/** Deletes the draft, unless it is that of `account`. */
export function claimDraft(account: string) {
  if (sessionStorage.getItem(AUTHOR) !== account) forgetDraft();
  sessionStorage.setItem(AUTHOR, account);
}
