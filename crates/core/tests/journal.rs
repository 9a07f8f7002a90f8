//! A root refuses a journal whose checkpoints don't fit its program.

use offshoot_core::{Engine, Limits, Peer, Record, Run, Settings, Setup, Time};
use offshoot_graph::{Expr, Graph, Node, Op, Program, Shape, Type, Value};

/// Starts a program of one step, which gives a value.
fn start(record: &[u8]) -> Result<Engine, String> {
    let args = vec![Expr::Const(Value::Int(1))];
    let node = Node { label: "one".into(), op: Op::Value, blocks: vec![], args, inputs: vec![], outputs: vec![0] };
    let graph = Graph { wires: vec![Shape::Block(Type::Int)], nodes: vec![node], ..Graph::default() };
    let program = Program {
        graphs: vec![graph],
        main: 0,
        parameters: vec![],
        finally: None,
        is_recorded: false,
        has_identity: false,
    };
    let settings = Settings {
        again: Vec::new(),
        is_state_a_copy: false,
        is_seal_broken: false,
        machine_life: None,
        has_outside_orchestrator: false,
        step_seed: [0; 32],
        root_seed: 0,
        fence: None,
        request: None,
        single: true,
        lease: Time::from_secs(10),
        attempts: 1,
        direct: true,
        timeout: None,
        finally_timeout: Time::MAX,
        grace: Time::ZERO,
        policy: Default::default(),
        limits: Limits::new(Limits::MEMORY_MIN, 1),
    };
    let me = Peer { id: 0, address: ([127, 0, 0, 1], 1).into() };
    let archive = std::sync::Arc::new(Record::in_memory);
    let setup = Setup {
        me,
        pid: 1,
        host_name: None,
        nonce: 1,
        settings,
        registry: Default::default(),
        scratch: Default::default(),
        archive,
        make_mask: |_| Box::new(|text| text),
    };
    let records = Box::new([Ok(record.to_vec())].into_iter());
    let run = Run {
        succession: None,
        program,
        arguments: vec![],
        secrets: Default::default(),
        records,
        forecast: Default::default(),
        seed: 0,
        ended: None,
        last_ending: None,
    };
    Engine::root(setup, run, Time::ZERO)
}

/// A committed for a step of `main`: a last checkpoint with no inputs, and this many outputs that ended with nothing in
/// them.
fn committed(step: u8, outputs: u8) -> Vec<u8> {
    let empty_end = postcard::to_stdvec(&(0_u64, u64::MAX, 1_u8)).unwrap();
    let (outs, saved) = (empty_end.repeat(outputs.into()), vec![0; outputs.into()]);
    [&[1, 1, 1, step, 0, outputs], &outs[..], &[0, 1, 1, 0, 0, outputs], &saved, &[0, 0, 0, 0]].concat()
}

#[test]
fn checkpoints_must_fit_their_steps() {
    let refusal = |record: Vec<u8>| start(&record).err();
    assert_eq!(refusal(committed(0, 1)), None);
    assert_eq!(
        refusal(committed(0, 2)).unwrap(),
        "the journal is damaged: it holds a checkpoint with other connections"
    );
    assert_eq!(refusal(committed(1, 1)).unwrap(), "the journal is damaged: it holds a path that leads to no step");
}
