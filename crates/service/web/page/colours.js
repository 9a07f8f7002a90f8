// Draws a terminal's colours.

import { html } from "./dom.js";
import { coloured } from "./transcript.js";
import { createAnsiSequenceParser, createColorPalette } from "./vendor/ansi.js";

const palette = createColorPalette();

/** Gives what draws the lines of one log in turn, since a colour lasts past the end of a line. */
export function createPainter() {
  const parser = createAnsiSequenceParser();
  return (/** @type {string} */ line) => parser.parse(coloured(line)).map(drawPiece);
}

/** @param {import("./vendor/ansi.js").ParseToken} token */
function drawPiece({ value, foreground, background, decorations }) {
  if (!foreground && !background && decorations.size === 0) return value;
  const piece = html("span", { class: [...decorations].map((name) => `ansi-${name}`).join(" ") }, value);
  // A terminal's blue and black can't be read on the log's own background, so there they are lightened.
  const text = foreground && `color-mix(in srgb, ${palette.value(foreground)} ${background ? 100 : 60}%, white)`;
  const fill = background && palette.value(background);
  [piece.style.color, piece.style.backgroundColor] = decorations.has("reverse")
    ? [fill ?? "var(--log)", text ?? "var(--log-text)"]
    : [text ?? "", fill ?? ""];
  return piece;
}
