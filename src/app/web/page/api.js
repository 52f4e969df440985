// Requests to the peer that served this page. Paths are relative, so the page also works behind a proxy's prefix.

import { MOST_RUNS, doubtClock, isClockStale, notAfter, noteClock } from "./limits.js";

export class ApiError extends Error {
  // `code` is the peer's error code, or one of the page's own. errors.js has a sentence for each.
  constructor(code) {
    super(code);
    this.code = code;
  }
}

const TOKEN_KEY = "mosaic-token";
// A peer gives itself 10 s for a write. A file also needs time to be read, and to cross a slow line.
const PATIENCE_MS = 15_000;
const FILE_PATIENCE_MS = 60_000;
const SLOW_LINE_BYTES_A_MS = 50;
// How long a write may at first take to get its place in the order. It is also the wait after one that got no answer.
const WRITE_MS = 12_000;
const USUAL_LINE_BYTES_A_MS = 1000;
const QUICKEST_FAILOVER_MS = 900;
const MAX_FILE_BYTES = 256 * 1024 * 1024;

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

// To `fetch`, a file that cannot be read looks just like a peer that is down.
async function checkFile(file) {
  try {
    // A file that has gone may give its size as 0, and a slice of it would then not be read at all.
    await (file.size > 0 ? file.slice(0, 1) : file).arrayBuffer();
  } catch {
    throw new ApiError("unreadable_file");
  }
  if (file.size === 0) throw new ApiError("empty_file");
  if (file.size > MAX_FILE_BYTES) throw new ApiError("large_file");
}

const patienceFor = (file) => (file ? FILE_PATIENCE_MS + file.size / SLOW_LINE_BYTES_A_MS : PATIENCE_MS);

// Until then, a write that got no answer may still get its place in the order.
let unsettledUntil = 0;

const settled = (signal) =>
  new Promise((resolve) => {
    setTimeout(resolve, signal?.aborted ? 0 : unsettledUntil - performance.now());
    signal?.addEventListener("abort", resolve, { once: true });
  });

// A request that changes a listing. It never overrides a later one of this page. Unless it was stopped, it does not
// override anybody's that begins after it has failed, either.
export async function write(method, path, options) {
  const { file, signal } = options;
  await settled(signal);
  if (isClockStale()) await request("GET", "token", { signal });
  const usualMs = WRITE_MS + (file?.size ?? 0) / USUAL_LINE_BYTES_A_MS;
  const began = performance.now();
  try {
    return await writeWithin(usualMs, method, path, options);
  } catch (error) {
    // The line or the picture may have been too slow for that time.
    if (!file || error.code !== "busy" || performance.now() - began < usualMs) throw error;
    return await writeWithin(patienceFor(file), method, path, options);
  }
}

// Asks until a proxy leads to some peer twice, which is cheaper than sending a picture to each of them.
async function learnClocks(signal) {
  const runs = new Set();
  for (let asked = 0; asked === runs.size; ++asked) {
    if (asked > MOST_RUNS) return false;
    await request("GET", "token", { signal, onClock: (run) => runs.add(run) });
  }
  return true;
}

const newTryId = () => crypto.getRandomValues(new BigUint64Array(1))[0].toString(16);

async function writeWithin(milliseconds, method, path, options, repeats = MOST_RUNS, tryId = newTryId()) {
  const began = performance.now();
  const limit = began + milliseconds;
  const header = notAfter(limit);
  let isForOtherClocks = false;
  let mayHaveFailedOver = false;
  const onClock = (run, msAtPeer, isRepeated) => {
    if (!header || !run) return;
    isForOtherClocks = !header.includes(run);
    // A balancer repeats an idempotent request at another peer if the first is silent. That one may yet get it.
    const wasHeldUp = performance.now() - began - msAtPeer >= QUICKEST_FAILOVER_MS;
    const isSuspect = header.includes(",") ? ["DELETE", "PUT"].includes(method) : isForOtherClocks;
    mayHaveFailedOver = isRepeated || (wasHeldUp && isSuspect);
  };
  const waitOutLimit = () => {
    unsettledUntil = Math.max(unsettledUntil, limit);
    doubtClock();
    return settled(options.signal);
  };
  try {
    const headers = header ? { "Mosaic-Not-After": header, "Mosaic-Try": tryId } : {};
    const sending = request(method, path, { ...options, onClock, headers });
    const answer = await sending.finally(() => mayHaveFailedOver && waitOutLimit());
    // A proxy may answer with JSON of its own, and give an id to the request.
    if (answer?.saved !== true) throw unanswered("unreachable");
    return answer;
  } catch (error) {
    // A peer refuses, before it does anything, a write that has no limit by its own clock.
    if (error.code === "busy" && isForOtherClocks && repeats > 0 && (await learnClocks(options.signal))) {
      return writeWithin(milliseconds, method, path, options, repeats - 1, tryId);
    }
    if (header && error.mayBeUnderWay) await waitOutLimit();
    throw error;
  }
}

const unanswered = (code) => Object.assign(new ApiError(code), { mayBeUnderWay: true });

// Throws nothing but an ApiError, whose code is "stopped" if `signal` ended the request.
export async function request(method, path, { query = {}, file, signal, secret = token.get(), headers = {}, onClock } = {}) {
  if (secret) headers.Authorization = `Bearer ${secret}`;
  if (file) {
    await checkFile(file);
    // The peer judges a file by its content, which is better than the browser's guess from its name.
    headers["Content-Type"] = "application/octet-stream";
  }
  if (signal?.aborted) throw new ApiError("stopped");

  const ending = new AbortController();
  const end = () => ending.abort();
  const timer = setTimeout(end, patienceFor(file));
  signal?.addEventListener("abort", end);
  let response, answer;
  try {
    response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, { method, headers, body: file, signal: ending.signal });
    const run = noteClock(response);
    onClock?.(run, Number(response.headers.get("Mosaic-Took")), response.headers.has("Mosaic-Repeated"));
    answer = await response.json();
  } catch {
    if (ending.signal.aborted) throw unanswered(signal?.aborted ? "stopped" : "timeout");
    if (file) await checkFile(file);
    // A proxy's errors are not JSON.
    throw response?.status === 413 ? new ApiError("large_file") : unanswered("unreachable");
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", end);
  }
  if (signal?.aborted) throw new ApiError("stopped");
  if (response.ok) return answer;
  if (response.status >= 500 && answer?.error !== "busy") throw unanswered("unreachable");
  const unseen = answer.changed_at ?? answer.ended_at;
  if (unseen) throw Object.assign(new ApiError(answer.ended_at ? "removed_since" : "changed_since"), { unseen });
  throw new ApiError(file ? causeWithFile(answer) : answer.error);
}

// The peer uses the same codes for other causes too.
function causeWithFile({ error, message }) {
  if (error === "bad_request") return "damaged_file";
  if (error === "too_large" && !message.includes("listings")) return "large_file";
  return error === "unsupported_type" && message.includes("not installed") ? "reads_no_pictures" : error;
}
