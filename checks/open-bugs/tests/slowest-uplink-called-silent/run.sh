#!/bin/bash
# One object of 45 MB is written over a steady link of 256 kbit/s. No part should be given up while it is arriving.
. "$(dirname "$0")/../lib.sh"
start_s3
ip netns add r && ip link add v type veth peer name eth0 netns r && ip addr add 10.9.0.1/24 dev v && ip link set v up || exit 99
ip -n r addr add 10.9.0.2/24 dev eth0; ip -n r link set eth0 up; ip -n r link set lo up
bg python3 "$HERE/proxy.py" "${AWS_ENDPOINT_URL##*:}" > anew
until_ 'ss -ltn | grep :9900'
echo 'treatment main(to: String) { random_bytes(45000000) | write(to) }' > p.flow
write() { bg ip netns exec r env AWS_ENDPOINT_URL=http://10.9.0.1:9900 "$OFFSHOOT" run p.flow to="s3://test/$1" --state "$1" -q; }
write control
wait "$LAST" && [ ! -s anew ] || { echo "the control failed"; exit 99; }
ip netns exec r tc qdisc add dev eth0 root tbf rate 256kbit burst 32k latency 100ms || exit 99
write slow
for _ in $(seq 100); do
    [ ! -s anew ] || { head -n 1 anew; exit 1; }
    sleep 1
done
