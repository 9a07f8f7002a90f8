# The key `writer` has s3:PutObject alone, which covers beginning, filling and completing an upload.
import threading

from mocks3 import Store, error


def hook(r, go):
    is_put = (
        r.command == "PUT" and "x-amz-copy-source" not in r.headers or r.command == "POST" and "delete" not in r.query
    )
    return (
        go() if is_put or "Credential=writer/" not in r.headers.get("authorization", "") else error(403, "AccessDenied")
    )


print(Store(hook=hook).serve(), flush=True)
threading.Event().wait()
