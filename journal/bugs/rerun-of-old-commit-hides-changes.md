# rerun-of-old-commit-hides-changes

Status: fixed
Class: A
Group: 5

- **Found by** a model. 0.5.0 has it too.
- **How it showed.** A rerun of an earlier commit deployed its files again. The next push was green, but left those in place, since `changed` lacked them.
- **Cause.** Only a push's first run was noted among the commits built since `base`.
- **Fix.** A rerun's commit is noted in the head before it is accepted and as it ends, with a mark, so that its success makes no `base`.
- **Test.** `changed_has_what_a_rerun_put_back_and_what_a_force_push_removed`.
