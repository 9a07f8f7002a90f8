# cloud-backend-misses-moved-tag

Status: fixed
Class: A
Group: 15

- **Found by** a model, on 0.5.0.
- **How it showed.** With `--backend command`, a cached command gave the old image's result after its tag had moved.
- **Cause.** Only the orchestrator's script knows what the name means, so the key had the name alone.
- **Fix.** Under a name with no digest no result is kept, looked up or taken by `--reuse`, and folders start empty. Each says why.
- **Cost.** Such a program has no cache until its image's name ends in `@sha256:...`, which the script gets too.
- **Test.** `checks/cases/cloud-backend-misses-moved-tag`.
