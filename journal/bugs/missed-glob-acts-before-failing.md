# missed-glob-acts-before-failing

Status: fixed
Class: A
Group: 22

- **Found by** a model, on 0.5.0.
- **How it showed.** A run with many missed globs may act on a stale finding before it fails, and a read by another link isn't compared.
- **Fix.** Passes over the journal were rationed by time. Now every finding is compared with the earlier reads before it is given. A table of how those reads start, at each length that a glob has asked about, spares most findings the pass (`crates/state/src/reads/starts.rs`). The other link is [missed-glob-misses-linked-read](missed-glob-misses-linked-read.md).
- **Cost.** Each missed glob that starts as an earlier read does, such as `in/*.{n}`, takes a pass over the journal: 4,000 of those beside 2,000 reads took 23 s, from 13. With `in/{n}.*` they took 2.4 s, from 3.0.
- **Test.** `a_file_that_has_gone_is_noticed_among_many_missed_globs` (crates/cli/tests/runs/saving/versions.rs), which now forbids the output.
