# emit-recycled-file-wrong-bytes

Status: fixed

**Found by** a model, testing commands.

**How it showed.** A complete file that was renamed and written again reached a slow reader with the later bytes.

**Cause.** A file is set aside as a hard link, and changes were followed by name.

**Fix.** Its length and time are noted when it is complete, and compared before its end is sent.

**Test.** `attempts::emitted::a_complete_file_that_is_written_under_another_name_is_not_given`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
