// Publishes a batch of files. It goes on, and its report stays, while another view is shown.

import { access, askAgainIfRefused } from "./access.js";
import { request, token } from "./api.js";
import { describeError } from "./errors.js";
import { fieldsToSend, limitText } from "./label.js";
import { loadCollection } from "./mine.js";
import { button, byId, count, element, foreignText, notice, number } from "./parts.js";

const form = byId("publish-form");
const report = byId("batch");

// Null unless a batch is running.
let running = null;

const warnOfLeaving = (event) => {
  event.preventDefault();
  event.returnValue = true;
};

function showReport(batch) {
  const failed = batch.filter((job) => job.error);
  const waiting = batch.filter((job) => !job.error && !job.done);
  const published = batch.length - failed.length - waiting.length;
  const summary = notice(
    published === batch.length ? "" : "warning",
    `Published ${number(published)} of ${count(batch.length, "picture")}.`,
    waiting.length > 0 && ` Stopped with ${number(waiting.length)} to go.`,
    waiting.length > 0 && button("Continue", () => run(batch, waiting)),
    failed.length > 0 && button(`Retry the ${number(failed.length)} that failed`, () => run(batch, failed)),
  );
  const remark = ({ file }, words) => element("li", {}, foreignText(file.name), ": ", words);
  const paged = (job) => `Only page or frame ${job.page} of ${job.pages} was published. The command “mosaic publish” takes every page of a document.`;
  const remarks = [
    ...failed.map((job) => remark(job, describeError(job.error))),
    ...batch.filter((job) => job.pages).map((job) => remark(job, paged(job))),
  ];
  report.replaceChildren(summary, element("ul", { className: "remarks" }, remarks));
}

// Tries `jobs`, which are some of `batch`, and goes past those that fail.
async function run(batch, jobs) {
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
      const { page, pages } = await request("POST", "images", { query: job.query, file: job.file, signal });
      Object.assign(job, { done: true, error: null, page, pages });
    } catch (error) {
      askAgainIfRefused(error);
      if (signal.aborted || error.code === "unauthorized") break;
      job.error = error;
    }
  }
  removeEventListener("beforeunload", warnOfLeaving);
  byId("publish").disabled = false;
  running = null;
  const hadFocus = report.contains(document.activeElement);
  showReport(batch);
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
  const batch = [...byId("publish-files").files].map((file) => ({ file, query: { name: file.name, ...words } }));
  form.reset();
  run(batch, batch);
};

limitText(form);
access.addEventListener("change", () => token.get() || running?.abort());
