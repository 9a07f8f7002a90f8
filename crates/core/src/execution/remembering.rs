//! Has an attempt at a command give its own account of what it read and gave, for the cache and for `--reuse`.
//!
//! Small outputs go with the account. `--reuse` finds a larger one again by its digest, if it was settled. A command
//! that rests on a transient attempt can never be reused, so its long streams aren't hashed.

use super::{Execution, NodeId};
use crate::checkpoints::{End, Pos, without_keys};
use crate::{Action, Finished, Hashing, Subject};
use bytes::Bytes;
use offshoot_graph::{
    CommandOption, CommandSpec, Needs, Op, Piece, Provenance, StepId, StreamDigest, digest_on_this_platform,
};

/// An output up to this size goes with the word that its command has finished.
const SMALL_BYTES_MAX: u64 = 64 << 10;
/// Up to here even a command that can't be reused is noted, so that a later run can say why it wasn't.
const FUTILE_BYTES_MAX: u64 = 1 << 20;
/// About what the rest of a record takes.
const RECORD_BYTES: u64 = 200;

/// What is gathered while a command runs. One that is neither cached nor reusable has it only if it has `shared` files,
/// since another may take the tree that it lays out.
pub(super) struct Memento {
    pub subject: Option<Subject>,
    inputs: Vec<Intake>,
    /// `None` for one that isn't read.
    outputs: [Option<Hashing>; 3],
    small: [Option<Vec<Piece>>; 3],
    /// Nothing is noted for `--reuse` that has a secret in it.
    secrets: SecretSearch,
    is_given_up: bool,
}

enum Intake {
    Ignored,
    Reading { digest: Hashing, offset: u64, is_shared: bool },
    Whole(InputDigests),
}

#[derive(Clone, Copy)]
pub(super) struct InputDigests {
    content: [u8; 32],
    with_order: [u8; 32],
}

#[derive(Default)]
struct SecretSearch {
    secrets: Vec<Bytes>,
    /// The end of each output so far, in which a secret may have begun.
    tails: [Vec<u8>; 3],
    has_found: bool,
}

impl SecretSearch {
    fn look_at(&mut self, output: usize, bytes: &[u8]) {
        let Some(longest) = self.secrets.iter().map(Bytes::len).max() else { return };
        let tail = &mut self.tails[output];
        tail.extend_from_slice(&bytes[..bytes.len().min(longest)]);
        let shows = |text: &[u8]| self.secrets.iter().any(|secret| memchr::memmem::find(text, secret).is_some());
        self.has_found |= shows(tail) || shows(bytes);
        let last = if bytes.len() > longest { bytes } else { &tail[..] };
        *tail = last[last.len().saturating_sub(longest)..].into();
    }
}

/// Of all that the program gives a command but its inputs.
fn identity(spec: &CommandSpec, needs: &Option<Needs>, mut secrets: Vec<Bytes>) -> [u8; 32] {
    let read = spec.cache_request.as_ref().map_or(spec.read, |request| request.outputs);
    // All of the run's secrets are masked in `stderr`.
    let [_, is_stderr_read, _] = read;
    secrets.retain(|_| is_stderr_read);
    secrets.sort();
    blake3::hash(&postcard::to_stdvec(&(spec.keyed(), read, needs, secrets)).expect("it is plain data")).into()
}

impl Memento {
    /// Such a command's inputs are read to their ends, since its key stands for all of them.
    pub fn is_cached(&self) -> bool {
        self.subject.as_ref().is_some_and(|subject| subject.cached_on.is_some())
    }

    pub fn give_up(&mut self) {
        (self.is_given_up, self.outputs, self.small) = (true, Default::default(), Default::default());
    }

    /// `offset` is how far one of its streams has come.
    fn give_up_if_futile(&mut self, provenance: Provenance, offset: u64) {
        if provenance.is_transient() && offset > FUTILE_BYTES_MAX {
            self.give_up();
            let own = self.inputs.iter_mut().filter(|it| matches!(it, Intake::Reading { is_shared: false, .. }));
            own.for_each(|intake| *intake = Intake::Ignored);
        }
    }

    fn add_input(&mut self, input: usize, pieces: &[(Piece, Pos)]) -> Option<Hashing> {
        let Intake::Reading { digest, offset, .. } = &mut self.inputs[input] else { return None };
        *offset = pieces.last()?.1.offset;
        pieces.iter().fold(None, |offer, (piece, _)| digest.add(piece).or(offer))
    }

    /// The digests of an input, if all of it up to `end` has been added.
    pub fn close_input(&mut self, input: usize, end: u64) -> Option<InputDigests> {
        if let Intake::Reading { digest, offset, .. } = &mut self.inputs[input]
            && *offset == end
        {
            let mut digest = std::mem::take(&mut *digest.caught_up());
            let digests = InputDigests { content: digest.content(), with_order: digest.with_order() };
            self.inputs[input] = Intake::Whole(digests);
        }
        if let Intake::Whole(digests) = self.inputs[input] { Some(digests) } else { None }
    }

    /// `offset` is where the pieces start. Small ones are copied, so that they keep no larger buffer alive.
    fn add_output(&mut self, output: usize, offset: u64, pieces: &[Piece]) -> Option<Hashing> {
        let (digest, mut offer) = (self.outputs[output].as_ref()?, None);
        for piece in pieces {
            offer = digest.add(piece).or(offer);
            self.secrets.look_at(output, piece.parts().1);
        }
        let small = &mut self.small[output];
        small.take_if(|_| offset + pieces.iter().map(|it| it.size() as u64).sum::<u64>() > SMALL_BYTES_MAX);
        let copy = |piece: &Piece| match piece {
            Piece::Data(data) => Piece::Data(Bytes::copy_from_slice(data)),
            other => other.clone(),
        };
        small.iter_mut().for_each(|small| small.extend(pieces.iter().map(copy)));
        offer
    }
}

impl Execution {
    pub(super) fn note_input(&mut self, id: NodeId, input: usize, pieces: &[(Piece, Pos)]) {
        let (end, run) = (pieces[pieces.len() - 1].1, self.command(id));
        let Some(memento) = &mut run.memento else { return };
        run.provenance = run.provenance.transient_if(end.provenance.is_transient() && !memento.is_cached());
        memento.give_up_if_futile(run.provenance, end.offset);
        memento.add_input(input, pieces).into_iter().for_each(|offer| self.outbox.act(Action::Hash(offer)));
    }

    /// `offset` is where the pieces start.
    pub(super) fn note_output(&mut self, id: NodeId, output: usize, offset: u64, pieces: &[Piece]) {
        let run = self.command(id);
        let Some(memento) = &mut run.memento else { return };
        memento.give_up_if_futile(run.provenance, offset);
        memento.add_output(output, offset, pieces).into_iter().for_each(|offer| self.outbox.act(Action::Hash(offer)));
    }

    /// Of an attempt that is about to begin.
    pub(super) fn new_provenance(&self, id: NodeId, number: u64) -> Provenance {
        let Op::Command(command) = &self.nodes[id].step().node.op else { unreachable!("it is a command") };
        let may_last = command.is_cached() || command.may_be_reused() && !self.body_provenance(id).is_transient();
        Provenance::unique(self.nonce, number).transient_if(!may_last)
    }

    pub(super) fn step_id(&self, id: NodeId) -> StepId {
        let hash = blake3::hash(&postcard::to_stdvec(&without_keys(&self.node_path(id))).expect("it is plain data"));
        *hash.as_bytes().first_chunk().expect("it is longer")
    }

    /// For a command that has its secrets. A cache request is told what to look for, and any other command gets what is
    /// to be gathered.
    pub(super) fn identify(&self, id: NodeId, spec: &mut CommandSpec) -> Option<Box<Memento>> {
        let Op::Command(command) = &self.nodes[id].step().node.op else { unreachable!("it is a command") };
        let subject = (command.is_cached() || command.may_be_reused()).then(|| Subject {
            step: self.step_id(id),
            identity: identity(spec, &self.needs_around(id).map(Needs::keyed), self.secrets.values()),
            awaited: self.body_provenance(id).noted(),
            cached_on: command.is_cached().then(offshoot_graph::platform),
            programs: spec.host_programs(),
        });
        if let Some((request, subject)) = spec.cache_request.as_mut().zip(subject.as_ref()) {
            (request.identity, request.step, request.awaited) = (subject.identity, subject.step, subject.awaited);
            return None;
        } else if subject.is_none() && !command.has(CommandOption::Shared) {
            return None;
        }
        let hashing = |digest| Hashing::new(digest, self.hash_backlog.clone());
        let reading = |digest, is_shared| Intake::Reading { digest: hashing(digest), offset: 0, is_shared };
        let intake = |option| match option {
            CommandOption::Shared => {
                self.shared_digests(id).map_or_else(|| reading(StreamDigest::dating(), true), Intake::Whole)
            }
            _ if command.is_cached() => reading(StreamDigest::dating(), false),
            _ if subject.is_some() => reading(StreamDigest::default(), false),
            _ => Intake::Ignored,
        };
        let secrets = spec.secrets.iter().filter(|secret| command.may_be_reused() && !secret.is_empty());
        Some(Box::new(Memento {
            inputs: spec.inputs().into_iter().map(intake).collect(),
            outputs: spec.read.map(|is_read| (is_read && subject.is_some()).then(|| hashing(StreamDigest::default()))),
            small: [(); 3].map(|()| command.may_be_reused().then(Vec::new)),
            secrets: SecretSearch { secrets: secrets.cloned().collect(), ..SecretSearch::default() },
            subject,
            is_given_up: false,
        }))
    }

    /// For a command that has exited with 0. `None` unless the whole of each input has passed by it.
    pub(super) fn remember(
        &mut self,
        id: NodeId,
        mut memento: Memento,
        provenance: Provenance,
    ) -> Option<Box<Finished>> {
        let (node, is_cached) = (&self.nodes[id], memento.is_cached());
        let identity =
            memento.subject.as_ref().filter(|_| !memento.secrets.has_found && !memento.is_given_up)?.identity;
        let input = |(input, &reader)| {
            let end = Some(self.streams.head(self.streams.stream_of(reader))).filter(|head| head.end == End::Full);
            let digests = memento.close_input(input, end.map_or(u64::MAX, |end| end.offset))?;
            let digest = if is_cached { digests.with_order } else { digest_on_this_platform(&digests.content) };
            Some(blake3::Hash::from_bytes(digest).to_string())
        };
        let inputs = node.inputs().iter().enumerate().map(input).collect::<Option<_>>()?;
        if !is_cached {
            let small_bytes: usize = memento.small.iter().flatten().flatten().map(Piece::size).sum();
            self.commands.spend_allowance(node.worked, RECORD_BYTES + small_bytes as u64)?;
        }
        let outputs = memento
            .outputs
            .map(|digest| digest.map_or_else(|| StreamDigest::default().content(), |it| it.caught_up().content()));
        let (provenance, rests_on, worked) = (provenance.noted(), self.command_rests_on(id).noted(), node.worked);
        Some(Box::new(Finished { identity, provenance, rests_on, worked, inputs, outputs, small: memento.small }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_is_found_however_the_output_is_cut() {
        for (text, is_there) in [("0123456789 a secret, 0123456789", true), ("0123456789 a secre t 0123456789", false)]
        {
            for size in 1..text.len() {
                let mut search = SecretSearch { secrets: vec!["secret".into()], ..SecretSearch::default() };
                text.as_bytes().chunks(size).for_each(|piece| search.look_at(0, piece));
                assert_eq!(search.has_found, is_there, "in pieces of {size}");
            }
        }
    }
}
