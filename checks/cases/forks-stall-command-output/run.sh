#!/bin/bash
# `waitid` waits behind every fork on the machine, so no piece of a command's output may wait for one. Needs strace.
. "$(dirname "$0")/../lib.sh"
echo 'treatment main() { exec(["head", "-c", "32M", "/dev/zero"], repeatable: true) | stdout() }' > p.flow
bytes=$(strace -f --seccomp-bpf -e trace=waitid -o trace "$OFFSHOOT" run -q p.flow | wc -c)
calls=$(grep -c 'waitid(' trace)
[ "$bytes" = $((32 << 20)) ] && [ "$calls" -gt 0 ] || { echo "the set-up: $bytes bytes, $calls calls"; exit 99; }
echo "expected a few calls for one command, whose output has 512 pieces or more; got $calls"
[ "$calls" -lt 50 ]
