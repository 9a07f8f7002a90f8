//! The `offshoot` command, with one more treatment: `spikes` picks out readings far above the recent mean.

use offshoot::{Emitter, Fault, Transform};
use std::collections::VecDeque;

offshoot::record! {
    struct Spikes { window: i64, factor: f64 }
    struct Reading { time: i64, value: f64 }
    struct Spike { time: i64, value: f64, mean: f64 }
}

impl Transform for Spikes {
    type Parameters = Self;
    type Input = Reading;
    type Output = Spike;
    /// The latest values, oldest first.
    type State = VecDeque<f64>;

    fn new(spikes: Self) -> Result<Self, Fault> {
        match spikes.window {
            1..=1000 => Ok(spikes),
            window => Err(Fault::Failed(format!("the window must be from 1 to 1000, not {window}"))),
        }
    }

    fn item(&self, recent: &mut Self::State, reading: Reading, out: &mut Emitter<Spike>) -> Result<(), Fault> {
        let Reading { time, value } = reading;
        if recent.len() as i64 == self.window {
            let mean = recent.iter().sum::<f64>() / self.window as f64;
            if value > self.factor * mean {
                out.emit(Spike { time, value, mean })?;
            }
            recent.pop_front();
        }
        recent.push_back(value);
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    offshoot::main_with(|registry| registry.add(offshoot::transform::<Spikes>("spikes")))
}
