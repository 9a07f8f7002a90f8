# changed-omits-removed-files

Status: fixed
Class: A
Group: 5

- **Found by** a model, in the first form of [the rule for pipelines](../rule-pipelines.md). 0.5.0 didn't have it.
- **How it showed.** A program that copies or removes each changed page left a page online, and was green, when a force-push or the first push after the upgrade removed it.
- **Cause.** Those pushes have no `base`, and `changed` was then only the commit's own files.
- **Fix.** It also has what differs from the last success, from the commits built since, and from the one that the branch had before.
  One that the mirror lacks is fetched, and is left out if the server doesn't give it.
- **Test.** `changed_has_what_a_rerun_put_back_and_what_a_force_push_removed`.
