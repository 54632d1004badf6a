// The editor's text, kept for as long as the tab is open and its user logged in.

const KEY = "draft";
const FIRST = "SELECT name, row_count, analyzed_at\nFROM system.tables\nORDER BY row_count DESC;\n";

export const loadDraft = () => sessionStorage.getItem(KEY) ?? FIRST;

export const saveDraft = (sql: string) => sessionStorage.setItem(KEY, sql);
