# same-path-shared-hangs

Status: fixed

**Found by** a model, testing commands.

**How it showed.** A command with both `shared` and `same_path` never starts: it waits for ever for a path that its own
shared files hold.

**Cause.** The shared tree's folder took the step's one slot.

**Fix.** It gets an ordinary folder.

**Test.** `attempts::lasting::shared_folders_keep_their_modes_and_go_with_same_path`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
