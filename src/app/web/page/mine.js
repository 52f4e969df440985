// This publisher's listings: filtering, sorting, editing and removing.

import { access, askAgainIfRefused } from "./access.js";
import { request, thumbnailUrl, token } from "./api.js";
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

const say = (...notices) => byId("mine-status").replaceChildren(...notices);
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

async function remove(own) {
  if (!confirm(`Remove ${nameOf(own)} from the network?`)) return;
  try {
    const answer = await request("DELETE", pathOf(own), { query: { name: own.name } });
    const others = answer.other_listings > 0 && ` It can still be found by ${count(answer.other_listings, "other listing")}.`;
    const neighbour = own.card.nextSibling ?? own.card.previousSibling;
    replace(own);
    (neighbour?.querySelector("button") ?? byId("filter")).focus({ preventScroll: true });
    say(notice("", "Removed ", foreignText(nameOf(own)), ".", others));
  } catch (error) {
    askAgainIfRefused(error);
    say(notice("error", foreignText(nameOf(own)), ": ", describeError(error)));
  }
}

function edit(own) {
  const form = byId("edit-form");
  form.reset();
  byId("edit-name").replaceChildren(foreignText(nameOf(own)));
  byId("edit-status").replaceChildren();
  for (const field of FIELDS) form.elements[field].value = own[field];
  // A field drops line breaks, so one that was left alone is not sent.
  const before = fieldsToSend(form, () => true);
  form.onsubmit = async (event) => {
    event.preventDefault();
    const query = { name: own.name, ...fieldsToSend(form, (text, field) => text !== before[field]) };
    try {
      const changed = { ...(await request("PATCH", pathOf(own), { query })), publisher: own.publisher };
      byId("editor").close();
      replace(own, changed);
      changed.card?.querySelector("button").focus({ preventScroll: true });
      say(notice("", "Saved ", foreignText(nameOf(own)), "."));
    } catch (error) {
      askAgainIfRefused(error);
      byId("edit-status").replaceChildren(notice("error", describeError(error)));
    }
  };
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
