//! Who fetches from whom. Each checkout of a snapshot fetches from an earlier one, so the root sends a chunk about once.

use crate::exchange::Peer;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    pub checkout: u64,
    /// A hash of which entries it lacked, or `None` if it began with nothing.
    pub lack: Option<u64>,
    /// Whether other engines may fetch from it.
    pub is_reachable: bool,
}

/// In the order of joining, with whether each has been found to be of no help.
#[derive(Default)]
pub struct Line(Vec<(Member, bool)>);

impl Line {
    /// Gives the one to fetch from, or `None` for the root. A member may ask again.
    pub fn join(&mut self, member: Member) -> Option<Member> {
        if self.0.iter().all(|(known, _)| *known != member) {
            self.0.push((member, false));
        }
        // One that lacks little mustn't wait for one that lacks much.
        let may_serve = |it: &Member| {
            (it.is_reachable || it.peer == member.peer) && (member.lack.is_none() || it.lack == member.lack)
        };
        let earlier = self.0.iter().take_while(|(known, _)| *known != member);
        let nearness = |it: &Member| (it.peer == member.peer, it.peer.address.ip() == member.peer.address.ip());
        earlier.filter(|(_, is_useless)| !is_useless).map(|(it, _)| *it).filter(may_serve).max_by_key(nearness)
    }

    pub fn pass_over(&mut self, checkout: u64) {
        self.0.iter_mut().for_each(|(member, is_useless)| *is_useless |= member.checkout == checkout);
    }

    pub fn forget(&mut self, engine: u64) {
        self.0.retain(|(member, _)| member.peer.id != engine);
    }

    pub fn leave(&mut self, checkout: u64) {
        self.0.retain(|(member, _)| member.checkout != checkout);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(checkout: u64, host: u8, lack: Option<u64>) -> Member {
        Member {
            peer: Peer { id: checkout, address: ([10, 0, 0, host], 1).into() },
            checkout,
            lack,
            is_reachable: true,
        }
    }

    #[test]
    fn each_follows_the_nearest_earlier_member_that_can_help() {
        let mut line = Line::default();
        let members =
            [member(1, 1, None), member(2, 2, None), member(3, 1, None), member(4, 3, Some(7)), member(5, 4, Some(7))];
        let providers = |line: &mut Line| members.map(|member| line.join(member).map(|it| it.checkout));
        assert_eq!(providers(&mut line), [None, Some(1), Some(1), None, Some(4)]);
        line.pass_over(1);
        assert_eq!(providers(&mut line), [None, None, Some(2), None, Some(4)]);
        line.leave(4);
        assert_eq!(line.join(members[4]), None);
    }
}
