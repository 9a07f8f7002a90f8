# events-file-replaced-by-output

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** If `--events FILE` named one of the run's outputs, the output replaced the events, with exit 0.
- **Cause.** Only the state folder counted as the run's own record.
- **Fix.** The copy of the events does too, so every sink refuses its path. The run can be resumed with another `--events`.
- **Test.** `the_events_are_not_lost_to_an_output_of_their_name`, in `crates/cli/tests/runs/saving/redirecting.rs`.
- **Cost.** None known. Speed not measured.
