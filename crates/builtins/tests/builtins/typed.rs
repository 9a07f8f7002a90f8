//! Treatments over Rust types.

use crate::harness::{Call, builtin};
use crate::values::*;
use fastrand::Rng;
use offshoot_builtins::typed::{Data, Emitter, Fault, Transform, transform};
use offshoot_graph::{Shape, Value};
use offshoot_treatment::Registry;
use std::collections::BTreeMap;
use std::time::Duration;

offshoot_builtins::record! {
    struct Runs { longest: i64, label: Option<String> }
    struct Everything { z: bool, ab: f64, a: Vec<String>, m: BTreeMap<String, Duration>, b: Option<u8> }
}

/// Run-length encoding.
impl Transform for Runs {
    type Parameters = Self;
    type Input = u8;
    type Output = u8;
    type State = (u8, u8);

    fn new(runs: Self) -> Result<Self, Fault> {
        Ok(runs)
    }

    fn item(&self, run: &mut (u8, u8), byte: u8, out: &mut Emitter<u8>) -> Result<(), Fault> {
        if byte != run.1 || i64::from(run.0) == self.longest {
            self.end(run, out)?;
            *run = (0, byte);
        }
        run.0 += 1;
        Ok(())
    }

    fn end(&self, &mut (count, byte): &mut (u8, u8), out: &mut Emitter<u8>) -> Result<(), Fault> {
        if count > 0 { out.emit(count).and(out.emit(byte)) } else { Ok(()) }
    }
}

struct Invert;

impl Transform for Invert {
    type Parameters = ();
    type Input = Everything;
    type Output = Everything;
    type State = ();

    fn new((): ()) -> Result<Self, Fault> {
        Ok(Self)
    }

    fn item(&self, (): &mut (), item: Everything, out: &mut Emitter<Everything>) -> Result<(), Fault> {
        out.emit(Everything { z: !item.z, ab: 1.0 / item.ab, ..item })
    }
}

fn typed<T: Transform>(input: Stream, output: Shape) -> Call {
    let (mut call, mut registry) = (builtin("typed", [&input], output), Registry::default());
    registry.add(transform::<T>("typed"));
    call.registry = Box::leak(Box::new(registry));
    call
}

#[test]
fn state_survives_restarts_at_any_point() {
    let signature = "runs(input: Stream<Byte>, longest: Int, label: Option<String> = none) -> Stream<Byte>";
    assert_eq!(transform::<Runs>("runs").signature, signature);
    let mut random = Rng::with_seed(1);
    let bytes: Vec<u8> = (0..50_000).map(|_| random.u8(..9) / 8).collect();
    let runs = bytes.chunk_by(|a, b| a == b).flat_map(|run| run.chunks(5));
    let expected: Vec<u8> = runs.flat_map(|run| [run.len() as u8, run[0]]).collect();
    let (call, mut restores) = (typed::<Runs>(Stream::of_bytes(bytes), BYTES).arg(int(5)).arg(list([])), 0);
    for _ in 0..20 {
        let (output, trace) = call.run_roughly(&mut random).unwrap();
        assert!(output.bytes() == expected);
        restores += trace.restores;
    }
    assert!(restores > 0);
}

#[test]
fn records_convert_both_ways_and_what_cannot_fails_the_run() {
    let everything = |name: &[u8], number, flag| {
        let map = list([list([text("key"), Value::Duration(Duration::from_millis(1500))])]);
        record([list([text(name)]), Value::Float(number), list([int(7)]), map, Value::Bool(flag)])
    };
    let invert = |item| typed::<Invert>(Stream::of_items(OTHER, [item]), OTHER);
    assert_eq!(invert(everything(b"x", 4.0, true)).run().items(), [everything(b"x", 0.25, false)]);
    invert(everything(b"\xFF", 4.0, true)).fails_with("UTF-8");
    invert(everything(b"x", 0.0, true)).fails_with("inf isn't a Float");
    invert(everything(&[b'x'; 2000], 4.0, true)).limit(1000).is_over_limit("the output for one item");
}

#[test]
fn a_raw_identifier_names_its_field_without_the_prefix() {
    offshoot_builtins::record! {
        struct Event { r#type: i64, source: bool }
    }
    assert_eq!(Event::type_name(), "{ type: Int, source: Bool }");
    assert_eq!(Event { r#type: 1, source: true }.into_value().unwrap(), record([Value::Bool(true), int(1)]));
}

#[test]
fn zero_has_no_sign() {
    assert!(matches!((-0.0).into_value(), Ok(Value::Float(zero)) if zero.is_sign_positive()));
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Tidy {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    never: Option<u8>,
    zero: u8,
    count: u8,
    anything: Option<serde_json::Value>,
}

/// Numbers its bytes, and panics at a `!`.
struct Number;

impl Transform for Number {
    type Parameters = ();
    type Input = u8;
    type Output = u8;
    type State = Tidy;

    fn new((): ()) -> Result<Self, Fault> {
        Ok(Self)
    }

    fn item(&self, state: &mut Tidy, byte: u8, out: &mut Emitter<u8>) -> Result<(), Fault> {
        assert!(byte != b'!', "a bad byte");
        (state.count, state.anything) = (state.count.wrapping_add(1), Some(byte.into()));
        out.emit(state.count)
    }
}

#[test]
fn a_state_that_postcard_would_misread_is_restored_as_it_was() {
    let (call, mut random) = (typed::<Number>(Stream::of_bytes([0; 5000]), BYTES), Rng::with_seed(1));
    let runs = Vec::from_iter((0..20).map(|_| call.run_roughly(&mut random).unwrap()));
    assert!(runs.iter().all(|(output, _)| output.bytes().into_iter().eq((1..=5000).map(|count| count as u8))));
    assert!(runs.iter().any(|(_, trace)| trace.restores > 0));
}

#[test]
fn a_panic_in_a_users_treatment_fails_its_step() {
    typed::<Number>(Stream::of_bytes("ab!"), BYTES).fails_with("it panicked: a bad byte");
}
