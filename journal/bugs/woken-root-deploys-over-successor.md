# woken-root-deploys-over-successor

Status: open
Class: A
Group: 7
Summary: A group's run that was resumed by hand on a state in a bucket, and paused until the next run had fenced it, starts its command again for a moment when it wakes. A quick deployment can then go over the newer one. Mark it `once`, or check `OFFSHOOT_FENCE`.

- **Found by** a model, in one of four tries. In another, the events show attempt 2 start after the fence, but it was stopped in time.
- **How it shows.** As `checks/cases/group-overtakes-paused-resume`, with `--state s3://`.
- **Cause.** That of [replaced-roots-command-overlaps](replaced-roots-command-overlaps.md): the root starts a command on itself before it has seen the fence.
- **A fix to try.** The same: hold starts while the root's own lease is over.
- **Test.** `checks/open-bugs/tests/woken-root-deploys-over-successor`, which is expected to fail. It is a race.
