# A store with a certificate from a private authority.
import ssl
import threading

from mocks3 import Store

store = Store()
store.put("a", b"hello")
port = store.serve()
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain("store.crt", "store.key")


# Wrapping the listening socket would take it from the thread that already serves it.
def accept():
    connection, address = store.server.socket.accept()
    return tls.wrap_socket(connection, server_side=True), address


store.server.get_request = accept
print(port, flush=True)
threading.Event().wait()
