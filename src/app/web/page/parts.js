// Pieces that the views share. Strings only ever become text nodes, so what strangers write stays text.

export const byId = (id) => document.getElementById(id);

// Children that are false, null or undefined are left out.
export function element(tag, properties = {}, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children.flat().filter(Boolean));
  return node;
}

export const number = (value) => Math.round(value).toLocaleString("en");
export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
export const percent = (fraction) => `${fraction * 100}%`;

// Isolated, so that right-to-left marks in it cannot reorder the words around it.
export const foreignText = (text) => element("bdi", {}, text);

export const notice = (tone, ...content) => element("p", { className: `notice ${tone}` }, ...content);

export const button = (label, onclick) => element("button", { type: "button", className: "plain", onclick }, label);

// Until the result is called, the browser asks before it reloads or closes the page.
export function askBeforeLeaving() {
  const ask = (event) => {
    event.preventDefault();
    event.returnValue = true;
  };
  addEventListener("beforeunload", ask);
  return () => removeEventListener("beforeunload", ask);
}

// `area` is in fractions of the picture.
export function place(outline, { x, y, width, height }) {
  Object.assign(outline.style, { left: percent(x), top: percent(y), width: percent(width), height: percent(height) });
}

// Stands in the place of a picture.
export const missing = (words = "No preview") => element("span", { className: "missing" }, words);

// `area` is outlined.
export function picture(source, description, area) {
  const image = element("img", { src: source, alt: description, loading: "lazy" });
  const holder = element("span", { className: "picture" }, image);
  image.onload = () => holder.style.setProperty("--aspect", image.naturalWidth / image.naturalHeight);
  image.onerror = () => holder.replaceChildren(missing());
  if (area) place(holder.appendChild(element("span", { className: "area" })), area);
  return holder;
}

export function parsedUrl(address) {
  try {
    return new URL(address);
  } catch {
    return null;
  }
}

// Marks that would reorder the address, and other invisible ones, stay encoded.
function readable(path) {
  try {
    return decodeURI(path).replace(/\p{C}/gu, encodeURI);
  } catch {
    return path;
  }
}

// Only web addresses become links.
export function link(address) {
  const url = parsedUrl(address);
  if (!url || !["http:", "https:"].includes(url.protocol)) return foreignText(address);
  const label = foreignText(url.host + (url.pathname === "/" ? "" : readable(url.pathname)));
  return element("a", { href: url.href, target: "_blank", rel: "noopener noreferrer nofollow" }, label);
}

export function listing({ name, title, url, rights }) {
  const details = [title && name, rights].filter(Boolean);
  return element(
    "div",
    { className: "listing" },
    element("p", {}, element("strong", {}, foreignText(title || name || "Untitled"))),
    url && element("p", {}, link(url)),
    details.map((detail) => element("p", { className: "quiet" }, foreignText(detail))),
  );
}
