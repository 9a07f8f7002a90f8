# upgrade-kills-pooled-run

Status: fixed

- **Found by:** a model, testing the fix of `upgrade-strands-live-runs`, which caused it. A model fixed it.
- **How it showed:** An upgraded service killed an old root whose pool items only waited their turn, and so cut off its `once`
  commands.
- **Cause:** Any wait for an engine was taken for a refused request.
- **Fix:** A wait for a slot in a pool, or for inputs, doesn't count. A root whose program has a `once` or `live` command is also
  left for as long as any of its steps works.
- **Test:** `a_root_of_an_earlier_release_is_spared_while_it_may_still_get_on`
  (crates/cli/tests/service/restoring.rs).
- **Cost:** Such a root can reach its `--deadline` while a step works, and end as `no_engine`. Speed not measured.
