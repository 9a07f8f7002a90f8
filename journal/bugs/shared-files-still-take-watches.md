# shared-files-still-take-watches

Status: open
Class: C
Group: 4
Summary: `shared` files take up to a quarter of a user's inotify queues and half of the watches, or more if engines have networks of their own, as pods do. An `emit` that needs those ends its run as `over_limit`. Raise `fs.inotify.max_user_instances` and `max_user_watches`.

- **Found by** a model, as what remains of [shared-files-take-all-watches](shared-files-take-all-watches.md).
- **How it showed.** 100 commands at once, each with a `shared` tree of its own and `emit_when: "renamed"`, need 132 of the usual 128
  queues. 0.5.0 needed 100. The case of pods is by reading.
- **Cause.** Each tree has a queue. The allowance is a user's on the whole machine, but the names that share it out belong to a network
  namespace.
- **A fix to try.** One queue for all of an engine's trees. Watch only large files, and compare the content of the rest.
- **Test.** None. `checks/cases/shared-files-take-all-watches` shows how to lower the limits.
