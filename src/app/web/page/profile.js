// The dialog in which this publisher says who it is.

import { askAgainIfRefused } from "./access.js";
import { request, write } from "./api.js";
import { forgetClaims } from "./claims.js";
import { describeError } from "./errors.js";
import { checkTexts } from "./label.js";
import { byId, notice } from "./parts.js";

const MAX_BYTES = { name: 200, url: 2048, contact: 500 };

const dialog = byId("profile");
const form = byId("profile-form");
const fields = form.querySelector("fieldset");
const say = (tone, ...words) => byId("profile-status").replaceChildren(notice(tone, ...words));
// Reads and saves take turns, and the fields are locked during each, so that neither overwrites what is typed.
let lastStep = Promise.resolve();
const inTurn = (step) => (lastStep = lastStep.then(step));

async function load() {
  fields.disabled = true;
  form.reset();
  say("", "Reading…");
  try {
    const profile = await request("GET", "profile");
    for (const field in MAX_BYTES) form.elements[field].value = profile[field];
    byId("profile-status").replaceChildren();
    fields.disabled = false;
    form.elements.name.focus();
  } catch (error) {
    say("error", describeError(error));
  }
}

async function save(query) {
  say("", "Saving…");
  try {
    await write("PATCH", "profile", { query });
    say("", "Your profile is saved.");
  } catch (error) {
    askAgainIfRefused(error);
    say("error", "Your profile may not be saved. ", describeError(error));
    if (!dialog.open) dialog.showModal();
  }
  forgetClaims();
  fields.disabled = false;
}

byId("open-profile").onclick = () => {
  dialog.showModal();
  inTurn(load);
};
form.onsubmit = (event) => {
  event.preventDefault();
  const query = Object.fromEntries(new FormData(form));
  fields.disabled = true;
  inTurn(() => save(query));
};
byId("close-profile").onclick = () => dialog.close();
checkTexts(form, MAX_BYTES);
