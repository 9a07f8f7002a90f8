# bulk-takes-urgent-engines

Status: fixed

A run that had waited 30 s took a working engine from any run of its team that held two more, whatever their priorities. So a bulk run had
the encodes of an urgent one killed. Now [pools give way between items](../giving-way-between-items.md), and only to a run that goes
before them.

**Test.** `a_lower_priority_takes_nothing_and_waits_until_its_deadline`, in `crates/orchestrator/tests/model/sharing.rs`.
