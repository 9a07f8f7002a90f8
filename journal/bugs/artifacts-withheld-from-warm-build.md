# artifacts-withheld-from-warm-build

Status: fixed

- **Found by:** a model, comparing warm builds with cold ones.
- **How it showed:** With `cache_folders: ["out"]` and `artifacts: ["out/*.png"]`, a second `make` found its stamp but not the pictures.
  It gave a `keep` file without them, and the run succeeded.
- **Cause:** Artifacts were withheld from a version as reports are, but nothing made up for that, and any file can be one.
- **Fix:** They come back with their folder, so naming them changes no build. A run keeps only those that it has touched.
  Dating all inputs now, as for reports, would miss a stamp that has no prerequisites.
- **Test:** `naming_a_file_in_artifacts_does_not_take_it_from_a_warm_build` (crates/cli/tests/runs/contract/reports.rs).
- **Cost:** An artifact that a warm build finds up to date isn't among that run's.
