#!/bin/bash
# An `each` that reads one-time URLs inside a `try` fails the run with 410 if it is wider than `--memory` has MiB.
. "$(dirname "$0")/../lib.sh"
cat > server.py <<'P'
from http.server import *
used = set()
class H(BaseHTTPRequestHandler):
    def log_message(*_): pass
    def do_GET(r):
        if r.path in used: return r.send_error(410)
        used.add(r.path); r.send_response(200); r.send_header("Content-Length", 4); r.end_headers(); r.wfile.write(b"data")
class S(ThreadingHTTPServer): request_queue_size = 512
s = S(("127.0.0.1", 0), H); print(s.server_port, flush=True); s.serve_forever()
P
bg python3 server.py > port; until_ '[ -s port ]'; export no_proxy=127.0.0.1
go() {
    echo "treatment main(url: String) { range(200) | each(i => { $3 }, width: $2) | count() | to_string() | bytes() | stdout() }" > p.flow
    got=$(timeout 60 "$OFFSHOOT" run -q p.flow url=http://127.0.0.1:$(cat port)/$1 --memory 64MiB 2> log); rc=$?
}
tried='let t = try { read("{url}/{i}") }; if t.ok { t.value } else { bytes("") }'
go a 200 'read("{url}/{i}")'; [ "$rc $got" = "0 800" ] || { echo "the control without try failed"; exit 99; }
go b 8 "$tried"; [ "$rc $got" = "0 800" ] || { echo "the narrow control failed"; exit 99; }
for n in 1 2 3; do
    go c$n 200 "$tried"; [ "$rc $got" = "0 800" ] || { echo "expected exit 0 and 800, got $rc: $(head -1 log)"; exit 1; }
done
