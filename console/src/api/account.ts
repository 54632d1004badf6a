// Whose console this is. All tabs share one login cookie, and each must notice when that changes,
// so that nothing which one user typed or was shown stays on the screen for the next.

import { claimDraft, forgetDraft, unstoreDraft } from "../editor/draft";
import { abandonScript } from "../editor/script";
import { Refusal } from "./client";
import type { Overview } from "./types";

const otherTabs = new BroadcastChannel("login");
let shownTo: string | undefined;

/** Lets an overview through. One for another user than before starts the page afresh instead. */
export async function admit(overview: Overview): Promise<Overview> {
  const { account } = overview;
  shownTo ??= account;
  if (shownTo === account) {
    claimDraft(account);
    return overview;
  }
  reload();
  return new Promise(() => {});
}

export const needsLogin = (error: unknown) => error instanceof Refusal && error.status === 401;

/** Lets the error through that came in the place of an overview. */
export function refuse(error: unknown): never {
  if (needsLogin(error)) unstoreDraft();
  throw error;
}

export const announceLogin = () => otherTabs.postMessage("in");

export function announceLogout() {
  otherTabs.postMessage("out");
  leave();
}

/** Calls `onLogin` when another tab has logged in. A logout there is one here too. */
export function followOtherTabs(onLogin: () => void) {
  otherTabs.onmessage = ({ data }) => (data === "out" ? leave() : onLogin());
  // A page that the Back button brings out of the browser's cache has heard nothing meanwhile.
  window.addEventListener("pageshow", ({ persisted }) => persisted && reload());
}

/** The old page would stay on the screen until the new one has loaded. */
function reload() {
  abandonScript();
  document.body.replaceChildren();
  window.location.reload();
}

function leave() {
  abandonScript();
  forgetDraft();
  window.location.assign("/");
}
