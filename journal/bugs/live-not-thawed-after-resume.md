# live-not-thawed-after-resume

Status: fixed

- **Found by:** a model, as a tester, with random faults on real processes.
- **How it showed:** A protected `live` command prints five lines a second, and its root is killed. After the lease, `resume` wakes its
  engine, but the command isn't thawed, and the run fails and asks for `--again`. With `once` in place of `live` it is thawed. So is a
  `live` one that has only lost a parent engine. Nothing starts twice.
- **Cause:** The tape was trimmed to the engine's own committed checkpoint, which moves when a commit is sent. One that was sent to a dead
  root is in no journal. In a trace the reel began at byte 46, and the new core asked for byte 44.
- **Fix:** The tape is trimmed when the root answers that it has saved the commit.
- **Why it was missed:** The story's command printed nothing after the kill, and the history check lets any fault on the root lose a `live` command.
- **Tests:** The story `a_live_command_keeps_what_it_sent_to_a_root_that_was_gone`, and the case of this name in `checks/cases`.
