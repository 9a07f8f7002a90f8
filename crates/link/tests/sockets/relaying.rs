use std::cell::Cell;

use offshoot_link::{Options, Peer, RunKeys, TrafficClass};

use crate::engine::{Engine, PATIENCE, Traffic, converse, impatient, until};
use crate::proxy::{Harm, Proxy, sometimes};

fn start_root() -> (RunKeys, Engine) {
    let keys = RunKeys::generate();
    let root = Engine::start(&keys, 0, impatient());
    (keys, root)
}

fn dial_only(relay: Peer) -> Options {
    Options { listen: None, relay: Some(relay), ..impatient() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_engine_that_only_dials_out_is_sent_bulk() {
    let (keys, root) = start_root();
    let child = Engine::start(&keys, 1, dial_only(root.peer));
    let traffic = Traffic::new(1, 300, 1 << 20);
    traffic.send(&root, child.peer);
    traffic.check(&root, &child).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_engines_that_only_dial_out_talk_through_a_faulty_link_to_the_relay() {
    let (keys, root) = start_root();
    let proxy = Proxy::start(root.peer, sometimes(&[Harm::Reset, Harm::FlipBit, Harm::Stall], 100, 15)).await;
    let [a, b] = [1, 2].map(|id| Engine::start(&keys, id, dial_only(proxy.peer)));
    converse([&a, &b], [a.peer, b.peer], 1000, 100_000).await;
    assert_eq!(proxy.harms(), 15);
    assert!(root.log().messages.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn engines_that_are_cut_off_from_each_other_fall_back_on_the_relay() {
    let (keys, root) = start_root();
    let [a, b] = [1, 2].map(|id| Engine::start(&keys, id, Options { relay: Some(root.peer), ..impatient() }));
    let to_a = Proxy::start(a.peer, |_| Some(Harm::Stall)).await;
    let to_b = Proxy::start(b.peer, |_| Some(Harm::Stall)).await;
    converse([&a, &b], [to_a.peer, to_b.peer], 200, 100_000).await;
    assert!(to_a.connections() + to_b.connections() > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relayed_stream_returns_to_the_direct_path_once_that_is_repaired() {
    let (keys, root) = start_root();
    let a = Engine::start(&keys, 1, dial_only(root.peer));
    let b = Engine::start(&keys, 2, Options { relay: Some(root.peer), ..impatient() });
    let to_b = Proxy::start(b.peer, |_| Some(Harm::Reset)).await;
    let sent = Cell::new(0);
    let send_until = async |condition: &dyn Fn() -> bool| {
        until(|| {
            if b.log().messages.len() == sent.get() {
                a.network.send(to_b.peer, TrafficClass::Bulk, vec![vec![7; 10_000].into()]);
                sent.set(sent.get() + 1);
            }
            condition()
        })
        .await;
    };
    send_until(&|| sent.get() > 3).await;
    to_b.set_policy(|_| None);
    let handshakes = to_b.seen.lock().unwrap().len();
    send_until(&|| to_b.seen.lock().unwrap().len() > handshakes + 500_000).await;
    a.network.flush(PATIENCE).await;
    assert_eq!(b.log().messages.len(), sent.get());
}

#[tokio::test]
async fn an_idle_engine_that_only_dials_out_mends_its_own_half_open_connection() {
    let (keys, root) = start_root();
    let proxy = Proxy::start(root.peer, |_| None).await;
    let child = Engine::start(&keys, 1, dial_only(proxy.peer));
    root.say(child.peer, "before");
    root.network.flush(PATIENCE).await;
    proxy.set_policy(|_| Some(Harm::Stall));
    root.say(child.peer, "after");
    until(|| proxy.connections() > 1).await;
    proxy.set_policy(|_| None);
    child.hears(&["before", "after"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_relay_still_carries_what_a_lease_depends_on() {
    let keys = RunKeys::generate();
    let root = Engine::start(&keys, 0, Options { tunnels_max: 0, ..impatient() });
    let [parent, child] = [1, 2].map(|id| Engine::start(&keys, id, dial_only(root.peer)));
    child.network.open_urgent_pipe(parent.peer);
    child.say(parent.peer, "report");
    parent.hears(&["report"]).await;
    parent.network.send(child.peer, TrafficClass::Urgent, vec!["grant".into()]);
    child.hears(&["grant"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_relay_carries_a_grant_before_there_is_an_urgent_connection() {
    let keys = RunKeys::generate();
    let root = Engine::start(&keys, 0, Options { tunnels_max: 0, ..impatient() });
    let [parent, child] = [1, 2].map(|id| Engine::start(&keys, id, dial_only(root.peer)));
    parent.network.send(child.peer, TrafficClass::Urgent, vec!["grant".into()]);
    child.hears(&["grant"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_shuffle_through_a_full_relay_takes_few_calls_for_each_pair() {
    const SIDE: u64 = 8;
    let keys = RunKeys::generate();
    let root = Engine::start(&keys, 0, Options { tunnels_max: 16, ..Options::default() });
    let proxy = Proxy::start(root.peer, |_| None).await;
    let options = Options { listen: None, relay: Some(proxy.peer), ..Options::default() };
    let engines = Vec::from_iter((1..=2 * SIDE).map(|id| Engine::start(&keys, id, options.clone())));
    let (senders, readers) = engines.split_at(SIDE as usize);
    for (sender, reader) in senders.iter().flat_map(|sender| readers.iter().map(move |reader| (sender, reader))) {
        sender.network.send(reader.peer, TrafficClass::Bulk, vec![vec![7; 100_000].into()]);
    }
    until(|| readers.iter().all(|reader| reader.log().messages.len() == senders.len())).await;

    let calls_a_pair = proxy.connections() as u64 / (SIDE * SIDE);
    assert!(calls_a_pair <= 20, "{calls_a_pair}");
}
