# shared-links-lose-times

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** A symbolic link that a command got through `shared` had lost its time.
- **Cause.** Each command's link was made anew from its target alone.
- **Fix.** The list of a shared tree has the link's time too.
- **Test.** `attempts::lasting::a_shared_link_keeps_its_time`, in `crates/cli/tests/runs`.
- **Cost.** One more system call for each link. Speed not measured.
