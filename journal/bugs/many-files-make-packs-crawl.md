# many-files-make-packs-crawl

Status: open
Class: B
Group: 9
Summary: Builds keep many small files, and each pack takes its own with a `filter`. Past a number of files that depends only on --memory (about 50,000 by default, and 4,000 at 64MiB) their bytes go through the root's spool, and every pack reads all of that back. So the root's work is files times packs: a few times the files cost it dozens of times the processor time.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** The root's work becomes files times packs. By default 40,000 files of 8 kB take 18 s, and 80,000 give about one pack a second
- **Takes:** Plain use: the main job with over about 53,000 chunks, or 4,096 at 64 MiB (about 500 MB)
- **Promise:** LIM-2, B11. journal/many-filters.md foresees a limit, but not that bodies are read
- **Showed:** 5 of 5. The case: 2 of 2
- **0.4.0:** Not tried
- **Cause:** Once the shelf `is_crowded` (`core/src/streams/shelf/mod.rs:227`) the root accepts only bytes (`references.rs:57`), and spools them. The catalogue stops at the first page on disk (`catalogue.rs:162`), so every `filter` reads all later bodies back
- **Fix to try:** List headers as they arrive, before they are spooled, and page references to disk
- **Test.** `checks/open-bugs/tests/many-files-make-packs-crawl`.
