# long-name-fails-after-commit

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A name of over 255 bytes in a folder that was yet to be made failed after the commit, so some files
  appeared and no `resume` could finish.
- **Cause:** A look-up stops at the first missing part, and never got to the long one.
- **Fix:** Each missing part is looked up in the nearest folder that exists, before the commit.
- **Test:** `a_name_that_is_too_long_is_refused_before_anything_is_acknowledged` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** A look-up more for each file. Speed not measured.
