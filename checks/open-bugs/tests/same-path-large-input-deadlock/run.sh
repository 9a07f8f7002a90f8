#!/bin/bash
# Two runs with two `same_path` steps each can wait for one another for good, if the input of the one that waits is over half of the free scratch disk.
. "$(dirname "$0")/../lib.sh"
mkdir small; mount -t tmpfs -o size=100m small small || exit 99
trap 'kill -9 $PIDS 2> /dev/null; wait; cd /; umount -l "$W/small"; rm -rf "$W"' EXIT
cat > p.flow <<END
treatment main(name: String, size: String) {
    let made = sh('''touch $W/building; until [ -e $W/go ]; do sleep .05; done; head -c \$SIZE /dev/zero''', env: { SIZE: size }, same_path: true)
    let gate = exec(["sh", "-c", "until [ -e $W/{name}.open ]; do sleep .05; done"])
    made | sh('''wc -c''', after: [gate], same_path: true) | stdout()
}
END
start() { bg timeout -k 5 25 "$OFFSHOOT" run p.flow name=$1 size=$2 --scratch small/scratch --spool 16MiB --memory 64MiB > $1.out 2> $1.log; }
try() {
    rm -f building go *.open; start first $1; first=$LAST; until_ '[ -e building ]'
    touch second.open; start second $1; second=$LAST; until_ 'grep -q same_path second.log'; sleep 2
    touch first.open; sleep 1; touch go; wait $first $second; [ "$(cat first.out second.out | xargs)" = "$1 $1" ]
}
try 30000000 || { echo "the control with a small input failed"; exit 99; }
try 300000000 || { echo "expected both runs to end well; got: $(tail -qn1 first.log second.log | xargs -0)"; exit 1; }
