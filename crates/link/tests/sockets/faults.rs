use std::time::Duration;

use offshoot_link::{Options, RunKeys, TrafficClass};

use crate::engine::{Engine, PATIENCE, converse, impatient, until};
use crate::proxy::{Harm, Proxy, sometimes};

/// An engine that is dialled before it has sent anything learns the other's own address, and may go past the proxies.
/// So pairs converse until one has survived `count` harms. Every pair's traffic is checked.
async fn survives(harms: &'static [Harm], count: u32) {
    let mut survived = 0;
    for _ in 0..5 {
        let [a, b] = Engine::pair(impatient());
        let to_a = Proxy::start(a.peer, sometimes(harms, 30, count)).await;
        let to_b = Proxy::start(b.peer, sometimes(harms, 30, count)).await;
        converse([&a, &b], [to_a.peer, to_b.peer], 1000, 100_000).await;
        survived = survived.max(to_a.harms() + to_b.harms());
        if survived >= count as usize {
            return;
        }
    }
    panic!("no pair met more than {survived} harms");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resets_and_early_ends_lose_nothing() {
    survives(&[Harm::Reset, Harm::Close], 50).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flipped_bits_and_replays_deliver_nothing_wrong() {
    survives(&[Harm::FlipBit, Harm::Replay], 50).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn half_open_connections_are_replaced() {
    survives(&[Harm::Stall], 6).await;
}

#[tokio::test]
async fn a_partition_only_delays() {
    let [a, b] = Engine::pair(impatient());
    let proxy = Proxy::start(b.peer, |_| None).await;
    a.say(proxy.peer, "before");
    a.network.flush(PATIENCE).await;
    proxy.set_policy(|_| Some(Harm::Stall));
    a.say(proxy.peer, "during");
    until(|| proxy.connections() >= 4).await;
    proxy.set_policy(|_| None);
    b.hears(&["before", "during"]).await;
}

#[tokio::test]
async fn a_damaged_length_is_noticed_without_waiting_for_silence() {
    let (keys, options) = (RunKeys::generate(), Options { silence: PATIENCE * 2, ..Options::default() });
    // The sender doesn't listen, or the receiver could mend the connection by dialling past the proxy.
    let a = Engine::start(&keys, 1, Options { listen: None, ..options.clone() });
    let b = Engine::start(&keys, 2, options);
    let proxy = Proxy::start(b.peer, |_| None).await;
    a.say(proxy.peer, "sound");
    a.network.flush(PATIENCE).await;
    proxy.set_policy(sometimes(&[Harm::Lengthen], 1, 1));
    a.say(proxy.peer, "damaged");
    b.hears(&["sound", "damaged"]).await;
    assert_eq!(proxy.connections(), 2);
}

#[tokio::test]
async fn a_slow_link_is_not_taken_for_a_dead_one() {
    let [a, b] = Engine::pair(Options { silence: Duration::from_secs(1), ..Options::default() });
    let proxy = Proxy::start(b.peer, |_| Some(Harm::Delay(Duration::from_millis(25)))).await;
    a.network.send(proxy.peer, TrafficClass::Bulk, vec![vec![0; 1 << 20].into()]);
    a.network.flush(PATIENCE).await;
    assert_eq!((b.log().messages.len(), proxy.connections()), (1, 1));
}

#[tokio::test]
async fn a_handshake_may_take_longer_than_a_dial_is_waited_for() {
    let silence = Duration::from_millis(500);
    let (keys, options) = (RunKeys::generate(), Options { silence, ..Options::default() });
    // It doesn't listen, or the other would dial it past the proxy.
    let a = Engine::start(&keys, 1, Options { listen: None, ..options.clone() });
    let b = Engine::start(&keys, 2, options);
    let proxy = Proxy::start(b.peer, move |_| Some(Harm::Delay(silence * 11 / 10))).await;
    a.say(proxy.peer, "at last");
    b.hears(&["at last"]).await;
}
