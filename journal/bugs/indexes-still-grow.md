# indexes-still-grow

Status: open

Found by a model, by reading. See "What still grows" in [memory](../memory.md).

**How it shows.** The indexes of unread small pages, of checkpoints on disk and of started `once` commands grow outside
`--memory`. The order that starts a lost `each` again holds all its checkpoints.

**Tried.** The order now holds them encoded, and each side decodes one at a time. Losing an `each` with 20,000 saved items took the
root from 35 to 98 MiB, and now takes it to 48. That still grows with their number: the order would have to be sent in parts, with
credit. The other indexes weren't changed. The paths of `once` commands hold the keys of their items, so they don't form ranges, and
forgetting one would remove the last guard against a second start. They would have to go to disk with the checkpoints.

**Test.** `checks/open-bugs/tests/indexes-still-grow`, which is expected to fail, shows the order.
