# playlist-filter-names-missing-segment

Status: fixed

- **Found by:** a model.
- **How it showed:** A `filter` between `playlist` and its sink drops a segment. The program is accepted, and publishes a
  playlist that names the missing segment, with exit 0.
- **Cause:** Nothing looked at the steps between a `playlist` and its sink.
- **Fix:** A step there that may drop or reorder files is refused (crates/lang/src/emit/playlists.rs).
- **Test:** `a_playlist_is_not_parted_from_its_segments` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
