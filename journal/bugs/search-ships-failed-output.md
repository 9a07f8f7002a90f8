# search-ships-failed-output

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** What a failed command of a search had printed replaced an output, and was deployed by a `once`
  command.
- **Cause:** A search's commands were compiled as caught, and a caught failure is a result, which is stored and
  acknowledged.
- **Fix:** A command that only searches catch fails as one that keeps going does: it is unfinished, so nothing of it is
  committed. Its failure reaches the `each` with the item's last checkpoint, and counts if the item is needed.
- **Test:** `a_command_that_fails_in_a_search_gives_nothing_that_lasts_and_runs_again`
  (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** The run fails when the item has ended, and not when its command has. Runs that an earlier release began keep
  the old meaning.
