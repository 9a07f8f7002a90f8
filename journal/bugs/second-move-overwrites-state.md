# second-move-overwrites-state

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A queue is moved to replicas, and a moved run goes on. PostgreSQL is lost, or restored to before the
  move. The operator restores the data folder's backup, and moves it again. The result: the output goes from 5 acknowledged
  bytes to 0. The run then ends `succeeded`, and its download is empty, with HTTP 200. An unfinished run lost its `once`
  command's output, and asked for `--again`.
- **Cause.** At 0.3.0: crates/service/src/queue/moving.rs:99 asks only the database whether a run has been moved. Line 148
  then uses `Mirror::overwriting` (crates/storage/src/copying.rs:16), and line 120 replaces the packed outputs. The note of
  the success stays.
- **Fix.** Another database is refused for a used prefix. If the bucket has a later term of a run, a move adds only its row.
- **Test.** `checks/cases/second-move-overwrites-state`.
- **Cost.** Not measured.
