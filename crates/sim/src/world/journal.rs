//! The root's journal. A commit takes three steps, and the root can die between any two.

use super::machine::Task;
use super::{Checked, World};
use crate::dice::Dice;
use crate::scenario::Plant;
use crate::storage::SinkState;
use offshoot_core::{Input, JournalOrder};
use std::collections::VecDeque;

#[derive(Debug)]
struct Commit {
    ids: Vec<u64>,
    /// Until it is written.
    record: Option<Vec<u8>>,
    states: Vec<SinkState>,
}

#[derive(Debug, Default)]
pub struct Journal {
    pub records: Vec<Vec<u8>>,
    pub ending: Option<offshoot_core::MainEnding>,
    /// How many records survive a loss of power.
    synced: usize,
    orders: VecDeque<JournalOrder>,
    commit: Option<Commit>,
    /// Whether a step is scheduled.
    pub busy: bool,
}

impl Journal {
    pub fn crash(&mut self) {
        (self.orders, self.commit, self.busy) = (VecDeque::new(), None, false);
    }

    pub fn is_saving_claim(&self) -> bool {
        self.orders
            .iter()
            .any(|it| matches!(it, JournalOrder::Commit { record, .. } if offshoot_core::is_claim(record)))
    }

    pub fn lose_power(&mut self, dice: &mut Dice) {
        self.records.truncate(dice.range(self.synced as u64..=self.records.len() as u64) as usize);
    }
}

impl World<'_> {
    pub(super) fn order_journal(&mut self, order: JournalOrder) {
        self.journal.orders.push_back(order);
        if !std::mem::replace(&mut self.journal.busy, true) {
            self.later(self.scenario.timing.disk, self.root, Task::Journal);
        }
    }

    pub(super) fn work_on_journal(&mut self) -> Checked {
        match self.journal.commit.take() {
            Some(commit) => self.continue_commit(commit)?,
            None => self.take_journal_orders()?,
        }
        self.journal.busy = self.journal.commit.is_some() || !self.journal.orders.is_empty();
        if self.journal.busy {
            self.later(self.scenario.timing.disk, self.root, Task::Journal);
        }
        Ok(())
    }

    /// Appends don't wait for the disk, so any number go in one step.
    fn take_journal_orders(&mut self) -> Checked {
        let journal = &mut self.journal;
        let mut commit = Commit { ids: Vec::new(), record: None, states: Vec::new() };
        let goes_on = |commit: &Commit, order: &JournalOrder| {
            commit.ids.is_empty() || matches!(order, JournalOrder::Commit { .. })
        };
        while let Some(order) = journal.orders.pop_front_if(|order| goes_on(&commit, order)) {
            match order {
                JournalOrder::Append { record } => journal.records.push(record),
                JournalOrder::Patience(_)
                | JournalOrder::Allowance(_)
                | JournalOrder::SaveLastOutput(_)
                | JournalOrder::Seal => {}
                JournalOrder::Trim { record, .. } => {
                    journal.records.push(record);
                    journal.synced = journal.records.len();
                }
                JournalOrder::Compact { records } => {
                    (journal.records, journal.synced) = (records.iter().map(|it| it.read()).collect(), records.len());
                }
                JournalOrder::NoteEnding(ending) => journal.ending = ending.map(|it| *it),
                JournalOrder::Conclude { id, ending } => {
                    journal.ending = Some(*ending);
                    commit.ids.push(id);
                }
                JournalOrder::Commit { id, record, acks } => {
                    commit.ids.push(id);
                    commit.record.get_or_insert_default().extend(record);
                    commit
                        .states
                        .extend(acks.iter().map(|ack| SinkState::decode(&ack.state)).collect::<Result<Vec<_>, _>>()?);
                    if self.dice.percent(20) {
                        break;
                    }
                }
            }
        }
        commit.states.iter().try_for_each(|state| self.storage.lock().sync(state))?;
        journal.commit = (!commit.ids.is_empty()).then_some(commit);
        Ok(())
    }

    fn continue_commit(&mut self, mut commit: Commit) -> Checked {
        self.progress();
        if let Some(record) = commit.record.take() {
            self.trace(format_args!("acknowledged {:?}", commit.states));
            if !(self.scenario.plant == Some(Plant::UnspentTokens) && offshoot_core::is_spending(&record)) {
                self.journal.records.push(record);
            }
            if self.scenario.plant != Some(Plant::UnsyncedCommit) {
                self.journal.synced = self.journal.records.len();
            }
            commit.states.iter().try_for_each(|state| self.storage.lock().acknowledge(state))?;
            self.journal.commit = Some(commit);
            return Ok(());
        }
        commit.states.iter().for_each(|state| self.storage.lock().publish(state));
        let root = self.root;
        commit
            .ids
            .into_iter()
            .try_for_each(|id| self.perform(root, Task::Input(Input::Journalled { id, result: Ok(()) })))
    }
}
