// A run's outputs, artifacts and reports, one by one. A file is only ever text or pixels here, so nothing in it can run.

/** @import { FileList, ListedFile } from "./api.js" */
import { amend, here, linkTo } from "./address.js";
import { Refusal, call, request } from "./api.js";
import { action, card, empty, html, save, searchBox, show, table } from "./dom.js";
import { counted, size } from "./format.js";

const ROWS_MAX = 200;
/** Each list takes the service a walk over all of the run's files. */
const LIVE_REFRESH_MS = 5000;
const TEXT_BYTES_MAX = 256_000;
const PICTURE_BYTES_MAX = 32_000_000;

/** Where a command's reports are listed. A folder's name lacks some letters. @param {string} run @param {string} name */
export function linkToReports(run, name) {
  return linkTo({ run, files: `commands.reports/${name}/`.split(/[\\:*?"<>|]/, 1)[0] });
}

/** The same for a name and for the one that it was saved under, which has a hash. @param {string} path */
function searchable(path) {
  return path
    .toLowerCase()
    .replace(/~[0-9a-f]{12,16}\b/g, "")
    .replace(/[\\:*?"<>|]/g, "_");
}

export class FilesView {
  #rows = html("div", { class: "scroll files" });
  #note = html("span", { class: "faint" });
  /** @type {ListedFile[]} */
  #files = [];
  #nothing = "";
  #askedAt = -Infinity;
  #mustReveal = Boolean(here().files);

  /** @param {string} path @param {string} id @param {AbortSignal} signal */
  constructor(path, id, signal) {
    this.path = `${path}/files`;
    this.id = id;
    this.signal = signal;
    const search = searchBox("Search files", here().files, (files) => {
      amend({ files });
      this.#draw();
    });
    this.element = card("Files", this.#rows, this.#note, search);
  }

  /** @param {boolean} isFinal */
  async refresh(isFinal) {
    if (!isFinal && performance.now() < this.#askedAt + LIVE_REFRESH_MS) return;
    this.#askedAt = performance.now();
    try {
      /** @type {FileList} */
      const { files, elsewhere, only_in_archive } = await call(this.path, this.signal);
      const notes = [
        elsewhere && `${counted(elsewhere, "output")} went outside the run's own folder, to the paths under Outputs.`,
        only_in_archive && `Links and odd names are only in the download: ${only_in_archive}.`,
      ];
      show(this.#note, notes.filter(Boolean).join(" "));
      [this.#files, this.#nothing] = [files, isFinal ? "None." : "None so far."];
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 409)) throw error;
      [this.#files, this.#nothing] = [[], `They can't be listed: ${error.message}.`];
    }
    this.#draw();
    if (this.#mustReveal) this.element.scrollIntoView({ block: "center" });
    this.#mustReveal = false;
  }

  #draw() {
    const text = searchable(here().files ?? "");
    const found = this.#files.filter(({ path }) => searchable(path).includes(text));
    const rows = found
      .slice(0, ROWS_MAX)
      .map(({ path, kind, bytes }) => [
        html("a", { href: linkTo({ run: this.id, file: path }) }, path),
        kind,
        size(bytes),
      ]);
    show(
      this.#rows,
      rows.length
        ? table(["Path", "Kind", "Size"], rows, (index) => found[index].path)
        : empty(this.#files.length ? "None match." : this.#nothing),
      found.length > ROWS_MAX ? empty(`And ${found.length - ROWS_MAX} more, which a search finds.`) : "",
    );
  }
}

export class FileView {
  #content = html("div", { class: "source file" });
  #extent = html("span", { class: "faint" });
  #isDrawn = false;

  /** @param {string} path @param {string} name @param {AbortSignal} signal */
  constructor(path, name, signal) {
    // Its slashes are encoded too, or a `..` in a link would ask for another part of the API.
    this.path = `${path}/files/${encodeURIComponent(name)}`;
    this.name = name;
    this.signal = signal;
    const trouble = html("span", { class: "trouble", role: "alert" });
    this.element = card(
      name,
      this.#content,
      this.#extent,
      trouble,
      action("Save", () => this.#save(), trouble),
    );
  }

  async update() {
    if (this.#isDrawn) return;
    try {
      show(this.#content, await this.#read());
      this.#isDrawn = true;
    } catch (error) {
      if (!(error instanceof Refusal && [404, 409].includes(error.status))) throw error;
      show(this.#content, empty(`It can't be shown: ${error.message}.`));
    }
  }

  async #read() {
    const start = await request(this.path, this.signal, "GET", undefined, {
      range: `bytes=0-${TEXT_BYTES_MAX - 1}`,
    }).catch((error) => {
      if (!(error instanceof Refusal && error.status === 416)) throw error;
    });
    if (!start) return empty("It is empty.");
    const [blob, bytes] = [await start.blob(), Number(start.headers.get("content-range")?.split("/")[1])];
    show(this.#extent, size(bytes));
    if (blob.type.startsWith("image/") && bytes <= PICTURE_BYTES_MAX) {
      const whole = blob.size < bytes ? await this.#whole() : blob;
      const picture = await createImageBitmap(whole).catch(() => undefined);
      if (picture) return drawPicture(picture, this.name);
    }
    const text = await blob.text();
    if (text.includes("\0")) return empty("It isn't text. Save gives it.");
    if (blob.size < bytes) show(this.#extent, `The first ${size(blob.size)} of ${size(bytes)}`);
    return html("pre", {}, text);
  }

  async #whole() {
    return (await request(this.path, this.signal)).blob();
  }

  /** A blob's address has the page's origin, so it must have no type that a browser would run. */
  async #save() {
    save(new Blob([await this.#whole()], { type: "application/octet-stream" }), this.name.split("/").at(-1) ?? "");
  }
}

/** @param {ImageBitmap} picture @param {string} name */
function drawPicture(picture, name) {
  const canvas = html("canvas", { width: picture.width, height: picture.height, role: "img", "aria-label": name });
  canvas.getContext("2d")?.drawImage(picture, 0, 0);
  return canvas;
}
