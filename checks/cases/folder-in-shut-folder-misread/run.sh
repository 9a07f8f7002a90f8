#!/bin/bash
# A service that isn't root saves a folder inside one that its owner can't enter. A resume says that the inner one has gone, and
# the download gives it mode 700.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
mkdir -p tree/shut/inner; echo kept > tree/shut/inner/file; chmod 755 tree/shut/inner; chmod 600 tree/shut; tar cf tree.tar -C tree shut
cat > p.flow <<'F'
treatment main() {
    let saved = read("tree.tar") | untar() | write_files("out")
    exec(["echo", "released"], after: [approval("release", after: [saved])]) | write("receipt")
}
F
chown 65534 token; install -d -o 65534 d7001 scratch; cp "$OFFSHOOT" offshoot; umask 022
printf '#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups "%s" "$@"\n' "$W/offshoot" > nobody; chmod +x nobody
PROGRAM=$W/nobody serve 7001
id=$(submit 7001 p.flow --upload tree.tar) || exit 99; until_ "[ \$(status 7001 $id) = waiting ]"
submit 7001 --approve "$id" --download to 2> said && [ "$(cat to/out/shut/inner/file)" = kept ] || exit 99
got="$(stat -c %a to/out/shut to/out/shut/inner | xargs), $(grep -c 'has gone' said) notices"
echo "expected 600 755, 0 notices; got $got"; [ "$got" = "600 755, 0 notices" ]
