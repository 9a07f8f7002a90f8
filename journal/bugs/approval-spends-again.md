# approval-spends-again

Status: fixed
Class: C
Group: 17

- **Found by** a model, in 3 of 3 runs. An answer that comes before the root has ended passes.
- **Promise.** SVC-14, and docs/commands.md: `--again` "holds for one `resume`". It is the twin of `parked-run-forgets-again`, for approvals, where not parking is no cure.
- **Cause.** `spend_again` (crates/service/src/queue/supervisor/mod.rs) forgets the names before the first root starts, and that root parks with them unused.
- **Fix.** A root that parks hands back the names that it has not used, and the row takes them as it begins to wait. For a name that it has used in part, see [half-used-again-is-spent](half-used-again-is-spent.md).
- **Test.** `checks/cases/approval-spends-again`.
