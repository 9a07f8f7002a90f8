# snapshot-deploys-old-run

Status: open
Part: 1
Summary: A service without replicas doesn't notice that its whole disk was rolled back to a snapshot, so a group's older run can deploy again.

- **Found by** a model, fixing [restored-queue-deploys-old-run](restored-queue-deploys-old-run.md), of which this is what is
  left.
- **How it showed.** A service without replicas doesn't notice that its whole disk was rolled back to a snapshot, so a group's
  older run can deploy again.
- **Tried.** With local state no fix is possible, as for [snapshot-repeats-once](snapshot-repeats-once.md): the disk is bit for
  bit what a power loss at that moment leaves, and its queued runs must then start by themselves.
- **A fix to try.** With `--state s3://`, keep the note of a group's last run, as `take_turn_in_group` does for replicas.
- **Test.** `checks/open-bugs/tests/snapshot-deploys-old-run`, which is expected to fail.
