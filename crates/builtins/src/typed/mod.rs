//! Treatments that are written over Rust types, one item at a time.

mod data;
mod panics;
mod saved;

use crate::support::{Encoding, Limit, Stage, Started, drive, emit, room};
use bytes::{Buf, Bytes};
pub use data::{Data, Parameters, field_name, field_place};
use offshoot_graph::Arena;
#[doc(hidden)]
pub use offshoot_graph::{Value, View};
pub use offshoot_treatment::Fault;
use offshoot_treatment::{Builtin, Cost, Fails, Output, Role, Start, Takes};
pub use panics::abort_on_own_panics;
use panics::guarded;
use saved::Saved;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::marker::PhantomData;
use std::sync::Arc;

/// A treatment from one stream to another. Its signature is made from its types.
///
/// What it emits, and where it fails, must depend only on its parameters and its input. Whatever it remembers between
/// items belongs in [`Self::State`], which the engine saves now and then, and restores on another engine after a loss
/// or a move.
pub trait Transform: Sized + Send + 'static {
    /// A [`record!`](crate::record) whose fields are the parameters after the input, or `()`.
    type Parameters: Parameters;
    type Input: Data;
    type Output: Data;
    /// It is saved only while it serialises to 64 KiB or less, and is read back as it was.
    type State: Default + Clone + Serialize + DeserializeOwned + Send;

    /// Runs at every start, on whichever engine holds the call.
    fn new(parameters: Self::Parameters) -> Result<Self, Fault>;

    fn item(&self, state: &mut Self::State, item: Self::Input, out: &mut Emitter<Self::Output>) -> Result<(), Fault>;

    /// Follows the last item.
    fn end(&self, _state: &mut Self::State, _out: &mut Emitter<Self::Output>) -> Result<(), Fault> {
        Ok(())
    }
}

/// Takes a [`Transform`]'s output.
pub struct Emitter<T> {
    batch: Vec<u8>,
    /// Where the current item's output starts in `batch`.
    item_start: usize,
    encoding: Encoding,
    limit: Limit,
    items: PhantomData<fn(T)>,
}

impl<T: Data> Emitter<T> {
    /// All that is emitted for one input item must fit in the limit for one value.
    pub fn emit(&mut self, item: T) -> Result<(), Fault> {
        self.encoding.put((&item.into_value()?).into(), &mut self.batch)?;
        self.limit.check(self.batch.len() - self.item_start, "the output for one item")
    }
}

/// Describes `T` to a registry, as a treatment that programs call by `name`.
pub fn transform<T: Transform>(name: &str) -> Builtin {
    let declare = |(name, ty): (&str, String)| {
        let default = if ty.starts_with("Option<") { " = none" } else { "" };
        format!(", {name}: {ty}{default}")
    };
    let parameters: String = T::Parameters::fields().into_iter().map(declare).collect();
    let (input, output) = (T::Input::type_name(), T::Output::type_name());
    Builtin {
        // A process makes only a few registries.
        signature: format!("{name}(input: Stream<{input}>{parameters}) -> Stream<{output}>").leak(),
        doc: "",
        role: Role::Pure,
        // Nothing is known of its speed, so it must never hold up the engine's leases.
        cost: Cost::Blocking,
        fails: Fails::OnInput,
        takes: Takes::Declared,
        reads: offshoot_treatment::Reads::All,
        start: Arc::new(|given| start::<T>(&given)),
    }
}

fn start<T: Transform>(start: &Start<'_>) -> Started {
    let (encoding, limit) = (Encoding::of(start.output), Limit::of(start));
    let running = Running {
        transform: guarded(|| T::new(T::Parameters::from_arguments(start.args)?))?,
        state: guarded(|| Ok(T::State::default()))?,
        is_sound: true,
        input: Encoding::of(&start.inputs[0]),
        emitter: Emitter { batch: Vec::new(), item_start: 0, encoding, limit, items: PhantomData },
    };
    drive(start, running)
}

struct Running<T: Transform> {
    transform: T,
    state: T::State,
    is_sound: bool,
    input: Encoding,
    emitter: Emitter<T::Output>,
}

impl<T: Transform> Stage for Running<T> {
    type State = Saved;
    const MAY_HOLD_MUCH: bool = true;

    fn feed(&mut self, data: &mut Bytes, out: &mut Output) -> Result<(), Fault> {
        let (mut rest, mut arena, enough) = (&data[..], Arena::new(), room(out));
        let mut result = Ok(());
        while result.is_ok() && !rest.is_empty() && self.emitter.batch.len() < enough {
            self.emitter.item_start = self.emitter.batch.len();
            let item = T::Input::from_view(self.input.take(&mut rest, &arena));
            result = item.and_then(|item| guarded(|| self.transform.item(&mut self.state, item, &mut self.emitter)));
            arena.reset();
        }
        data.advance(data.len() - rest.len());
        emit(std::mem::take(&mut self.emitter.batch), out);
        result
    }

    fn finish(&mut self, out: &mut Output) -> Result<(), Fault> {
        self.emitter.item_start = 0;
        let result = guarded(|| self.transform.end(&mut self.state, &mut self.emitter));
        emit(std::mem::take(&mut self.emitter.batch), out);
        result
    }

    fn save(&self) -> Option<Saved> {
        guarded(|| Ok(Saved::of(&self.state))).ok()?
    }

    fn restore(&mut self, saved: Saved) {
        match guarded(|| Ok(saved.read())) {
            Ok(Some(state)) => self.state = state,
            _ => self.is_sound = false,
        }
    }

    fn is_sound(&self, _: &Start<'_>) -> bool {
        self.is_sound
    }
}
