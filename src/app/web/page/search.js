// The search view.

import { request, thumbnailUrl } from "./api.js";
import { button, byId, count, describeError, element, foreignText, listing, notice, picture } from "./parts.js";

const WANTED_RESULTS = 30;
const VERDICTS = {
  identical: ["Identical", "The very same picture."],
  copy: ["Copy", "The same picture, edited."],
  similar: ["Similar", "Some details match, but too few to call it a copy."],
};

let running = new AbortController();
let preview = "";

const figure = (content, caption) => element("figure", {}, content, element("figcaption", {}, caption));

function resultCard(result) {
  const [verdict, meaning] = VERDICTS[result.match];
  const pair = element(
    "div",
    { className: "pair" },
    figure(picture(preview, "Your picture", result.query_area), "Yours"),
    figure(picture(thumbnailUrl(result.id), "The picture found", result.result_area), "Found"),
  );
  const words = element(
    "div",
    {},
    element("p", {}, element("span", { className: `verdict ${result.match}` }, verdict), " ", meaning),
    element("p", { className: "quiet" }, `Score ${result.score.toFixed(2)}`, result.mirrored && ", mirrored"),
    result.listings.map((each) => listing(each, `Publisher ${each.publisher.slice(0, 12)}`)),
  );
  return element("li", { className: "card result" }, pair, words);
}

function summary(answer) {
  const similar = answer.results.filter((result) => result.match === "similar").length;
  const copies = answer.results.length - similar;
  const others = count(similar, "similar picture");
  if (copies > 0) {
    const more = copies === WANTED_RESULTS ? " or more" : "";
    return `Found ${count(copies, "copy", "copies")}${more}${similar > 0 ? ` and ${others}` : ""}.`;
  }
  const where = answer.partial ? " in the part of the network that answered" : "";
  return similar > 0 ? `No copy was found${where}, only ${others}.` : `Nothing was found${where}.`;
}

function partialWarning(answer, retry) {
  const causes = [
    answer.words.failed > 0 && `only ${Math.floor(answer.coverage * 100)}% of the lookups were answered`,
    answer.unverified > 0 && `${count(answer.unverified, "candidate")} could not be checked`,
  ];
  const cause = causes.filter(Boolean).join(", and ");
  return notice("warning", `This answer is partial: ${cause}. Copies may be missing.`, retry);
}

export async function search(file) {
  running.abort();
  running = new AbortController();
  const { signal } = running;
  URL.revokeObjectURL(preview);
  preview = URL.createObjectURL(file);

  const status = byId("search-status");
  const retry = button("Try again", () => search(file));
  const subject = () => [foreignText(file.name), ": "];
  byId("results").replaceChildren();
  status.replaceChildren(notice("", subject(), "Searching…"));
  try {
    const answer = await request("POST", "search", { query: { k: WANTED_RESULTS }, body: file, signal });
    status.replaceChildren(notice("", subject(), summary(answer)));
    if (answer.partial) status.append(partialWarning(answer, retry));
    if (answer.pages) {
      status.append(notice("", `Only page or frame ${answer.page} of this file's ${answer.pages} was searched for.`));
    }
    byId("results").replaceChildren(...answer.results.map(resultCard));
  } catch (error) {
    if (signal.aborted) return;
    const passing = error.code === "busy" || error.code === "unreachable";
    status.replaceChildren(notice(passing ? "warning" : "error", subject(), describeError(error), passing && retry));
  }
}

byId("search-file").onchange = ({ target }) => {
  if (target.files.length > 0) search(target.files[0]);
  // So that choosing the same file again searches again.
  target.value = "";
};
