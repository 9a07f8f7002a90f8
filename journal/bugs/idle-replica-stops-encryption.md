# idle-replica-stops-encryption

Status: fixed

- **Found by** a model, writing a case for [parameters-plain-after-going-back](parameters-plain-after-going-back.md).
- **How it showed.** With a replica that has `--concurrency 0`, a changed key led to no pass over the parameters. By reading, 0.4.0's
  would stay plain too, `--roots 0` does the same, and the others would be lost once the old key was removed.
- **Cause.** Such a replica offers no release, so it passed for one of an earlier release, whose end the pass waits for.
- **Fix.** Only replicas that start runs count.
- **Test.** `go_back` in `checks/cases/service-keeps-plain-parameters`.
