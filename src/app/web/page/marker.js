// Lets a visitor mark a part of a picture, by dragging or with the arrow keys.

import { element, place } from "./parts.js";

const STEP = 0.05;
const SMALLEST = 0.02;
const MIDDLE = { x: 0.25, y: 0.25, width: 0.5, height: 0.5 };
const ARROWS = { ArrowLeft: [-STEP, 0], ArrowRight: [STEP, 0], ArrowUp: [0, -STEP], ArrowDown: [0, STEP] };

const within = (value, least, most) => Math.min(Math.max(value, least), most);

// Returns the element, and a function that gives the marked area in fractions of the picture.
export function marker(source, area = MIDDLE) {
  const outline = element("span", { className: "area" });
  const image = element("img", { src: source, alt: "Your picture", draggable: false });
  const frame = element("div", { className: "marker", tabIndex: 0 }, image, outline);
  const mark = (marked) => place(outline, (area = marked));
  const pointOf = (event) => {
    const box = frame.getBoundingClientRect();
    return { x: within((event.clientX - box.x) / box.width, 0, 1), y: within((event.clientY - box.y) / box.height, 0, 1) };
  };

  frame.onpointerdown = (down) => {
    const from = pointOf(down);
    frame.setPointerCapture(down.pointerId);
    frame.onpointermove = (move) => {
      const to = pointOf(move);
      const [width, height] = [Math.abs(to.x - from.x), Math.abs(to.y - from.y)];
      if (Math.min(width, height) >= SMALLEST) mark({ x: Math.min(from.x, to.x), y: Math.min(from.y, to.y), width, height });
    };
  };
  frame.onpointerup = frame.onpointercancel = () => (frame.onpointermove = null);
  frame.onkeydown = (event) => {
    if (!ARROWS[event.key]) return;
    event.preventDefault();
    const [right, down] = ARROWS[event.key];
    const { x, y, width, height } = area;
    mark(
      event.shiftKey
        ? { x, y, width: within(width + right, SMALLEST, 1 - x), height: within(height + down, SMALLEST, 1 - y) }
        : { x: within(x + right, 0, 1 - width), y: within(y + down, 0, 1 - height), width, height },
    );
  };
  mark(area);
  return [frame, () => area];
}
