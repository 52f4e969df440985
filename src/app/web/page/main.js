// Chooses the view, and hands dropped and pasted files to it.

import "./copies.js";
import { closeEditor } from "./editor.js";
import { loadCollection } from "./mine.js";
import { watchNetwork } from "./network.js";
import { byId } from "./parts.js";
import "./profile.js";
import { chooseToPublish } from "./publish.js";
import { followLink, searchBy } from "./search.js";
import { VIEWS } from "./views.js";

const currentView = () => VIEWS.find((view) => location.hash === `#${view}`) ?? "search";

function showView() {
  const current = currentView();
  // In a hidden view it would block the whole page.
  closeEditor();
  for (const view of VIEWS) {
    byId(`${view}-view`).hidden = view !== current;
    document.querySelector(`nav a[href="#${view}"]`).setAttribute("aria-current", view === current ? "page" : "false");
  }
  watchNetwork(current === "network" && !document.hidden);
  if (current === "mine") loadCollection();
  if (current === "search") followLink(new URLSearchParams(location.hash.split("?")[1]));
}

function takeFiles(event, files) {
  if (files.length === 0) return;
  event.preventDefault();
  if (currentView() === "mine") {
    chooseToPublish(files);
  } else {
    location.hash = "#search";
    searchBy(files[0]);
  }
}

addEventListener("hashchange", showView);
addEventListener("visibilitychange", () => watchNetwork(currentView() === "network" && !document.hidden));
addEventListener("paste", (event) => {
  // Spreadsheets put a picture of the text beside it.
  const isTyping = event.target.matches?.("input:read-write:not([type=file])") && event.clipboardData.types.includes("text/plain");
  if (!isTyping) takeFiles(event, event.clipboardData.files);
});
addEventListener("dragover", (event) => {
  event.preventDefault();
  document.body.classList.add("dragging");
});
addEventListener("dragleave", () => document.body.classList.remove("dragging"));
addEventListener("drop", (event) => {
  document.body.classList.remove("dragging");
  takeFiles(event, event.dataTransfer.files);
});
document.querySelector("nav").hidden = VIEWS.length === 1;
showView();
