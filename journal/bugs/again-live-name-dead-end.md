# again-live-name-dead-end

Status: fixed

- **Found by** a model.
- **How it showed.** A `live` command has saved a file, and is cancelled. After `resume --again` it gives that file again
  with the same bytes, as `ffmpeg` does its `init.mp4`, and numbers the rest on. The run fails for good.
- **Cause.** Any second file with one path was a clash.
- **Fix.** A `write_files` counts a file with the path and bytes of an earlier one as saved. See [the entry](../replaced-roots-and-repeats.md).
- **Test.** `a_saved_file_may_come_again_with_its_bytes` and `a_retained_file_may_come_again_with_its_bytes`, on a disk and in a bucket.
