//! The root's grants to engines that aren't its children.

use super::Terms;
use super::asks::Asks;
use crate::wire::Lease;
use crate::{EngineId, Peer, Time};
use std::collections::{BTreeMap, BTreeSet};

/// An ask is answered again only for a gain of this share of a lease, however many engines above its sender vouch.
const GAINS_A_LEASE: u32 = 16;

#[derive(Debug, Default)]
struct Node {
    /// `None` for the root.
    parent: Option<EngineId>,
    children: BTreeSet<EngineId>,
    /// The latest that it has vouched for.
    contact: Time,
    /// None, for a child of the root's. Its grants must each follow an ask that puts off its expiry.
    asks: Asks,
}

#[derive(Debug, Default)]
pub(super) struct Tree(BTreeMap<EngineId, Node>);

impl Tree {
    pub fn place(&mut self, engine: EngineId, parent: Option<EngineId>) {
        parent.and_then(|parent| self.0.get_mut(&parent)).map(|parent| parent.children.insert(engine));
        self.0.insert(engine, Node { parent, ..Node::default() });
    }

    /// Nothing below it is granted more either. Gives the time from which its last grant counts.
    pub fn remove(&mut self, engine: EngineId) -> Time {
        let Some(node) = self.0.remove(&engine) else { return Time::ZERO };
        node.parent.and_then(|parent| self.0.get_mut(&parent)).map(|parent| parent.children.remove(&engine));
        node.asks.heard
    }

    pub fn on_vouch(&mut self, terms: Terms, from: Peer, sent: Time, contact: Time) -> Vec<(Peer, Lease)> {
        let Some(node) = self.0.get_mut(&from.id) else { return Vec::new() };
        let before = node.contact;
        node.contact = before.max(contact.min(terms.now + terms.lease));
        let is_new_ask = node.parent.is_some() && node.asks.note(terms.now, from, sent);
        if !is_new_ask && node.contact == before {
            return Vec::new();
        }
        let limit = self.earliest_contact_above(from.id).map(|contact| contact.min(terms.limit));
        self.answer_down(terms, Vec::from_iter(limit.map(|limit| (from.id, limit))))
    }

    pub fn answer_all(&mut self, terms: Terms) -> Vec<(Peer, Lease)> {
        let tops = self.0.iter().filter(|(_, node)| node.parent.is_none());
        self.answer_down(terms, tops.map(|(&engine, _)| (engine, terms.limit)).collect())
    }

    /// `None` if one of those engines has been removed.
    fn earliest_contact_above(&self, engine: EngineId) -> Option<Time> {
        let (mut node, mut earliest) = (self.0.get(&engine)?, Time::MAX);
        while let Some(parent) = node.parent {
            node = self.0.get(&parent)?;
            earliest = earliest.min(node.contact);
        }
        Some(earliest)
    }

    /// Answers each of these engines up to its limit, and all below them. Even an empty grant tells the root's time.
    fn answer_down(&mut self, terms: Terms, mut engines: Vec<(EngineId, Time)>) -> Vec<(Peer, Lease)> {
        let mut grants = Vec::new();
        while let Some((engine, limit)) = engines.pop() {
            let Some(node) = self.0.get_mut(&engine) else { continue };
            grants.extend(node.asks.answer(Terms { limit, ..terms }, terms.lease / GAINS_A_LEASE));
            engines.extend(node.children.iter().map(|&child| (child, limit.min(node.contact))));
        }
        grants
    }
}
