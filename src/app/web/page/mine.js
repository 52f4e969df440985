// This publisher's listings: filtering, sorting, editing and removing.

import { access, askAgainIfRefused } from "./access.js";
import { ApiError, request, token, write } from "./api.js";
import { openEditor } from "./editor.js";
import { describeError } from "./errors.js";
import { FIELDS } from "./label.js";
import { say, warnOfFailures, warnOfList } from "./outcomes.js";
import { button, byId, count, element, foreignText, listing, notice, number } from "./parts.js";
import { thumbnail } from "./thumbnails.js";
import { failures, forgetFailures, keyOf, track } from "./unsaved.js";

const CARDS_AT_A_TIME = 60;
// Of an edit whose listing changes between its read and its write.
const MOST_TRIES = 3;
// An edit that ends so has changed nothing.
const REFUSALS = ["edited_since", "not_found", "too_large"];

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
let cardsWanted = CARDS_AT_A_TIME;

// The keys of the listings whose removal is under way.
const removing = new Set();
// Changes are sent one at a time, so that they are made in their order.
let lastChange = Promise.resolve();

const nameOf = (own) => own.name || own.title || "this picture";
const pathOf = (own) => `images/${encodeURIComponent(own.id)}`;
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
    let isPartial = false;
    do {
      const page = await request("GET", "listings", { query: after ? { after } : {}, signal });
      for (const item of page.listings) {
        const old = known.get(keyOf(item));
        const isSame = old && old.lost === item.lost && FIELDS.every((field) => old[field] === item[field]);
        loaded.push(isSame ? old : { ...item, publisher: page.publisher });
      }
      after = page.next;
      isPartial ||= page.partial;
      if (!after || loaded.length > collection.length) {
        [collection, isWhole] = [[...loaded], !after && !isPartial];
        show();
      }
    } while (after);
    if (isPartial) throw new ApiError("busy");
    warnOfList(null);
    settleFailures(new Map(loaded.map((own) => [keyOf(own), own])));
  } catch (error) {
    if (signal.aborted) return;
    warnOfList(notice("warning", "This list may be incomplete or out of date. ", describeError(error), button("Try again", loadCollection)));
  } finally {
    if (loading.signal === signal) loading.abort();
  }
}

// Whether the list has shown any of these `fields` otherwise, or has lacked the listing, so the user cannot know them.
export function isNewerThanList(listed, fields) {
  const own = collection.find((each) => keyOf(each) === keyOf(listed));
  return (own || isWhole) && fields.some((field) => listed[field] && listed[field] !== own?.[field]);
}

// Puts `changed` in the place of `own`, or nothing.
function replace(own, changed) {
  collection = collection.flatMap((each) => (keyOf(each) === keyOf(own) ? changed ?? [] : each));
  show();
  // A list that is on its way may be older than this change.
  if (!loading.signal.aborted) loadCollection();
}

function showFailures() {
  const line = (failure) => {
    const { own, draft } = failure;
    const editAgain = () => edit(collection.find((each) => keyOf(each) === keyOf(own)) ?? own, draft);
    const what = !draft ? "It may still be published." : REFUSALS.includes(failure.code) ? "Your change was not saved." : "Your change may not be saved.";
    return element("li", {}, foreignText(nameOf(own)), `: ${what} `, describeError(failure), draft && button("Edit again", editAgain));
  };
  const dismiss = () => {
    forgetFailures(() => true);
    showFailures();
  };
  warnOfFailures(failures.length > 0 ? notice("error", element("ul", { className: "remarks" }, failures.map(line)), button("Dismiss", dismiss)) : null);
}

// `listings` has all of them, by key.
function settleFailures(listings) {
  const tookEffect = ({ own, draft }) => {
    const listed = listings.get(keyOf(own));
    return draft ? listed && Object.keys(draft).every((field) => listed[field] === draft[field].text) : !listed;
  };
  if (!failures.some(tookEffect)) return;
  forgetFailures(tookEffect);
  showFailures();
}

async function inTurn(change, send) {
  try {
    return await track(change, () => (lastChange = lastChange.then(send, send)));
  } catch (error) {
    askAgainIfRefused(error);
    say(null);
    // The write may have taken effect all the same, which a new list will show.
    loadCollection();
    throw error;
  } finally {
    showFailures();
  }
}

async function mayBeListed(name) {
  const page = await request("GET", "listings", { query: { name } }).catch(() => null);
  return !page || page.partial || page.listings.length > 0;
}

// A sync moves a listing when its file or URL gets another name.
async function mayHaveMoved(own) {
  const record = await request("GET", `${pathOf(own)}/mine`).catch(() => null);
  const isKnown = ({ name }) => collection.some((each) => each.id === own.id && each.name === name);
  return !record || !record.listings.every(isKnown);
}

async function remove(own) {
  const key = keyOf(own);
  if (!confirm(`Remove ${nameOf(own)} from the network?`)) return;
  removing.add(key);
  own.card.setAttribute("aria-busy", true);
  say(notice("", "Removing ", foreignText(nameOf(own)), "…"));
  try {
    const answer = await inTurn({ own }, () => write("DELETE", pathOf(own), { query: { name: own.name } })).catch(() => null);
    if (!answer) return;
    // Otherwise an earlier try, or somebody else, has done just what was asked.
    const mayLiveOn = answer.removed === 0 && own.name && ((await mayBeListed(own.name)) || (await mayHaveMoved(own)));
    const others = answer.other_listings > 0 && ` It can still be found by ${answer.more_listings ? "at least " : ""}${count(answer.other_listings, "other listing")}.`;
    const neighbour = own.card.nextSibling ?? own.card.previousSibling;
    replace(own);
    (neighbour?.querySelector("button") ?? byId("filter")).focus({ preventScroll: true });
    if (mayLiveOn) {
      const why = " had been removed, replaced or renamed already. Look in the list for a newer picture of that name, or for this one under another.";
      say(notice("warning", "Nothing was removed: ", foreignText(nameOf(own)), why, others));
      loadCollection();
    } else {
      say(notice("", "Removed ", foreignText(nameOf(own)), ".", others));
    }
  } finally {
    removing.delete(key);
    own.card.removeAttribute("aria-busy");
  }
}

// Throws an error with the `newer` texts if the draft would replace any that the user has not seen.
async function sendDraft(own, draft, tries = MOST_TRIES) {
  const { listings } = await request("GET", `${pathOf(own)}/mine`, { query: { name: own.name } });
  const listed = listings.find(({ name }) => name === own.name);
  if (!listed) throw new ApiError("not_found");
  const fields = Object.keys(draft);
  const newer = fields.filter((field) => !draft[field].mayReplace.includes(listed[field])).map((field) => [field, listed[field]]);
  if (newer.length > 0) throw Object.assign(new ApiError("edited_since"), { newer: Object.fromEntries(newer) });
  const texts = Object.fromEntries(fields.map((field) => [field, draft[field].text]));
  return write("PATCH", pathOf(own), { query: { name: own.name, ...texts, seen: listed.version } }).catch((error) => {
    if (!error.unseen) throw error;
    if (tries === 1) throw new ApiError("busy");
    return sendDraft(own, draft, tries - 1);
  });
}

async function save(own, { draft, texts, onSaved }) {
  say(notice("", "Saving ", foreignText(nameOf(own)), "…"));
  const changed = { ...(await inTurn({ own, draft }, () => sendDraft(own, draft))), publisher: own.publisher };
  onSaved();
  replace(own, changed);
  if (document.activeElement === document.body) changed.card?.querySelector("button").focus({ preventScroll: true });
  const wasStale = FIELDS.some((field) => changed[field].replace(/[\r\n]/g, "") !== texts[field]);
  const caution = wasStale && " A text that you left as it was had changed meanwhile. The list shows it.";
  say(notice(caution ? "warning" : "", "Saved ", foreignText(nameOf(own)), ".", caution));
}

const edit = (own, draft) => openEditor(nameOf(own), own, (change) => save(own, change), draft);

function ownCard(own) {
  const action = (label, act) => {
    const control = button(label, () => removing.has(keyOf(own)) || act(own));
    control.setAttribute("aria-label", `${label} ${nameOf(own)}`);
    return control;
  };
  const actions = element("div", { className: "actions" }, action("Edit", edit), action("Remove", remove));
  const loss = own.lost && notice("warning", "The network has lost this. Publish its file again.");
  return element("li", { className: "card" }, loss || thumbnail(own.id, { listing: own }), listing(own), actions);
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
access.addEventListener("change", loadCollection);
showFailures();
