# cache-emit-keep-second-miss

Status: fixed

**Found by** a model, testing commands.

**How it showed.** A cached command that reads the files of a cached command with both `emit` and `keep` runs again in an
unchanged rerun.

**Cause.** A real attempt gave its emitted and kept files two origins, and a hit gave one.

**Fix.** An attempt has one origin.

**Test.** `attempts::emitted::a_cached_reader_of_emitted_and_kept_files_hits_in_the_second_run`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
