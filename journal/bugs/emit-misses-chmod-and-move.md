# emit-misses-chmod-and-move

Status: fixed

**Found by** a model, testing commands.

**How it showed.** `emit` doesn't see a complete file's mode change, or its folder being replaced: the step succeeds and
gives modes or bytes that the command didn't leave.

**Cause.** Modes and moved folders weren't watched.

**Fix.** They are. Another mode for a complete file or its folder fails the step, and so does moving a folder with an
unfinished file. A `chmod` that changes nothing, or comes before the engine has seen the file complete, does no harm.

**Test.** `attempts::emitted::a_new_mode_or_folder_for_a_file_fails_the_command`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
