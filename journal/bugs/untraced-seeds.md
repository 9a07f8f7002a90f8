# untraced-seeds

Status: open
Class: B
Group: 23
Summary: Three simulator seeds that hung on earlier builds now pass with no known cause, and 24 real runs that ended as `over_limit` were never checked.

- **Found by** a model.
- **970043160**, before the [rule on deadlines](../rule-deadlines.md): after a kill and a partition, with a spool of 114 bytes, the root gives a command's output no
  more credit, and doesn't end as `over_limit` either. It passes since a change of timing, so the cause is likely still there.
- **741809733**, at `85e6afdd`: a calm run hangs with recursive items on one pool's engine.
- **742803540**, at `85e6afdd`: after a lost command, with a spool of 7,187 bytes, the run goes on for 44,000 simulated seconds.
- **Not reproduced** on any of four builds: 311511120, 311490020, 311226070, 311241041, 811218162 and 5007171. Nor is it known
  why 5010692 and 201013782 began to pass.
- **Traced:** the others are in [sim-fails-without-need](sim-fails-without-need.md).
- **Test.** None yet.
