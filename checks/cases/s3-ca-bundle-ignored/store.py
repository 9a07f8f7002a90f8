# A store with a certificate from a private authority.
import ssl
import threading

from mocks3 import Store

store = Store()
store.put("a", b"hello")
port = store.serve()
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain("store.crt", "store.key")
store.server.socket = tls.wrap_socket(store.server.socket, server_side=True)
print(port, flush=True)
threading.Event().wait()
