import type { ReactNode } from "react";

interface ChoiceProps<T> {
  label: string;
  options: [T, string][];
  value: T;
  onChange: (value: T) => void;
}

/** One of a few, side by side. */
export function Choice<T extends string | number>(props: ChoiceProps<T>) {
  return (
    <fieldset className="choice" aria-label={props.label}>
      {props.options.map(([value, name]) => (
        <button
          key={value}
          type="button"
          aria-pressed={value === props.value}
          onClick={() => props.onChange(value)}
        >
          {name}
        </button>
      ))}
    </fieldset>
  );
}

export const matches = (name: string, search: string) =>
  name.toLowerCase().includes(search.toLowerCase());

export function Search(props: { what: string; value: string; onChange: (text: string) => void }) {
  return (
    <input
      type="search"
      aria-label={props.what}
      placeholder={props.what}
      value={props.value}
      onChange={(event) => props.onChange(event.target.value)}
    />
  );
}

export function Figures({ figures }: { figures: Record<string, ReactNode> }) {
  return (
    <dl className="card figures">
      {Object.entries(figures).map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

/** A share of a whole, and perhaps a mark at another. */
export function Meter({ share, mark, tone }: { share: number; mark?: number; tone?: string }) {
  const length = (part: number) => `${Math.min(part || 0, 1) * 100}%`;
  return (
    <span className={`meter ${tone ?? ""}`}>
      <span style={{ width: length(share) }} />
      {mark !== undefined && <i style={{ left: length(mark) }} />}
    </span>
  );
}

/** Names each colour of a chart. */
export function Legend({ entries }: { entries: Record<string, string> }) {
  return (
    <ul className="legend">
      {Object.entries(entries).map(([name, background]) => (
        <li key={name}>
          <i style={{ background }} />
          {name}
        </li>
      ))}
    </ul>
  );
}
