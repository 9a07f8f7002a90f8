# repeated-resume-repeats-stdout

Status: fixed

- **Found by:** a model, testing the clients.
- **How it showed:** If a run has just been resumed, `submit --resume ID --wait >> FILE` prints its `stdout` from the start
  again, with exit 0, so the file has that part twice.
- **Cause:** Only the client that resumed a run knew how much had been printed before.
- **Fix:** The service notes that before it resumes a run, and tells it in a header while the run is under way.
- **Test:** `a_repeated_resume_prints_only_what_follows_the_first` (crates/cli/tests/service/printing.rs).
- **Cost:** A small file or object for each resumed run. A resume fails while that can't be written, as when the run's bucket is
  away.
