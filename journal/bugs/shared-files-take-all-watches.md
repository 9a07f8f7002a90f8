# shared-files-take-all-watches

Status: fixed
Class: C
Group: 4

- **Found by** a model, in the fix of [shared-edit-keeping-time-unnoticed](shared-edit-keeping-time-unnoticed.md). No release had it.
- **How it showed.** Runs with `emit_when: "renamed"` that 0.5.0 passed ended as `over_limit`: a pool of 8 whose `shared` tree had an
  eighth of `max_user_watches` files, and 100 items with a tree each under the usual 128 `max_user_instances`.
- **Cause.** Each tree took a queue and up to an eighth of the watches, and nothing bounded their sum.
- **Fix.** All of a user's trees together take at most a quarter of the queues and half of the watches. That is cut into up to 64
  portions, each held as the name of an abstract socket, and a tree claims what it needs before its first watch.
- **Left.** [unwatched-shared-files-are-read-again](unwatched-shared-files-are-read-again.md), and
  [shared-files-still-take-watches](shared-files-still-take-watches.md).
- **Test.** `checks/cases/shared-files-take-all-watches`.
