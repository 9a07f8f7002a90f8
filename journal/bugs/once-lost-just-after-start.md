# once-lost-just-after-start

Status: open
Class: C
Group: 11
Summary: With a very slow disk, a root that is killed 3 to 4 s after a `once` command has started may lose it, although the manual calls it protected after 2 s.

- **Found by** a model, with random programs on real processes: 3 of 304 runs, on a machine with a load over 90. In all three each sync took 400 ms, the root was killed, and
  the command had `files` from a `filter`, and `after:` the same stage.
- **Likely cause.** Not traced. In the two whose logs were read, the command exited 3.4 s and 4.5 s after its start, just after the kill. A root's first token is journalled only after
  its state is sealed, which takes several syncs. The load doesn't ask `status` whether the command is protected, so that is inferred.
- **Tried.** Two of the seeds were run again, 4 and 3 times, and lost nothing.
- **A fix to try.** Seal the state with the first claim.
- **Test.** None yet.
