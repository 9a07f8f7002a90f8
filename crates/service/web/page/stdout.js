// The end of what a run has sent to `stdout()`.

import { Refusal, request } from "./api.js";
import { createPainter } from "./colours.js";
import { action, card, html, save, show } from "./dom.js";
import { size } from "./format.js";

const BYTES_SHOWN_MAX = 64_000;

export class StdoutView {
  #text = html("div", { class: "scroll source stdout" });
  #extent = html("span", { class: "faint" });
  #length = 0;

  /** @param {string} path @param {string} id @param {AbortSignal} signal */
  constructor(path, id, signal) {
    this.path = `${path}/stdout`;
    this.signal = signal;
    const trouble = html("span", { class: "trouble", role: "alert" });
    const saveAll = async () => save(await (await request(this.path, signal)).blob(), `${id}.stdout`);
    this.element = card("stdout", this.#text, this.#extent, trouble, action("Save", saveAll, trouble));
    this.element.hidden = true;
  }

  async refresh() {
    const head = await request(this.path, this.signal, "HEAD").catch((error) => {
      if (!(error instanceof Refusal && error.status === 409)) throw error;
    });
    const length = Number(head?.headers.get("offshoot-file-bytes") ?? 0);
    if (length === this.#length) return;
    const offset = Math.max(0, length - BYTES_SHOWN_MAX);
    // It may have grown by any amount since.
    const reader = (await request(`${this.path}?offset=${offset}`, this.signal)).body?.getReader();
    const decoder = new TextDecoder();
    let text = "";
    for (let left = length - offset, chunk; left > 0 && (chunk = (await reader?.read())?.value); left -= chunk.length)
      text += decoder.decode(chunk.subarray(0, left), { stream: true });
    await reader?.cancel();
    const [paint, lines] = [createPainter(), html("pre")];
    text.split("\n").forEach((line, at) => lines.append(at ? "\n" : "", ...paint(line)));
    lines.normalize();
    show(this.#text, lines);
    show(this.#extent, offset ? `The last ${size(length - offset)} of ${size(length)}` : size(length));
    [this.#length, this.element.hidden] = [length, length === 0];
  }
}
