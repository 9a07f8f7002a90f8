# engines-apart-take-all-watches

Status: open
Class: C
Group: 4
Summary: Engines with networks of their own, such as one node's pods, may together use up inotify's allowance on `shared` files, and an `emit` then ends its run as `over_limit`. Raise `fs.inotify.max_user_instances` and `max_user_watches`.

- **Found by** a model, by reading, as what remains of [shared-files-take-all-watches](shared-files-take-all-watches.md).
- **Cause.** The allowance is a user's on the whole machine, but the names that share it out belong to a network namespace.
- **A fix to try.** Watch only large files, and compare the content of the rest.
- **Test.** None.
