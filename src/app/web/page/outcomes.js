// What "My pictures" says of edits and removals, at the foot of the screen.

import { byId } from "./parts.js";

const notices = { failures: null, list: null, latest: null };

// Each of these puts a notice in the place of its last one. Null takes that back.
const speaker = (subject) => (notice) => {
  if (!notice && !notices[subject]) return;
  notices[subject] = notice;
  byId("mine-status").replaceChildren(...Object.values(notices).filter(Boolean));
};

export const warnOfFailures = speaker("failures");
export const warnOfList = speaker("list");
export const say = speaker("latest");
