//! Has an engine read a `shared` stream once, however many of its steps need it.
//!
//! Such a stream has a name, which goes with it to other engines. The first step on an engine to need a *product* of it,
//! a tree on disk or a digest, makes that while the others wait. They then seek the stream's end, as the maker found it.
//! So they are checked like any reader that comes back with a checkpoint: if the stream has been made anew they are
//! rolled back, and the product is dropped.

use super::remembering::InputDigests;
use super::{Consumer, Execution, NodeId, Producer};
use crate::checkpoints::{Cut, End, Pos};
use crate::placement::HandOffId;
use crate::plan::Contents;
use crate::streams::{Next, ReaderId, StreamId};
use crate::wire::{Body, SharedName, ToDelegate};
use crate::{Action, CommandOrder, EngineId, Peer};
use offshoot_graph::{CommandOption, Op, Piece, Shape, SharedTree, Type};
use offshoot_treatment::Hidden;
use slotmap::SecondaryMap;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Sharing {
    names: SecondaryMap<StreamId, SharedName>,
    shares: BTreeMap<SharedName, Share>,
    uses: SecondaryMap<NodeId, Use>,
}

#[derive(Default)]
struct Share {
    products: BTreeMap<Kind, Product>,
    /// The engines that have been told the name, each with an attempt that it was given.
    delegates: BTreeMap<EngineId, (Peer, u64)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Tree,
    Digest,
    Extent,
}

struct Product {
    number: u64,
    made: Option<Made>,
    waiting: Vec<NodeId>,
}

#[derive(Clone)]
struct Made {
    end: Pos,
    /// The encoding of a digest.
    block: Vec<Piece>,
    /// Of what a tree was made from.
    digests: Option<InputDigests>,
}

struct Use {
    name: SharedName,
    kind: Kind,
    product: u64,
    reader: ReaderId,
    /// `None` for the maker.
    taken: Option<Made>,
}

impl Execution {
    fn shared_input(&self, id: NodeId) -> Option<(ReaderId, Kind)> {
        let (node, step) = (&self.nodes[id], self.nodes[id].step());
        let (input, kind) = match (&step.node.op, Hidden::of(&step.node.op)) {
            (Op::Command(command), _) if step.contents.has(Contents::SHARED) => {
                (command.inputs().iter().position(|&option| option == CommandOption::Shared)?, Kind::Tree)
            }
            // The planner gives these an argument if their stream is shared.
            (_, Some(Hidden::Digest)) if !step.node.args.is_empty() => (0, Kind::Digest),
            (_, Some(Hidden::Extent)) if !step.node.args.is_empty() => (0, Kind::Extent),
            _ => return None,
        };
        Some((node.inputs()[input], kind))
    }

    fn shared_name(&mut self, stream: StreamId) -> SharedName {
        // A `try` inside another only passes its inputs on.
        if let Producer::Node(node) = self.producers[stream]
            && Hidden::of(&self.nodes[node].step().node.op) == Some(Hidden::Enter)
            && !self.streams.is_nondeterministic(stream)
        {
            return self.shared_name(self.streams.stream_of(self.nodes[node].inputs()[0]));
        }
        self.streams.set_read_once(stream);
        let name = self.sharing.names.entry(stream).expect("the stream exists");
        *name.or_insert_with(|| (self.outbox.me.id, self.outbox.new_id()))
    }

    /// Whether the node is to run. If not, it is woken when the product is made, or it has only that to give.
    pub(super) fn join_share(&mut self, id: NodeId) -> bool {
        let Some((reader, kind)) = self.shared_input(id) else { return true };
        if !self.sharing.uses.contains_key(id) {
            let (name, number) = (self.shared_name(self.streams.stream_of(reader)), self.outbox.new_id());
            let products = &mut self.sharing.shares.entry(name).or_default().products;
            let product = products.entry(kind).or_insert(Product { number, made: None, waiting: Vec::new() });
            if product.number != number && product.made.is_none() {
                product.waiting.extend((!product.waiting.contains(&id)).then_some(id));
                self.streams.idle(reader);
                return false;
            }
            self.sharing
                .uses
                .insert(id, Use { name, kind, product: product.number, reader, taken: product.made.clone() });
            if !matches!(kind, Kind::Tree) {
                self.skip_shared(id);
            }
        }
        let Some(Made { block, .. }) = self.sharing.uses[id].taken.clone().filter(|_| !matches!(kind, Kind::Tree))
        else {
            return true;
        };
        if matches!(self.streams.peek(reader, 1), Next::End) {
            self.streams.produce(self.nodes[id].outs[0], block);
            self.finish(id, End::Full, Default::default(), Cut::new());
        }
        false
    }

    pub(super) fn shared_tree(&self, id: NodeId) -> Option<SharedTree> {
        self.sharing.uses.get(id).map(|it| SharedTree { id: it.product, is_new: it.taken.is_none() })
    }

    /// Those of the tree that a command takes from another.
    pub(super) fn shared_digests(&self, id: NodeId) -> Option<InputDigests> {
        self.sharing.uses.get(id)?.taken.as_ref()?.digests
    }

    /// Has a node that takes another's product seek the end of its stream.
    pub(super) fn skip_shared(&mut self, id: NodeId) {
        if let Some(&Use { reader, taken: Some(Made { end, .. }), .. }) = self.sharing.uses.get(id) {
            self.streams.seek(reader, end);
        }
    }

    /// A command has been given all of an input.
    pub(super) fn note_fed(&mut self, id: NodeId, reader: ReaderId, digests: Option<InputDigests>) {
        if self.sharing.uses.get(id).is_some_and(|it| it.reader == reader) {
            self.note_made(id, Vec::new(), digests);
            self.streams.stop(reader);
        }
    }

    /// A built-in has given all that it will.
    pub(super) fn note_digested(&mut self, id: NodeId) {
        if self.sharing.uses.contains_key(id)
            && let Some(digest) = self.streams.produced(self.nodes[id].outs[0]).filter(|it| !it.is_empty())
        {
            self.note_made(id, digest, None);
        }
    }

    fn note_made(&mut self, id: NodeId, block: Vec<Piece>, digests: Option<InputDigests>) {
        let Some(&Use { reader, taken: None, .. }) = self.sharing.uses.get(id) else { return };
        let end = self.streams.pos(reader);
        if let Some(product) = self.product_of(id).filter(|_| end.end == End::Full) {
            product.made = Some(Made { end, block, digests });
            std::mem::take(&mut product.waiting).into_iter().for_each(|node| self.wake(node));
        }
    }

    fn product_of(&mut self, id: NodeId) -> Option<&mut Product> {
        let used = self.sharing.uses.get(id)?;
        let product = self.sharing.shares.get_mut(&used.name)?.products.get_mut(&used.kind);
        product.filter(|product| product.number == used.product)
    }

    /// The node runs no more. Its product goes too if that is unfinished, out of date, or `is_lost`.
    pub(super) fn leave_share(&mut self, id: NodeId, is_lost: bool) {
        let is_made = self.product_of(id).map(|product| product.made.is_some());
        let Some(Use { name, kind, reader, .. }) = self.sharing.uses.remove(id) else { return };
        if is_made.is_some_and(|is_made| !is_made || is_lost || self.streams.rollback(reader).is_some()) {
            let product = self.sharing.shares.get_mut(&name).and_then(|share| share.products.remove(&kind));
            self.drop_product(kind, product.expect("it is there"));
        }
    }

    fn drop_product(&mut self, kind: Kind, product: Product) {
        product.waiting.into_iter().for_each(|node| self.wake(node));
        if let Kind::Tree = kind {
            self.outbox.act(Action::Command { id: product.number, order: CommandOrder::Unshare });
        }
    }

    /// The names of those inputs of a hand-off that a command in it may share.
    pub(super) fn names_to_send(&mut self, id: NodeId, hand_off: HandOffId, attempt: u64) -> Vec<Option<SharedName>> {
        let delegate =
            self.placement.peer_of(hand_off).filter(|_| self.nodes[id].step().contents.has(Contents::SHARED));
        let inputs = self.nodes[id].inputs().to_vec();
        let name = |reader| {
            let stream = self.streams.stream_of(reader);
            let delegate = delegate.filter(|_| *self.streams.shape(stream) == Shape::Stream(Type::File))?;
            let name = self.shared_name(stream);
            self.sharing.shares.entry(name).or_default().delegates.insert(delegate.id, (delegate, attempt));
            Some(name)
        };
        inputs.into_iter().map(name).collect()
    }

    pub(super) fn receive_names(&mut self, inputs: &[StreamId], names: Vec<Option<SharedName>>) {
        for (stream, name) in inputs.iter().zip(names).filter_map(|(&stream, name)| Some((stream, name?))) {
            self.sharing.names.insert(stream, name);
            self.streams.set_skippable(stream);
        }
    }

    /// The node is done, and may have been the last that could need one of this engine's own streams.
    pub(super) fn review_shares(&mut self, id: NodeId) {
        for at in 0..self.nodes[id].readers.len() {
            let stream = self.streams.stream_of(self.nodes[id].readers[at]);
            let is_over = |&reader: &ReaderId| match self.consumers.get(reader) {
                Some(&Consumer::Node(node)) => self.nodes[node].done,
                _ => true,
            };
            if let Some(&name) = self.sharing.names.get(stream).filter(|name| name.0 == self.outbox.me.id)
                && self.streams.readers_of(stream).iter().all(is_over)
            {
                self.unshare(name);
            }
        }
    }

    /// The stream is gone. One that came from another engine may come again, until that engine says otherwise.
    pub(super) fn forget_shared(&mut self, stream: StreamId) {
        if let Some(name) = self.sharing.names.remove(stream).filter(|name| name.0 == self.outbox.me.id) {
            self.unshare(name);
        }
    }

    pub(super) fn unshare(&mut self, name: SharedName) {
        let Some(Share { products, delegates }) = self.sharing.shares.remove(&name) else { return };
        products.into_iter().for_each(|(kind, product)| self.drop_product(kind, product));
        for (delegate, attempt) in delegates.into_values().filter(|(peer, _)| self.placement.is_child(peer.id)) {
            self.outbox.send(delegate, Body::ToDelegate { attempt, order: ToDelegate::Unshare(name) });
        }
    }
}
