# s3-folder-beside-file-unreadable

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** On SeaweedFS, a `**` over a folder of more than 8,192 objects failed if it had a sibling such as `frames.json`.
- **Cause:** That store lists `a/b` before `a.txt`, and the window that sorts keys holds 8,192.
- **Fix:** Before a key leaves the window while the server is still in one of its folders, the listing asks whether that folder
  has such a sibling. If so, the rest is listed a level at a time. The same mistake was in the listing of one level, where
  `a/` could end a page and `a.txt` begin the next: such a folder now waits for the next page.
- **Test:** `a_large_folder_comes_after_the_names_that_continue_its_own` (crates/cli/tests/runs/transfers/listings.rs).
- **Cost:** A request for each folder that fills the window. With such a sibling, on any store, a request for each folder of the
  tree, one at a time. Speed not measured.
