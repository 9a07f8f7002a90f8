# git-ssh-waits-for-ever

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A Git server accepts the connection and then says nothing. Over `http://` the request is given up after
  two minutes. Over `git://` and `ssh://` it never is. This case takes 135 s.
- **Likely cause.** (read) crates/storage/src/sources/git/remote.rs:28-29 sets only limits for HTTP.
- **Elsewhere.** (seen once) GIT-4's two minutes don't hold for web servers either. Over `http://` three tries take 364 s.
  Over `https://`, silence in the handshake takes 300 s a try.
- **Tried.** Nothing yet.
- **A fix to try.** watch `git`'s progress in `Remote::run`, and stop it after two silent minutes, whatever its transport.
- **Test.** `checks/open-bugs/tests/git-ssh-waits-for-ever`, which is expected to fail.
