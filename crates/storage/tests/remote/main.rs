//! Object storage and the web, against real servers on loopback.

mod completing;
mod discarding;
#[path = "../harness/mod.rs"]
mod harness;
mod keys;
mod objects;
mod own_process;
mod proofs;
mod rolling;
mod scripted;
mod seaweed;
mod series;
mod state;
mod web;

use harness::assert_fails;
use own_process::in_own_process;
use std::io::ErrorKind;
use std::net::TcpListener;

#[test]
fn without_keys_nothing_is_asked_of_anyone() {
    // Every plain HTTP request would go through this proxy, whatever its address.
    let set_up = || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        (listener, ["AWS_ENDPOINT_URL", "ALL_PROXY"].map(|name| (name, url.clone())).to_vec())
    };
    let listener = in_own_process(set_up, || {
        let engine = harness::Engine::detached();
        for name in ["read", "read_files", "write", "write_files"] {
            assert_fails(engine.start(name, 1, &["s3://bucket/key"], None), "AWS_SECRET_ACCESS_KEY");
        }
        assert_fails(offshoot_storage::outputs("s3://bucket/state".as_ref()), "AWS_SECRET_ACCESS_KEY");
        assert_fails(engine.start("read", 1, &["s3://a@b/key"], None), "s3://BUCKET/KEY");
    });
    if let Some(listener) = listener {
        listener.set_nonblocking(true).unwrap();
        assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}
