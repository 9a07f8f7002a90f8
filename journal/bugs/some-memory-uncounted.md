# some-memory-uncounted

Status: fixed

- **Found by** a model, as what remained after the fix of [regex-per-item-memory](regex-per-item-memory.md).
- **How it showed.** 60 items with a regular expression each took 171 MiB under `--memory 128MiB`. 60 hand-offs that were each given
  a record with one list of 3 MB took 197 MiB under 64. Each walk of `keep` could hold 6 MiB of names.
- **Cause.** The budget counts none of the three, and nothing else bounded them.
- **Fix.** Patterns are kept up to a quarter of `--memory`, and others last for one step. Their size is found by compiling under rising
  limits. A list that many orders hold is encoded once, also up to three levels inside records and short lists. The walks of an
  engine's commands share 6 MiB, besides 128 KiB for each open folder. The two runs now take 74 and 44 MiB.
- **Test.** `patterns_that_differ_for_each_item_are_not_all_kept` and `a_list_inside_the_record_of_each_item_is_encoded_once`, in
  `crates/cli/tests/runs/meanings/memory.rs`, and `the_walks_of_many_commands_share_their_memory`, in `crates/filetree/tests/trees.rs`.
- **Cost.** A large pattern is compiled several times, and one that doesn't fit again for each batch: that run took 8 to 11 s instead
  of 4.5. Very large folders that are kept at once are listed more often. The order that starts a hand-off has a new form.
