// Publishes a batch of files. It goes on, and its report stays, while another view is shown.

import { access, askAgainIfRefused } from "./access.js";
import { ApiError, request, token, write } from "./api.js";
import { describeError, isPassing } from "./errors.js";
import { checkTexts, fieldsToSend } from "./label.js";
import { noteVersions } from "./late.js";
import { isNewerThanList, loadCollection } from "./mine.js";
import { say } from "./outcomes.js";
import { askBeforeLeaving, button, byId, count, element, foreignText, notice, number } from "./parts.js";

const form = byId("publish-form");
const report = byId("batch");

const REPORT_KEY = "mosaic-report";

// Null unless a batch is running.
let running = null;
// What has been read so far of the files in the form.
let noting = { seen: new Map(), ending: new AbortController() };
// The latest files, after the earlier ones that are still not published. A reload keeps only the report of them.
let batch = JSON.parse(sessionStorage.getItem(REPORT_KEY) ?? "[]");

// Scans from different boxes often have one name and one size.
const isSameFile = (a, b) => a.name === b.name && a.size === b.size && a.lastModified === b.lastModified;

function keepReport() {
  const kept = batch.map(({ file: { name, size, lastModified }, done, error, page, pages }) => ({
    file: { name, size, lastModified },
    ...(done ? { done, page, pages } : { error: { code: error && !isPassing(error) ? error.code : "reloaded" } }),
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

function showReport() {
  const failed = batch.filter((job) => job.error);
  const retriable = failed.filter((job) => job.query && !job.error.unseen);
  const refused = failed.filter((job) => job.error.unseen);
  const waiting = batch.filter((job) => !job.error && !job.done);
  const published = batch.length - failed.length - waiting.length;
  const summary = notice(
    published === batch.length ? "" : "warning",
    `Published ${number(published)} of ${count(batch.length, "picture")}.`,
    waiting.length > 0 && ` Stopped with ${number(waiting.length)} to go.`,
    waiting.length > 0 && button("Continue", () => run(waiting)),
    retriable.length > 0 && button(`Retry the ${number(retriable.length)} that failed`, () => run(retriable)),
    refused.length > 0 && button(`Publish the ${number(refused.length)} held back anyway`, () => override(refused)),
    published < batch.length && button("Dismiss", dismiss),
  );
  const names = batch.map((job) => job.file.name);
  const size = ({ name, size }) => names.indexOf(name) < names.lastIndexOf(name) && ` (${count(size, "byte")})`;
  const remark = ({ file }, words) => element("li", {}, foreignText(file.name), size(file), ": ", words);
  const paged = (job) => `Only page or frame ${job.page} of ${job.pages} was published. The command “mosaic publish” takes every page of a document.`;
  const remarks = [
    ...failed.map((job) => remark(job, describeError(job.error))),
    ...batch.filter((job) => job.pages).map((job) => remark(job, paged(job))),
  ];
  report.replaceChildren(summary, element("ul", { className: "remarks" }, remarks));
}

function override(jobs) {
  for (const job of jobs) [job.query.seen, job.isUnread] = [[job.error.unseen], false];
  run(jobs);
}

// Tries `jobs`, which are some of `batch`, and goes past those that fail.
async function run(jobs) {
  keepReport();
  // The batch may undo what was last said to be saved or removed.
  say(null);
  running = new AbortController();
  const { signal } = running;
  const progress = element("span");
  report.replaceChildren(notice("", progress, button("Stop", () => running.abort())));
  report.focus();
  byId("publish").disabled = true;
  const allowLeaving = askBeforeLeaving();
  for (const [done, job] of jobs.entries()) {
    progress.textContent = `Publishing ${number(done + 1)} of ${number(jobs.length)}…`;
    try {
      const { page, pages } = await write("POST", "images", { query: job.query, file: job.file, signal });
      Object.assign(job, { done: true, error: null, page, pages });
    } catch (error) {
      askAgainIfRefused(error);
      if (signal.aborted || error.code === "unauthorized") break;
      job.error = error.code === "not_found" ? new ApiError("removed_since") : error;
      if (job.isUnread && error.code === "changed_since") error.code = "unread";
    }
    keepReport();
    // Each further file would wait as long.
    if (job.error?.mayBeUnderWay && !(await request("GET", "token", { signal }).catch(() => null))) break;
  }
  allowLeaving();
  byId("publish").disabled = false;
  running = null;
  const hadFocus = report.contains(document.activeElement);
  showReport();
  if (hadFocus) report.focus({ preventScroll: true });
  loadCollection();
}

async function noteChosenFiles() {
  const input = byId("publish-files");
  noting.ending.abort();
  const { seen, ending } = (noting = { seen: new Map(), ending: new AbortController() });
  input.ariaBusy = "true";
  await noteVersions([...input.files].map((file) => file.name), seen, ending.signal);
  if (noting.seen === seen) input.ariaBusy = null;
}

byId("publish-files").addEventListener("change", noteChosenFiles);

export function chooseToPublish(files) {
  byId("publish-files").files = files;
  noteChosenFiles();
  byId(token.get() ? "publish-title" : "token").focus();
}

form.onsubmit = (event) => {
  event.preventDefault();
  const words = fieldsToSend(form, (text) => text || byId("publish-clear").checked);
  const seen = (name) => (noting.seen.get(name) ?? []).filter((one) => !isNewerThanList(one, Object.keys(words))).map((one) => one.version);
  const jobs = [...byId("publish-files").files].map((file) => ({ file, isUnread: !noting.seen.has(file.name), query: { name: file.name, ...words, seen: seen(file.name) } }));
  noting.ending.abort();
  batch = [...batch.filter((earlier) => !earlier.done && !jobs.some((job) => isSameFile(job.file, earlier.file))), ...jobs];
  form.reset();
  run(jobs);
};

if (batch.length > 0) showReport();

checkTexts(form);
access.addEventListener("change", () => token.get() || running?.abort());
