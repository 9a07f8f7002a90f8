//! Engines die in the middle of a stream.

use crate::support::processes::Signal;
use crate::support::*;

const SIZE: usize = 160 * MIB;
const RELAY_STAGES: [&str; 4] = ["xor", "xor#2", "xor#3", "xor#4"];

/// Runs `relay.flow` or `nested.flow` on a file, and lets `fault` loose while the stream is held up at `offset`.
#[track_caller]
fn survives(name: &str, size: usize, offset: usize, fault: impl FnOnce(&Folder, &mut Run<'_>)) -> Ended {
    let folder = Folder::new();
    let expected = xor(folder.input("in", size), if name == "relay" { 15 } else { NESTED_MASK });
    let mut run = folder.start(&printing_program(name), "source=in --memory 64MiB");
    run.read_to(offset);
    fault(&folder, &mut run);
    let ended = run.succeeds();
    assert_same(&ended.stdout, &expected);
    ended.assert_kept_to(64);
    ended
}

#[test]
fn any_engine_of_a_relay_is_replaced_alone() {
    for stage in RELAY_STAGES {
        let ended = survives("relay", SIZE, 20 * MIB, |_, run| {
            let engine = run.engine(stage, 1);
            run.lose(&engine);
        });
        assert_eq!((ended.events.restarted(), ended.events.lost().len()), (vec![stage.to_owned()], 1));
    }
}

#[test]
fn any_level_of_a_nest_is_replaced_with_the_levels_below_it() {
    for depth in 1..=4 {
        let ended = survives("nested", SIZE, 20 * MIB, |_, run| {
            let engine = run.engine_at(depth);
            run.lose(&engine);
        });
        let starts = |level| ended.events.started().iter().filter(|engine| engine.depth == level).count();
        assert_eq!([1, 2, 3, 4].map(starts), [1, 2, 3, 4].map(|level| if level < depth { 1 } else { 2 }));
    }
}

#[test]
#[ignore = "needs 3 GB of memory"]
fn a_late_death_redoes_only_the_end_of_the_stream() {
    for (name, depth) in [("relay", 1), ("nested", 2)] {
        let ended = survives(name, 1024 * MIB, 800 * MIB, |_, run| {
            let engine = run.engine_at(depth);
            run.lose(&engine);
        });
        assert!((1..256_000_000).contains(&ended.bytes_redone()), "{}", ended.outcome);
    }
}

#[test]
fn a_replacement_may_die_during_recovery() {
    let ended = survives("relay", SIZE, 20 * MIB, |_, run| {
        for (stage, attempt) in [("xor#3", 1), ("xor#3", 2), ("xor#2", 1)] {
            let engine = run.engine(stage, attempt);
            run.lose(&engine);
        }
    });
    assert_eq!(ended.events.restarted(), ["xor#2", "xor#3", "xor#3"]);
}

#[test]
fn every_engine_may_die_at_once_and_again() {
    let ended = survives("relay", SIZE, 10 * MIB, |folder, run| {
        for wave in 1..=2 {
            run.read_to(wave as usize * 20 * MIB);
            let engines = RELAY_STAGES.map(|stage| run.engine(stage, wave));
            engines.iter().for_each(|engine| folder.kill(engine.pid));
            engines.iter().for_each(|engine| run.until_lost(engine));
        }
    });
    assert_eq!(ended.events.restarted().len(), 8);
}

#[test]
fn a_pause_shorter_than_the_lease_restarts_nothing() {
    let ended = survives("nested", SIZE, 20 * MIB, |folder, run| {
        let pid = run.engine_at(2).pid;
        folder.signal(pid, Signal::STOP);
        keep_up_for(2.0);
        folder.signal(pid, Signal::CONT);
    });
    ended.assert_nothing_restarted();
}

#[test]
fn what_came_from_stdin_is_not_lost_with_an_engine() {
    for (name, depth, mask) in [("relay", 1, 15), ("nested", 2, NESTED_MASK)] {
        let (folder, input) = (Folder::new(), noise(96 * MIB, 0));
        let mut run = folder.start(&piped_program(name), "out=out --memory 64MiB");
        for part in input.chunks(32 * MIB) {
            run.feed(part);
            let engine = run.engine_at(depth);
            run.lose(&engine);
            run.engine(&engine.subgraph, engine.attempt + 1);
        }
        run.succeeds().assert_kept_to(64);
        assert_same(&folder.read("out"), &xor(input, mask));
    }
}

const CHAIN: &str = r#"
    read("in") | xor(1) on engine()
        | sh('''tally command > /dev/null; cat''', repeatable: true) on engine()
        | xor(2) on engine() | stdout()"#;

/// Says how often the command ran.
fn lose_in_chain(subgraph: &str) -> (usize, Ended) {
    let folder = Folder::new();
    let expected = xor(folder.input("in", 2 * SIZE), 3);
    let mut run = folder.start_body(CHAIN, "--memory 64MiB");
    run.read_to(100 * MIB);
    let engine = run.engine(subgraph, 1);
    run.lose(&engine);
    let ended = run.succeeds();
    assert_same(&ended.stdout, &expected);
    assert_eq!(ended.events.restarted(), [subgraph]);
    ended.assert_kept_to(64);
    (folder.tally("command"), ended)
}

#[test]
fn a_command_does_not_run_again_for_a_neighbours_death() {
    assert_eq!([lose_in_chain("xor").0, lose_in_chain("xor#2").0], [1, 1]);
}

#[test]
fn a_lost_command_reads_its_input_again_from_the_start() {
    let (runs, ended) = lose_in_chain("sh");
    assert!(runs == 2 && ended.bytes_redone() >= 100 * MIB, "{runs} runs, {}", ended.outcome);
}

#[test]
fn steps_with_state_survive_a_death() {
    let body = r#"
        let numbered = stdin() | lines() on engine() | enumerate() on engine() | map(it => "{it.index}:{it.item}")
        let text = numbered | unlines() | gzip(1) on engine() | gunzip() on engine()
        concat(text, "{text | sha256() on engine()}\n" | bytes()) | write("out")"#;
    let (folder, input) = (Folder::new(), data::numbered_lines(0..1_000_000));
    let mut run = folder.start_body(body, "");
    run.until("all five started", |events| events.started().len() == 5);
    for (engine, part) in run.events().started().iter().zip(input.as_bytes().chunks(input.len().div_ceil(5))) {
        run.feed(part);
        run.lose(engine);
    }
    assert_eq!(run.succeeds().events.lost().len(), 5);
    let text: String = (0..1_000_000).map(|number| format!("{number}:{number}\n")).collect();
    assert_same(&folder.read("out"), format!("{text}{}", sha256(text.as_bytes())).as_bytes());
}

#[test]
fn any_level_of_the_tree_survives_a_death() {
    let body = "treatment main() { stdin() | branch() on engine() | append(\"out\") }";
    let text = program("tree").replace("treatment main(", "treatment unused(").replace("64MiB", "16MiB") + body;
    // These are the subgraphs that are unfinished at 41 MiB.
    for subgraph in ["branch", "branch/fan", "branch/fan/each[2]/leaf_pair", "branch/fan/each[2]/leaf_pair/each[2]/xor"]
    {
        let (folder, input) = (Folder::new(), noise(70 * MIB, 0));
        let mut run = folder.start(&text, "");
        run.feed(&input[..41 * MIB]);
        run.until("all that was fed came through", |events| events.acknowledged("out") == 41 * MIB);
        let engine = run.engine(subgraph, 1);
        run.lose(&engine);
        run.feed(&input[41 * MIB..]);
        assert!(run.succeeds().events.restarted().contains(&subgraph.into()));
        assert_same(&folder.read("out"), &xor(input, 15));
    }
}

#[test]
fn a_kill_that_races_completion_never_gives_a_false_success() {
    let body = r#"stdin() | exec(["cat"]) on engine() | xor(1) on engine() | write("out")"#;
    let (input, mut dice) = (noise(MIB, 0), fastrand::Rng::with_seed(1));
    let expected = xor(input.clone(), 1);
    let race = |round: usize| {
        let folder = Folder::new();
        // With one attempt, a kill that lands in time must fail the run.
        let mut run = folder.start_body(body, if round % 4 < 2 { "--attempts 1" } else { "" });
        let engines = ["exec", "xor"].map(|subgraph| run.engine(subgraph, 1));
        run.feed(&input);
        drop(run.take_input());
        keep_up_for(dice.f64().powi(3) * 0.1);
        folder.try_signal(engines[round % 2].pid, Signal::KILL);
        let ended = run.exits();
        if ended.status == "succeeded" {
            assert_same(&folder.read("out"), &expected);
        } else {
            assert!(round % 4 < 2 && ended.status == "failed" && !folder.has("out"), "{}", ended.outcome);
            ended.assert_says("lost");
        }
        folder.assert_no_process_is_left();
        ended.events.lost().len()
    };
    assert!((0..200).map(race).sum::<usize>() > 0);
}

#[test]
fn any_engine_of_the_diamond_may_die_while_it_spools() {
    for subgraph in ["artifact/exec", "digest/sha256", "concat"] {
        let (folder, input) = (Folder::new(), noise(SIZE, 0));
        let mut run = folder.start(&piped_program("diamond"), "out=out --memory 64MiB");
        run.feed(&input[..SIZE / 2]);
        run.status_where("an engine spooled", |status| {
            status["engines"].as_array().unwrap().iter().any(|it| it["spooled_bytes"] != 0)
        });
        let engine = run.engine(subgraph, 1);
        run.lose(&engine);
        run.feed(&input[SIZE / 2..]);
        run.succeeds().assert_kept_to(64);
        assert_same(&folder.read("out"), &[sha256(&input).as_bytes(), &input].concat());
    }
}

#[test]
fn files_that_are_being_saved_survive_a_death() {
    let (folder, input) = (Folder::new(), noise(30 * MIB, 0));
    let body = r#"stdin() | chunks(4MiB) on engine() | tar() on engine() | untar() on engine() | write_files("out")"#;
    let mut run = folder.start_body(body, "");
    for (part, subgraph) in input.chunks(10 * MIB).zip(["chunks", "tar", "untar"]) {
        run.feed(part);
        let engine = run.engine(subgraph, 1);
        run.lose(&engine);
        let mut shown = folder.files("out").into_iter().filter(|name| !name.starts_with('.'));
        assert!(shown.all(|name| folder.read(&format!("out/{name}")).len() == 4 * MIB));
    }
    run.succeeds();
    let saved: Vec<_> = folder.files("out").iter().map(|name| folder.read(&format!("out/{name}"))).collect();
    assert_same(&saved.concat(), &input);
}
