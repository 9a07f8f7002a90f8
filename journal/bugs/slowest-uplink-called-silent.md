# slowest-uplink-called-silent

Status: open
Class: C
Group: 16
Summary: On an uplink of about 256 kbit/s, parts of a large upload to a bucket are given up as silent while they are still arriving, and the run fails with "the server doesn't answer".

- **Found by** a model, as what [slow-uplink-called-silent](slow-uplink-called-silent.md) leaves. With that fix, one run of 45 MB still failed after about four minutes.
- **Cause.** It wasn't traced. Nine parts get about 3 kB/s each, so probably none is seen to move before its first silence is over. What an abandoned try has left in its socket then slows the next.
- **A fix to try.** Send fewer parts at once after a silence, and reset an abandoned try's connection. Or count the socket's acknowledged bytes, which takes a connector of our own.
- **Test.** `checks/open-bugs/tests/slowest-uplink-called-silent`, which is expected to fail.
