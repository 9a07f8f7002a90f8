# resumed-by-hand-cuts-stdout

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** A served run with local state was finished with `offshoot resume`, and `submit --wait` then gave a part of
  its `stdout`, with exit 0.
- **Cause.** The length was compared with the record only for state in object storage.
- **Fix.** It is compared for any state.
- **Test.** `a_stdout_that_was_printed_by_hand_is_known_to_be_lacking`, in `crates/cli/tests/service/interruptions.rs`.
- **Cost.** Each `submit --wait` reads the run's journal once. Speed not measured.
