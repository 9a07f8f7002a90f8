#!/bin/bash
# Under root, a `fallocate` of over 1 GiB waits for the engine, and a signal that comes meanwhile ends it with EINTR.
. "$(dirname "$0")/../lib.sh"
cat > ask <<'END'
import ctypes, errno, os, signal, sys
libc, file = ctypes.CDLL(None, use_errno=True), os.open(sys.argv[0], os.O_RDONLY)  # So no request takes any room.
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
ask = lambda: libc.fallocate(file, 0, ctypes.c_long(0), ctypes.c_long(2 << 30)) and ctypes.get_errno()
print(sum(ask() == errno.EINTR for _ in range(20000)))
signal.setitimer(signal.ITIMER_REAL, 0)
END
echo "treatment main() { exec([\"python3\", \"$W/ask\"]) | stdout() }" > p.flow
[ "$(python3 ask)" = 0 ] || exit 99
got=$(timeout 100 "$OFFSHOOT" run -q p.flow) || exit 99
echo "expected none of 20000 requests to be interrupted; got $got"
[ "$got" = 0 ]
