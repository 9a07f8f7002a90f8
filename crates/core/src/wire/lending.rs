//! What engines say about chunks that travel by reference.

use crate::checkpoints::Span;
use crate::{EngineId, Peer};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Names some bytes for ever: the engine that first lent them, one attempt at one of its streams, and their offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChunkName {
    pub engine: EngineId,
    pub log: u64,
    pub offset: u64,
}

/// A chunk, or one of its slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub name: ChunkName,
    pub slice: Option<u32>,
}

/// Stands in for a piece of data, or for some small files. Whoever receives one has *borrowed* the chunk, and must release it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Loan {
    pub name: ChunkName,
    pub span: Span,
    /// If it is a parcel of whole files, what those do to a position.
    pub parcel: Option<Span>,
    /// Where to fetch it.
    pub holder: Peer,
    /// Whether other engines, or other items, are likely to want it too.
    pub shared: bool,
    /// Where it is in the cache, if it is part of a hit.
    pub address: Option<bytes::Bytes>,
}

impl Loan {
    /// What it stands for in its stream.
    pub fn extent(&self) -> Span {
        self.parcel.unwrap_or(self.span)
    }
}

/// What an engine that is asked for a chunk may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Asking {
    /// It is the holder, and may name another engine that has asked for the chunk.
    MayRedirect,
    /// It may have the asker wait while it fetches the chunk itself.
    MayWait,
    /// It sends the chunk only if it has that already.
    IfThere,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// To a lender: nothing here has yet to read it, of the `loans` that it has been lent so far. With 0, something has again.
    Taken {
        name: ChunkName,
        loans: u32,
    },
    /// To a lender: it gives back this many loans.
    Release {
        name: ChunkName,
        loans: u32,
    },
    /// To a lender: its holder doesn't have it.
    Lost(ChunkName),
    /// To a borrower: fetch it here from now on.
    Moved {
        name: ChunkName,
        holder: Peer,
    },
    /// To a borrower whose holder sends nothing: this engine has fetched it, and may still have it.
    Detour {
        name: ChunkName,
        to: Peer,
    },
    /// To a borrower: it is not to be had.
    Void(ChunkName),
    /// To a borrower: take a copy of all that you have borrowed from me, and release it. If I insist, release it anyway.
    Recall {
        insists: bool,
    },
    Fetch {
        name: ChunkName,
        asking: Asking,
    },
    /// To a holder: this much of what it sent has arrived.
    Received(u64),
    /// To a holder: it will be made again, so send it to nobody.
    Abandoned(ChunkName),
    /// To a holder: send nobody to me any more.
    Withdrawn,
    /// From a holder: ask this engine, and in this way.
    Redirect {
        name: ChunkName,
        to: Peer,
        asking: Asking,
    },
    Missing(ChunkName),
    /// What you have asked me for is on its way to me.
    Coming,
    /// From a holder: so many fetch from me that you should be slow to turn to anyone else.
    LongLine,
    /// To a lender: I am in this holder's long line, so tell it if I am silent.
    InLineOf(Peer),
    /// To the holder of a long line: this engine is late in renewing its lease.
    Silent(EngineId),
    /// From the holder of a long line: this engine is silent, or has withdrawn and may exit before your ask reaches it.
    Suspect(EngineId),
    /// To a child: fetch a second copy of this if you have room. It isn't borrowed.
    Keep(Box<Loan>),
    /// To that child: the copy is of no more use.
    Forget(ChunkName),
    /// To a pool's engine: fetch these if you have room, since you may be given the item that reads them. They aren't borrowed.
    Expect {
        errand: u64,
        loans: Vec<Loan>,
    },
    /// To that engine: fetch no more of them.
    Unexpect {
        errand: u64,
    },
    /// To the engine that is given the item instead: this one, on your machine, may have chunks of these engines' logs.
    Beside {
        engine: Peer,
        logs: BTreeSet<(EngineId, u64)>,
    },
    /// To a child: lend me this, if you have it.
    Claim(ChunkName),
    Claimed {
        name: ChunkName,
        is_lent: bool,
    },
}
