# playlist-appears-before-segment

Status: fixed
Class: C
Group: 1

- **Found by** a model.
- **How it showed.** In a bucket, the playlists of `examples/hls.flow` appeared while a segment was still missing.
- **Cause.** The example counted on the order of one stream, and `write_files` completes a bucket's objects side by side.
- **Fix.** It saves the segments, their playlists and the master with three sinks, each `after:` the one before.
- **Test.** `checks/cases/playlist-appears-before-segment`.
