// The peers' clocks, by which the page tells them when a write is too late. docs/http.md has the headers.

// Their limits still fit the 8 KiB that proxies commonly allow for one header.
export const MOST_RUNS = 256;
const FRESH_MS = 30_000;
// Each of two clocks may be off by 2%.
const SLOWEST_RATE = 0.96;

// The latest reading of each run of a peer, newest last. A proxy may spread requests over several peers.
const readings = new Map();
let freshUntil = 0;

// Returns the run, unless the answer has no clock.
export function noteClock(response) {
  const [run, milliseconds] = (response.headers.get("Mosaic-Clock") ?? "").split(".");
  if (!milliseconds) return undefined;
  freshUntil = performance.now() + FRESH_MS;
  readings.delete(run);
  readings.set(run, { milliseconds: Number(milliseconds), received: performance.now() });
  if (readings.size > MOST_RUNS) readings.delete(readings.keys().next().value);
  return run;
}

export const isClockStale = () => performance.now() > freshUntil;

// After a request that got no answer. If the peer has restarted, it knows none of the runs.
export const doubtClock = () => (freshUntil = 0);

// A time that no peer's clock reaches later than ours reaches `limit`. Empty if no answer had a clock.
export const notAfter = (limit) =>
  [...readings].map(([run, { milliseconds, received }]) => `${run}.${milliseconds + Math.floor(SLOWEST_RATE * (limit - received))}`).join(",");
