export const VIEWS = ["search", "mine", "copies", "network"];
