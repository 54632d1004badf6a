// Numbers and times, as short as they can be and still be compared at a glance.

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const twoDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const clock = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const calendar = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short" });

export const exact = (value: number) => Math.round(value).toLocaleString("en");

export const count = (value: number) => {
  if (value >= 1e15) return value.toExponential(0).replace("+", "");
  return value < 10_000 ? exact(value) : compact.format(value);
};

export const plural = (value: number, one: string, many = `${one}s`) =>
  `${exact(value)} ${value === 1 ? one : many}`;

export function bytes(value: number): string {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), units.length - 1);
  return `${threeDigits.format(value / 1024 ** power)} ${units[power]}`;
}

export function duration(seconds: number): string {
  if (seconds < 1) return `${threeDigits.format(Math.round(seconds * 1e4) / 10)} ms`;
  if (seconds < 60) return `${threeDigits.format(seconds)} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60
    ? `${minutes} min ${Math.floor(seconds % 60)} s`
    : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function moment(milliseconds: number): string {
  const date = new Date(milliseconds);
  return (date.toDateString() === new Date().toDateString() ? clock : calendar).format(date);
}

export const percent = (share: number) => `${Math.round(share * 100)}%`;

/** How far apart two counts are, as a factor of at least 1. */
export const factorBetween = (a: number, b: number) =>
  Math.max(a, b, 1) / Math.max(Math.min(a, b), 1);

export const times = (factor: number) =>
  `${factor < 10_000 ? twoDigits.format(factor) : count(Number(factor.toPrecision(2)))}×`;
