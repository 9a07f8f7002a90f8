# untar-skips-zeroed-entries

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** One page of 4 KiB in the middle of an archive reads as zeros, as after a crash. `untar` leaves out the
  four files that were there, and exits with 0.
- **Cause.** `untar` passed over any number of blocks of zeros, for the sake of joined archives.
- **Fix.** An entry after such a block fails, unless the call has `joined: true`. A run that an earlier release began is read
  as before. Zeros over the last entries make a sound, shorter archive, which no reader can tell from one that was meant.
- **Test.** `damage::an_entry_after_zeros_needs_joined`, in `crates/builtins/tests`.
- **Cost.** Joined archives need the option.
