// One result of a search, beside the picture that was searched by.

import { claimOf } from "./claims.js";
import { element, listing } from "./parts.js";
import { thumbnail } from "./thumbnails.js";

const VERDICTS = {
  identical: ["Identical", "The very same picture."],
  copy: ["Copy", "The same picture, edited."],
  similar: ["Similar", "Some details match, but too few to call it a copy."],
  related: ["Related", "It may show the same subject or share a motif. The lower the score, the likelier it is chance."],
};

const figure = (content, caption) => element("figure", {}, content, element("figcaption", {}, caption));

const dates = new Intl.DateTimeFormat("en-GB", { dateStyle: "long", timeStyle: "short" });

export const dateOf = ({ published_at }) => published_at && `Published ${dates.format(new Date(published_at))}`;

// What the network says is set off, so that no listing's own text can pass for it.
function foundListing(found, showOnly) {
  const line = (...words) => element("p", { className: "quiet" }, ...words);
  const only = showOnly && element("button", { type: "button", className: "in-text", onclick: () => showOnly(found.publisher) }, "Only this publisher");
  const whose = found.isOwn ? line("Yours") : [line("Publisher ", element("code", { className: "key" }, found.publisher), " ", only), claimOf(found.publisher)];
  const shown = listing(found);
  shown.append(element("div", { className: "origin" }, line(dateOf(found)), whose));
  return shown;
}

// `showOnly` is optional, and takes a publisher's key.
export function resultCard(result, asked, caption, showOnly) {
  const [verdict, meaning] = VERDICTS[result.match];
  const pair = element(
    "div",
    { className: "pair" },
    figure(asked, caption),
    figure(thumbnail(result.id, { description: "The picture found", area: result.result_area }), "Found"),
  );
  const words = element(
    "div",
    {},
    element("p", {}, element("span", { className: `verdict ${result.match}` }, verdict), " ", meaning),
    element("p", { className: "quiet" }, `Score ${result.score.toFixed(2)}`, result.mirrored && ", mirrored"),
    result.listings.map((each) => foundListing(each, showOnly)),
    result.more_listings && element("p", { className: "quiet" }, "And more listings, which the command ", element("code", {}, `mosaic get ${result.id}`), " shows."),
    element("p", {}, element("a", { className: "more-like", href: `#search?id=${result.id}&related` }, "More like this")),
  );
  return element("li", { className: "card result" }, pair, words);
}
