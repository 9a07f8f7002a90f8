#!/bin/bash
# A service that isn't root can't deliver a tree with a file or folder that its owner can't read, such as `etc/shadow`
# with mode 0, although `write_files` saves it. With state in a bucket the run fails, and otherwise its download does.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
start_s3; mkdir -p tree/shut; echo hash | tee tree/shadow > tree/shut/key; ln -s key tree/shut/link; ln tree/shadow tree/shadow-
tar cf open.tar -C tree .; chmod 0 tree/shadow tree/shut/key tree/shut; tar cf closed.tar -C tree .
echo 'treatment main(archive: String) { read(archive) | untar() | write_files("out") }' > p.flow
chown 65534 token; install -d -o 65534 d7001 d7002 scratch; cp "$OFFSHOOT" offshoot
printf '#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups "%s" "$@"\n' "$W/offshoot" > nobody; chmod +x nobody
PROGRAM=$W/nobody serve 7001; PROGRAM=$W/nobody serve 7002 --state s3://test/runs
trial() {  # PORT ARCHIVE
    id=$(submit "$1" p.flow "archive=$2" --upload "$2") || exit 99; until_ "has_ended $1 $id"
    got="$(status "$1" "$id") with '$(api "$1" "runs/$id/outputs" | tar xO out/shadow 2> /dev/null)'"
}
want="succeeded with 'hash'"
for port in 7001 7002; do trial $port open.tar; [ "$got" = "$want" ] || { echo "the control failed: $got"; exit 99; }; done
modes() { (cd "$1/out"; stat -c %a shadow shadow- shut shut/key; cat shut/link) | xargs; }
for port in 7001 7002; do
    trial $port closed.tar; [ "$got" = "$want" ] || { echo "expected: $want; got from $port: $got"; exit 1; }
    [ "$(api $port "runs/$id/files/out/shut/key")" = hash ] || { echo "one file can't be fetched from $port"; exit 1; }
    # Each of these opens the files for a moment, which the others mustn't see.
    clients=
    for number in 1 2 3 4; do
        install -d -o 65534 to$port$number
        bg timeout 200 ./nobody submit --service http://127.0.0.1:$port --run "$id" --download to$port$number 2> said
        clients="$clients $LAST"
    done
    for client in $clients; do wait $client || { tail -n 1 said; exit 1; }; done
    for folder in to$port? d7001/runs/$id/work; do
        [ ! -d $folder ] || [ "$(modes $folder)" = "0 0 0 0 hash" ] || { echo "$folder has $(modes $folder)"; exit 1; }
    done
done
