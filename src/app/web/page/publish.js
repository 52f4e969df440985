// Publishes a batch of files. It goes on, and its report stays, while another view is shown.

import { access, askAgainIfRefused } from "./access.js";
import { ApiError, request, token, write } from "./api.js";
import { describeError } from "./errors.js";
import { fieldsToSend, limitText } from "./label.js";
import { changes, loadCollection } from "./mine.js";
import { button, byId, count, element, foreignText, notice, number } from "./parts.js";

const form = byId("publish-form");
const report = byId("batch");

const UNPUBLISHED_KEY = "mosaic-unpublished";

// Null unless a batch is running.
let running = null;
// The latest files, after the earlier ones that are still not published. A reload keeps only those ones' names.
let batch = JSON.parse(sessionStorage.getItem(UNPUBLISHED_KEY) ?? "[]").map((file) => ({ file, error: new ApiError("reloaded") }));

// Scans from different boxes often have one name and one size.
const isSameFile = (a, b) => a.name === b.name && a.size === b.size && a.lastModified === b.lastModified;

function keepUnpublished() {
  const files = batch.filter((job) => !job.done).map(({ file }) => ({ name: file.name, size: file.size, lastModified: file.lastModified }));
  try {
    sessionStorage.setItem(UNPUBLISHED_KEY, JSON.stringify(files));
  } catch {
    // They are too many for the browser, and still in the report.
  }
}

function dismiss() {
  batch = [];
  keepUnpublished();
  report.replaceChildren();
}

const warnOfLeaving = (event) => {
  event.preventDefault();
  event.returnValue = true;
};

function showReport() {
  const failed = batch.filter((job) => job.error);
  const retriable = failed.filter((job) => job.query);
  const waiting = batch.filter((job) => !job.error && !job.done);
  const published = batch.length - failed.length - waiting.length;
  const summary = notice(
    published === batch.length ? "" : "warning",
    `Published ${number(published)} of ${count(batch.length, "picture")}.`,
    waiting.length > 0 && ` Stopped with ${number(waiting.length)} to go.`,
    waiting.length > 0 && button("Continue", () => run(waiting)),
    retriable.length > 0 && button(`Retry the ${number(retriable.length)} that failed`, () => run(retriable)),
    published < batch.length && button("Dismiss", dismiss),
  );
  const remark = ({ file }, words) => element("li", {}, foreignText(file.name), ": ", words);
  const paged = (job) => `Only page or frame ${job.page} of ${job.pages} was published. The command “mosaic publish” takes every page of a document.`;
  const remarks = [
    ...failed.map((job) => remark(job, describeError(job.error))),
    ...batch.filter((job) => job.pages).map((job) => remark(job, paged(job))),
  ];
  report.replaceChildren(summary, element("ul", { className: "remarks" }, remarks));
}

// The file may be listed already, and what the user has done to that listing since choosing the file must stay.
async function queryFor(job, signal) {
  if (job.changes.length === 0) return job.query;
  const query = { ...job.query };
  const edits = job.changes.filter((change) => change.fields);
  if (edits.length < job.changes.length) query.unless_removed = true;
  if (edits.length > 0) {
    const { results, partial } = await request("POST", "search", { query: { k: 1 }, file: job.file, signal });
    const id = results.find((result) => result.match === "identical")?.id;
    if (!id && partial) throw new ApiError("busy");
    Object.assign(query, ...edits.filter((edit) => edit.id === id).map((edit) => edit.fields));
  }
  return query;
}

// Tries `jobs`, which are some of `batch`, and goes past those that fail.
async function run(jobs) {
  keepUnpublished();
  running = new AbortController();
  const { signal } = running;
  const progress = element("span");
  report.replaceChildren(notice("", progress, button("Stop", () => running.abort())));
  report.focus();
  byId("publish").disabled = true;
  addEventListener("beforeunload", warnOfLeaving);
  for (const [done, job] of jobs.entries()) {
    progress.textContent = `Publishing ${number(done + 1)} of ${number(jobs.length)}…`;
    try {
      const query = await queryFor(job, signal);
      const { page, pages } = await write("POST", "images", { query, file: job.file, signal });
      Object.assign(job, { done: true, error: null, page, pages });
      keepUnpublished();
    } catch (error) {
      askAgainIfRefused(error);
      if (signal.aborted || error.code === "unauthorized") break;
      job.error = error.code === "not_found" ? new ApiError("removed_since") : error;
    }
  }
  removeEventListener("beforeunload", warnOfLeaving);
  byId("publish").disabled = false;
  running = null;
  const hadFocus = report.contains(document.activeElement);
  showReport();
  if (hadFocus) report.focus({ preventScroll: true });
  loadCollection();
}

export function chooseToPublish(files) {
  byId("publish-files").files = files;
  byId(token.get() ? "publish-title" : "token").focus();
}

form.onsubmit = (event) => {
  event.preventDefault();
  const words = fieldsToSend(form, (text) => text || byId("publish-clear").checked);
  const jobs = [...byId("publish-files").files].map((file) => ({ file, changes: [], query: { name: file.name, ...words } }));
  batch = [...batch.filter((earlier) => !earlier.done && !jobs.some((job) => isSameFile(job.file, earlier.file))), ...jobs];
  form.reset();
  run(jobs);
};

changes.addEventListener("change", ({ detail }) => {
  for (const job of batch) if (job.file.name === detail.name) job.changes?.push(detail);
});
if (batch.length > 0) showReport();

limitText(form);
access.addEventListener("change", () => token.get() || running?.abort());
