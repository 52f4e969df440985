// The dialog that edits a listing. It remembers nothing between two openings, so a save sends only texts that the user
// has typed, and sees at that moment.

import { describeError } from "./errors.js";
import { FIELDS, checkTexts, fieldsToSend } from "./label.js";
import { byId, foreignText, notice } from "./parts.js";

const dialog = byId("editor");
const form = byId("edit-form");

export const closeEditor = () => dialog.close();

// `save` is given the `fields` to send, all the `texts` on the screen, and `onSaved`. It throws if they may not be saved.
// `draft` has the fields of such a save that the user wants back.
export function openEditor(heading, listed, save, draft = {}) {
  form.reset();
  byId("edit-name").replaceChildren(foreignText(heading));
  byId("edit-status").replaceChildren();
  for (const field of FIELDS) form.elements[field].value = draft[field] ?? listed[field];
  const typed = () => fieldsToSend(form, () => true);
  // What each field is known to be saved as. Read from the form, which drops line breaks, so that it is not sent unless
  // it is edited. A save that is under way or has failed may take effect or not, and so leaves its fields unknown.
  const known = fieldsToSend(form, (_, field) => !(field in draft));
  let latest = null;

  const submit = async (event) => {
    event.preventDefault();
    const isOnScreen = () => dialog.open && form.onsubmit === submit;
    const say = (tone, words) => isOnScreen() && byId("edit-status").replaceChildren(notice(tone, words));
    const texts = (latest = typed());
    const fields = fieldsToSend(form, (text, field) => text !== known[field]);
    for (const field in fields) delete known[field];
    const onSaved = () => {
      if (texts !== latest) return;
      Object.assign(known, fields);
      if (FIELDS.some((field) => typed()[field] !== texts[field])) say("warning", "What you have typed since is not saved yet.");
      else if (isOnScreen()) dialog.close();
    };
    say("", "Saving…");
    await save({ fields, texts, onSaved }).catch((error) => say("error", describeError(error)));
  };
  form.onsubmit = submit;
  dialog.showModal();
}

byId("cancel-edit").onclick = closeEditor;
checkTexts(form);
