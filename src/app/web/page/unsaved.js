// Edits and removals that may not be saved. Each outlasts a reload, and stays until it is dismissed, or a later write or
// the list settles it.
//
// A change has the listing `own`, and an edit has a `draft`. For each field, that has the `text` to save, and the texts
// that it `mayReplace`.

import { askBeforeLeaving } from "./parts.js";

const STORAGE_KEY = "mosaic-unsaved";

export const keyOf = (own) => `${own.id} ${own.name}`;

// Changes with their error's `code`. A listing has at most one edit and one removal.
export let failures = [];
const underWay = new Set();

function store() {
  const changes = [...failures, ...underWay].map(({ own: { id, name, title, url, rights }, draft, code }) => ({ own: { id, name, title, url, rights }, draft, code }));
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(changes));
  } catch {
    // They are too many for the browser, and still on the screen.
  }
}

export function forgetFailures(isSettled) {
  failures = failures.filter((failure) => !isSettled(failure));
  store();
}

function noteFailure({ own, draft }, code) {
  const earlier = failures.find((failure) => keyOf(failure.own) === keyOf(own) && !failure.draft === !draft);
  failures = [...failures.filter((failure) => failure !== earlier), { own, draft: draft && { ...earlier?.draft, ...draft }, code }];
}

function noteSuccess({ own, draft }) {
  failures = failures.flatMap((failure) => {
    if (keyOf(failure.own) !== keyOf(own) || (draft && !failure.draft)) return failure;
    const left = draft ? Object.entries(failure.draft).filter(([field]) => !(field in draft)) : [];
    return left.length > 0 ? { ...failure, draft: Object.fromEntries(left) } : [];
  });
}

// Returns or throws what `send` does.
export async function track(change, send) {
  const allowLeaving = askBeforeLeaving();
  underWay.add(change);
  store();
  try {
    const answer = await send();
    noteSuccess(change);
    return answer;
  } catch (error) {
    noteFailure(change, error.code);
    throw error;
  } finally {
    underWay.delete(change);
    store();
    allowLeaving();
  }
}

for (const change of JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]")) noteFailure(change, change.code ?? "interrupted");
