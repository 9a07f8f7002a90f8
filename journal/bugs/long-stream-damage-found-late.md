# long-stream-damage-found-late

Status: open
Class: A
Group: 16
Summary: An object of over 4 MiB that has a checksum is compared only at its end. Damage on the way fails the run, but a command or an `append` may have had it, and a read that stops early is never compared.

- **Found by** a model, as what the fix of [ranged-reads-go-unchecked](ranged-reads-go-unchecked.md) left.
- **Tried.** Fetching those ranges twice too would close it over plain HTTP, at half the rate of every download. It was left out for that cost.
- **Meanwhile.** Use `https://`.
- **Test.** `checks/open-bugs/tests/long-stream-damage-found-late`, which is expected to fail.
