# git-ssh-waits-for-ever

Status: fixed

- **Found by:** a model.
- **How it showed:** A Git server accepts the connection and then says nothing. Over `http://` the request is given up after two
  minutes. Over `git://` and `ssh://` it never is. This case takes 135 s.
- **Cause:** Only HTTP had a limit on silence.
- **Fix:** `git` is stopped once none of its processes has read, written or computed for two minutes. That needs Linux.
- **Test:** `a_tool_that_only_waits_is_ended_with_its_children` (crates/os/src/supervise/tether/silence.rs).
- **Cost:** A thread for each call of `git`, and a look at `/proc` every five seconds.
