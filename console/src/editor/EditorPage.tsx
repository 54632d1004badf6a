import type { EditorView } from "@codemirror/view";
import { useEffect, useEffectEvent, useRef, useState } from "react";
import { cache } from "../api/hooks";
import { Answer } from "./Answer";
import { chosenText, createEditor, pointAt, teachSchema } from "./codemirror";
import { columnsOf, namespaceOf, SchemaTree, useSchema } from "./Schema";
import { abandonScript, cancelScript, runScript, useScript } from "./script";

const SHORTCUT = navigator.userAgent.includes("Mac") ? "⌘ Enter" : "Ctrl Enter";

export function EditorPage() {
  const host = useRef<HTMLDivElement>(null);
  const [view, setView] = useState<EditorView>();
  const script = useScript();
  const tables = useSchema();

  async function runChosen() {
    if (!view) return;
    const { text, from } = chosenText(view);
    pointAt(view);
    const problem = await runScript(text);
    cache.invalidateQueries();
    if (problem?.position) {
      const before = [...text].slice(0, problem.position - 1).join("");
      pointAt(view, { at: from + before.length, message: problem.message });
    }
  }
  const onShortcut = useEffectEvent(runChosen);
  useEffect(() => {
    if (!host.current) return;
    const view = createEditor(host.current, () => onShortcut());
    setView(view);
    view.focus();
    return () => view.destroy();
  }, []);
  useEffect(
    () => view && teachSchema(view, namespaceOf(tables), columnsOf(tables)),
    [view, tables],
  );

  const insert = (name: string) => {
    view?.dispatch(view.state.replaceSelection(name));
    view?.focus();
  };
  return (
    <main className="editor">
      <SchemaTree tables={tables} onChoose={insert} />
      <div className="column">
        <section className="card" aria-label="Editor">
          <div className="code" ref={host} />
          <footer>
            <button
              type="button"
              className="primary"
              // A short script has ended before the second click of a double click.
              onClick={(click) => click.detail <= 1 && runChosen()}
              onKeyDown={(key) => key.repeat && key.key === "Enter" && key.preventDefault()}
              disabled={script?.running}
            >
              Run <kbd>{SHORTCUT}</kbd>
            </button>
            {script?.running && (
              <button
                type="button"
                className="danger"
                onClick={cancelScript}
                disabled={script.cancelling}
              >
                Cancel
              </button>
            )}
            {script?.running && script.cancelling && (
              <button type="button" onClick={abandonScript}>
                Stop waiting
              </button>
            )}
            <span className="muted">Runs the selection, or everything, in a new session.</span>
          </footer>
        </section>
        {script && <Answer script={script} />}
      </div>
    </main>
  );
}
