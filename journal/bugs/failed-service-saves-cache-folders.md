# failed-service-saves-cache-folders

Status: fixed

- **Found by:** a model, testing `services` with `cache_folders`.
- **How it showed:** A service fails halfway through writing its data in one of the `cache_folders` as it is stopped, and ends
  with status 1. The torn file is saved, and the next run gives a wrong result from it with exit 0. In `keep` the same file fails
  the step.
- **Cause:** Only a service that had to be killed kept the folders from being saved.
- **Fix:** Any flawed end does, and the log says so. Times can't show that nothing was written, since a service may map its files.
- **Test:** `checks/cases/failed-service-saves-cache-folders`.
- **Cost:** A service that always answers SIGTERM with a status but 0 or 143 leaves its command no `cache_folders`.
