//! A way to a server of this test, on which connections can be broken.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

/// Gives the URL to use instead. `passes` sees each piece, with whether it is a request's, and can end its connection.
pub fn relay(url: &str, passes: impl Fn(bool, &[u8]) -> bool + Send + Sync + 'static) -> String {
    let (listener, passes) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(passes));
    let (own, server) = (format!("http://{}", listener.local_addr().unwrap()), url.replace("http://", ""));
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&server) else { return };
            for (mut from, mut to, is_request) in
                [(near.try_clone().unwrap(), far.try_clone().unwrap(), true), (far, near, false)]
            {
                let (passes, mut buffer) = (passes.clone(), [0; 16 << 10]);
                thread::spawn(move || {
                    while let Ok(length @ 1..) = from.read(&mut buffer)
                        && passes(is_request, &buffer[..length])
                        && to.write_all(&buffer[..length]).is_ok()
                    {}
                    _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
                });
            }
        }
    });
    own
}

pub fn mentions(piece: &[u8], word: &str) -> bool {
    String::from_utf8_lossy(piece).contains(word)
}
