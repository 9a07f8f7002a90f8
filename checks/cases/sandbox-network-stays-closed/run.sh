#!/bin/bash
# A sandbox reaches another machine, as this one. Nothing reaches a sandbox, and this machine doesn't become its neighbours' router.
. "$(dirname "$0")/../lib.sh"
unset http_proxy HTTP_PROXY
[ "$(ip -o link | grep -c 'state UP')" = 0 ] || { echo "it needs a network of its own"; exit 99; }
for net in 77 78; do  # Two neighbours, which route through this machine.
    ip netns add n$net && ip link add to$net type veth peer name eth0 netns n$net || exit 99
    ip address add 10.$net.0.1/24 dev to$net; ip link set to$net up; echo 0 > /proc/sys/net/ipv4/conf/to$net/forwarding
    printf 'link set lo up\naddress add 10.%s.0.2/24 dev eth0\nlink set eth0 up\nroute add default via 10.%s.0.1\n' $net $net | ip -n n$net -batch -
done
cat > server.py <<'END'
import socket
server = socket.create_server(("", 9000))
print("ready", flush=True)
while True:
    peer, (address, port) = server.accept()
    peer.sendall(f"{address} {port >= 32768}".encode())
    peer.close()
END
cat > ask.py <<'END'
import socket, sys
peer = socket.socket()
peer.settimeout(3)
peer.bind(("", int(sys.argv[2]) if sys.argv[2:] else 0))
if sys.argv[3:]:
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, sys.argv[3].encode())
try:
    peer.connect((sys.argv[1], 9000))
    print(peer.recv(99).decode())
except OSError:
    print("closed")
END
bg ip netns exec n77 python3 server.py > far.log; bg python3 server.py > near.log
export OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb; (umask 077; echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens)
serve=("$OFFSHOOT" serve --data data --token-file tokens --listen 127.0.0.1:7002 --isolate)
verdict=0; expect() { [ "$2" = "$3" ] || { echo "$1: expected '$2'; got '$3'"; verdict=1; }; }

nft 'add table ip site; add chain ip site forward { type filter hook forward priority 0; policy drop; }' || exit 99
timeout 60 "${serve[@]}" > refused 2>&1; expect "a firewall that forwards nothing" 1 "$(grep -c 'drops forwarded packets' refused)"
nft 'add rule ip site forward iifname "offshoot*" accept; add rule ip site forward oifname "offshoot*" accept'
nft 'add table ip exits; add chain ip exits output { type filter hook output priority 0; policy drop; }; add rule ip exits output oifname { lo, to77, to78 } accept'
timeout 60 "${serve[@]}" > refused 2>&1; expect "a firewall that lists what may go out" 1 "$(grep -c 'drops outgoing packets' refused)"
nft 'add rule ip exits output oifname "offshoot*" accept'
bg "${serve[@]}" > serve.log 2>&1
until_ 'grep ready far.log && grep ready near.log && curl -s 127.0.0.1:7002'
cat > p.flow <<'END'
treatment main(script: String) { exec(["bash", "-c", script], files: read_files("*.py")) | stdout() }
END
inside() { "$OFFSHOOT" submit --service http://127.0.0.1:7002 p.flow "script=$1" --upload ask.py --upload server.py --wait 2> said; }
expect "another machine" "10.77.0.1 True" "$(inside 'python3 ask.py 10.77.0.2 8125')"
nft 'delete table ip site; delete table ip exits'
expect "from a port of root's" closed "$(inside 'python3 ask.py 10.77.0.2 700')"
echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet  # As Kubernetes sets it.
expect "the machine's loopback" "closed closed" "$(inside 'python3 ask.py 127.0.0.1; python3 ask.py 127.0.0.1 0 eth0' | xargs)"
expect "one neighbour from the other" closed "$(ip netns exec n78 python3 ask.py 10.77.0.2)"
expect "the machine from a neighbour" "10.78.0.2 True" "$(ip netns exec n78 python3 ask.py 10.78.0.1)"

bg inside 'python3 server.py > log & until [ -s log ]; do sleep .1; done; python3 ask.py 10.77.0.1 > own; exec sleep 601' > /dev/null
until_ 'pgrep -fx "sleep 601"'; sandbox=$(pgrep -fx 'sleep 601')
address=$(nsenter -t "$sandbox" -n ip -o -4 address show eth0 | awk -F '[ /]+' '{ print $4 }')
expect "the sandbox from itself" "$address True" "$(nsenter -t "$sandbox" -n python3 ask.py "$address")"
for rules in kept flushed; do
    expect "the sandbox from the machine, with its rules $rules" closed "$(python3 ask.py "$address")"
    expect "the sandbox from a neighbour, with its rules $rules" closed "$(ip netns exec n78 python3 ask.py "$address")"
    expect "one neighbour from the other, with the machine's rules $rules" closed "$(ip netns exec n78 python3 ask.py 10.77.0.2)"
    nft flush ruleset
done
expect "the sandbox from another" closed "$(inside "python3 ask.py $address")"
expect "one neighbour from the other, once a sandbox has started after a flush" closed "$(ip netns exec n78 python3 ask.py 10.77.0.2)"
echo 1 | tee /proc/sys/net/ipv4/conf/to7[78]/forwarding > /dev/null
expect "another machine, from one that routes" "10.77.0.1 True" "$(inside 'python3 ask.py 10.77.0.2')"
expect "one neighbour from the other, if the operator wants that" "10.78.0.2 True" "$(ip netns exec n78 python3 ask.py 10.77.0.2)"
kill "$sandbox"; until_ '! ip -o link | grep offshoot'
exit $verdict
