# https-downloads-block-each-other

Status: fixed

Found by a model, testing connectors.

**How it showed.** Five downloads from one HTTP/2 server, read in turn, never got anywhere.

**Cause.** They shared a connection, and those that waited used up its window.

**Fix.** Each download has a connection of its own. Turning HTTP/2 off was tried first, and failed against a server that
speaks nothing else.

**Test.** `no_two_downloads_share_a_connection`, in `crates/cli/tests/runs/transfers/urls.rs`.

**Cost.** A handshake for each download, and a window of 1 MiB over HTTP/2. Speed not measured.
