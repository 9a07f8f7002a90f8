use std::io::ErrorKind;
use std::sync::Arc;

use offshoot_link::{Network, Options, Peer, Receiver, RunKeys};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::engine::{Engine, PATIENCE, until};
use crate::proxy::Proxy;

/// Has `from` make several attempts to reach `to` under the given id, and checks that nothing arrived.
async fn never_reaches(from: &Engine, to: &Engine, id: u64) {
    let proxy = Proxy::start(to.peer, |_| None).await;
    from.say(Peer { id, ..proxy.peer }, "secret");
    until(|| proxy.connections() >= 3).await;
    assert!(to.log().messages.is_empty());
}

#[tokio::test]
async fn another_runs_engine_gets_nothing_through() {
    let [a, b] = [1, 2].map(|id| Engine::start(&RunKeys::generate(), id, Options::default()));
    never_reaches(&a, &b, b.peer.id).await;
}

#[tokio::test]
async fn an_engine_at_a_reused_address_gets_nothing() {
    let [a, b] = Engine::pair(Options::default());
    never_reaches(&a, &b, 99).await;
}

#[tokio::test]
async fn a_second_process_with_one_id_does_not_displace_the_first() {
    let keys = RunKeys::generate();
    let [root, first, twin] = [1, 2, 2].map(|id| Engine::start(&keys, id, Options::default()));
    first.say(root.peer, "first");
    root.hears(&["first"]).await;
    let proxy = Proxy::start(root.peer, |_| None).await;
    twin.say(proxy.peer, "twin");
    until(|| proxy.connections() >= 3).await;
    first.say(root.peer, "again");
    root.hears(&["first", "again"]).await;
    root.say(first.peer, "answer");
    first.hears(&["answer"]).await;
}

#[tokio::test]
async fn another_version_is_refused_by_name_on_both_sides() {
    let keys = RunKeys::generate();
    let start = |id, version: &str| Engine::start(&keys, id, Options { version: version.into(), ..Options::default() });
    let (a, b) = (start(1, "1.0.0"), start(2, "2.0.0"));
    never_reaches(&a, &b, 2).await;
    assert_eq!(a.log().refused, [(2, "it runs version 2.0.0, and this engine runs version 1.0.0".to_owned())]);
    assert_eq!(b.log().refused[0], (1, "it runs version 1.0.0, and this engine runs version 2.0.0".to_owned()));
}

#[tokio::test]
async fn plain_text_clients_are_told_nothing() {
    let [a, b] = Engine::pair(Options::default());
    for request in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0; 64], &[22, 3, 3, 0, 4, 1, 0, 0, 0]] {
        let (mut client, mut answer) = (TcpStream::connect(b.peer.address).await.unwrap(), Vec::new());
        client.write_all(request).await.unwrap();
        let _ = timeout(PATIENCE, client.read_to_end(&mut answer)).await.unwrap();
        assert!(answer.is_empty());
    }
    a.say(b.peer, "still here");
    b.hears(&["still here"]).await;
}

#[tokio::test]
async fn idle_strangers_make_way_for_an_engine() {
    let [a, b] = Engine::pair(Options::default());
    let mut strangers = Vec::new();
    for _ in 0..150 {
        strangers.push(TcpStream::connect(b.peer.address).await.unwrap());
    }
    a.say(b.peer, "let me in");
    b.hears(&["let me in"]).await;
    assert_eq!(timeout(PATIENCE, strangers[0].read(&mut [0])).await.unwrap().unwrap(), 0);
    assert_eq!(strangers[149].try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[tokio::test]
async fn keys_travel_but_neither_they_nor_messages_show() {
    let keys = RunKeys::generate();
    assert_eq!(format!("{keys:?}"), "RunKeys(..)");
    let copy = serde_json::from_str(&serde_json::to_string(&keys).unwrap()).unwrap();
    let (a, b) = (Engine::start(&keys, 1, Options::default()), Engine::start(&copy, 2, Options::default()));
    let proxy = Proxy::start(b.peer, |_| None).await;
    a.say(proxy.peer, "top secret");
    b.hears(&["top secret"]).await;
    assert!(!proxy.seen.lock().unwrap().windows(10).any(|window| window == b"top secret"));
}

#[tokio::test]
async fn an_address_that_nobody_could_dial_is_an_error() {
    struct Deaf;
    impl Receiver for Deaf {
        fn receive(&self, _: Peer, _: Vec<bytes::Bytes>) {}
        fn refused(&self, _: u64, _: String) {}
    }
    let options = Options { advertise: Some([0, 0, 0, 0].into()), ..Options::default() };
    let bound = Network::bind(tokio::runtime::Handle::current(), &RunKeys::generate(), 1, options, Arc::new(Deaf));
    assert_eq!(bound.err().unwrap().kind(), ErrorKind::InvalidInput);
}
