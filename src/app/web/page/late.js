// A file is sent some time after the user has confirmed it: in its turn, or by "Continue" or "Retry". What anybody has
// done to its listing meanwhile must stay, so the network is asked, and not this page's memory.

import { ApiError, request } from "./api.js";
import { FIELDS } from "./label.js";

async function listingsNamed(name, signal) {
  const found = [];
  let after = "";
  do {
    const page = await request("GET", "listings", { query: { name, after }, signal });
    if (page.partial) throw new ApiError("busy");
    for (const { id } of page.listings) {
      const { listings } = await request("GET", `images/${id}/mine`, { signal });
      // `done` changes by itself. The version tells of a text that was changed and changed back.
      found.push(...listings.filter((own) => own.name === name).map((own) => ({ ...own, id, done: null })));
    }
    after = page.next;
  } while (after);
  return found;
}

// Call it when the user confirms the jobs. It runs far ahead of their uploads.
export function noteListings(jobs, signal) {
  let earlier = Promise.resolve();
  for (const job of jobs) earlier = job.listed = earlier.then(() => listingsNamed(job.query.name, signal)).catch(() => null);
}

// Nothing if the picture is not published.
async function idOf(file, signal) {
  const { results, partial } = await request("POST", "search", { query: { k: 1 }, file, signal });
  const id = results.find((result) => result.match === "identical")?.id;
  if (!id && partial) throw new ApiError("busy");
  return id;
}

// The `query` to send now, and whether it `keepsTexts` in the place of the job's.
export async function stillWanted(job, isResumed, signal) {
  const { query } = job;
  const then = await job.listed;
  const now = await listingsNamed(query.name, signal);
  const isUnchanged = JSON.stringify(now) === JSON.stringify(then);
  // During a pause, a listing may also have come and gone.
  const guard = isUnchanged && !isResumed ? {} : { unless_removed: true };
  const hasOtherTexts = (own) => FIELDS.some((field) => field in query && own[field] !== query[field]);
  const rivals = isUnchanged ? [] : now.filter(hasOtherTexts).map((own) => own.id);
  const keepsTexts = rivals.length > 0 && rivals.includes(await idOf(job.file, signal));
  return { query: { ...(keepsTexts ? { name: query.name } : query), ...guard }, keepsTexts };
}
