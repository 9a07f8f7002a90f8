# stopping-service-passes-disk

Status: fixed

- **Found by:** a model, testing images and limits.
- **How it showed:** A service wrote past its engine's `disk` as it stopped, and the step succeeded.
- **Cause:** The last look came before the services stopped.
- **Fix:** There is one more afterwards.
- **Test:** `services_and_workers_are_held_too` (checks/limits/scenarios).
- **Cost:** Speed not measured.
