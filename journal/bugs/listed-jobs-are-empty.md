# listed-jobs-are-empty

Status: fixed
Class: A
Group: 3

- **Found by** a model, comparing scripts with bash: `while read pid; do wait $pid; done < <(jobs -p)` waited for nothing.
- **Cause.** The substitution's wrapper is a shell with no jobs.
- **Fix.** A substitution that only lists jobs or traps has no wrapper.
- **Test.** `added_words_leave_no_mark_on_the_shell`.
