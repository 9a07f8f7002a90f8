# unsealed-bucket-state-mixes-attempts

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **Cause.** Such a state isn't sealed, to spare each run three requests at its start.
- **Fix.** A program with a command that may differ between attempts, and more than one sink, is sealed as it starts. That costs three requests, and one at its end. A state that 0.5.0 began stays without a seal.
- **Test.** `checks/cases/unsealed-bucket-state-mixes-attempts`.
