# gunzip-skips-zeroed-member

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A log is kept with `gzip >> log.gz`. A crash leaves zeros in place of one append, and later ones follow.
  `gunzip()` passes over the zeros and reads on, so that part is missing from the middle with exit 0. The `gzip` tool reports
  the file.
- **Cause.** Zeros after a member were passed over, and another member could follow them.
- **Fix.** Once padding has begun, any other byte fails the run. `zeros_after_a_gzip_member_are_padding` had zeros between
  two members, and now has them at the end.
- **Test.** `damage::zeros_may_follow_the_members_of_gzip_but_not_part_them`, in `crates/builtins/tests`.
- **Cost.** None.
