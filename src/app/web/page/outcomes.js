// What "My pictures" says of edits and removals, at the foot of the screen.

import { button, byId, element, notice } from "./parts.js";

// By listing. Each stays until it is dismissed, or a later write or the list settles it.
const failures = new Map();
let listWarning = null;
let latest = null;

function dismiss() {
  failures.clear();
  show();
}

function show() {
  const lines = [...failures.values()].map(({ words }) => element("li", {}, words));
  const failed = lines.length > 0 && notice("error", element("ul", { className: "remarks" }, lines), button("Dismiss", dismiss));
  byId("mine-status").replaceChildren(...[failed, listWarning, latest].filter(Boolean));
}

// In the place of what was said before.
export function say(news) {
  latest = news;
  show();
}

// Null takes it back.
export function warnOfList(warning) {
  if (!warning && !listWarning) return;
  listWarning = warning;
  show();
}

// `tookEffect` is given the listing as a later list has it, or nothing if that lacks it.
export function noteFailure(key, words, tookEffect) {
  failures.set(key, { words, tookEffect });
  say(null);
}

export const forgetFailure = (key) => failures.delete(key) && show();

// `listed` has all listings, by key.
export function settleFailures(listed) {
  for (const [key, { tookEffect }] of failures) if (tookEffect(listed.get(key))) forgetFailure(key);
}
