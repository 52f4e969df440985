// The report of copies: it searches by each of this publisher's images, and shows the pairs.

import { request } from "./api.js";
import { describeError } from "./errors.js";
import { button, byId, count, element, foreignText, notice } from "./parts.js";
import { dateOf, resultCard } from "./result.js";
import { thumbnail } from "./thumbnails.js";

// A browser has six connections to a peer.
const SEARCHERS = 4;
const CARDS_AT_A_TIME = 50;

const form = byId("copies-form");
const cards = byId("pairs");

// The latest report, with all that it needs to continue.
let report = null;

const nameLink = (own) => element("a", { href: `#search?id=${own.id}`, className: "own-name" }, foreignText(own.name || own.title || "Yours"));

function card({ own, result }) {
  const { listings, captions } = report.pictures.get(own.id);
  // A picture that is paired with itself has its other names on the other side.
  const isItself = result.id === own.id && result.listings.some((each) => each.isOwn);
  const caption = element("span", {}, (isItself ? [own] : listings).map(nameLink));
  if (!isItself) captions.push(caption);
  return resultCard(result, thumbnail(own.id, { listing: own, description: "Your picture", area: result.query_area }), element("span", {}, caption, dateOf(own)));
}

// The list comes in pages, so a picture's further name may come after its cards.
function addName(own) {
  if (!report.pictures.has(own.id)) report.pictures.set(own.id, { listings: [], captions: [] });
  const { listings, captions } = report.pictures.get(own.id);
  listings.push(own);
  for (const caption of captions) caption.append(nameLink(own));
}

function showPairs() {
  const { pairs, cardsWanted } = report;
  cards.append(...pairs.slice(cards.children.length, cardsWanted).map(card));
  byId("more-pairs").hidden = pairs.length <= cardsWanted;
}

const summary = () => `${count(report.pairs.length, "pair")} found for ${count(report.searched.size, "picture")}.`;

function add(own, answer) {
  report.searched.add(own.id);
  if (answer.partial) report.partial.push(own);
  for (const result of answer.results) {
    result.listings.forEach((each) => (each.isOwn = each.publisher === own.publisher));
    if (result.id === own.id) result.listings = result.listings.filter((each) => !each.isOwn || each.name !== own.name);
    // Two of one's own pictures find each other.
    const isShown = report.shown.has(`${own.id} ${result.id}`) || (report.shown.has(`${result.id} ${own.id}`) && result.listings.every((each) => each.isOwn));
    if (!isShown) report.pairs.push({ own, result });
    report.shown.add(`${own.id} ${result.id}`);
  }
  showPairs();
}

// For a picture that cannot be searched by. Otherwise it has been removed since the list was read.
async function isBlocked(own, signal) {
  const { listings } = await request("GET", `images/${own.id}/mine`, { signal });
  return listings.length > 0;
}

async function searchWaiting(signal, onProgress) {
  const { waiting, query } = report;
  const left = waiting.values();
  const work = async () => {
    for (const own of left) {
      const answer = await request("GET", `images/${own.id}/copies`, { query, signal }).catch(async (error) => {
        if (!["not_found", "busy"].includes(error.code)) throw error;
        return { results: [], partial: own.lost || error.code === "busy" || (await isBlocked(own, signal)) };
      });
      waiting.delete(own.id);
      add(own, answer);
      onProgress();
    }
  };
  await Promise.all(Array.from({ length: SEARCHERS }, work));
}

async function readPage(signal) {
  const page = await request("GET", "listings", { query: { after: report.after }, signal });
  report.lacksListings ||= page.partial;
  report.after = page.next || null;
  for (const item of page.listings) {
    addName(item);
    if (!report.searched.has(item.id)) report.waiting.set(item.id, { ...item, publisher: page.publisher });
  }
}

function repeatPartial() {
  for (const own of report.partial.splice(0)) report.waiting.set(own.id, own);
  run();
}

async function run() {
  const ending = (report.ending = new AbortController());
  const say = (...notices) => report.ending === ending && byId("copies-status").replaceChildren(...notices.filter(Boolean));
  const progress = element("span", {}, "Searching…");
  say(notice("", progress, button("Stop", () => ending.abort())));
  try {
    while (report.waiting.size > 0 || report.after !== null) {
      if (report.waiting.size === 0) await readPage(ending.signal);
      await searchWaiting(ending.signal, () => (progress.textContent = `Searching… ${summary()}`));
    }
    const { partial, lacksListings } = report;
    say(
      notice("", "Done. ", summary()),
      partial.length > 0 && notice("warning", `This report is partial: ${count(partial.length, "picture")} may have further copies, or be blocked.`, button("Try these again", repeatPartial)),
      lacksListings && notice("warning", "This report is partial: the network is still mending the list of your pictures."),
    );
  } catch (error) {
    say(notice("warning", ending.signal.aborted ? "Stopped." : describeError(error), ` So far, ${summary()}`, button("Continue", run)));
    ending.abort();
  }
}

form.onsubmit = (event) => {
  event.preventDefault();
  report?.ending.abort();
  const whose = byId("whose").value;
  report = {
    query: whose ? { whose } : {},
    after: "",
    waiting: new Map(),
    pictures: new Map(),
    searched: new Set(),
    partial: [],
    pairs: [],
    shown: new Set(),
    cardsWanted: CARDS_AT_A_TIME,
  };
  cards.replaceChildren();
  showPairs();
  run();
};

byId("more-pairs").onclick = () => {
  report.cardsWanted += CARDS_AT_A_TIME;
  showPairs();
};
