# withdrawn-secret-skips-finally

Status: fixed
Class: C
Group: 6

- **Found by** a model, testing [the rule for rights](../rule-rights.md). No release had it.
- **How it showed.** A run waited for an approval, and then lost its secret: by an edit, a missing file, or a replica without the
  pipeline. A cancel or a refusal then ran no `finally`, even one that took no secret, so what the run had set up stayed.
- **Cause.** The root that only ends a run was refused like any other.
- **Fix.** That root gets random text for each withdrawn secret that `finally` doesn't take. If it takes one, it is still refused by name.
- **Test.** `a_withdrawn_secret_stops_only_a_finally_that_takes_it`.
