# status-waits-for-room

Status: fixed

- **Found by** a model, tracing a test that failed now and then on a loaded machine.
- **How it showed.** A cancel had stored more of a `live` command's output than `--spool`. `resume --again` acknowledged all of
  it, and then ended as `over_limit`. With 24 copies of the test at once, 40 of 96 did.
- **Cause.** Once the command had ended, the few bytes of its status waited for room in the state folder, and none was freed
  any more. Which stream waited was inferred from the code and from the fix's effect, not traced.
- **Fix.** The first KiB of a stored stream waits for no room. Then none of 144 failed.
- **Test.** `a_status_is_stored_though_its_commands_output_has_filled_the_quota`, in `crates/storage/tests/local/sinks.rs`.
- **Cost.** Each stored stream may pass `--spool` by 1 KiB.
