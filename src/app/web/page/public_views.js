// The public port serves this in the place of views.js.

export const VIEWS = ["search"];
