//! Paths that make connections, and then pass only some of what is sent.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use offshoot_link::{Options, Peer, RunKeys, TrafficClass};

use crate::engine::{Engine, Traffic, impatient, until};
use crate::proxy::{Harm, Proxy};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_path_that_passes_only_handshakes_gives_way_to_the_relay() {
    let keys = RunKeys::generate();
    let root = Engine::start(&keys, 0, impatient());
    let [a, b] = [1, 2].map(|id| Engine::start(&keys, id, Options { relay: Some(root.peer), ..impatient() }));
    let to_b = Proxy::start(b.peer, |chunk| (chunk.end > 20_000).then_some(Harm::Stall)).await;
    a.say(to_b.peer, "hello");
    b.hears(&["hello"]).await;
    a.network.send(to_b.peer, TrafficClass::Bulk, vec![vec![7; 1 << 20].into()]);
    until(|| b.log().messages.len() == 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_path_that_has_stalled_is_tried_again_if_the_relay_fails() {
    let keys = RunKeys::generate();
    let root = Engine::start(&keys, 0, impatient());
    let no_relay = Proxy::start(root.peer, |_| Some(Harm::Stall)).await;
    let options = || Options { relay: Some(no_relay.peer), silence: Duration::from_secs(2), ..impatient() };
    let [a, b] = [1, 2].map(|id| Engine::start(&keys, id, options()));
    let stalls = AtomicU32::new(0);
    let harm = move |end| (end > 20_000 && stalls.fetch_add(1, Ordering::Relaxed) < 2).then_some(Harm::Stall);
    let to_b = Proxy::start(b.peer, move |chunk| harm(chunk.end)).await;
    a.say(to_b.peer, "hello");
    b.hears(&["hello"]).await;
    a.network.send(to_b.peer, TrafficClass::Bulk, vec![vec![7; 1 << 20].into()]);
    until(|| b.log().messages.len() == 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_engine_that_was_dialled_and_can_no_longer_be_dials_for_itself() {
    let [a, b] = Engine::pair(impatient());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    a.say(Peer { id: b.peer.id, address: listener.local_addr().unwrap() }, "hello");
    let (mut only_connection, _) = listener.accept().await.unwrap();
    drop(listener);
    let mut inner = tokio::net::TcpStream::connect(b.peer.address).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut only_connection, &mut inner).await });
    b.hears(&["hello"]).await;
    let traffic = Traffic::new(1, 20, 100_000);
    traffic.send(&b, a.peer);
    traffic.check(&b, &a).await;
}
