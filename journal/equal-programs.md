# Equal programs move equal data

## The problem

80 photos of 2 MB go from a bucket through a worker to a bucket, on links of 400 Mbit/s. Three spellings mean the same. Each figure is one run on a loaded machine, so only the bytes are reliable.

| Spelling | MB out of and into the root, before | After |
|---|---|---|
| As in `docs/gpus.md`: `photo.data \| file("in.jpg")` outside the hand-off, and `.files \| each(it => it.data) \| file(...)` after it | 322, 322 | 0, 1 |
| All in one block | 0, 22 | 0, 1 |
| The same with `cache: true` | 484, 329 | Unchanged in design |

Nothing was changed for the second row. Its 22 MB may have been spare copies, which depend on how long commands take.

## What was built

Both are in the compiler's [pass for locators](locators.md), so recovery is as it was.

- **Locators pass `file`**, unless a later step needs the file's size. They did so already on the way to `mounted`.
- **A step that only joins a hand-off's files moves into that hand-off**, if it stands in the way to a sink in a bucket. Uploading each file as a piece was the other option. But a tree's file has no pieces,
  and `keep: ["out.jpg"]` may name a folder, so the compiler can't know that there is only one.
- **`check --bulk` and `status` name the step** for which a source's or a sink's bytes cross the root. They follow the pass's own rules, and so know only the program and its arguments: not an engine that
  lacks keys, a small result or `--reuse`. A service's runs don't show it.

## What stands in the way of the rest

| Case | Why the bytes cross | What it would take |
|---|---|---|
| `cache: true`: the inputs | The key is a digest of the bytes, and the look-up is made before there is an engine. So the root fetches them, and on a miss sends them on | A digest of the locator: the URL, ETag and range. That is a new kind of key, and the second digest, which vouches for what the command read, must then rest on the fetch's check of the ETag |
| `cache: true`: the results | Saving is a command on the root that reads them. They also have a second reader, so they can't be staged | Engines that write to the cache, and an entry that names an upload. Uploads are perishable, so that is a new rule of recovery |
| A result with a second reader, or beside a status that is used | It may have to be settled, and a locator is no copy | The same |
| `gunzip`, `gzip` and the like beside a hand-off | The program puts them on the root | Moving any pure step into the hand-off. That changes where its time and memory go, so `--bulk` only says it |
