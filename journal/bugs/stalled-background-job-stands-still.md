# stalled-background-job-stands-still

Status: open
Part: 2
Summary: On a stalled machine, a run whose background job writes kept files had no event for 60 s, twice in 88 runs.

- **Found by** a model, running tests with stalled threads.
- **How it showed.** On a stalled machine, a run whose background job writes kept files had no event for 60 s, twice in 88 runs.
- **Likely cause.** Not traced.
- **Test.** None shows it at will. `a_background_job_finishes_the_files_that_are_kept` did by chance.
