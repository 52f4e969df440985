// Asks for the peer's token, and checks it.

import { request, token } from "./api.js";
import { describeError } from "./errors.js";
import { byId, notice } from "./parts.js";

// Fires "change" when the token is entered or forgotten.
export const access = new EventTarget();

function showForms() {
  byId("token-form").hidden = Boolean(token.get());
  byId("publish-form").hidden = byId("collection").hidden = !token.get();
}

function change(action) {
  action();
  showForms();
  access.dispatchEvent(new Event("change"));
}

// The token may have been replaced since it was entered.
export function askAgainIfRefused(error) {
  if (error.code !== "unauthorized") return;
  change(token.forget);
  byId("token-status").replaceChildren(notice("error", describeError(error)));
}

byId("token-form").onsubmit = async (event) => {
  event.preventDefault();
  const secret = byId("token").value.replace(/[^!-~]/g, "");
  byId("token-status").replaceChildren();
  try {
    await request("GET", "token", { secret });
  } catch (error) {
    if (error.code === "too_large") error.code = "unauthorized";
    byId("token-status").replaceChildren(notice("error", describeError(error)));
    if (error.code === "unauthorized") event.target.reset();
    return;
  }
  event.target.reset();
  change(() => token.set(secret));
  byId("publish-files").focus();
};

byId("forget-token").onclick = () => {
  change(token.forget);
  byId("token").focus();
};

showForms();
