# removed-save-hides-fence

Status: open
Class: B
Group: 10
Summary: If a bucket takes a root's save but never answers, and the run is taken over meanwhile, a command on an engine can run beside its next attempt until the root sends that save again, 10 s later.

- **Found by** a model, which tried the fix of [unanswered-save-hides-fence](unanswered-save-hides-fence.md) on real processes, with MinIO.
- **How it shows.** A proxy passes on the root's puts below `record/`, and keeps their answers. One command ticks on an engine with `freeze: false`, and
  another ends and prints, which starts a save. Then `resume` runs elsewhere. With `--lease 8s` the attempts overlapped by 5.6 to 5.8 s in 4 of 10 runs.
  With answers that came after 3 or 7 s, none of 14 did. Every `resume` succeeded. Other leases weren't tried.
- **Cause.** The save is object 4, and the fence is 5. In the one run that was traced, 4 was gone within 2 s, and only the successor could have removed it.
  `Mirror::ownership` then finds 4 free and 3 its own, and the root goes on renewing leases. It sees the fence only when its second try has put 4 back.
- **A fix to try.** While a save is under way, a free number proves nothing: look at the one after it too.
- **Test.** None. `a_fence_is_found_behind_a_save_that_has_had_no_answer` passes. It needs a variant in which the unanswered save is removed.
