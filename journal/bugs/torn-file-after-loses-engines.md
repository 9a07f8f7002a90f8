# torn-file-after-loses-engines

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A handed-off `try` around `stdin() | untar() | write_files(after: ...)` on a cut archive made the root throw
  out one engine after another, for "the parts of a file out of order".
- **Cause:** The compiler counted on the sink's wait to take back a torn file. Behind an endless source, or before a `once`
  command, the planner makes that wait a plain copy.
- **Fix:** Files that could be torn wait until they are whole there too. As without `after:`, such a sink keeps what came
  before the failure, since it may be acknowledged by then.
- **Test:** `a_file_that_is_cut_short_behind_stdin_is_left_out_by_a_sink_that_waits` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** In a `try`, each such file passes through the engine's disk. Speed not measured.
