// Requests to the peer that served this page. Paths are relative, so the page also works behind a proxy's prefix.

export class ApiError extends Error {
  // `code` is the peer's error code, or "unreachable".
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

const TOKEN_KEY = "mosaic-token";

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

export async function request(method, path, { query = {}, body, signal } = {}) {
  const headers = {};
  if (token.get()) headers.Authorization = `Bearer ${token.get()}`;
  // The peer judges a file by its content, which is better than the browser's guess from its name.
  if (body) headers["Content-Type"] = "application/octet-stream";
  const parameters = Object.entries(query).map(([name, value]) => `${name}=${encodeURIComponent(value)}`);

  let response, answer;
  try {
    response = await fetch(`v1/${path}?${parameters.join("&")}`, { method, headers, body, signal });
    answer = await response.json();
  } catch {
    throw new ApiError("unreachable", "This peer did not answer. Check that it is running.");
  }
  if (!response.ok) throw new ApiError(answer.error, answer.message);
  return answer;
}

// With a listing, its own thumbnail and no other publisher's.
export const thumbnailUrl = (id, listing) =>
  `v1/images/${encodeURIComponent(id)}/thumbnail` +
  (listing ? `?publisher=${listing.publisher}&name=${encodeURIComponent(listing.name)}` : "");
