# dormant-engine-outlasts-run

Status: open
Class: C
Group: 11
Summary: A dormant engine whose host or agent was away may stay for up to two minutes after its run has ended. `checks/history lab` allows 90 s, and then reports `machines_end_clean`.

- **Found by** a model, in a promise check. After 2 of 55 runs on five hosts, an engine on a host that had been cut off was still dormant 25 s later. The
  [check before](../promise-check-558803cb.md) saw the same. In one campaign of the lab, an engine and its guard were left when the check ended, 107 s after their start. Their agent had been killed.
  That this one was dormant is inferred.
- **Cost.** Its memory, and any frozen command's. It gives way to any run that needs its place, unless it has a command that may not start again.
