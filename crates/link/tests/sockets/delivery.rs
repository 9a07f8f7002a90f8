use std::time::Duration;

use bytes::Bytes;
use offshoot_link::{MESSAGE_BYTES_MAX, Options, RunKeys, TrafficClass};

use crate::engine::{Engine, PATIENCE, converse, impatient, until};
use crate::proxy::{Harm, Proxy};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn heavy_traffic_crosses_both_ways_and_again_after_a_rest() {
    let [a, b] = Engine::pair(Options::default());
    for _ in 0..2 {
        converse([&a, &b], [a.peer, b.peer], 600, 1 << 20).await;
        assert_eq!((a.log().senders[0], b.log().senders[0]), (b.peer, a.peer));
        (*a.log(), *b.log()) = Default::default();
        // Long enough for busy connections to leave their threads.
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
}

#[tokio::test]
async fn flushing_delivers_and_releases_and_messages_own_their_memory() {
    let [a, b] = Engine::pair(Options::default());
    let sent = [0, 10, 300_000].map(|bytes| Bytes::from(vec![1; bytes]));
    sent.iter().for_each(|message| a.network.send(b.peer, TrafficClass::Control, vec![message.clone()]));
    a.network.flush(PATIENCE).await;
    assert!(b.log().messages == sent);
    assert!(sent[1..].iter().all(Bytes::is_unique));
    for message in b.log().messages.drain(1..) {
        assert_eq!(message.len(), message.try_into_mut().unwrap().capacity());
    }
}

#[tokio::test]
async fn the_longest_message_arrives_and_a_longer_one_is_refused() {
    let [a, b] = Engine::pair(Options::default());
    let longest = vec![Bytes::from(vec![3; MESSAGE_BYTES_MAX / 256]); 256];
    a.network.send(b.peer, TrafficClass::Bulk, [longest.clone(), vec!["!".into()]].concat());
    a.network.send(b.peer, TrafficClass::Bulk, longest);
    a.network.flush(PATIENCE).await;
    assert_eq!(b.log().messages.iter().map(Bytes::len).collect::<Vec<_>>(), [MESSAGE_BYTES_MAX]);
    assert!(a.log().refused[0].1.contains("over the limit of 256 MiB"));
}

#[tokio::test]
async fn control_passes_while_bulk_is_stuck() {
    let [a, b] = Engine::pair(Options::default());
    let proxy = Proxy::start(b.peer, |chunk| (chunk.end > 100_000).then_some(Harm::Stall)).await;
    a.network.send(proxy.peer, TrafficClass::Bulk, vec![vec![0; 32 << 20].into()]);
    until(|| proxy.harms() > 0).await;
    a.say(proxy.peer, "cancel");
    b.hears(&["cancel"]).await;
}

#[tokio::test]
async fn a_forgotten_peer_gets_its_last_words_and_can_start_again() {
    let [a, b] = Engine::pair(impatient());
    a.say(b.peer, "goodbye");
    a.network.forget(b.peer.id);
    b.hears(&["goodbye"]).await;
    b.say(a.peer, "wait");
    a.hears(&["wait"]).await;

    a.network.forget(b.peer.id);
    // Long enough for the session to be discarded.
    tokio::time::sleep(impatient().silence * 18).await;
    a.say(b.peer, "hello");
    b.say(a.peer, "again");
    b.hears(&["goodbye", "hello"]).await;
    a.hears(&["wait", "again"]).await;
}

#[tokio::test]
async fn forgetting_releases_what_could_not_be_sent() {
    let [a, b] = Engine::pair(Options::default());
    let proxy = Proxy::start(b.peer, |_| Some(Harm::Stall)).await;
    let message = Bytes::from(vec![0; 100]);
    for class in [TrafficClass::Control, TrafficClass::Bulk] {
        a.network.send(proxy.peer, class, vec![message.clone()]);
    }
    a.network.forget(b.peer.id);
    until(|| message.is_unique()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crowd_can_dial_one_engine_at_once() {
    let keys = RunKeys::generate();
    let root = Engine::start(&keys, 0, Options::default());
    let dial_only = Options { listen: None, ..Options::default() };
    let crowd: Vec<_> = (1..=200).map(|id| Engine::start(&keys, id, dial_only.clone())).collect();
    crowd.iter().for_each(|engine| engine.say(root.peer, "here"));
    root.hears(&["here"; 200]).await;
    root.log().senders.iter().for_each(|sender| root.say(*sender, "welcome"));
    for engine in &crowd {
        engine.hears(&["welcome"]).await;
    }
}
