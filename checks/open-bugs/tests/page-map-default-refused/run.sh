#!/bin/bash
# New run fills a field with the API's spelling of its default. For a map whose keys aren't text or whole numbers, that is refused.
. "$(dirname "$0")/../lib.sh"
SERVICE=http://127.0.0.1:7420
bg "$OFFSHOOT" serve --listen 127.0.0.1:7420 > serve.log 2>&1; until_ 'grep http serve.log'
trial() {  # PARAMETER
    echo "treatment main($1) { items([x]) | to_json() | stdout() }" > p.flow
    wanted=$("$OFFSHOOT" run -q p.flow) && id=$("$OFFSHOOT" submit --service $SERVICE p.flow) || exit 2
    default=$(curl -fs -H "Authorization: Bearer $(cat .offshoot/service/token)" "$SERVICE/v1/runs/$id/program" |
        jq -er '.defaults[0]') || exit 2
    got=$("$OFFSHOOT" run -q p.flow "$default" 2>&1); [ "$got" = "$wanted" ]
}
trial 'x: Map<Int, Int> = [1: 1]' || { echo "the control failed: $got"; exit 2; }
trial 'x: Map<Bool, Int> = [true: 1]' || { echo "expected: $wanted from $default; got: $got"; exit 1; }
