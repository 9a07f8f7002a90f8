# glob-skips-users-folder

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** `**` left out a user's folder that had a `queue.db` and a `runs`.
- **Cause:** Offshoot's folders were recognised by a few likely names.
- **Fix:** A service marks its data with `.offshoot.service`. Data that this release has yet to open is known by its
  database, runs, lock and a token together. `offshoot.lock` is no sign any more, since such a folder has a mark too.
  `control.json` and `outcome.json` must start as Offshoot writes them. Runs of `7c2986b` keep the old signs.
- **Test:** `a_users_folder_is_not_taken_for_one_of_offshoots` (crates/cli/tests/runs/meanings/globs.rs).
  `a_state_folder_is_passed_over_even_without_its_journal` guards the other side.
- **Cost:** One more file in a service's data. An old data folder with no token in it is not recognised until a service has
  opened it. Speed not measured.
