# saved-items-tests-miss-their-subject

Status: open
Class: D
Group: 25
Summary: The two tests of very many saved items pass whether an `each` remembers all of its items or none. They check only the memory and the outputs.

- **Found by** a model, which made `remembers_items` always true for `saved_items_are_forgotten_if_nothing_reads_their_results`, and always false for
  `saved_items_whose_results_are_read_are_all_remembered_across_a_resume`. Both passed, on a disk and in memory.
- **Cause,** from reading. Checkpoints page out, so remembered items no longer show in the memory. Why the second passes wasn't traced.
- **A fix to try.** Count the checkpoints in the saved state.
