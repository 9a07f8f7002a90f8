# sort-trusts-damaged-scratch

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** One bit changes in a scratch file of `sort_by`, as on a failing disk. The spool would notice. The sort
  gives the wrong byte in an acknowledged output, with exit 0.
- **Cause.** The scratch files of sorts and of piles, which `tar` and others use, had no checksums, and a block's length was
  trusted.
- **Fix.** Each block of a sort, and each page of a pile, has a CRC that covers its number. A length past the longest that
  was written is refused. Damage fails the run, and `try` doesn't catch that.
- **Test.** `any_changed_byte_of_a_run_is_noticed` and `a_pile_gives_back_what_it_was_given_or_fails`, in `crates/builtins`.
- **Cost.** A CRC of what goes to disk, each way. Not timed.
