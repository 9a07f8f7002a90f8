# failed-download-counts-as-fetched

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** `submit --download` fails on the client, here for a full disk, and says so. The run is past `--keep-for`
  (a week by default), or passes it later. The result: within one round of retention, 10 s at most, the run and the only copy
  of its outputs are gone: 404.
- **Cause.** At 0.3.0: crates/service/src/http/transfer.rs:88-94 notes "fetched" once the last part is handed to the socket's
  buffer. So any download that fits in the buffers on its way counts, whatever the client does with it.
- **Fix.** A download carries a receipt, which the client sends back once it has synced the files. Only that lets the run
  expire.
- **Test.** `checks/cases/failed-download-counts-as-fetched`.
- **Cost.** Not measured.
