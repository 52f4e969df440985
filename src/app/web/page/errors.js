// What a visitor is told of each error. The peer's own messages are written for programmers.

import { VIEWS } from "./views.js";

const PASSING = {
  busy: `The network is busy. Try again in a moment.${VIEWS.includes("network") ? " If this lasts, the Network tab says why." : ""}`,
  unreachable: "This peer did not answer. Check your connection and that the peer is running, then try again.",
  timeout: "This peer took too long to answer. Try again in a moment.",
};

const LASTING = {
  unreadable_file: "Your browser cannot open this. It may be a folder, or have been moved or changed. Choose the file again.",
  empty_file: "This file is empty. Choose another.",
  large_file: "This picture is too large. Save a smaller copy, and choose that.",
  damaged_file: "This picture cannot be read, and may be damaged. Save it again as JPEG or PNG, and choose that copy.",
  unsupported_type: "This is not a kind of picture that Mosaic reads. Save it as JPEG or PNG, and choose that copy.",
  reads_no_pictures: "This peer cannot read pictures. Use another, or ask whoever runs it to install all of Mosaic.",
  no_features: "There is too little detail to go by. Choose a sharper picture, or a larger part of it.",
  too_large: "This picture has no room for more text. Shorten yours, or remove another of your listings of it.",
  unauthorized: "That is not this peer's token. Ask whoever runs the peer for it, and enter it again.",
  reloaded: "This may not be published, and the page has been reloaded since. Choose the file again.",
  interrupted: "The page was reloaded before the answer came.",
  edited_since: "This listing has a newer text. It stays unless you choose to replace it.",
  removed_since: "This picture has been removed, perhaps after you chose it, and stays away.",
  changed_since: "Its listing has other texts, which may be newer and were kept.",
  unread: "It is published with other texts. They were kept, since the page had not yet read them when you chose Publish.",
  not_found: "This picture is no longer published under that name. Reload the page to see what is.",
};

// Whether the same request may well succeed later.
export const isPassing = (error) => error.code in PASSING;

export const describeError = (error) =>
  PASSING[error.code] ?? LASTING[error.code] ?? "This peer refused that. Reload the page, and tell whoever runs the peer if it happens again.";
