# earlier-take-skips-checksum

Status: fixed

- **Found by:** a model, testing readers that stop early.
- **How it showed:** A program picks whole archives with `take`, or pairs them with `zip`, and saves the start of each with
  `gunzip() | take(n)`. No checksum is read, so damaged bytes are saved with exit 0. Without the earlier step the run fails.
- **Cause:** `find_checks` (crates/lang/src/emit/checksums.rs) took all that comes from a `take` or `zip` to be cut short.
- **Fix:** Only one of bytes or of chunks waives the checksum.
- **Test:** `only_a_step_that_could_cut_an_archive_short_waives_its_checksum` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** Such archives are read to their end. Looking into only the first files of a split archive needs `peek: true`.
