# same-path-wait-fills-disk

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** A step that waited for its `same_path` filled the scratch disk with its input.

**Cause.** The fix of same-path-deadlock set input aside with no bound.

**Fix.** It takes at most half of the room, and then holds its producer back. The disk's reserve isn't room: once output
had to wait without that, the input's own half of it ended the run as `over_limit`.

**Test.** `attempts::lasting::a_step_that_waits_for_its_path_leaves_room_on_the_disk` and `..._on_a_disk_without_its_reserve`, in `crates/cli/tests/runs`.

**Cost.** Two runs can still wait for each other if a waiting step's input is larger than that. Speed not measured.
