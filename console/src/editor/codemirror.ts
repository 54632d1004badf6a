// The editor itself. It lives in a shadow root, where CodeMirror needs no inline style sheet.

import { autocompletion, completeFromList, ifNotIn } from "@codemirror/autocomplete";
import { PostgreSQL, type SQLNamespace, sql } from "@codemirror/lang-sql";
import { HighlightStyle, syntaxHighlighting } from "@codemirror/language";
import { setDiagnostics } from "@codemirror/lint";
import { Compartment, Prec } from "@codemirror/state";
import { EditorView } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import { basicSetup } from "codemirror";
import { openDraft, saveDraft } from "./draft";

const language = new Compartment();

const colours = HighlightStyle.define([
  { tag: [tags.keyword, tags.typeName], color: "var(--keyword)" },
  { tag: tags.string, color: "var(--string)" },
  { tag: [tags.number, tags.bool, tags.null], color: "var(--number)" },
  { tag: tags.comment, color: "var(--muted)" },
]);

const theme = EditorView.theme({
  "&": { height: "100%", fontSize: "13px" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { fontFamily: "var(--mono)", lineHeight: "1.6" },
  ".cm-content": { padding: "10px 0" },
  ".cm-cursor": { borderLeftColor: "var(--text)" },
  ".cm-gutters": { background: "none", border: "none", color: "var(--faint)", paddingLeft: "8px" },
  ".cm-activeLine, .cm-activeLineGutter": { background: "none" },
  ".cm-selectionBackground": { background: "var(--selection) !important" },
  ".cm-tooltip, .cm-panels": {
    background: "var(--surface)",
    color: "var(--text)",
    border: "1px solid var(--border)",
  },
});

export function createEditor(host: HTMLElement, run: () => void): EditorView {
  const parent = host.shadowRoot ?? host.attachShadow({ mode: "open" });
  const runKey = EditorView.domEventHandlers({
    keydown: (key) => {
      if (key.key !== "Enter" || !(key.ctrlKey || key.metaKey)) return false;
      // Keys that are held down must not run a write again.
      if (!key.repeat) run();
      return true;
    },
  });
  const { doc, edit } = openDraft();
  const view = new EditorView({
    parent,
    root: parent,
    doc,
    extensions: [
      Prec.highest(runKey),
      basicSetup,
      // Enter ends the line, unless a completion has been chosen with the arrow keys.
      autocompletion({ selectOnOpen: false }),
      theme,
      syntaxHighlighting(colours),
      language.of(sql({ dialect: PostgreSQL })),
      EditorView.contentAttributes.of({ "aria-label": "SQL" }),
      EditorView.updateListener.of((it) => it.docChanged && saveDraft(it.state.doc.toString())),
    ],
  });
  if (edit) view.dispatch(edit);
  return view;
}

/** Completes the names of these tables and their columns, and `columns` without a table. */
export function teachSchema(view: EditorView, schema: SQLNamespace, columns: string[]) {
  const options = { dialect: PostgreSQL, schema, defaultSchema: "public", upperCaseKeywords: true };
  const names = completeFromList(columns.map((label) => ({ label, type: "property" })));
  const autocomplete = ifNotIn(
    ["CompositeIdentifier", "QuotedIdentifier", "String", "LineComment", "BlockComment"],
    names,
  );
  const support = [sql(options), PostgreSQL.language.data.of({ autocomplete })];
  view.dispatch({ effects: language.reconfigure(support) });
}

/** The selection, or else everything, and where it starts. */
export function chosenText({ state }: EditorView): { text: string; from: number } {
  const { from, to, empty } = state.selection.main;
  return empty ? { text: state.doc.toString(), from: 0 } : { text: state.sliceDoc(from, to), from };
}

/** Underlines the word at `at`. With no error, takes the line away. */
export function pointAt(view: EditorView, error?: { at: number; message: string }) {
  const marks = [error ?? []].flat().map(({ at, message }) => {
    const from = Math.min(at, view.state.doc.length);
    return { from, to: view.state.wordAt(from)?.to ?? from, message, severity: "error" as const };
  });
  view.dispatch(setDiagnostics(view.state, marks));
}
