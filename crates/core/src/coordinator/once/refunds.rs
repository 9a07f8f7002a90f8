//! Gives a claim back when it is certain that its command never started: the answer was never sent, or its engine says so.
//! Silence shows nothing.

use crate::checkpoints::Path;
use crate::coordinator::Coordinator;
use crate::wire::journal::{Entry, encode};
use crate::{EngineId, JournalOrder};

pub(super) struct Grant {
    pub engine: EngineId,
    /// That engine's number for the attempt.
    pub id: u64,
    /// Of the commit that the answer waits for.
    pub receipt: u64,
}

impl Coordinator {
    pub(in crate::coordinator) fn on_unclaim(&mut self, engine: EngineId, id: u64) {
        let unused = self.once.grants.extract_if(.., |_, it| (it.engine, it.id) == (engine, id)).next();
        unused.into_iter().for_each(|(path, grant)| self.refund_claim(path, &grant));
    }

    /// The engine has left the roster.
    pub(in crate::coordinator) fn refund_unanswered_claims(&mut self, engine: EngineId) {
        let is_unanswered = |_: &Path, it: &mut Grant| it.engine == engine && self.receipts.contains_key(&it.receipt);
        let unanswered = Vec::from_iter(self.once.grants.extract_if(.., is_unanswered));
        unanswered.into_iter().for_each(|(path, grant)| self.refund_claim(path, &grant));
    }

    fn refund_claim(&mut self, path: Path, grant: &Grant) {
        self.receipts.remove(&grant.receipt);
        self.broker.unpin(grant.engine);
        self.once.running.remove(&path);
        self.once.started_here.remove_one(path.clone());
        self.end_stopping(&path);
        // With `--again`, an earlier incarnation's claim stands.
        if !self.once.started_before.contains(&path) {
            self.once.unfinished.remove(&path);
            let record = encode([Entry::Unclaim(path.clone()), Entry::Unfinished(path, None)]);
            self.journal(JournalOrder::Append { record });
        }
    }
}
