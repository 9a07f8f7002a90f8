#!/bin/bash
# A host that runs as root reserves over 1.1 GiB for each engine that asks for any `disk`, so two of 10 MiB never fit in 2 GiB.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
mkdir h; mount -t tmpfs -o size=3g h h || exit 99
orchestrator; host h --disk 2GiB
cat > p.flow <<'END'
treatment inner() -> Stream<Byte> { sh("echo built") | sh("cat") on engine(disk: 10MiB) }
treatment main() { inner() on engine(disk: 10MiB) | stdout() }
END
run p p.flow --timeout 60s; wait $LAST; got="exit $?, $(cat p.out)"; umount -l h
echo "expected: exit 0, built; got: $got"
[ "$got" = "exit 0, built" ]
