# approval-spends-again

Status: open
Class: C
Group: 17
Summary: `submit --resume ID --again NAME` is forgotten if the run waits for an approval first, as a restored run often does. Once approved, it fails and asks for `--again`.

- **Found by** a model, in 3 of 3 runs. An answer that comes before the root has ended passes.
- **Promise.** SVC-14, and docs/commands.md: `--again` "holds for one `resume`". It is the twin of `parked-run-forgets-again`, for approvals, where not parking is no cure.
- **Cause.** `spend_again` (crates/service/src/queue/supervisor/mod.rs) forgets the names before the first root starts, and that root parks with them unused.
- **A fix to try.** Have a root that parks hand back the names that it hasn't used, or journal them as grants that only a start spends.
- **Test.** `checks/open-bugs/tests/approval-spends-again`.
