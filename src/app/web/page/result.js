// One result of a search, beside the picture that was searched by.

import { element, listing } from "./parts.js";
import { thumbnail } from "./thumbnails.js";

const VERDICTS = {
  identical: ["Identical", "The very same picture."],
  copy: ["Copy", "The same picture, edited."],
  similar: ["Similar", "Some details match, but too few to call it a copy."],
  related: ["Related", "It may show the same subject or share a motif. The lower the score, the likelier it is chance."],
};

const figure = (content, caption) => element("figure", {}, content, element("figcaption", {}, caption));

export function resultCard(result, asked, caption) {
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
    result.listings.map((each) => listing(each, each.isOwn ? "Yours" : `Publisher ${each.publisher.slice(0, 12)}`)),
    result.more_listings && element("p", { className: "quiet" }, "And more listings, which the command ", element("code", {}, `mosaic get ${result.id}`), " shows."),
    element("p", {}, element("a", { className: "more-like", href: `#search?id=${result.id}&related` }, "More like this")),
  );
  return element("li", { className: "card result" }, pair, words);
}
