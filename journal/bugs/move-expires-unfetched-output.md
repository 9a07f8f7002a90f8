# move-expires-unfetched-output

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A moved run expired with outputs that nobody had downloaded.
- **Cause.** A moved run's receipt is that of no outputs, which an earlier empty download matched.
- **Fix.** The move compares the receipt with the local state, and carries over only the answer.
- **Test.** `checks/cases/move-expires-unfetched-output`.
