//! Runs on one host take turns at a mirror, but never depend on each other.
#![cfg(unix)]

use offshoot_blobs::Store;
use std::time::Duration;

const BRIEFLY: Duration = Duration::from_millis(50);

#[test]
fn a_turn_is_awaited_until_it_ends_or_patience_does() {
    let base = tempfile::tempdir().unwrap();
    let [store, other_scope] = ["one", "other"].map(|scope| Store::new(base.path(), scope.into(), None));
    let held = store.await_turn(1, BRIEFLY).unwrap();
    assert!(store.await_turn(1, BRIEFLY).is_none());
    assert!(store.await_turn(2, BRIEFLY).is_some() && other_scope.await_turn(1, BRIEFLY).is_some());
    let waiter = std::thread::spawn(move || store.await_turn(1, Duration::MAX));
    std::thread::sleep(BRIEFLY);
    assert!(!waiter.is_finished());
    drop(held);
    assert!(waiter.join().unwrap().is_some());
}
