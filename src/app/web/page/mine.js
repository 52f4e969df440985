// This publisher's listings: filtering, sorting, editing and removing.

import { access, askAgainIfRefused } from "./access.js";
import { request, thumbnailUrl, token, write } from "./api.js";
import { describeError } from "./errors.js";
import { FIELDS, fieldsToSend, limitText } from "./label.js";
import { button, byId, count, element, foreignText, listing, notice, number, picture } from "./parts.js";

const CARDS_AT_A_TIME = 60;

const collator = new Intl.Collator(undefined, { numeric: true });
const byName = (a, b) => collator.compare(a.name, b.name);
const ORDERS = {
  name: byName,
  "name-reversed": (a, b) => byName(b, a),
  title: (a, b) => collator.compare(a.title || a.name, b.title || b.name),
};

// The catalogue comes in no useful order, so all of it is fetched. Only the cards that are shown are made.
let collection = [];
let isWhole = false;
let loading = new AbortController();
let loadWarning = null;
let cardsWanted = CARDS_AT_A_TIME;

// Fires "change" for each edit or removal that was saved, with the listing's `id`, `name`, and the `fields` or null.
export const changes = new EventTarget();

// By listing: the texts that were sent and not confirmed, and the notice of a failure. Both stay until a success.
const unconfirmed = new Map();
const failures = new Map();
// Changes are sent one at a time, so that they are made in their order.
let lastChange = Promise.resolve();
const inTurn = (change) => (lastChange = lastChange.then(change, change));

const say = (...notices) => byId("mine-status").replaceChildren(...failures.values(), ...notices);
const nameOf = (own) => own.name || own.title || "this picture";
const pathOf = (own) => `images/${encodeURIComponent(own.id)}`;
const keyOf = (own) => `${own.id} ${own.name}`;
// Without case or accents.
const plain = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

function matching() {
  const wanted = plain(byId("filter").value).split(/\s+/).filter(Boolean);
  const matches = (own) => {
    own.searchText ??= plain([own.name, ...FIELDS.map((field) => own[field])].join(" "));
    return wanted.every((word) => own.searchText.includes(word));
  };
  return collection.filter(matches).sort(ORDERS[byId("order").value]);
}

// Cards that stay are left in place, and so are the focus and the scroll position.
function show() {
  const found = matching();
  const cards = found.slice(0, cardsWanted).map((own) => (own.card ??= ownCard(own)));
  const gallery = byId("listings");
  const staying = new Set(cards);
  [...gallery.children].filter((card) => !staying.has(card)).forEach((card) => card.remove());
  let next = gallery.firstChild;
  for (const card of cards) {
    if (card === next) next = next.nextSibling;
    else gallery.insertBefore(card, next);
  }
  byId("more-listings").hidden = found.length <= cardsWanted;
  const total = `${count(collection.length, "picture")}${isWhole ? "" : " so far"}`;
  byId("listing-count").textContent =
    isWhole && collection.length === 0 ? "You have published nothing yet."
    : found.length < collection.length ? `${number(found.length)} of ${total}` : total;
}

// Keeps showing what was known until the new list is longer or whole.
export async function loadCollection() {
  loading.abort();
  loading = new AbortController();
  const { signal } = loading;
  if (!token.get()) return;
  const known = new Map(collection.map((own) => [keyOf(own), own]));
  const loaded = [];
  try {
    let after = "";
    do {
      const page = await request("GET", "listings", { query: after ? { after } : {}, signal });
      for (const item of page.listings) {
        const old = known.get(keyOf(item));
        const isSame = old && FIELDS.every((field) => old[field] === item[field]);
        loaded.push(isSame ? old : { ...item, publisher: page.publisher });
      }
      after = page.next;
      if (!after || loaded.length > collection.length) {
        [collection, isWhole] = [[...loaded], !after];
        show();
      }
    } while (after);
    // What was said of an edit or a removal meanwhile stays.
    loadWarning?.remove();
  } catch (error) {
    if (signal.aborted) return;
    loadWarning = notice("warning", "This list may be incomplete or out of date. ", describeError(error), button("Try again", loadCollection));
    say(loadWarning);
  } finally {
    if (loading.signal === signal) loading.abort();
  }
}

// Puts `changed` in the place of `own`, or nothing.
function replace(own, changed) {
  collection = collection.flatMap((each) => (keyOf(each) === keyOf(own) ? changed ?? [] : each));
  show();
  // A list that is on its way may be older than this change.
  if (!loading.signal.aborted) loadCollection();
}

function noteSuccess(own, fields) {
  unconfirmed.delete(keyOf(own));
  failures.delete(keyOf(own));
  changes.dispatchEvent(new CustomEvent("change", { detail: { id: own.id, name: own.name, fields } }));
}

function noteFailure(own, what, error) {
  askAgainIfRefused(error);
  const dismiss = button("Dismiss", () => {
    failures.get(keyOf(own)).remove();
    failures.delete(keyOf(own));
  });
  failures.set(keyOf(own), notice("error", foreignText(nameOf(own)), `: ${what} `, describeError(error), dismiss));
  say();
}

async function remove(own) {
  if (!confirm(`Remove ${nameOf(own)} from the network?`)) return;
  try {
    const answer = await inTurn(() => write("DELETE", pathOf(own), { query: { name: own.name } }));
    noteSuccess(own, null);
    const others = answer.other_listings > 0 && ` It can still be found by ${count(answer.other_listings, "other listing")}.`;
    const neighbour = own.card.nextSibling ?? own.card.previousSibling;
    replace(own);
    (neighbour?.querySelector("button") ?? byId("filter")).focus({ preventScroll: true });
    if (answer.removed > 0) {
      say(notice("", "Removed ", foreignText(nameOf(own)), ".", others));
    } else {
      const why = " had been removed or replaced already. Look in the list for a newer picture of that name.";
      say(notice("warning", "Nothing was removed: ", foreignText(nameOf(own)), why, others));
      loadCollection();
    }
  } catch (error) {
    noteFailure(own, "It may still be published.", error);
  }
}

function edit(own) {
  const form = byId("edit-form");
  form.reset();
  byId("edit-name").replaceChildren(foreignText(nameOf(own)));
  byId("edit-status").replaceChildren();
  const key = keyOf(own);
  for (const field of FIELDS) form.elements[field].value = unconfirmed.get(key)?.[field] ?? own[field];
  const typed = () => fieldsToSend(form, () => true);
  // A field drops line breaks, so one that was left alone is not sent.
  let before = typed();

  const save = async (texts, changedFields) => {
    const isOnScreen = () => byId("editor").open && form.onsubmit === submit;
    // A save that failed may have taken effect, so its fields are sent again even if they are as they were.
    const fields = { ...unconfirmed.get(key), ...changedFields };
    unconfirmed.set(key, fields);
    try {
      const changed = { ...(await write("PATCH", pathOf(own), { query: { name: own.name, ...fields } })), publisher: own.publisher };
      noteSuccess(own, fields);
      const closes = isOnScreen() && FIELDS.every((field) => typed()[field] === texts[field]);
      if (closes) byId("editor").close();
      else if (isOnScreen()) byId("edit-status").replaceChildren(notice("warning", "What you have typed since is not saved yet."));
      replace(own, changed);
      if (closes) changed.card?.querySelector("button").focus({ preventScroll: true });
      say(notice("", "Saved ", foreignText(nameOf(own)), "."));
    } catch (error) {
      noteFailure(own, "Your change may not be saved.", error);
      if (isOnScreen()) byId("edit-status").replaceChildren(notice("error", describeError(error)));
    }
  };
  const submit = (event) => {
    event.preventDefault();
    const texts = typed();
    const changedFields = fieldsToSend(form, (text, field) => text !== before[field]);
    before = texts;
    byId("edit-status").replaceChildren(notice("", "Saving…"));
    say(notice("", "Saving ", foreignText(nameOf(own)), "…"));
    inTurn(() => save(texts, changedFields));
  };
  form.onsubmit = submit;
  byId("editor").showModal();
}

function ownCard(own) {
  const action = (label, act) => {
    const control = button(label, () => act(own));
    control.setAttribute("aria-label", `${label} ${nameOf(own)}`);
    return control;
  };
  const actions = element("div", { className: "actions" }, action("Edit", edit), action("Remove", remove));
  return element("li", { className: "card" }, picture(thumbnailUrl(own.id, own), ""), listing(own), actions);
}

function showFromTheStart() {
  cardsWanted = CARDS_AT_A_TIME;
  show();
}

byId("filter").oninput = byId("order").onchange = showFromTheStart;
byId("more-listings").onclick = () => {
  cardsWanted += CARDS_AT_A_TIME;
  show();
};
byId("cancel-edit").onclick = () => byId("editor").close();
limitText(byId("edit-form"));
access.addEventListener("change", loadCollection);
