// The title, link and rights in a form.

import { parsedUrl } from "./parts.js";

const MAX_BYTES = { title: 2048, url: 2048, rights: 1024 };

export const FIELDS = Object.keys(MAX_BYTES);

function objection(field, text, limits) {
  if (new Blob([text]).size > limits[field]) return "This text is too long. Shorten it.";
  return field === "url" && text && !parsedUrl(text) ? "Give the whole link, beginning with https://" : "";
}

// Has the browser refuse a typed text that the peer would, or a link that would lead nowhere.
export function checkTexts(form, limits = MAX_BYTES) {
  for (const field in limits) {
    const input = form.elements[field];
    input.addEventListener("input", () => input.setCustomValidity(objection(field, input.value, limits)));
    form.addEventListener("reset", () => input.setCustomValidity(""));
  }
}

// The peer keeps a field that is not sent, and clears an empty one.
export const fieldsToSend = (form, isWanted) =>
  Object.fromEntries(FIELDS.map((field) => [field, form.elements[field].value]).filter(([field, text]) => isWanted(text, field)));
