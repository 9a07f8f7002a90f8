# cache-drop-misses-other-replicas

Status: fixed
Class: A
Group: 15

- **Found by** a model, in 3 of 3 runs. With `--cache s3://`, both replicas miss. With `--roots-on-hosts`, tried once, `cache list` said "No entries", `drop --all` exited with 0, and three later runs got the bad result.
- **How it showed:** With replicas and the default cache, `cache drop --service` acts only on the replica that answers. It reports the entry as dropped, and later runs at other replicas still get it. With `--roots-on-hosts` it lists and drops nothing.
- **Promise.** CACHE-10: "No later run starts from a dropped entry". docs/replicas.md: any replica answers, "so put them behind one URL". Unlike `cache-drop-leaves-other-hosts`, these are live entries, and not unused copies.
- **Cause.** `with_catalogue` (crates/service/src/http/cache.rs) opens `options.cache_place()`, which by default is this replica's own folder. Roots on hosts use `roots/cache` in their scratch folders (root/keeper.rs). By reading, behind one URL the list and the drop may also reach different replicas, and the count that is printed is that of the ids sent (`report`, crates/cli/src/commands/cache.rs).
- **Fix:** A replica refuses `list` and `drop` unless its cache is in a bucket or below a `--shared-path`, and says how to drop on each machine. The default wasn't moved to the bucket: that would put a request in every lookup and saved folders on the network, which nobody has measured.
- **Cost:** With the default cache, replicas' entries can be dropped only on each machine.
- **Test:** `checks/cases/cache-drop-misses-other-replicas`.
