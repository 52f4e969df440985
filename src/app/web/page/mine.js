// Publishing, listing and removing this publisher's pictures.

import { request, thumbnailUrl, token } from "./api.js";
import { button, byId, count, describeError, element, foreignText, listing, notice, picture } from "./parts.js";

const say = (...notices) => byId("mine-status").replaceChildren(...notices);

function showForms() {
  byId("token-form").hidden = Boolean(token.get());
  byId("publish-form").hidden = !token.get();
}

function failure(error, name) {
  if (error.code === "unauthorized") {
    token.forget();
    showForms();
  }
  return notice("error", name && [foreignText(name), ": "], describeError(error));
}

async function remove(own, card) {
  const name = own.name || own.title || "this picture";
  if (!confirm(`Remove ${name} from the network?`)) return;
  try {
    const answer = await request("DELETE", `images/${encodeURIComponent(own.id)}`, { query: { name: own.name } });
    const others = answer.other_listings > 0 && ` It can still be found by ${count(answer.other_listings, "other listing")}.`;
    say(notice("", "Removed ", foreignText(name), ".", others));
    card.remove();
  } catch (error) {
    say(failure(error, name));
  }
  byId("mine-status").focus();
}

function ownCard(own) {
  const card = element("li", { className: "card" }, picture(thumbnailUrl(own.id, own), ""), listing(own));
  card.appendChild(button("Remove", () => remove(own, card))).ariaLabel = `Remove ${own.name}`;
  return card;
}

// From the start, or on from the cursor of the last page.
async function list(after) {
  try {
    const page = await request("GET", "listings", { query: after ? { after } : {} });
    byId("listings")[after ? "append" : "replaceChildren"](...page.listings.map((own) => ownCard({ ...own, publisher: page.publisher })));
    Object.assign(byId("more-listings"), { hidden: !page.next, onclick: () => list(page.next) });
    if (!page.next && !byId("listings").hasChildNodes()) {
      byId("mine-status").append(notice("", "You have published nothing yet."));
    }
  } catch (error) {
    byId("mine-status").append(failure(error));
  }
}

// Goes past files that fail, and names each.
async function publish(files, words) {
  const failures = [];
  const notes = [];
  for (const [done, file] of files.entries()) {
    say(notice("", `Publishing ${done + 1} of ${files.length}…`));
    try {
      const { page, pages } = await request("POST", "images", { query: { name: file.name, ...words }, body: file });
      if (pages) {
        const rest = "The command “mosaic publish” takes every page of a document.";
        notes.push(notice("", foreignText(file.name), `: Only page or frame ${page} of ${pages} was published. ${rest}`));
      }
    } catch (error) {
      failures.push(failure(error, file.name));
    }
  }
  const total = `Published ${files.length - failures.length} of ${count(files.length, "picture")}.`;
  say(notice("", total), ...failures, ...notes);
  return failures.length === 0;
}

export function showMine() {
  showForms();
  say();
  if (token.get()) list();
}

export function chooseToPublish(files) {
  byId("publish-files").files = files;
  byId(token.get() ? "publish-title" : "token").focus();
}

byId("token-form").onsubmit = (event) => {
  event.preventDefault();
  token.set(byId("token").value.replace(/[^!-~]/g, ""));
  event.target.reset();
  showMine();
  byId("publish-files").focus();
};

byId("forget-token").onclick = () => {
  token.forget();
  byId("listings").replaceChildren();
  byId("more-listings").hidden = true;
  showMine();
  byId("token").focus();
};

byId("publish-form").onsubmit = async (event) => {
  event.preventDefault();
  // A field that is not sent keeps its value, and an empty one is cleared.
  const words = Object.fromEntries(
    ["title", "url", "rights"]
      .map((field) => [field, byId(`publish-${field}`).value])
      .filter(([, text]) => text || byId("publish-clear").checked),
  );
  byId("publish").disabled = true;
  if (await publish([...byId("publish-files").files], words)) event.target.reset();
  byId("publish").disabled = false;
  byId("mine-status").focus();
  if (token.get()) await list();
};
