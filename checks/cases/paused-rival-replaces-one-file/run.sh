#!/bin/bash
# Two runs write one tree in different orders. One stands still just before it replaces a file of the other's, which succeeds
# meanwhile, and is then left with a mixed tree.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<FLOW
treatment main(who: String, first: String, second: String) {
    bytes(who) | write("out/{first}")
    sh('''until [ -e $W/go-\$WHO ]; do sleep .1; done; printf \$WHO''', env: { WHO: who }) | write("out/{second}")
}
FLOW
cat > hold.c <<'C'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    if (strstr(to, "/out/x")) for (close(creat("held", 0600)); access("released", F_OK);) usleep(50000);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
C
cc -shared -fPIC -o hold.so hold.c || exit 2
LD_PRELOAD=$W/hold.so bg "$OFFSHOOT" run -q --single p.flow who=a first=y second=x --state a 2> said; a=$LAST
bg "$OFFSHOOT" run -q --single p.flow who=b first=x second=y --state b 2> said; b=$LAST
until_ '[ -e out/x -a -e out/y ]'; touch go-a; until_ '[ -e held ]'; touch go-b; until_ 'grep b out/y'
# It should still be waiting after this.
timeout 3 tail --pid $b -f /dev/null
touch released; wait $a; wait $b || exit 0
echo "expected the second run to fail, or to have its whole tree; got exit 0 and '$(cat out/x out/y)'"; [ "$(cat out/x out/y)" = bb ]
