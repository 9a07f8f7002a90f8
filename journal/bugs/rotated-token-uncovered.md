# rotated-token-uncovered

Status: fixed

Found by a model, testing the operator's tools.

**How it showed.** When a root agent's token file is replaced by a rename, as in a rotation, its commands can read the
token, and the agent says nothing.

**Cause.** Linux detaches a mount on a file when another mount namespace renames over it.

**Fix.** The agent looks every 50 ms and covers the new file, or says that it can't. No mount on one file survives a
rename, and covering its folder would hide the user's other files. So the new file can be read for that moment, as it
could under its first name. `--token-file -` has no such gap.

**Test.** `a_token_file_that_is_replaced_is_covered_again`, in `crates/cli/tests/orchestrator.rs`.

**Cost.** A thread, and 20 `stat` calls a second.

[The rule for secrets](../rule-secrets.md) has since replaced that fix and its test.
