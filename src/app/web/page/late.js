// A file is sent some time after the user has confirmed it: in its turn, or by "Continue" or "Retry". What anybody has
// done to its listing meanwhile must stay. So the network lets it override only versions that were read before that.

import { request } from "./api.js";

// The peer takes no more.
const MOST_VERSIONS = 256;
// A browser has six connections to a peer.
const READERS = 3;

// The name's listings and endings, whatever their picture. Each has its `version`, and a listing its `id` and texts.
async function versionsOf(name, signal) {
  const versions = [];
  for (const removed of [false, true]) {
    let after = "";
    do {
      const page = await request("GET", "listings", { query: { name, removed, after }, signal });
      for (const { id } of page.listings) {
        const own = await request("GET", `images/${id}/mine`, { query: { name }, signal });
        const named = own.listings.find((listing) => listing.name === name) ?? own.ended.find((ending) => ending.name_tag === own.name_tag);
        if (named && versions.push({ ...named, id }) === MOST_VERSIONS) return versions;
      }
      after = page.next;
    } while (after);
  }
  return versions;
}

// Fills `seen`, a Map, with each name's versions. A name that could not be read is left out, and so overrides nothing.
export async function noteVersions(names, seen, signal) {
  const left = new Set(names).values();
  const read = async () => {
    for (const name of left) await versionsOf(name, signal).then((versions) => seen.set(name, versions), () => {});
  };
  await Promise.all(Array.from({ length: READERS }, read));
}
