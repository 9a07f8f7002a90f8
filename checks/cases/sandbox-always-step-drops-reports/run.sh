#!/bin/bash
# In a sandbox, a failed step's `reports` are saved while a later step of its command is running, since the run may end meanwhile.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb; (umask 077; echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens)
bg "$OFFSHOOT" serve --data data --token-file tokens --listen 127.0.0.1:7002 --isolate > serve.log 2>&1
until_ 'curl -s 127.0.0.1:7002'
cat > p.flow <<'END'
treatment main() {
    steps((test: '''echo '<testsuite/>' > junit.xml; false''', tidy: (run: ["sleep", "200"], when: "always")), reports: ["junit.xml"])
}
END
"$OFFSHOOT" submit --service http://127.0.0.1:7002 p.flow || exit 99
(until_ "find data -path '*reports*' -name junit.xml | grep .") || exit 1
