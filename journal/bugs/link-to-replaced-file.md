# link-to-replaced-file

Status: fixed

Found by a model, testing plain use.

**How it showed.** When a hard link reaches `write_files` before its first name, it is linked to the OLD file there:
every rerun fails, or the old mode and time stay.

**Cause.** A first name counted as written once it was claimed, when the old file was still there.

**Fix.** A link is made only to a file that has this run's label, or, with no labels, that the run's record says it has
published. A link that comes before its first name is saved as a file of its own.

**Test.** `a_hard_link_that_comes_before_its_first_name_is_not_linked_to_the_old_file`, in
`crates/cli/tests/runs/saving/links.rs`.

**Cost.** An index entry for each file that is written. Speed not measured.
