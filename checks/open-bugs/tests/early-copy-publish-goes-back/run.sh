#!/bin/bash
# A state that was copied in its run's first second makes `publish` go back on a disk without extended attributes.
# It gives no verdict on a machine that is too slow for such a copy.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
trap 'kill -9 ${root:-} 2>/dev/null; wait; umount -l mount; cd /; rm -rf "$W"' EXIT
until_() { local end=$((SECONDS + 20)); until eval "$1" >/dev/null 2>&1; do ((SECONDS < end)) || exit 2; sleep .02; done; }
mkdir disk mount; bindfs --xattr-none disk mount || exit 2
cat > p.flow <<'END'
treatment main(at: String) {
    range(4) | each(n => sh('''touch "$AT/at$N"; until [ -e "$AT/go$N" ]; do sleep .1; done; echo v$N''', env: { AT: at, N: n }) | text())
        | publish("mount/out")
}
END
while true; do
    rm -rf state backup mount/out; touch go0
    "$OFFSHOOT" run -q p.flow at="$W" --state state --single & root=$!
    until_ 'grep v0 mount/out'; kill -9 $root; wait $root 2> /dev/null; cp -a state backup
    (($(stat -c %.3W backup/lock | tr -d .) - $(stat -c %.3W state/lock | tr -d .) > 900)) || break
    ((SECONDS < 30)) || { echo "no copy was early enough"; exit 2; }
done
touch go{1,2,3}; "$OFFSHOOT" resume -q state && grep -q v3 mount/out || exit 2
rm -rf state go2 at?; mv backup state
"$OFFSHOOT" resume -q state & root=$!
until_ "[ -e at2 ] || ! kill -0 $root"; sleep 3
echo "expected v3; got $(cat mount/out)"; grep -q v3 mount/out
