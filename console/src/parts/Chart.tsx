import { type PlotOptions, plot } from "@observablehq/plot";
import { useEffect, useRef, useState } from "react";
import { useWidth } from "./useWidth";

export const TIP = { lineHeight: 1.35, lineWidth: 30, stroke: "var(--faint)" };

/** An Observable Plot as wide as its place. It holds still while the pointer is reading it. */
export function Chart({ options }: { options: (width: number) => PlotOptions }) {
  const place = useRef<HTMLDivElement>(null);
  const width = useWidth(place);
  const [read, setRead] = useState(false);
  useEffect(() => {
    if (width === 0 || (read && place.current?.firstChild)) return;
    const chart = plot({ width, ...options(width) });
    // The content security policy allows no inline style sheet. Ours has these rules.
    chart.querySelector("style")?.remove();
    place.current?.replaceChildren(chart);
  }, [options, width, read]);
  return (
    <div
      className="chart"
      ref={place}
      onPointerEnter={() => setRead(true)}
      onPointerLeave={() => setRead(false)}
    />
  );
}
