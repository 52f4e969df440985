// The dialog that edits a listing. It remembers nothing between two openings, so a save sends only texts that the user
// has typed, and sees at that moment.

import { describeError } from "./errors.js";
import { FIELDS, checkTexts, fieldsToSend } from "./label.js";
import { button, byId, foreignText, notice } from "./parts.js";

const dialog = byId("editor");
const form = byId("edit-form");

const quote = ([field, text]) => [` ${form.elements[field].labels[0].textContent.trim()}: “`, foreignText(text), "”"];

export const closeEditor = () => dialog.close();

// `save` is given the `draft` to send, as in unsaved.js, all the `texts` on the screen, and `onSaved`. It throws if they
// may not be saved. If that is because of `newer` texts, a button beside them replaces them. A save may be a second press of Enter.
// `draft` is that of a failed save that the user wants back.
export function openEditor(heading, listed, save, draft = {}) {
  form.reset();
  byId("edit-name").replaceChildren(foreignText(heading));
  byId("edit-status").replaceChildren();
  for (const field of FIELDS) form.elements[field].value = draft[field]?.text ?? listed[field];
  const typed = () => fieldsToSend(form, () => true);
  // What each field is known to be saved as. Read from the form, which drops line breaks, so that it is not sent unless
  // it is edited. A save that is under way or has failed may take effect or not, and so leaves its fields unknown.
  const known = fieldsToSend(form, (_, field) => !(field in draft));
  const mayReplace = Object.fromEntries(FIELDS.map((field) => [field, [...(draft[field]?.mayReplace ?? [listed[field]])]]));
  let latest = null;

  const submit = async (event) => {
    event.preventDefault();
    const isOnScreen = () => dialog.open && form.onsubmit === submit;
    const say = (tone, words) => isOnScreen() && byId("edit-status").replaceChildren(notice(tone, words));
    const texts = (latest = typed());
    const fields = fieldsToSend(form, (text, field) => text !== known[field]);
    const sent = {};
    for (const field in fields) {
      delete known[field];
      mayReplace[field].push(fields[field]);
      sent[field] = { text: fields[field], mayReplace: [...mayReplace[field]] };
    }
    const onSaved = () => {
      if (texts !== latest) return;
      Object.assign(known, fields);
      if (FIELDS.some((field) => typed()[field] !== texts[field])) say("warning", "What you have typed since is not saved yet.");
      else if (isOnScreen()) dialog.close();
    };
    say("", "Saving…");
    await save({ draft: sent, texts, onSaved }).catch((error) => {
      const newer = Object.entries(error.newer ?? {});
      const replace = () => {
        for (const [field, text] of newer) mayReplace[field].push(text);
        form.querySelector(".actions button").focus();
        form.requestSubmit();
      };
      say("error", [describeError(error), ...newer.flatMap(quote), newer.length > 0 && button("Replace it with mine", replace)]);
    });
  };
  form.onsubmit = submit;
  dialog.showModal();
}

byId("cancel-edit").onclick = closeEditor;
checkTexts(form);
