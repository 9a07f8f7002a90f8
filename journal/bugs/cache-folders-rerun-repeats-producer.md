# cache-folders-rerun-repeats-producer

Status: open
Class: C
Group: 15
Summary: A build with `cache_folders` or `dependency_folders` has a version or hash in its products' names, so it runs twice for each commit. If its input has some 60 MB, the finished command that made it runs twice too, with no fault or `retries`.

- **Found by** a model, comparing `cache_folders` with 0.3.0.
- **How it showed.** A build with `cache_folders` or `dependency_folders` has a version or hash in its products' names, so it runs
  twice for each commit. If its input has some 60 MB, the finished command that made it runs twice too, with no fault or
  `retries`.
- **Promise.** CORE-8. In 0.3.0 each ran once.
- **Likely cause.** `check_products` in `crates/commands/src/attempt/lasting.rs` reports the doubted success as `Lost`, and an
  input of that size is no longer kept by then.
- **Test.** `checks/open-bugs/tests/cache-folders-rerun-repeats-producer`, which is expected to fail.
