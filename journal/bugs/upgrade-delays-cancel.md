# upgrade-delays-cancel

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A service of the first 0.1.0 is upgraded while a root works on. A cancel of that run is confirmed, but
  its command runs to its end, and the run is `succeeded`.
- **Likely cause.** crates/service/src/root/mod.rs:105 sends only `Request::CancelMain`, which that root evidently doesn't
  take. By the code it is killed after 60 s with no answer.
- **Tried.** Nothing yet.
- **A fix to try.** stop a root of that release in a way that it knows, or kill it and wind the run up.
- **Test.** `checks/open-bugs/tests/upgrade-delays-cancel`, which is expected to fail.
