"""A small S3 in memory that follows Amazon's API reference. Signatures aren't checked.

Store().serve() gives its port. `hook(request, go)` sees every request: go() carries it out and gives
(status, headers, body). The hook gives such an answer, or None to close the connection with no answer.
"""

import hashlib
import os
import re
import sys
import threading
import time
import urllib.parse as U
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.sax.saxutils import escape as X
from xml.sax.saxutils import unescape


def xml(name, inner):
    return 200, {}, f'<?xml version="1.0" encoding="UTF-8"?>\n<{name}>{inner}</{name}>'.encode()


def error(status, code):
    return status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


def iso(t):
    return time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(t))


def unxml(t):
    return unescape(t, {"&quot;": '"', "&apos;": "'", "&#13;": "\r"})


class Store:
    def __init__(s, page=1000, hook=lambda r, go: go()):
        s.objects, s.uploads, s.lock, s.page, s.hook = {}, {}, threading.RLock(), page, hook

    def etag(s, data, meta):
        # Under SSE-KMS an ETag isn't a digest of the data.
        is_kms = meta.get("x-amz-server-side-encryption", "").startswith("aws:kms")
        return '"%s"' % (os.urandom(16).hex() if is_kms else hashlib.md5(data).hexdigest())

    def put(s, key, data, meta={}, etag=None):
        s.objects[key] = dict(data=data, meta=meta, etag=etag or s.etag(data, meta), time=time.time())
        return s.objects[key]["etag"]

    def do(s, r):
        m, key, q, h, body = r.command, r.key, r.query, r.headers, r.body
        meta = {k.lower(): v for k, v in h.items() if re.match("x-amz-meta-|content-type|x-amz-server-side", k.lower())}
        if source := h.get("x-amz-copy-source"):
            source = s.objects.get(U.unquote(source).lstrip("/").partition("/")[2])
            if not source:
                return error(404, "NoSuchKey")
            if h.get("x-amz-copy-source-if-match", source["etag"]) != source["etag"]:
                return error(412, "PreconditionFailed")
            body = source["data"]
            if span := h.get("x-amz-copy-source-range"):
                a, b = map(int, span[6:].split("-"))
                if b >= len(body):
                    return error(400, "InvalidArgument")
                body = body[a : b + 1]
        if "uploadId" in q:
            up = s.uploads.get(q["uploadId"])
            if not up or up["key"] != key:
                return error(404, "NoSuchUpload")
            if m == "DELETE":
                del s.uploads[q["uploadId"]]
                return 204, {}, b""
            if m == "PUT":
                tag = s.etag(body, up["meta"])
                up["parts"][int(q["partNumber"])] = (tag, body)
                return xml("CopyPartResult", f"<ETag>{X(tag)}</ETag>") if source else (200, {"ETag": tag}, b"")
            if m == "GET":
                rest = [n for n in sorted(up["parts"]) if n > int(q.get("part-number-marker", 0))]
                return xml(
                    "ListPartsResult",
                    f"<IsTruncated>{str(len(rest) > s.page).lower()}</IsTruncated>"
                    + "".join(
                        f"<Part><PartNumber>{n}</PartNumber><ETag>{X(up['parts'][n][0])}</ETag><Size>{len(up['parts'][n][1])}</Size></Part>"
                        for n in rest[: s.page]
                    ),
                )

            def field(part, name):
                return unxml(re.search(f"<{name}>(.*?)</{name}>", part)[1])

            named = [
                (int(field(p, "PartNumber")), field(p, "ETag")) for p in re.findall("<Part>(.*?)</Part>", body.decode())
            ]
            if not named:
                return error(400, "MalformedXML")
            if any(up["parts"].get(n, [""])[0].strip('"') != tag.strip('"') for n, tag in named):
                return error(400, "InvalidPart")
            parts = [up["parts"][n][1] for n, _ in named]
            if any(len(p) < 5 << 20 for p in parts[:-1]):
                return error(400, "EntityTooSmall")
            del s.uploads[q["uploadId"]]
            tag = s.put(
                key,
                b"".join(parts),
                up["meta"],
                '"%s-%d"' % (hashlib.md5(repr(named).encode()).hexdigest(), len(parts)),
            )
            return xml("CompleteMultipartUploadResult", f"<ETag>{X(tag)}</ETag>")
        if m == "POST" and "uploads" in q:
            s.uploads[id := os.urandom(12).hex()] = dict(key=key, meta=meta, parts={})
            return xml("InitiateMultipartUploadResult", f"<UploadId>{id}</UploadId>")
        if m == "POST" and "delete" in q:
            keys = re.findall("<Key>(.*?)</Key>", body.decode(), re.S)
            for k in keys:
                s.objects.pop(unxml(k), None)
            return xml("DeleteResult", "".join(f"<Deleted><Key>{k}</Key></Deleted>" for k in keys))
        if not key:
            prefix = q.get("prefix", "")
            if "versioning" in q:
                return xml("VersioningConfiguration", "")
            if "uploads" in q:
                after = q.get("key-marker", ""), q.get("upload-id-marker", "")
                rest = sorted(
                    it
                    for it in ((u["key"], id) for id, u in s.uploads.items())
                    if it[0].startswith(prefix) and it > after
                )
                page = rest[: s.page]
                more = (
                    f"<NextKeyMarker>{X(page[-1][0])}</NextKeyMarker><NextUploadIdMarker>{page[-1][1]}</NextUploadIdMarker>"
                    if page
                    else ""
                )
                return xml(
                    "ListMultipartUploadsResult",
                    f"<IsTruncated>{str(rest != page).lower()}</IsTruncated>{more}"
                    + "".join(f"<Upload><Key>{X(k)}</Key><UploadId>{id}</UploadId></Upload>" for k, id in page),
                )
            if m != "GET":
                return 200, {}, b""

            def cut(k):
                return (
                    (k[: k.index("/", len(prefix)) + 1], True)
                    if q.get("delimiter") and "/" in k[len(prefix) :]
                    else (k, False)
                )

            after = bytes.fromhex(q.get("continuation-token", "")).decode()
            rest = sorted(it for it in {cut(k) for k in s.objects if k.startswith(prefix)} if it[0] > after)
            page, o = rest[: s.page], s.objects
            more = (
                f"<NextContinuationToken>{page[-1][0].encode().hex()}</NextContinuationToken>" if rest != page else ""
            )
            return xml(
                "ListBucketResult",
                f"<IsTruncated>{str(rest != page).lower()}</IsTruncated>{more}"
                + "".join(
                    f"<Contents><Key>{X(k)}</Key><LastModified>{iso(o[k]['time'])}</LastModified><ETag>{X(o[k]['etag'])}</ETag><Size>{len(o[k]['data'])}</Size></Contents>"
                    for k, is_folder in page
                    if not is_folder
                )
                + "".join(f"<CommonPrefixes><Prefix>{X(k)}</Prefix></CommonPrefixes>" for k, f in page if f),
            )
        if m == "DELETE":
            s.objects.pop(key, None)
            return 204, {}, b""
        if m == "PUT":
            if h.get("if-none-match") == "*" and key in s.objects:
                return error(412, "PreconditionFailed")
            tag = s.put(key, body, source["meta"] if source else meta)
            return xml("CopyObjectResult", f"<ETag>{X(tag)}</ETag>") if source else (200, {"ETag": tag}, b"")
        if not (o := s.objects.get(key)):
            return error(404, "NoSuchKey")
        if h.get("if-match", o["etag"]).strip('"') != o["etag"].strip('"'):
            return error(412, "PreconditionFailed")
        out, data = {**o["meta"], "ETag": o["etag"], "Last-Modified": formatdate(o["time"], usegmt=True)}, o["data"]
        if span := h.get("range"):
            a, b = span[6:].split("-")
            a, b = int(a), min(int(b or len(data)), len(data) - 1)
            if a >= len(data):
                return error(416, "InvalidRange")
            return 206, {**out, "Content-Range": f"bytes {a}-{b}/{len(data)}"}, data[a : b + 1]
        return 200, out, data

    def serve(s, port=0):
        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(r, *_):
                pass

            def answer(r):
                path, _, query = r.path.partition("?")
                r.key, r.query = U.unquote(path[1:].partition("/")[2]), dict(U.parse_qsl(query, keep_blank_values=True))
                r.body = r.rfile.read(size := int(r.headers.get("content-length", 0)))

                def go():
                    with s.lock:
                        return s.do(r)

                if len(r.body) < size or not (answer := s.hook(r, go)):
                    r.close_connection = True
                    return
                r.send_response(answer[0])
                for name, value in {"Content-Length": len(answer[2]), **answer[1]}.items():
                    r.send_header(name, value)
                r.end_headers()
                if r.command != "HEAD":
                    r.wfile.write(answer[2])

            do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = answer

        class Server(ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(*_):
                if not isinstance(sys.exc_info()[1], OSError):
                    ThreadingHTTPServer.handle_error(*_)

        s.server = Server(("127.0.0.1", port), Handler)
        threading.Thread(target=s.server.serve_forever, daemon=True).start()
        return s.server.server_port

    def env(s):
        return dict(
            os.environ,
            AWS_ACCESS_KEY_ID="k",
            AWS_SECRET_ACCESS_KEY="s",
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{s.server.server_port}",
        )


if __name__ == "__main__":
    print(Store().serve(), flush=True)
    threading.Event().wait()
