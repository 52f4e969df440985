// Thumbnails from the network. An image element does not say why it failed, so the peer is asked again.

import { missing, picture } from "./parts.js";

const PAUSE_MS = 2000;
const PATIENCE_MS = 15_000;

// They are asked for one at a time, which leaves the browser's few connections to the user's own requests.
const failed = [];

// Null if there is none, and undefined if the peer cannot tell now.
async function fetchJpeg(url) {
  const ending = new AbortController();
  setTimeout(() => ending.abort(), PATIENCE_MS);
  try {
    const response = await fetch(url, { method: "GET", signal: ending.signal });
    return response.ok ? await response.blob() : response.status === 404 ? null : undefined;
  } catch {
    return undefined;
  }
}

// False if it must be tried again.
async function settle({ holder, image, url, parts }) {
  // A card that was filtered out may return, and its image is loaded only then.
  if (!holder.isConnected) {
    image.src = url;
    holder.replaceChildren(...parts);
    return true;
  }
  const jpeg = await fetchJpeg(url);
  if (jpeg === undefined) return false;
  image.onerror = () => holder.replaceChildren(missing());
  if (jpeg) image.src = URL.createObjectURL(jpeg);
  holder.replaceChildren(...(jpeg ? parts : [missing()]));
  return true;
}

async function settleAll() {
  while (failed.length > 0) {
    if (!(await settle(failed[0]))) {
      failed.forEach(({ holder }) => holder.replaceChildren(missing("Network busy…")));
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
      failed.push(failed[0]);
    }
    failed.shift();
  }
}

// With a `listing`, its own thumbnail and no other publisher's. `area` is outlined.
export function thumbnail(id, { listing, description = "", area }) {
  const query = listing ? `?publisher=${listing.publisher}&name=${encodeURIComponent(listing.name)}` : "";
  const url = `v1/images/${encodeURIComponent(id)}/thumbnail${query}`;
  const holder = picture(url, description, area);
  const parts = [...holder.children];
  const [image] = parts;
  image.onerror = () => {
    holder.replaceChildren(missing("…"));
    if (failed.push({ holder, image, url, parts }) === 1) settleAll();
  };
  return holder;
}
