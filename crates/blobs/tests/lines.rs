//! A blob passes along a line of engines, some of which are lost.

use bytes::Bytes;
use offshoot_blobs::{Blob, Carrier, Exchange, Peer, Reply, Request, Store};
use offshoot_graph::objects::{ObjectRange, ReadError};
use std::collections::HashMap;
use std::io::Read;
use std::sync::{Arc, Mutex, Weak};

#[derive(Clone, Default)]
struct Network(Arc<Mutex<HashMap<u64, Weak<Exchange>>>>);

impl Carrier for Network {
    fn ask(&self, to: Peer, request: &Request, _: &dyn Fn() -> bool) -> Option<Reply> {
        let engine = self.0.lock().unwrap().get(&to.id)?.upgrade()?;
        Some(engine.answer(request.clone()))
    }

    fn tell(&self, to: Peer, request: &Request) {
        self.ask(to, request, &|| true);
    }

    fn read(&self, _: Vec<ObjectRange>, _: &dyn Fn() -> bool) -> Option<Result<Vec<Bytes>, ReadError>> {
        None
    }
}

impl Network {
    /// The root is number 0.
    fn engine(&self, id: u64, store: Store) -> Arc<Exchange> {
        let peers = [id, 0].map(|id| Peer { id, address: ([10, 0, 0, id as u8], 1).into() });
        let engine = Arc::new(Exchange::new(store, peers, 0, Box::new(self.clone()), Box::new(|_| Err("none".into()))));
        self.0.lock().unwrap().insert(id, Arc::downgrade(&engine));
        engine
    }

    fn fetch(&self, id: u64, store: Store) -> (Blob, Vec<u8>) {
        let blob = Blob::new(Some(&self.engine(id, store)), "layer", tempfile::tempfile().unwrap(), 0);
        blob.follow(content().len() as u64, &|| true);
        let mut bytes = Vec::new();
        blob.reader().unwrap().read_to_end(&mut bytes).unwrap();
        (blob, bytes)
    }
}

fn content() -> Vec<u8> {
    (0..3_000_000u32).map(|offset| (offset % 251) as u8).collect()
}

#[test]
fn a_lost_member_is_passed_over() {
    let network = Network::default();
    let (_root, (first, got)) = (network.engine(0, Store::default()), network.fetch(1, Store::default()));
    assert!(got.is_empty());
    first.append(&content()).unwrap();
    let (_second, got) = network.fetch(2, Store::default());
    network.0.lock().unwrap().remove(&2);
    assert!(got == content() && network.fetch(3, Store::default()).1 == got);
    network.0.lock().unwrap().remove(&1);
    assert!(network.fetch(4, Store::default()).1.is_empty());
}

#[test]
fn a_kept_blob_serves_later_runs_of_its_own_scope() {
    let host = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let store = |scope: &str| Store::new(host.path(), scope.into(), None);
    let (first, _) = Network::default().fetch(0, store("ours"));
    first.append(&content()).unwrap();
    first.keep();
    for (scope, expected) in [("theirs", Vec::new()), ("ours", content())] {
        let network = Network::default();
        let _offer = Blob::offer_kept(&network.engine(0, store(scope)), "layer");
        assert!(network.fetch(1, Store::default()).1 == expected);
    }
}
