//! A run as a story's script sees it and acts on it: from outside the engines, by the names in the program.

use super::machine::Task;
use super::network::Partition;
use super::{Checked, World};
use crate::oracle::Ending;
use crate::scenario::Hazard;
use offshoot_core::{EngineId, Event, Input, Outcome, Request, Status, Time};

/// Its methods panic if a promise is broken, or if what they name doesn't exist.
pub struct Scene<'a> {
    world: World<'a>,
    /// Senders and receivers whose messages are held, each with the number that heals it.
    held_links: Vec<((EngineId, EngineId), u64)>,
    is_over: bool,
}

#[track_caller]
fn must(result: Checked) {
    if let Err(failure) = result {
        panic!("{failure}");
    }
}

impl<'a> Scene<'a> {
    pub(crate) fn new(mut world: World<'a>) -> Self {
        must(world.start_root());
        Self { world, held_links: Vec::new(), is_over: false }
    }

    // Letting time pass.

    #[track_caller]
    pub fn until(&mut self, condition: impl Fn(&Self) -> bool) {
        while !condition(self) {
            assert!(!self.is_over, "the run ended first, with {:?}", self.world.record.outcomes);
            self.step();
        }
    }

    /// At least this long, or until the run is over.
    #[track_caller]
    pub fn wait_ms(&mut self, milliseconds: u64) {
        let end = self.world.now + Time::from_millis(milliseconds);
        while !self.is_over && self.world.agenda.first_key_value().is_some_and(|((due, _), _)| *due <= end) {
            self.step();
        }
        self.world.now = self.world.now.max(end);
    }

    /// Says whether the first root is still running.
    pub(crate) fn take_steps(&mut self, steps: u64) -> bool {
        self.until(|scene| scene.world.steps >= steps || scene.world.length.is_some());
        self.world.length.is_none()
    }

    /// Lets go of all that is held, and runs to the end. A root that fails for a good reason is resumed.
    #[track_caller]
    pub fn finish(&mut self) {
        self.world.lingering.clone().iter().for_each(|command| self.let_exit(command));
        self.held_links.clone().into_iter().for_each(|((from, to), _)| self.release_messages(from, to));
        self.engines().into_iter().chain([self.root()]).for_each(|engine| self.thaw(engine));
        self.until(|scene| scene.is_over);
    }

    /// Runs on until the run has ended for good, which must be with this status.
    #[track_caller]
    pub fn await_ending(&mut self, status: Status) -> Outcome {
        self.world.record.foretold = Some(status);
        self.until(|scene| scene.is_over);
        let outcome = self.outcomes().last().expect("a root has ended").clone();
        assert_eq!(outcome.status, status, "{outcome:?}");
        outcome
    }

    #[track_caller]
    fn step(&mut self) {
        must(self.world.go_on().map(|more| self.is_over = !more));
    }

    // Looking.

    pub fn now(&self) -> Time {
        self.world.now
    }

    pub fn root(&self) -> EngineId {
        self.world.root
    }

    pub fn has_root(&self) -> bool {
        self.world.machines.contains_key(&self.root())
    }

    /// Those that are alive, but the root.
    pub fn engines(&self) -> Vec<EngineId> {
        self.world.machines.keys().copied().filter(|engine| *engine != self.root()).collect()
    }

    /// Each engine that has taken a subgraph of this name, in order.
    pub fn hosts(&self, name: &str) -> Vec<EngineId> {
        let host = |event: &Event| match event {
            Event::EngineStarted { engine, subgraph, .. } if subgraph == name => Some(*engine),
            _ => None,
        };
        self.events().iter().filter_map(host).collect()
    }

    /// The number that the events give to each start of that subgraph.
    pub fn attempts(&self, name: &str) -> Vec<u32> {
        let attempt = |event: &Event| match event {
            Event::EngineStarted { attempt, subgraph, .. } if subgraph == name => Some(*attempt),
            _ => None,
        };
        self.events().iter().filter_map(attempt).collect()
    }

    /// The latest of its hosts, once there is one.
    #[track_caller]
    pub fn host(&mut self, name: &str) -> EngineId {
        self.until(|scene| !scene.hosts(name).is_empty());
        self.hosts(name).pop().expect("it has one")
    }

    /// Those of the latest root.
    pub fn events(&self) -> &[Event] {
        &self.world.effort.events
    }

    /// When each of those came.
    pub fn event_times(&self) -> &[Time] {
        &self.world.effort.event_times
    }

    /// Of each root that has ended by itself.
    pub fn outcomes(&self) -> &[Outcome] {
        &self.world.record.outcomes
    }

    pub fn starts(&self, command: &str) -> usize {
        self.world.history.get(command).map_or(0, Vec::len)
    }

    /// The most that any command has started under the latest root.
    pub fn most_starts_since_resume(&self) -> u64 {
        self.world.effort.starts.values().copied().max().unwrap_or(0)
    }

    /// How many attempts at the command are running.
    pub fn running(&self, command: &str) -> usize {
        self.attempts_at(command).len()
    }

    pub fn most_starts(&self) -> usize {
        self.world.history.values().map(Vec::len).max().unwrap_or(0)
    }

    pub fn peak_spooled_bytes(&self) -> u64 {
        self.world.record.peak_spooled_bytes
    }

    pub fn engines_lost(&self) -> u32 {
        self.world.record.engines_lost
    }

    /// The engine and name of each command that has a process.
    pub fn processes(&self) -> Vec<(EngineId, String)> {
        self.commands()
            .filter(|(_, it)| it.is_running())
            .map(|(engine, it)| (engine, it.process.script.name.clone()))
            .collect()
    }

    /// The engine that has been given a command, which may be held.
    pub fn place_of(&self, command: &str) -> Option<EngineId> {
        self.attempts_at(command).pop().map(|(engine, _)| engine)
    }

    fn commands(&self) -> impl Iterator<Item = (EngineId, &super::command::Command)> {
        self.world.machines.iter().flat_map(|(&engine, machine)| machine.commands.values().map(move |it| (engine, it)))
    }

    /// How many processes have frozen commands or results, and no core.
    pub fn dormant(&self) -> usize {
        self.world.dormant_runners().count()
    }

    /// How often this has happened, as in a [`crate::Tally`].
    pub fn count(&self, what: &str) -> u64 {
        self.world.tally.get(what).copied().unwrap_or(0)
    }

    /// Whether the journal has yet to take up a claim.
    pub fn is_saving_claim(&self) -> bool {
        self.world.journal.is_saving_claim()
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    pub fn successes(&self, command: &str) -> usize {
        let attempts = self.world.history.get(command).into_iter().flatten();
        attempts.filter(|ending| matches!(ending, Ending::Accepted { .. })).count()
    }

    /// How many bytes the sink at this path holds.
    pub fn staged(&self, path: &str) -> usize {
        let disk = self.world.storage.lock();
        disk.outputs().find(|(other, _)| *other == path).map_or(0, |(_, staging)| staging.bytes.len())
    }

    pub fn acknowledged(&self, path: &str) -> usize {
        let disk = self.world.storage.lock();
        let staging = disk.outputs().find(|(other, _)| *other == path);
        staging.and_then(|(_, staging)| staging.acknowledged.as_ref()).map_or(0, |state| state.length)
    }

    /// How much has been copied to the run's state.
    pub fn copied_bytes(&self) -> usize {
        self.world.storage.lock().stored_bytes()
    }

    /// How much stream data the engine has sent to others.
    pub fn sent_bytes(&self, engine: EngineId) -> usize {
        self.world.network.sent_bytes.get(&engine).copied().unwrap_or(0)
    }

    /// How many messages have reached any engine.
    pub fn messages(&self) -> u64 {
        self.world.network.delivered
    }

    // Holding things up, which is no fault while it is brief.

    /// The command prints what it can, and then stays. So do its later attempts.
    pub fn keep_running(&mut self, command: &str) {
        self.world.lingering.insert(command.into());
    }

    pub fn let_exit(&mut self, command: &str) {
        self.world.lingering.remove(command);
        self.attempts_at(command).into_iter().for_each(|(engine, id)| self.world.stir(engine, id));
    }

    pub fn hold_messages(&mut self, from: EngineId, to: EngineId) {
        self.world.note_strike(Hazard::Partition, from);
        self.held_links.push(((from, to), self.world.partition(Partition::OneWay(from, to))));
    }

    #[track_caller]
    pub fn release_messages(&mut self, from: EngineId, to: EngineId) {
        let at = self.held_links.iter().position(|(link, _)| *link == (from, to)).expect("they are held");
        must(self.world.heal(self.held_links.remove(at).1));
    }

    /// So that the root refuses it, as it does one that a rollback has crossed.
    pub fn misstate_next_commit(&mut self) {
        self.world.note_strike(Hazard::Partition, self.root());
        self.world.network.misstates_next_commit = true;
    }

    /// In place of its next data it takes back all of that connection, as if that had crossed a commit.
    pub fn take_back_next_batch(&mut self, engine: EngineId) {
        self.world.note_strike(Hazard::Partition, engine);
        self.world.network.takes_back = Some(engine);
    }

    pub fn freeze(&mut self, engine: EngineId) {
        self.world.note_strike(Hazard::Freeze, engine);
        self.world.machine(engine).held.get_or_insert_default();
    }

    /// Keeps the engine's core busy until it is thawed.
    pub fn occupy(&mut self, engine: EngineId) {
        self.world.note_strike(Hazard::Freeze, engine);
        self.world.occupy(engine);
    }

    pub fn occupy_root(&mut self) {
        self.occupy(self.root());
    }

    /// For this long the engine keeps being stopped, each time for a third of `longest_ms` to all of it.
    pub fn stutter(&mut self, engine: EngineId, longest_ms: u64, milliseconds: u64) {
        self.world.note_strike(Hazard::Freeze, engine);
        let until = self.now() + Time::from_millis(milliseconds);
        self.world.begin_stutter(engine, Time::from_millis(longest_ms), until);
    }

    #[track_caller]
    pub fn thaw(&mut self, engine: EngineId) {
        must(self.world.wake(engine));
    }

    // Faults.

    /// For the root, that is followed by a `resume`.
    #[track_caller]
    pub fn kill(&mut self, engine: EngineId) {
        self.strike(if engine == self.root() { Hazard::RootCrash } else { Hazard::Kill }, engine);
    }

    /// Until the run has ended, which must be within `end_ms`, kills an engine in each period. While it has fewer than
    /// `machines`, some kills miss.
    #[track_caller]
    pub fn kill_one_in_every(&mut self, machines: usize, period_ms: u64, end_ms: u64) {
        let first_ms = self.world.dice.range(period_ms / 2..=period_ms);
        self.wait_ms(first_ms);
        while self.outcomes().is_empty() {
            assert!(self.now() < Time::from_millis(end_ms), "the run is unfinished");
            let engines = self.engines();
            let victim = engines.get(self.world.dice.range(0..=machines.max(engines.len()) as u64 - 1) as usize);
            victim.into_iter().for_each(|&victim| self.kill(victim));
            self.wait_ms(period_ms);
        }
    }

    #[track_caller]
    pub fn strike(&mut self, hazard: Hazard, engine: EngineId) {
        assert!(self.world.machines.contains_key(&engine), "#{engine} isn't alive");
        must(self.world.inflict(hazard, engine));
    }

    /// Of [`crate::Story::on_hosts`], by its place there.
    pub fn host_mut(&mut self, place: usize) -> &mut super::Host {
        self.world.effort.disturbed = true;
        &mut self.world.hosts.all[place]
    }

    /// For this long the root has no answer to whether the run is its own. Its state must be in a bucket.
    pub fn silence_store_ms(&mut self, milliseconds: u64) {
        self.world.silence_store(self.now() + Time::from_millis(milliseconds));
    }

    /// Engines that are running stay.
    pub fn set_capacity(&mut self, places: u64) {
        self.world.weather.capacity = Some(places);
    }

    /// Whether other runs hold every place that this one doesn't, with many more waiting.
    pub fn crowd_out(&mut self, is_crowded_out: bool) {
        self.world.effort.disturbed = true;
        self.world.parking.is_crowded_out = is_crowded_out;
        self.world.admit();
    }

    /// Other runs want all but `keep` of the engines that pools have beside their first.
    pub fn ask_to_give_way(&mut self, keep: usize) {
        self.world.ask_to_give_way(keep);
    }

    /// As when its guard is killed.
    #[track_caller]
    pub fn lose(&mut self, command: &str) {
        let (engine, id) = self.attempts_at(command).pop().expect("the command is running");
        self.world.note_strike(Hazard::LostCommand, engine);
        self.world.lose_command(engine, id);
    }

    #[track_caller]
    pub fn hand_off(&mut self, name: &str) {
        self.world.note_strike(Hazard::HandOff, self.root());
        must(self.world.ask(Request::HandOff(name.into())));
    }

    #[track_caller]
    pub fn give_notice_ms(&mut self, engine: EngineId, milliseconds: u64) {
        self.world.note_strike(Hazard::Leave, engine);
        must(self.world.perform(engine, Task::Input(Input::LeaveWithin(Time::from_millis(milliseconds)))));
    }

    pub fn let_events_lag(&mut self, do_lag: bool) {
        must(self.world.perform(self.root(), Task::Input(Input::EventsLag(do_lag))));
    }

    pub fn set_disk_bytes(&mut self, engine: EngineId, bytes: u64) {
        self.world.machine(engine).spool.disk_bytes = Some(bytes);
    }

    pub fn run_short_of_disk(&mut self, engine: EngineId) {
        self.world.note_strike(Hazard::Leave, engine);
        must(self.world.perform(engine, Task::Input(Input::ShortOfDisk)));
    }

    fn attempts_at(&self, name: &str) -> Vec<(EngineId, u64)> {
        let machines = self.world.machines.iter();
        let all = machines.flat_map(|(engine, machine)| machine.commands.iter().map(move |command| (*engine, command)));
        all.filter(|(_, (_, command))| command.process.script.name == name)
            .map(|(engine, (id, _))| (engine, *id))
            .collect()
    }
}
