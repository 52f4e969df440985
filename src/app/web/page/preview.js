// A picture as the peer sees it. Browsers follow the EXIF orientation of other formats, but not all do in a WebP file.

const ORIENTATION_TAG = 0x0112;
const HAS_EXIF_FLAG = 0x08;
const LONGEST_SIDE = 2000;
// For the orientations from 2 to 8: where the picture's x and y axes go.
const TURNS = [[-1, 0, 0, 1], [-1, 0, 0, -1], [1, 0, 0, -1], [0, 1, 1, 0], [0, 1, -1, 0], [0, -1, -1, 0], [0, -1, 1, 0]];

const textAt = (view, start) => String.fromCharCode(...new Uint8Array(view.buffer, view.byteOffset + start, 4));

function orientationIn(exif) {
  const start = textAt(exif, 0) === "Exif" ? 6 : 0;
  const isLittle = textAt(exif, start).startsWith("II");
  const directory = start + exif.getUint32(start + 4, isLittle);
  for (let entry = 0; entry < exif.getUint16(directory, isLittle); ++entry) {
    const at = directory + 2 + 12 * entry;
    if (exif.getUint16(at, isLittle) === ORIENTATION_TAG) return exif.getUint16(at + 8, isLittle);
  }
  return 1;
}

// Returns the orientation, and takes the EXIF data out of use, so that no browser turns the picture a second time.
function takeOrientation(webp) {
  for (let at = 12; at + 8 <= webp.byteLength; ) {
    const size = webp.getUint32(at + 4, true);
    if (textAt(webp, at) === "EXIF") {
      webp.setUint8(20, webp.getUint8(20) & ~HAS_EXIF_FLAG);
      webp.setUint8(at, "x".charCodeAt(0));
      return orientationIn(new DataView(webp.buffer, at + 8, size));
    }
    at += 8 + size + (size % 2);
  }
  return 1;
}

// The file itself, unless it has to be turned. Of a file that cannot be read, the search says what is wrong.
export async function upright(file) {
  try {
    if ((await file.slice(8, 16).text()) !== "WEBPVP8X") return file;
    const webp = new DataView(await file.arrayBuffer());
    const turn = TURNS[takeOrientation(webp) - 2];
    if (!turn) return file;
    const image = await createImageBitmap(new Blob([webp]));
    const scale = Math.min(1, LONGEST_SIDE / Math.max(image.width, image.height));
    const [width, height] = [image.width * scale, image.height * scale];
    const canvas = Object.assign(document.createElement("canvas"), turn[0] ? { width, height } : { width: height, height: width });
    const context = canvas.getContext("2d");
    context.setTransform(...turn, canvas.width / 2, canvas.height / 2);
    context.drawImage(image, -width / 2, -height / 2, width, height);
    return (await new Promise((resolve) => canvas.toBlob(resolve))) ?? file;
  } catch {
    return file;
  }
}
