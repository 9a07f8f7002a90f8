//! A command's `output_pipes`. Each is a stream of its attempt, as `stdout` is, and is asked for as its own room allows.

use crate::CommandOrder;
use crate::execution::{Execution, NodeId};
use crate::streams::StreamId;
use bytes::Bytes;
use offshoot_graph::{Command, Piece};

pub(super) struct OutputPipes {
    first_port: usize,
    states: Vec<Pipe>,
}

#[derive(Clone, Copy, PartialEq)]
enum Pipe {
    /// Its runner drops what is written to it.
    Unread,
    Idle,
    Asked,
}

impl OutputPipes {
    pub fn new(execution: &Execution, id: NodeId, command: &Command) -> Self {
        let (node, ports) = (&execution.nodes[id], command.pipe_ports());
        let state = |&wire: &u32| if node.plan.wires[wire as usize].read { Pipe::Idle } else { Pipe::Unread };
        Self { first_port: ports.start, states: node.step().node.outputs[ports].iter().map(state).collect() }
    }

    pub fn are_read(&self) -> Vec<bool> {
        self.states.iter().map(|&state| state != Pipe::Unread).collect()
    }
}

/// The pipes that have a reader, each with its stream.
pub(super) fn read_by_program(execution: &mut Execution, id: NodeId) -> Vec<(usize, StreamId)> {
    let OutputPipes { first_port, states } = &execution.command(id).output_pipes;
    let ports = states.iter().zip(*first_port..).enumerate().filter(|(_, (state, _))| **state != Pipe::Unread);
    let ports = Vec::from_iter(ports.map(|(pipe, (_, port))| (pipe, port)));
    ports.into_iter().map(|(pipe, port)| (pipe, execution.nodes[id].outs[port])).collect()
}

pub(super) fn ask(execution: &mut Execution, id: NodeId, pipe: usize, out: StreamId) {
    if execution.command(id).output_pipes.states[pipe] == Pipe::Idle
        && let room @ 1.. = execution.streams.room(out)
    {
        execution.command(id).output_pipes.states[pipe] = Pipe::Asked;
        execution.order(id, CommandOrder::ReadPipe { pipe, bytes_max: room as usize });
    }
}

pub(super) fn take(execution: &mut Execution, id: NodeId, pipe: usize, data: Bytes) {
    let pipes = &mut execution.command(id).output_pipes;
    let (port, count) = (pipes.first_port + pipe, pipes.states.len());
    pipes.states[pipe] = Pipe::Idle;
    let out = execution.nodes[id].outs[port];
    execution.produce_stamped(id, out, vec![Piece::Data(data)]);
    let (head, bytes_min) = (execution.streams.head(out), execution.limits.chunk_bytes_max);
    execution.command(id).stretches.iter_mut().for_each(|it| it.note_pipe(pipe, count, head, bytes_min));
}
