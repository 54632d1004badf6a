import "@xyflow/react/dist/base.css";
import "./styles/theme.css";
import "./styles/parts.css";
import "./styles/pages.css";
import "./styles/plan.css";

import { QueryClientProvider } from "@tanstack/react-query";
import { createRoot } from "react-dom/client";
import { App } from "./App";
import { followOtherTabs } from "./api/account";
import { cache } from "./api/hooks";

followOtherTabs(() => cache.resetQueries());

const root = document.getElementById("console");
if (root) {
  createRoot(root).render(
    <QueryClientProvider client={cache}>
      <App />
    </QueryClientProvider>,
  );
}
