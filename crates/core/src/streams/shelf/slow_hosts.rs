//! A slow host is left out of lines, and holds up none of its holders' other readers. Chunks that aren't worth waiting for
//! are *abandoned*, and from then on all is as if it had lost them.

use super::{News, Shelf};
use crate::Peer;
use crate::streams::{StreamId, Streams};
use crate::wire::{ChunkName, Note, SlowHost};
use std::collections::BTreeMap;
use std::net::IpAddr;

impl Shelf {
    pub(super) fn is_behind_slow_link(&self, other: Peer) -> bool {
        other.address.ip() != self.me.address.ip() && self.slow_hosts.contains_key(&other.address.ip())
    }

    fn abandon(&mut self, name: ChunkName) {
        let Some(lender) = self.entries.get(&name).filter(|it| !it.is_here()).and_then(|it| it.lender) else { return };
        self.tell(lender.peer, Note::Release { name, loans: lender.loans });
        self.tell(lender.peer, Note::Abandoned(name));
        self.on_void(lender.peer.id, name);
        self.news.extend((!self.contains(name)).then_some(News::Missed(name)));
    }

    /// Those who have asked for it are told that it is missing, and the link is left to other chunks.
    pub(super) fn on_abandoned(&mut self, name: ChunkName) {
        if self.entries.get(&name).is_some_and(|it| it.is_here() && !it.is_referred_to()) {
            self.remove(name);
        }
    }
}

impl Streams {
    pub fn set_slow_hosts(&mut self, hosts: BTreeMap<IpAddr, SlowHost>) {
        self.shelf.slow_hosts = hosts;
        self.shelf.review_slow_customers();
        self.shelf.leave_slow_suppliers();
        self.serve_shelf();
    }

    pub fn is_shared(&self, id: StreamId) -> bool {
        self.streams[id].shared
    }

    pub fn chunks_of(&self, id: StreamId) -> impl Iterator<Item = ChunkName> {
        self.streams[id].buffer.references_from(0).map(|(_, it)| it.name)
    }

    /// The length of a chunk that its maker on this host has lent to this engine, if a reader has yet to fetch it.
    pub fn unread_on(&self, name: ChunkName, host: IpAddr) -> Option<u64> {
        let entry = self.shelf.entries.get(&name).filter(|it| !it.is_here() && it.holder.address.ip() == host)?;
        let is_from_maker = entry.lender.is_some_and(|it| it.peer.id == name.engine);
        // Items that have yet to begin leave all of a stream unread, but most files have only one reader.
        let is_wanted = !entry.borrowers.have_all_read() || entry.is_unread() && !entry.has_been_fetched;
        (is_from_maker && is_wanted).then_some(entry.span.length)
    }

    pub fn abandon(&mut self, names: impl Iterator<Item = ChunkName>) {
        names.for_each(|name| self.shelf.abandon(name));
        self.follow_shelf();
    }
}
