# tap-takes-engine-for-root

Status: fixed

- **Found by** a model, when `the_root_carries_no_large_body` failed once in CI.
- **How it showed.** The root was charged with 4,259,390 bytes, which is one 4 MiB part of an upload and its usual traffic.
- **Cause** (inferred, and not repeated). The tests' tap took a connection for the root's if any socket of the root had its local port.
  Linux gives one port to connections with different peers.
- **Fix.** It compares the peer's port too. The test's bounds are unchanged.
- **Cost.** None.
