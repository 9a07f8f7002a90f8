# snapshot-deploys-old-run

Status: open
Part: 1

- **Found by** a model, fixing [restored-queue-deploys-old-run](restored-queue-deploys-old-run.md), of which this is what is
  left.
- **How it showed.** A service without replicas doesn't notice that its whole disk was rolled back to a snapshot, so a group's
  older run can deploy again. Known from the code only.
- **Test.** None.
