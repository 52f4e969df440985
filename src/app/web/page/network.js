// The network view. It asks again every few seconds, only while it is on the screen.

import { request } from "./api.js";
import { byId, count, describeError, element, foreignText, notice, number, percent } from "./parts.js";

const REFRESH_MS = 3000;
const MAX_EVENTS = 6;
const HANDOVERS = { split: "splitting", merge: "merging", stripe: "being striped" };

let watching = new AbortController();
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

function showFigures(status, words) {
  const { vocabulary } = status;
  const figures = {
    Peers: status.peers,
    "Details indexed": words.postings,
    Words: vocabulary.words,
    Splits: vocabulary.splits,
    Merges: vocabulary.merges,
    "Repairs here": status.repairs_in_progress,
  };
  const card = ([name, value]) =>
    element("div", { className: "card" }, element("dt", { className: "quiet" }, name), element("dd", {}, number(value)));
  byId("figures").replaceChildren(...Object.entries(figures).map(card));
}

function showPeers({ peers, total }) {
  const postings = gauge(peers, "postings");
  const reads = gauge(peers, "reads_per_second");
  const cells = (peer) => {
    const address = [peer.address, peer.self && " (this one)"].filter(Boolean);
    if (!peer.answered) return [address, "", peer.gone ? "gone" : "no answer", ""];
    return [address, foreignText(peer.machine), postings(peer), peer.ready ? reads(peer) : "catching up"];
  };
  peers.sort((a, b) => a.address.localeCompare(b.address, "en", { numeric: true }));
  byId("peers").replaceChildren(table(["Address", "Machine", "Details held", "Reads a second"], peers.map(cells)));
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
  byId("words").replaceChildren(table(["Word", "Details", "Lookups a second", "Copies"], largest.map(cells)));
}

function warning(status, words) {
  if (!status.ready) return `This peer is not ready: ${status.state}.`;
  const silent = words.peers_asked - words.peers_answered;
  return silent > 0 ? `${count(silent, "peer")} did not answer, so these figures may be low.` : "";
}

// Leaves an unchanged warning alone, so that a screen reader does not repeat it.
function warn(text) {
  const place = byId("network-status");
  if (place.textContent !== text) place.replaceChildren(text && notice("warning", text));
}

async function refresh(signal) {
  if (signal.aborted) return;
  try {
    const [status, peers, words] = await Promise.all(["status", "peers", "words"].map((path) => request("GET", path, { signal })));
    noteChanges(status.vocabulary);
    showFigures(status, words);
    showPeers(peers);
    showWords(words);
    warn(warning(status, words));
  } catch (error) {
    if (!signal.aborted) warn(describeError(error));
  }
  setTimeout(refresh, REFRESH_MS, signal);
}

export function watchNetwork(on) {
  watching.abort();
  watching = new AbortController();
  if (on) refresh(watching.signal);
}
