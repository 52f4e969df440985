// What publishers say of themselves. It is fetched after the results are shown, so that they never wait for it.

import { request } from "./api.js";
import { element, foreignText, link } from "./parts.js";

const KEPT_MS = 30_000;

const profiles = new Map();
// One at a time, so that a picture with many publishers leaves the browser's connections to thumbnails and searches.
let lastRead = Promise.resolve();

export const forgetClaims = () => profiles.clear();

// Null if it cannot be read now.
function profileOf(publisher) {
  if (!profiles.has(publisher)) {
    const forget = () => profiles.delete(publisher);
    lastRead = lastRead
      .then(() => request("GET", "profile", { query: { publisher } }))
      .catch(() => null)
      .then((profile) => {
        setTimeout(forget, profile ? KEPT_MS : 0);
        return profile;
      });
    profiles.set(publisher, lastRead);
  }
  return profiles.get(publisher);
}

async function fillIn(line) {
  const profile = await profileOf(line.dataset.publisher);
  if (!profile) return line.append("Its profile could not be read.");
  const { name, url, contact } = profile;
  const parts = [name && element("b", {}, foreignText(name)), url && link(url), contact && foreignText(contact)].filter(Boolean);
  if (parts.length > 0) line.append("Says of itself, unchecked: ", ...parts.flatMap((part) => [" · ", part]).slice(1));
}

const watcher = new IntersectionObserver(
  (changes) => {
    for (const { target } of changes.filter((change) => change.isIntersecting)) {
      watcher.unobserve(target);
      fillIn(target);
    }
  },
  { rootMargin: "100%" },
);

// A line that is filled in once it is about to be seen. It stays empty if the publisher has no profile.
export function claimOf(publisher) {
  const line = element("p", { className: "quiet claim" });
  line.dataset.publisher = publisher;
  watcher.observe(line);
  return line;
}
