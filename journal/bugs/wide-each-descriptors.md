# wide-each-descriptors

Status: fixed
Class: C
Group: 22

- **Found by** a model.
- **How it showed.** Each waiting sink holds a descriptor. With a limit of 1,024, an `each` of width 1,200 that saves a file
  in each item ends as `over_limit`, where it could just take longer.
- **Likely cause.** crates/sinks/src/file.rs. A waiting sink keeps its staging file open.
- **Elsewhere.** none seen. Sources were mended.
- **Fix.** Only an eighth as many sinks as there are descriptors keep their files open. The others open and check them for each piece (`crates/sinks/src/seats.rs`).
- **Test.** `checks/cases/wide-each-descriptors`.
