//! A run finishes on as many engines as its hand-offs are deep.

use crate::story;
use offshoot_core::Event;
use offshoot_sim::Hazard;
use std::time::Duration;

/// Random pipelines, joins, fans and nests, whose streams are larger than any window.
struct Writer {
    rng: fastrand::Rng,
    names: u32,
    /// Those of the `each`es around, which tell a command's instances apart.
    items: Vec<String>,
}

impl Writer {
    fn name(&mut self) -> String {
        self.names += 1;
        format!("s{}", self.names)
    }

    fn place(&mut self) -> &'static str {
        ["engine()", "engine()", "engine(cpus: 2)", r#"engine(tags: ["a"])"#][self.rng.usize(..4)]
    }

    /// Steps over `input`, with hand-offs at most `depth` deep.
    fn block(&mut self, input: &str, depth: u32) -> String {
        let (mut streams, mut text) = (vec![input.to_owned()], String::from("{\n"));
        for _ in 0..self.rng.usize(1..=3) {
            let (name, step) = (self.name(), self.step(&streams, depth));
            text += &format!("let {name} = {step}\n");
            streams.push(name);
        }
        let (last, other) = (&streams[streams.len() - 1], &streams[self.rng.usize(1..streams.len())]);
        let mut parts = [last.as_str(), other.as_str()];
        self.rng.shuffle(&mut parts);
        text + &if self.rng.bool() { format!("{last}\n}}") } else { format!("concat({})\n}}", parts.join(", ")) }
    }

    fn step(&mut self, streams: &[String], depth: u32) -> String {
        let input = &streams[self.rng.usize(..streams.len())];
        if depth == 0 {
            return match self.rng.u8(..3) {
                0 => format!("{input} | xor(1)"),
                1 => {
                    let items: String = self.items.iter().map(|item| format!("-{{{item}.path}}")).collect();
                    format!(r#"({input} | exec(["{}{items}"])).stdout"#, self.name())
                }
                _ => format!("random_bytes({input} | count())"),
            };
        }
        let (place, item) = (self.place(), self.name());
        match self.rng.u8(..4) {
            0 => {
                let mixed = format!("pool(size: 2, slots: {}, cpus: {item}.data | count())", self.rng.u8(1..=2));
                let place = [place, place, "pool(size: 2)", &mixed][self.rng.usize(..4)];
                self.items.push(item.clone());
                let body = self.block(&format!("{item}.data"), depth - 1);
                self.items.pop();
                format!("{input} | chunks(1100) | each({item} => {body} on {place}, width: 3)")
            }
            _ => format!("{} on {place}", self.block(input, depth - 1)),
        }
    }
}

fn programs() -> impl Iterator<Item = (String, u64)> {
    let seeds = std::env::var("OFFSHOOT_CAPACITY_SEEDS").unwrap_or("0..25".into());
    let (first, end) = seeds.split_once("..").expect("a range, as in 0..500");
    (first.parse().unwrap()..end.parse().unwrap()).map(|seed| {
        let mut writer = Writer { rng: fastrand::Rng::with_seed(seed), names: 0, items: Vec::new() };
        let depth = writer.rng.u32(1..=2);
        let body = writer.block("source", depth);
        let capacity = u64::from(depth) + writer.rng.u64(..2);
        println!("program {seed}, at a capacity of {capacity}");
        (format!("let source = random_bytes(3000)\n{body} | write(\"data\")"), capacity)
    })
}

#[test]
fn random_programs_finish_on_the_least_capacity() {
    for (program, capacity) in programs() {
        println!("{program}");
        story(&program).with(move |it| it.weather.capacity = Some(capacity)).tell(|_| {});
    }
}

#[test]
fn they_do_while_engines_and_roots_die() {
    for (program, capacity) in programs() {
        println!("{program}");
        let story = story(&program).with(move |it| it.weather.capacity = Some(capacity));
        story.weathers(&[Hazard::Kill, Hazard::RootCrash, Hazard::Partition], 2);
    }
}

#[test]
fn a_step_that_is_put_off_for_a_command_finds_its_input_when_it_returns() {
    story(
        r#"
        let made = { random_bytes(random_bytes(3000) | exec(["make"]) | count()) } on engine()
        made | write("copy")
        made | xor(1) on engine() | write("data")
        "#,
    )
    .with(|it| it.weather.capacity = Some(1))
    .weathers(&[Hazard::RootCrash], 40);
}

#[test]
fn producers_that_take_turns_at_one_place_do_not_each_wait_for_a_beat() {
    const LEASE: Duration = Duration::from_secs(400);
    story(
        r#"
        let parts = range(12) | each(n => random_bytes(40, seed: n) on engine(), width: 12)
        parts | xor(1) on engine() | write("data")
        "#,
    )
    .with(|it| (it.weather.capacity, it.settings.lease) = (Some(1), LEASE))
    .tell(|run| {
        run.host("parts[1]/random_bytes");
        let began = run.now();
        run.host("parts[11]/random_bytes");
        assert!(run.now() - began < LEASE / 2, "ten turns took {:?}", run.now() - began);
        run.finish();
    });
}

#[test]
fn steps_that_can_neither_run_together_nor_take_turns_end_the_run() {
    story(
        r#"
        let data = random_bytes(400) on engine()
        let thrice = data | exec(["thrice", "differs_from=0"], pipes: (p: data, q: data)) on engine()
        thrice | write("data")
    "#,
    )
    .with(|it| {
        (it.weather.capacity, it.weather.deadline) = (Some(1), Some(Duration::from_secs(100)));
        (it.settings.limits.buffer_bytes, it.weather.disk_full_percent) = (16, 40);
    })
    .tell(|run| {
        run.until(|run| !run.outcomes().is_empty() || run.starts("thrice") > 4);
        assert!(run.starts("thrice") <= 4);
    });
}

#[test]
fn an_item_that_waits_for_a_slow_start_keeps_its_slot() {
    story(
        r#"
        range(2) | each(n => {
            let gate = exec(["gate{n}"], repeatable: true)
            if gate.status == 0 {
                {
                    let own = exec(["own{n}"], repeatable: true)
                    if own.status == 0 { random_bytes(9) on engine(cpus: n + 2) } else { random_bytes(0) }
                } on pool(size: 1)
            } else { random_bytes(0) }
        }, width: 2) | write("data")
        "#,
    )
    .with(|it| (it.settings.lease, it.timing.boot) = (Duration::from_secs(2), Duration::from_secs(100)))
    .tell(|run| {
        run.keep_running("gate0");
        run.until(|run| run.starts("own1") == 1);
        run.let_exit("gate0");
        run.finish();

        assert!(!run.events().iter().any(|event| matches!(event, Event::SubgraphMoved { .. })));
    });
}

#[test]
fn output_that_is_taken_in_for_an_absent_reader_begins_after_what_is_acknowledged() {
    story(
        r#"
        let items = range(3) | each(n => exec(["item{n}", "prelude=200", "differs_from=0"])) on engine()
        items | xor(1) on engine() | append("data")
        "#,
    )
    .with(|it| (it.weather.capacity, it.settings.limits.copy_bytes_a_worked_second) = (Some(2), 1))
    .tell(|run| {
        run.keep_running("item2");
        run.until(|run| run.acknowledged("data") >= 400);
        run.kill(run.root());
        run.set_capacity(1);
        run.finish();

        assert_eq!(["item0", "item1"].map(|item| run.starts(item)), [1, 1]);
    });
}

#[test]
fn a_pool_lets_go_of_an_idle_engine_for_an_item_of_another_kind() {
    story(
        r#"
        range(3) | each(n => exec(["job{n}", "prelude=9", "works_ms=4000"]) on pool(size: 2, cpus: 1 + n % 2), width: 3)
            | write("{out}/a")
        "#,
    )
    .weathers(&[Hazard::Capacity], 100);
}
