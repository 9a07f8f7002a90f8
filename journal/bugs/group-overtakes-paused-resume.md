# group-overtakes-paused-resume

Status: fixed
Class: A
Group: 7

- **Found by** a model, as a form that the fix of `group-overtakes-hand-resume` left.
- **How it showed.** A root by hand on a local state was paused. The group's next run deployed after 35 s, and the older version went over it when the root woke.
- **Cause.** A local root that didn't answer was taken for dead.
- **Fix.** It holds the turn for as long as it holds its lock. A local state can't be fenced, so even `--supersede` waits until that root wakes or is killed.
- **Test.** `checks/cases/group-overtakes-paused-resume`.
