# emit-declarations-go-astray

Status: fixed

- **Found by** a model, on real processes.
- **How it showed.** Declarations were ignored in silence, so files came only at success, and those that the command had
  removed were lost with exit 0. That was so for names with zero bytes or nothing between them, and for `ffmpeg
  -segment_list_size` or an `m3u8` list. With "renamed" it was so below the folder of a glob such as `out` or `out/**`. No
  release had it.
- **Cause.** An unended line was dropped. For those lists `ffmpeg` renames a new file over the pipe. Only each glob's fixed
  folder is watched.
- **Fix.** Each fails the step by name. The pipe and the globs are looked at when the command ends, and after each quiet
  second, since a `live` one may never end.
- **Test.** `emitting::a_wrong_declaration_fails_the_command_at_any_speed`, in `crates/commands/tests/commands`.
