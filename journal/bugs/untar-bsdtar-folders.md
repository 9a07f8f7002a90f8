# untar-bsdtar-folders

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** From bsdtar's archives, full folders came out as empty items, and their files lost their folders' modes
  and times.
- **Cause:** A folder was taken for empty unless the very next entry was inside it.
- **Fix:** Listed folders are remembered, up to 2 MiB of names, until their parent is left, and only then given as empty. In
  GNU's own form, whose writers go depth first, an empty folder is still given at once, so that the order is kept.
- **Test:** `folders_that_bsdtar_lists_together_keep_their_modes_and_are_not_empty`
  (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** In other forms an empty folder comes after its siblings. bsdtar's `--format=gnutar` keeps modes now, but still
  gives spare folder items. Speed not measured.
