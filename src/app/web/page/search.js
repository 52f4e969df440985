// The search view.

import { request } from "./api.js";
import { describeError, isPassing } from "./errors.js";
import { filterQuery, showOnly, whenFiltersChange } from "./filters.js";
import { marker } from "./marker.js";
import { button, byId, count, element, foreignText, notice, picture } from "./parts.js";
import { upright } from "./preview.js";
import { resultCard } from "./result.js";
import { thumbnail } from "./thumbnails.js";

const FIRST_RESULTS = 30;
const MOST_RESULTS = 200;

let running = new AbortController();
let chosen = null;
let preview = "";
// Repeats the latest search by a file, for whoever comes back from a link.
let repeatOwnSearch = null;
let showsLink = false;
let repeatSearch = null;

// What is searched by is a file, or else has the `id` of a published image.
const cardFor = (file) => (result) =>
  file.id ?
    resultCard(result, thumbnail(file.id, { description: "The picture searched by", area: result.query_area }), "Searched by", showOnly)
  : resultCard(result, picture(preview, "Your picture", result.query_area), "Yours", showOnly);

const inWords = (items) => new Intl.ListFormat("en-GB").format(items);

function summary(answer, isCut, searchedId) {
  // A second listing of the picture that is searched by is a copy of it.
  const hasItself = answer.results.some((result) => result.id === searchedId && result.listings.length === 1 && !result.more_listings);
  const [similar, related] = ["similar", "related"].map((match) => answer.results.filter((result) => result.match === match).length);
  const copies = answer.results.length - similar - related - Number(hasItself);
  const others = [similar > 0 && count(similar, "similar picture"), related > 0 && count(related, "related picture")].filter(Boolean);
  if (copies > 0) {
    const more = isCut && others.length === 0 ? " or more" : "";
    return `Found ${inWords([count(copies, "copy", "copies") + more, ...others])}.`;
  }
  const where = answer.partial ? " in the part of the network that answered" : "";
  if (related > 0) return `Found ${inWords(others)}, and no copy${where}.`;
  return similar > 0 ? `No copy was found${where}, only ${others[0]}.` : `Nothing${hasItself ? " else" : ""} was found${where}.`;
}

function partialWarning(answer, related, retry) {
  const causes = [
    answer.words.failed > 0 && `only ${Math.floor(answer.coverage * 100)}% of the lookups were answered`,
    answer.unverified > 0 && `${count(answer.unverified, "candidate")} could not be checked`,
  ];
  const cause = causes.filter(Boolean).join(", and ");
  return notice("warning", `This answer is partial: ${cause}. ${related ? "Results" : "Copies"} may be missing.`, retry);
}

// In thousandths, which keeps the far edges inside the picture.
const regionText = ({ x, y, width, height }) => [x, y, width, height].map((part) => Math.floor(part * 1000 + 1e-6) / 1000).join(",");

function showControls(file, options) {
  const { region, related } = options;
  const controls = byId("search-part");
  const startMarking = () => {
    const [frame, marked] = marker(preview, region);
    controls.replaceChildren(
      frame,
      element("p", { className: "quiet" }, "Drag over the part to search by. Or move the frame with the arrow keys, and size it with Shift held."),
      element(
        "p",
        { className: "actions" },
        element("button", { type: "button", onclick: () => search(file, { ...options, region: marked() }) }, "Search by this part"),
        button("Cancel", () => showControls(file, options)),
      ),
    );
    frame.focus();
  };
  const mark = button(region ? "Mark another part" : "Mark a part to search by", startMarking);
  const hadFocus = controls.contains(document.activeElement);
  // A format that the browser cannot draw cannot be marked.
  Object.assign(new Image(), { src: preview, onerror: () => mark.remove() });
  const whole = region && button("Search by the whole picture", () => search(file, { ...options, region: null }));
  const widen = button(related ? "Leave out related pictures" : "Show related pictures too", () => search(file, { ...options, related: !related }));
  controls.replaceChildren(element("p", { className: "actions" }, mark, whole, widen));
  if (hadFocus) mark.focus();
}

function offerPages(file, options, { page, pages }) {
  Object.assign(byId("search-page"), { value: page, max: pages });
  byId("page-form").hidden = false;
  byId("page-form").onsubmit = (event) => {
    event.preventDefault();
    search(file, { ...options, page: byId("search-page").valueAsNumber });
  };
}

// Asking for more results keeps the present ones until the longer answer has come.
async function search(file, options = {}, wanted = FIRST_RESULTS) {
  const { region, related, page } = options;
  // It stays for a page that fails, such as a blank one.
  if (!page) byId("page-form").hidden = true;
  showsLink = Boolean(file.id);
  if (!showsLink) repeatOwnSearch = () => search(file, options);
  repeatSearch = () => search(file, options);
  running.abort();
  running = new AbortController();
  const { signal } = running;
  const isFirst = wanted === FIRST_RESULTS;
  const [status, results, more] = ["search-status", "results", "more-results"].map(byId);
  const progress = isFirst ? status : more;
  const retry = () => button("Try again", () => search(file, options, wanted));
  const subject = () => [region && "Part of ", foreignText(file.name), ": "];
  if (isFirst) {
    results.replaceChildren();
    more.replaceChildren();
    if (file.id) byId("search-part").replaceChildren();
    else showControls(file, options);
  }
  const filter = filterQuery();
  if (!filter) return progress.replaceChildren(notice("error", subject(), "Correct the filters, and apply them."));
  progress.replaceChildren(notice("", subject(), "Searching…"));
  try {
    const query = { k: wanted, ...filter, ...(region && { region: regionText(region) }), ...(related && { related }), ...(page && { page }) };
    const answer = await request("POST", "search", file.id ? { query: { ...query, id: file.id }, signal } : { query, file, signal });
    const isCut = answer.results.length === wanted;
    const paging = answer.pages && ` Only page or frame ${answer.page} of this file's ${answer.pages} was searched for.`;
    const narrowing = Object.keys(filter).length > 0 && " Only listings that pass the filters count.";
    status.replaceChildren(answer.partial ? partialWarning(answer, related, retry()) : "", notice("", subject(), summary(answer, isCut, file.id), narrowing, paging));
    if (answer.pages) offerPages(file, options, answer);
    const { scrollY } = window;
    results.replaceChildren(...answer.results.map(cardFor(file)));
    more.replaceChildren(
      !isCut ? ""
      : wanted < MOST_RESULTS ? button("Show more results", () => search(file, options, Math.min(3 * wanted, MOST_RESULTS)))
      : notice("", `These are the best ${MOST_RESULTS}.`, !file.id && " Mark a part of the picture to narrow them down."),
    );
    scrollTo(0, scrollY);
  } catch (error) {
    if (signal.aborted) return;
    const passing = isPassing(error);
    const isUnknown = file.id && ["not_found", "bad_request"].includes(error.code);
    const words =
      isUnknown ? "It is not published, or the link is incomplete."
      : error.code === "forbidden" && filter.publisher ? "This site does not show that publisher."
      : describeError(error);
    progress.replaceChildren(notice(passing ? "warning" : "error", subject(), words, passing && retry()));
  }
}

// `link` has the parameters of the address, such as `#search?id=ID&related`.
export function followLink(link) {
  if (link.get("id")) {
    chosen = null;
    search({ id: link.get("id"), name: "The linked picture" }, { related: link.has("related") });
  } else if (showsLink) {
    repeatOwnSearch?.();
  }
}

export async function searchBy(file) {
  // The link would otherwise stand for these results.
  if (location.hash.includes("?")) location.hash = "#search";
  chosen = file;
  repeatOwnSearch = null;
  const shown = await upright(file);
  if (chosen !== file) return;
  URL.revokeObjectURL(preview);
  preview = URL.createObjectURL(shown);
  search(file);
}

whenFiltersChange(() => repeatSearch?.());
byId("search-file").onchange = ({ target }) => {
  if (target.files.length > 0) searchBy(target.files[0]);
  // So that choosing the same file again searches again.
  target.value = "";
};
