# move-to-replicas-drops-push

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A push during the move was never built, and an owed status never came.
- **Cause.** The move copied neither heads nor watches.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). It copies those, and the boards.
- **Test.** `checks/cases/move-to-replicas-drops-push`.
