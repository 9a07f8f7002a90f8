# A service without --isolate on port 7001, and one with it on 7002. 10.77.0.1 stands for another machine. Source it after lib.sh.
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
[ "$(ip -o link | grep -c 'state UP')" = 0 ] || { echo "it needs a network of its own"; exit 99; }
ip address add 10.77.0.1/32 dev lo || exit 99
export OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb; (umask 077; echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens)
bg "$OFFSHOOT" serve --data d7001 --token-file tokens --listen 127.0.0.1:7001 > serve7001.log 2>&1
bg "$OFFSHOOT" serve --data d7002 --token-file tokens --listen 127.0.0.1:7002 --isolate > serve7002.log 2>&1
until_ 'curl -s 127.0.0.1:7001 && curl -s 127.0.0.1:7002'
submit() { local port=$1; shift; timeout 60 "$OFFSHOOT" submit --service "http://127.0.0.1:$port" "$@"; }
