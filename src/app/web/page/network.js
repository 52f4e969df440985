// The network view. It asks again every few seconds, only while it is on the screen.

import { request } from "./api.js";
import { describeError } from "./errors.js";
import { byId, count, element, foreignText, notice, number, percent } from "./parts.js";

const REFRESH_MS = 3000;
const STALE_MS = 10_000;
const FEWEST_COPIES = 3;
const MAX_EVENTS = 6;
const HEALTH = {
  healthy: ["good", "Healthy. Searching and publishing work, and every copy is in place."],
  degraded: ["warning", "Degraded. Searching and publishing work, but the network needs attention."],
  unavailable: ["error", "Unavailable. Searches or publishes may fail."],
};
const HANDOVERS = { split: "splitting", merge: "merging", stripe: "being striped" };

let watching = new AbortController();
const latest = {};
let lastVocabulary = null;
// Newest first.
const events = [];

function table(headings, rows) {
  const row = (tag, cells) => element("tr", {}, cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, element("thead", {}, row("th", headings)), element("tbody", {}, rows.map((cells) => row("td", cells))));
}

// Makes cells that show one field of an item, with a bar against the largest among `items`.
function gauge(items, field) {
  const largest = Math.max(1, ...items.map((item) => item[field] ?? 0));
  return (item) => {
    const bar = element("span", { className: "bar" });
    bar.style.width = percent(item[field] / largest);
    return [number(item[field]), bar];
  };
}

function showFigures() {
  const { status, words } = latest;
  if (!status) return;
  const { vocabulary } = status;
  const figures = {
    "Peers known": status.peers,
    "Live copies": status.health.copies,
    "Details indexed": words?.each_range_once === false ? null : words?.postings,
    Words: vocabulary.words,
    Splits: vocabulary.splits,
    Merges: vocabulary.merges,
  };
  const card = ([name, value]) =>
    element("div", { className: "card" }, element("dt", { className: "quiet" }, name), element("dd", {}, Number.isFinite(value) ? number(value) : "unknown"));
  byId("figures").replaceChildren(...Object.entries(figures).map(card));
}

function showPeers({ peers, total }) {
  const postings = gauge(peers, "postings");
  const reads = gauge(peers, "reads_per_second");
  const cells = (peer) => {
    const address = [peer.address, peer.self && " (this one)"].filter(Boolean);
    const state = [peer.slow && "slow", peer.full && "full"].filter(Boolean).join(", ");
    if (!peer.answered) return [address, peer.left ? "left" : peer.gone ? "gone" : state || "no answer", "", "", ""];
    return [address, state || (peer.ready ? "up" : "catching up"), foreignText(peer.machine), postings(peer), reads(peer)];
  };
  peers.sort((a, b) => a.address.localeCompare(b.address, "en", { numeric: true }));
  byId("peers").replaceChildren(table(["Address", "State", "Machine", "Details held", "Reads a second"], peers.map(cells)));
  if (total > peers.length) {
    byId("peers").append(element("p", { className: "quiet" }, `${number(peers.length)} of ${count(total, "peer")}.`));
  }
}

// Most handovers end between two looks, so the counters tell of them.
function noteChanges(vocabulary) {
  for (const [counter, verb] of [["splits", "split"], ["merges", "merged"]]) {
    const change = lastVocabulary ? vocabulary[counter] - lastVocabulary[counter] : 0;
    if (change > 0) events.unshift(`${new Date().toLocaleTimeString()}: ${count(change, "word")} ${verb}.`);
  }
  events.splice(MAX_EVENTS);
  lastVocabulary = vocabulary;
}

function showWords({ handovers, largest }) {
  const underWay = handovers.map(
    ({ word, handover }) => `Word ${word.slice(0, 8)} is ${HANDOVERS[handover.rule]}: ${number(handover.progress * 100)}% moved.`,
  );
  const lines = underWay.length + events.length > 0 ? [...underWay, ...events] : ["None since you opened this view."];
  byId("word-events").replaceChildren(...lines.map((line) => element("li", {}, line)));

  const postings = gauge(largest, "postings");
  const lookups = gauge(largest, "lookups_per_second");
  const cells = (word) => [element("code", {}, word.word.slice(0, 8)), postings(word), lookups(word), number(word.holders.length)];
  byId("words").replaceChildren(table(["Word", "Details", "Lookups a second", "Live copies"], largest.map(cells)));
}

function showHealth({ state, reasons }) {
  const [tone, heading] = HEALTH[state];
  const list = reasons.length > 0 && element("ul", {}, reasons.map((reason) => element("li", {}, reason)));
  tell("health", element("div", { className: `notice ${tone}` }, element("strong", {}, heading), list));
}

// Leaves unchanged words alone, so that a screen reader does not repeat them.
function tell(id, content) {
  if (byId(id).textContent !== (content?.textContent ?? "")) byId(id).replaceChildren(content ?? "");
}

// Each is asked for by itself, so that one which waits for silent peers holds up no other.
const SOURCES = {
  status: {
    parts: ["health", "figures"],
    show(status) {
      latest.status = status;
      noteChanges(status.vocabulary);
      showHealth(status.health);
      showFigures();
    },
  },
  peers: { parts: ["peers"], show: showPeers },
  words: {
    parts: ["word-events", "words"],
    show(words) {
      latest.words = words;
      showWords(words);
      showFigures();
      const silent = words.peers_asked - words.peers_answered;
      // Peers that are known to be gone are not asked.
      const health = latest.status?.health;
      const isShort = health?.state === "unavailable" || health?.copies < FEWEST_COPIES;
      const cause = silent > 0 ? `${count(silent, "peer")} did not answer` : isShort && "Part of the network is missing";
      return cause ? `${cause}, so these lists and the details indexed may be too low.` : "";
    },
  },
};

function markStale(path, why) {
  const { parts, shownAt } = SOURCES[path];
  const age = shownAt ? `These figures are out of date: they are from ${shownAt.toLocaleTimeString()}.` : "";
  for (const part of parts) byId(part).classList.add("stale");
  tell(`${path}-warning`, age || why ? notice("warning", [age, why].filter(Boolean).join(" ")) : null);
}

async function refresh(path, signal) {
  if (signal.aborted) return;
  const source = SOURCES[path];
  if (new Date() - source.shownAt > STALE_MS && !source.hasFailed) markStale(path);
  const overdue = setTimeout(() => source.hasFailed || markStale(path), STALE_MS - REFRESH_MS);
  try {
    const warning = source.show(await request("GET", path, { signal }));
    Object.assign(source, { shownAt: new Date(), hasFailed: false });
    for (const part of source.parts) byId(part).classList.remove("stale");
    tell(`${path}-warning`, warning ? notice("warning", warning) : null);
  } catch (error) {
    if (signal.aborted) return;
    source.hasFailed = true;
    markStale(path, error.code === "busy" ? "The network is busy." : describeError(error));
  } finally {
    clearTimeout(overdue);
  }
  setTimeout(refresh, REFRESH_MS, path, signal);
}

export function watchNetwork(on) {
  watching.abort();
  watching = new AbortController();
  if (on) Object.keys(SOURCES).forEach((path) => refresh(path, watching.signal));
}
