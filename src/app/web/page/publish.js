// Publishes a batch of files. It goes on, and its report stays, while another view is shown.

import { access, askAgainIfRefused } from "./access.js";
import { ApiError, token, write } from "./api.js";
import { describeError, isPassing } from "./errors.js";
import { checkTexts, fieldsToSend } from "./label.js";
import { noteListings, stillWanted } from "./late.js";
import { loadCollection } from "./mine.js";
import { button, byId, count, element, foreignText, notice, number } from "./parts.js";

const form = byId("publish-form");
const report = byId("batch");

const REPORT_KEY = "mosaic-report";

// Null unless a batch is running.
let running = null;
// The latest files, after the earlier ones that are still not published. A reload keeps only the report of them.
let batch = JSON.parse(sessionStorage.getItem(REPORT_KEY) ?? "[]");

// Scans from different boxes often have one name and one size.
const isSameFile = (a, b) => a.name === b.name && a.size === b.size && a.lastModified === b.lastModified;

function keepReport() {
  const kept = batch.map(({ file: { name, size, lastModified }, done, error, page, pages, keepsTexts }) => ({
    file: { name, size, lastModified },
    ...(done ? { done, page, pages, keepsTexts } : { error: { code: error && !isPassing(error) ? error.code : "reloaded" } }),
  }));
  try {
    sessionStorage.setItem(REPORT_KEY, JSON.stringify(kept.every((job) => job.done) ? [] : kept));
  } catch {
    // They are too many for the browser, and still in the report.
  }
}

function dismiss() {
  batch = [];
  keepReport();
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
    waiting.length > 0 && button("Continue", () => run(waiting, { isResumed: true })),
    retriable.length > 0 && button(`Retry the ${number(retriable.length)} that failed`, () => run(retriable, { isResumed: true })),
    published < batch.length && button("Dismiss", dismiss),
  );
  const remark = ({ file }, words) => element("li", {}, foreignText(file.name), ": ", words);
  const paged = (job) => `Only page or frame ${job.page} of ${job.pages} was published. The command “mosaic publish” takes every page of a document.`;
  const kept = "Its listing has other texts, which may be newer and were kept. Choose “Edit” to change them.";
  const remarks = [
    ...failed.map((job) => remark(job, describeError(job.error))),
    ...batch.filter((job) => job.pages).map((job) => remark(job, paged(job))),
    ...batch.filter((job) => job.keepsTexts).map((job) => remark(job, kept)),
  ];
  report.replaceChildren(summary, element("ul", { className: "remarks" }, remarks));
}

// Tries `jobs`, which are some of `batch`, and goes past those that fail.
async function run(jobs, { isResumed }) {
  keepReport();
  running = new AbortController();
  const { signal } = running;
  if (!isResumed) noteListings(jobs, signal);
  const progress = element("span");
  report.replaceChildren(notice("", progress, button("Stop", () => running.abort())));
  report.focus();
  byId("publish").disabled = true;
  addEventListener("beforeunload", warnOfLeaving);
  for (const [done, job] of jobs.entries()) {
    progress.textContent = `Publishing ${number(done + 1)} of ${number(jobs.length)}…`;
    try {
      const { query, keepsTexts } = await stillWanted(job, isResumed, signal);
      const { page, pages } = await write("POST", "images", { query, file: job.file, signal });
      Object.assign(job, { done: true, error: null, page, pages, keepsTexts });
    } catch (error) {
      askAgainIfRefused(error);
      if (signal.aborted || error.code === "unauthorized") break;
      job.error = error.code === "not_found" ? new ApiError("removed_since") : error;
    }
    keepReport();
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
  const jobs = [...byId("publish-files").files].map((file) => ({ file, query: { name: file.name, ...words } }));
  batch = [...batch.filter((earlier) => !earlier.done && !jobs.some((job) => isSameFile(job.file, earlier.file))), ...jobs];
  form.reset();
  run(jobs, { isResumed: false });
};

if (batch.length > 0) showReport();

checkTexts(form);
access.addEventListener("change", () => token.get() || running?.abort());
