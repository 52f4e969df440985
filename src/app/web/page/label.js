// The title, link and rights in a form.

const MAX_BYTES = { title: 2048, url: 2048, rights: 1024 };

export const FIELDS = Object.keys(MAX_BYTES);

// Has the browser refuse text that the peer would.
export function limitText(form) {
  for (const field of FIELDS) {
    const input = form.elements[field];
    const check = () =>
      input.setCustomValidity(new Blob([input.value]).size > MAX_BYTES[field] ? "This text is too long. Shorten it." : "");
    input.addEventListener("input", check);
    form.addEventListener("reset", () => input.setCustomValidity(""));
  }
}

// The peer keeps a field that is not sent, and clears an empty one.
export const fieldsToSend = (form, isWanted) =>
  Object.fromEntries(FIELDS.map((field) => [field, form.elements[field].value]).filter(([field, text]) => isWanted(text, field)));
