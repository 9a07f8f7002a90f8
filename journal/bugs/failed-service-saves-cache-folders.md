# failed-service-saves-cache-folders

Status: open
Part: 1

- **Found by** a model, testing `services` with `cache_folders`.
- **How it showed.** A service fails halfway through writing its data in one of the `cache_folders` as it is stopped, and ends
  with status 1. The torn file is saved, and the next run gives a wrong result from it with exit 0. In `keep` the same file fails
  the step.
- **Promise.** CMD-12, CACHE-6.
- **Likely cause.** `Services::stop` in crates/commands/src/attempt/services.rs looks for late changes only among kept files, and
  only `killed` sets `has_cut_service`.
- **Test.** `checks/open-bugs/tests/failed-service-saves-cache-folders`, which is expected to fail.
