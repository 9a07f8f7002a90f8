# starved-root-thrashes-checkpoints

Status: open
Class: C
Group: 9
Summary: On a starved machine a root writes checkpoints out and reads them back in turn. A storm of 18 to 36 s took up to 465 s.

- **Found by** a model, on 0.5.0.
- **More** is in [slow-machines](../slow-machines.md).
- **Test.** None yet.
