// The form that narrows searches to some listings.

import { byId } from "./parts.js";
import { VIEWS } from "./views.js";

const MAX_TEXT_BYTES = 200;
const MOST_KEYS = 16;

const form = byId("filter-form");
const { text, rights, since, publisher, mine } = form.elements;

const keys = () => publisher.value.split(/[\s,]+/).filter(Boolean);

function check() {
  for (const input of [text, rights]) {
    input.setCustomValidity(new Blob([input.value]).size > MAX_TEXT_BYTES ? "This text is too long. Shorten it." : "");
  }
  const areKeys = keys().length <= MOST_KEYS && keys().every((key) => /^[0-9a-f]{64}$/i.test(key));
  publisher.setCustomValidity(areKeys ? "" : `A publisher's key has 64 digits and letters, as under each result. Give up to ${MOST_KEYS}.`);
}

// The parameters of a search, or null once the browser has pointed at a wrong field.
export function filterQuery() {
  check();
  if (!form.checkValidity()) {
    byId("filters").open = true;
    form.reportValidity();
    return null;
  }
  const query = {
    text: text.value.trim(),
    rights: rights.value.trim(),
    // The day begins where the visitor is, as the dates under the results do.
    since: since.value && new Date(`${since.value}T00:00`).toISOString(),
    publisher: keys().join(","),
    mine: mine.checked,
  };
  return Object.fromEntries(Object.entries(query).filter(([, value]) => value));
}

export function showOnly(key) {
  publisher.value = key;
  mine.checked = false;
  byId("filters").open = true;
  form.requestSubmit();
}

export function whenFiltersChange(repeatSearch) {
  form.onsubmit = (event) => {
    event.preventDefault();
    repeatSearch();
  };
  // The fields are emptied only after the event.
  form.onreset = () => setTimeout(repeatSearch);
}

form.oninput = check;
// A visitor of the public port has no pictures.
mine.closest("label").hidden = !VIEWS.includes("mine");
