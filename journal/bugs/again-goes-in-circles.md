# again-goes-in-circles

Status: fixed

- **Found by:** a model, testing state. A model worked on the fix.
- **How it showed:** With two `once` commands cut off, the advice named one at a time, and following it never ended.
- **Cause:** Only the command that asked first was known by name.
- **Fix:** The journal has the name of each claimed command until its outputs are stored, and a refusal lists them all. For
  a run of an earlier release, it repeats the names that were given. Refusing before anything starts was not chosen, since a
  claim may never be made again.
- **Test:** `advice_names_every_once_command_that_was_cut_off_and_none_that_finished` (crates/cli/tests/service/endings.rs).
- **Cost:** A new kind of journal entry, twice for each `once` command.
