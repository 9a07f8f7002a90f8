# slow-link-still-holds-up-some-runs

Status: open
Class: C
Group: 8
Summary: A host with a slow link still holds up a program that has `once` or `live`, linked items or steps outside an `each`, since their outputs aren't made again. On an overloaded machine, or if half of the hosts are slow, it may not be found slow at all.

- **Found by** a model, as what [the design](../slow-hosts.md) leaves.
- **How it showed.** With three trials at once on one machine, runs took 2.0 to 2.3 times their limit, and packs still went to the slow host. Starved probes may acquit it. That is untraced.
- **A tester saw more.** With two of four hosts capped, no work moved off either. At 2 Mbit/s, five runs passed 200 s with data still flowing. One run with `--relay` took 188 s.
- **Test.** None yet.
