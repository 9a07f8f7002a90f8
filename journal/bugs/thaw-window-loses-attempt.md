# thaw-window-loses-attempt

Status: fixed
Class: B
Group: 11

- **Found by** a model.
- **How it showed.** A root is killed, and its successor is killed while it takes the dormant engine over. The frozen `once`
  command is healthy, but the third root cannot thaw it, and the run fails.
- **Likely cause.** crates/core/src/coordinator/dormancy.rs:139. The token is spent in one commit, and the next comes in a
  later one.
- **Elsewhere.** any other command starts again (read).
- **Fix.** An attempt keeps its token when it thaws. See [frozen-once](../frozen-once.md).
- **Test.** `one_is_thawed_at_whatever_moment_the_second_root_dies` (crates/sim/tests/stories/frozen_once.rs).
