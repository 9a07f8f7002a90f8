//! Real brokers and a real scheduler, around modelled runs, on a simulated clock. One seed replays a whole case.

mod admission;
mod dormancy;
mod holders;
mod kept_room;
mod programs;
mod quiet;
mod restarts;
mod run;
mod scarcity;
mod sharing;
mod stock;
mod teams;
mod trouble;
mod waiting;
mod world;
