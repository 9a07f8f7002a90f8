# Starts a real engine for each pod. The image `missing` can't be pulled. It prints the name of each pod that it takes.
import base64
import json
import os
import ssl
import subprocess
import time
import urllib.request as R

trust = ssl.create_default_context(cafile="certs/apiserver.crt")
trust.verify_flags &= ~ssl.VERIFY_X509_STRICT


def call(path, patch=None):
    request = R.Request(
        f"https://127.0.0.1:6443/api/v1/namespaces/offshoot/{path}",
        patch and json.dumps(patch).encode(),
        {"Authorization": "Bearer test-admin", "Content-Type": "application/merge-patch+json"},
        method="PATCH" if patch else "GET",
    )
    try:
        return json.load(R.urlopen(request, context=trust, timeout=5))
    except Exception:
        return None


def report(name, state):
    return call(f"pods/{name}/status", {"status": {"containerStatuses": [{"name": "engine", "state": state}]}})


engines = {}
while not time.sleep(0.1):
    for pod in (call("pods") or {}).get("items", []):
        name = pod["metadata"]["name"]
        if name in engines:
            if (
                engines[name]
                and engines[name].poll() is not None
                and report(name, {"terminated": {"exitCode": abs(engines[name].poll())}})
            ):
                engines[name] = None
        elif pod["spec"]["containers"][0]["image"] == "missing":
            engines[name] = None
            print(name, flush=True)
            report(name, {"waiting": {"reason": "ErrImagePull", "message": "the registry has no such image"}})
        elif secret := call(f"secrets/{name}"):
            ticket = dict(
                json.loads(base64.b64decode(secret["data"]["ticket"])), scratch=os.path.abspath(f"pod-{len(engines)}")
            )
            engines[name] = subprocess.Popen([os.environ["OFFSHOOT"], "engine"], stdin=subprocess.PIPE)
            print(name, flush=True)
            engines[name].stdin.write(json.dumps(ticket).encode() + b"\n")
            engines[name].stdin.close()
