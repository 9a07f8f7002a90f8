# sandbox-keeps-moved-address

Status: open
Class: C
Group: 13
Summary: With --isolate, new TCP connections may keep an address that the machine still has, but would no longer choose: for up to a day after it has moved to another interface, or until the next sandbox starts if an interface with a /32 address gains a network.

- **Found by** a model, comparing a sandbox with its host and with 0.5.0, which follows both changes at once.
- **Cause.** A listed or learnt address is tested only for being the machine's: see [the design](../sandbox-network.md). A learnt one can't be held to its interface, since one without an address borrows another's.
- **A fix to try.** Keep borrowed addresses in a map of their own, and hold the others to their interface.
- **Test.** `checks/open-bugs/tests/sandbox-keeps-moved-address`, for the first form.
