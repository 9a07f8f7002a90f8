# thaw-loses-next-checkpoint

Status: fixed

- **Found by:** a model.
- **How it showed:** After a root's death, a thawed command's next checkpoint is refused. If it is the one that a drain asks
  for, it is never saved, and the command starts from nothing.
- **Cause:** A new root refused an attempt that hadn't opened its step there, and a failed save wasn't tried again once the
  command had exited.
- **Fix:** A root that knows no attempt for a step takes the first that saves. A stopped command's last save is tried until its
  grace ends, and any other's once more.
- **Test:** `an_attempt_goes_on_saving_at_the_next_root_and_the_replaced_one_spoils_nothing`
  (crates/engine/src/root/checkpoints/mod.rs).
- **Cost:** A retry starts 5 s later if the last checkpoint's first save fails.
