//! Carries out the core's journal orders in order, on a thread of its own.

use super::standing::exit_if_displaced;
use crate::intermittent::Receiver;
use offshoot_core::{Ack, Input, JournalOrder, MainEnding, Record};
use offshoot_storage::Store;
use offshoot_treatment::Fault;

/// Commits that share one sync. More would only delay the first of them.
const GROUP_COMMITS_MAX: usize = 4096;
const GROUP_RECORD_BYTES_MAX: usize = 1 << 20;

/// Commits that follow one another, and the records between them, as one.
#[derive(Default)]
struct Group {
    ids: Vec<u64>,
    /// Those among them that end `stdout`, and so are answered only when it has been printed.
    printing: Vec<u64>,
    record: Vec<u8>,
    acks: Vec<Ack>,
    /// Those that let a `once` or `live` command start, and have a record of that.
    claims: Vec<u64>,
    seals: bool,
    has_plain_records: bool,
    is_revocable: bool,
}

/// Runs until the queue closes. Nothing is written after a failure, since later records may rest on the lost one. But
/// a commit rests only on those that were answered. So after one has failed, others still save what a `once` or `live`
/// command has given.
/// `conclude` is given each [`JournalOrder::Conclude`], with the journal's health.
/// `before_claim` may give a refusal for the `once` or `live` commands that are about to start.
pub async fn write(
    store: &Store,
    mut orders: Receiver<JournalOrder>,
    answer: impl Fn(Vec<Input>) + Clone + Send + 'static,
    conclude: impl Fn(u64, Box<MainEnding>, Result<(), Fault>),
    before_commit: impl Fn() -> Result<(), Fault>,
    before_claim: impl Fn() -> Result<Option<Fault>, Fault>,
) {
    let (mut health, mut next): (Result<(), Fault>, _) = (Ok(()), None);
    let (mut has_claimed, mut saves_on, mut may_be_revoked) = (false, false, false);
    let mut may_restart = false;
    while let Some(order) = if next.is_some() { next.take() } else { orders.next().await } {
        let (mut group, mut salvaged) = (Group::default(), None);
        health = match order {
            JournalOrder::Append { record } => health.and_then(|()| store.append(&record, false)),
            JournalOrder::Trim { record, sources, retired_sinks } => health
                .and_then(|()| store.trim(&record, sources.iter().map(|it| (it.key.as_deref(), &it.state[..]))))
                .and_then(|()| retired_sinks.iter().try_for_each(|state| store.retire(state))),
            JournalOrder::Compact { records } => health.and_then(|()| store.compact(records.iter().map(Record::read))),
            JournalOrder::Patience(length) => {
                store.set_patience(length);
                continue;
            }
            JournalOrder::Allowance(bytes) => {
                store.set_allowance(bytes);
                continue;
            }
            JournalOrder::SaveLastOutput(is_due) => {
                store.save_last_output(is_due);
                // The claim of a command with `restart` has no record, and comes with this order instead.
                (has_claimed, may_restart) = (true, true);
                continue;
            }
            JournalOrder::Seal => health.and_then(|()| store.seal()),
            JournalOrder::NoteEnding(ending) => {
                exit_if_displaced(store);
                let noted = super::interruption::note_ending(store, ending.as_deref());
                health.and(noted)
            }
            JournalOrder::Conclude { id, ending } => {
                exit_if_displaced(store);
                conclude(id, ending, health.clone());
                continue;
            }
            commit @ JournalOrder::Commit { .. } => {
                let restart = std::mem::take(&mut may_restart).then(|| bare_id(&commit)).flatten();
                next = group.gather([commit].into_iter().chain(orders.queue.try_iter()), health.is_ok());
                let acks: Vec<_> = group.acks.iter().map(|ack| &ack.state[..]).collect();
                group.acks.iter().for_each(|ack| store.note_sink(&ack.sink));
                let (is_revocable, has_claim) = (group.is_revocable, !group.claims.is_empty());
                exit_if_displaced(store);
                group.claims.extend(restart);
                let is_asked = health.is_ok() && !group.claims.is_empty();
                let standing = if is_asked { before_claim() } else { Ok(None) };
                if let Ok(Some(refusal)) = &standing {
                    group.ids.retain(|id| !group.claims.contains(id));
                    answer(
                        group.claims.iter().map(|&id| Input::Journalled { id, result: Err(refusal.clone()) }).collect(),
                    );
                }
                if health.is_ok() {
                    let ready = standing.and_then(|_| match (group.seals, has_claim) {
                        (true, _) => store.seal(),
                        (false, true) => store.outdate_copies(),
                        (false, false) => Ok(()),
                    });
                    let covers_work = !acks.is_empty() || !offshoot_core::is_lease(&group.record);
                    let ready = ready.and_then(|()| if covers_work { before_commit() } else { Ok(()) });
                    let result = ready.and_then(|()| store.commit(&group.record, &acks));
                    // Its own files may have gone meanwhile, which is no failure of the run.
                    result.is_err().then(|| exit_if_displaced(store));
                    store.when_printed(|_| super::reporting::note_growth());
                    has_claimed |= has_claim;
                    (saves_on, may_be_revoked) = (result.is_err(), is_revocable);
                    result
                } else {
                    let is_safe = saves_on && has_claimed && !has_claim && !is_revocable;
                    let is_stored = acks.iter().all(|ack| Store::is_stored_stream(ack));
                    salvaged = match may_be_revoked {
                        false => is_safe.then(|| store.commit(&group.record, &acks)),
                        true => (is_safe && is_stored).then(|| store.salvage(&group.record, &acks)),
                    };
                    health
                }
            }
        };
        for id in group.printing.into_iter().filter(|_| health.is_ok()) {
            group.ids.retain(|other| *other != id);
            let answer = answer.clone();
            store.when_printed(move |result| answer(vec![Input::Journalled { id, result }]));
        }
        if !group.ids.is_empty() {
            let result = salvaged.unwrap_or_else(|| health.clone());
            answer(group.ids.into_iter().map(|id| Input::Journalled { id, result: result.clone() }).collect());
        } else if let Err(fault) = &health {
            exit_if_displaced(store);
            answer(vec![Input::Fault(fault.clone())]);
        }
    }
}

/// That of a commit which only waits for all before it to be durable.
fn bare_id(order: &JournalOrder) -> Option<u64> {
    let JournalOrder::Commit { id, record, acks } = order else { return None };
    (record.is_empty() && acks.is_empty()).then_some(*id)
}

/// The first isn't copied, since it may be large.
fn join<T>(all: &mut Vec<T>, more: Vec<T>) {
    if all.is_empty() { *all = more } else { all.extend(more) }
}

impl Group {
    /// Takes commits until it is full, and gives back any other order that it meets. Those of stored streams stay apart,
    /// so that they don't fail with an output.
    ///
    /// A sync after each plain record would put a distant store ever further behind a busy run. So those are taken too,
    /// unless a record before them is lost, or they could be revoked with a commit.
    fn gather(&mut self, orders: impl Iterator<Item = JournalOrder>, is_healthy: bool) -> Option<JournalOrder> {
        let is_stored = |acks: &[Ack]| acks.iter().all(|ack| Store::is_stored_stream(&ack.state));
        let mut holds_stored = None;
        for order in orders {
            if let JournalOrder::Commit { acks, .. } = &order
                && !acks.is_empty()
                && *holds_stored.get_or_insert(is_stored(acks)) != is_stored(acks)
            {
                return Some(order);
            }
            let is_revocable = |acks: &[Ack]| acks.iter().any(|ack| Store::may_be_revoked(&ack.state));
            match order {
                JournalOrder::Append { record } if is_healthy && !self.is_revocable => {
                    self.has_plain_records = true;
                    join(&mut self.record, record);
                }
                JournalOrder::Commit { id, record, acks } if !(self.has_plain_records && is_revocable(&acks)) => {
                    self.ids.push(id);
                    self.printing.extend(acks.iter().any(|ack| Store::ends_stdout(&ack.state)).then_some(id));
                    self.claims.extend((acks.is_empty() && offshoot_core::is_claim(&record)).then_some(id));
                    self.is_revocable |= is_revocable(&acks);
                    join(&mut self.record, record);
                    join(&mut self.acks, acks);
                }
                JournalOrder::Seal => self.seals = true,
                other => return Some(other),
            }
            if self.ids.len() == GROUP_COMMITS_MAX || self.record.len() >= GROUP_RECORD_BYTES_MAX {
                break;
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::sync::Arc;

    fn commit(id: u64, record: &str) -> JournalOrder {
        JournalOrder::Commit { id, record: record.into(), acks: Vec::new() }
    }

    /// Gives each commit's id and whether it was saved, in the groups that they were answered in.
    fn answers(store: &Store, orders: Vec<JournalOrder>) -> Vec<Vec<(u64, bool)>> {
        let ((sender, queue), (answered, answers)) = (crate::intermittent::channel(), std::sync::mpsc::channel());
        orders.into_iter().for_each(move |order| sender.send(order).unwrap());
        let result =
            |input| if let Input::Journalled { id, result } = input { Some((id, result.is_ok())) } else { None };
        write(
            store,
            queue,
            move |inputs| answered.send(inputs.into_iter().filter_map(result).collect()).unwrap(),
            |_, _, _| (),
            || Ok(()),
            || Ok(None),
        )
        .now_or_never()
        .unwrap();
        answers.into_iter().collect()
    }

    #[test]
    fn commits_share_a_sync_with_the_records_between_them() {
        let state = tempfile::tempdir().unwrap();
        let store = Store::create(state.path(), b"", state.path(), Arc::new(drop)).unwrap();
        let orders = vec![commit(1, "a"), commit(2, "b"), JournalOrder::Append { record: "c".into() }, commit(3, "d")];
        assert_eq!(answers(&store, orders), [[(1, true), (2, true), (3, true)]]);
        drop(store);
        assert_eq!(Store::open(state.path(), Arc::new(drop)).unwrap().1.records, [b"abcd"]);
    }

    #[test]
    fn nothing_is_saved_after_a_failure() {
        let state = tempfile::tempdir().unwrap();
        let store = Store::create(state.path(), b"", state.path(), Arc::new(drop)).unwrap();
        let wrong = JournalOrder::Commit {
            id: 1,
            record: "a".into(),
            acks: vec![Ack { state: "not a sink's state".into(), sink: Default::default() }],
        };
        let end_of_group = JournalOrder::Allowance(0);
        let orders = vec![wrong, end_of_group, JournalOrder::Append { record: "b".into() }, commit(2, "c")];
        assert_eq!(answers(&store, orders), [vec![(1, false)], vec![], vec![(2, false)]]);
        drop(store);
        assert!(Store::open(state.path(), Arc::new(drop)).unwrap().1.records.is_empty());
    }
}
