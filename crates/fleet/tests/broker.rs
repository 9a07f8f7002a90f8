//! Single steps of the broker. Whole runs are in the orchestrator's model test.

use offshoot_fleet::{Broker, Decision, Milestone, Notice, Order, Policy, Priority, Want};
use offshoot_graph::Needs;
use std::time::Duration;

const ROOT: u64 = 100;

struct Story {
    broker: Broker,
    now: Duration,
}

impl Story {
    fn new() -> Self {
        Self { broker: Broker::new(Policy::default(), Duration::from_secs(6), ROOT, 0), now: Duration::ZERO }
    }

    fn decisions(&mut self) -> Vec<Decision> {
        std::iter::from_fn(|| self.broker.poll()).collect()
    }

    /// Gives the engine that is asked for.
    fn want(&mut self, want: Want) -> u64 {
        self.broker.want(self.now, want);
        let [Decision::Order(Order::Start { engine, .. })] = self.decisions()[..] else { panic!("expected one start") };
        engine
    }

    fn place(&mut self, want: Want) -> u64 {
        let id = want.id;
        let engine = self.want(want);
        assert!(self.broker.arrived(self.now, engine));
        assert_eq!(self.decisions(), [Decision::Assign { want: id, engine }]);
        engine
    }

    fn queue(&mut self, want: Want) {
        let engine = self.want(want);
        assert_eq!(
            self.notice(Notice::Queued {
                engine,
                reason: "full".into(),
                among: Needs::default(),
                holders: None,
                is_far: false
            }),
            []
        );
    }

    fn notice(&mut self, notice: Notice) -> Vec<Decision> {
        self.broker.notice(self.now, notice);
        self.decisions()
    }

    /// Stops at the first decisions that cost something.
    fn wait(&mut self, seconds: u64) -> Vec<Decision> {
        self.wait_for(seconds, |decision| !matches!(decision, Decision::Unload { .. }))
    }

    fn wait_for(&mut self, seconds: u64, counts: fn(&Decision) -> bool) -> Vec<Decision> {
        let end = self.now + Duration::from_secs(seconds);
        while let Some(at) = self.broker.poll_timeout().filter(|at| *at <= end) {
            self.now = at;
            self.broker.tick(at);
            let decisions = self.decisions();
            if decisions.iter().any(counts) {
                return decisions;
            }
        }
        self.now = end;
        Vec::new()
    }
}

fn item(id: u64, parent: u64, item: u64) -> Want {
    Want { id, parent, subgraph: format!("part[{item}]"), items: vec![item], ..Want::default() }
}

fn step(id: u64) -> Want {
    Want { id, parent: ROOT, subgraph: format!("step{id}"), ..Want::default() }
}

#[test]
fn the_first_engine_to_arrive_goes_to_the_earliest_item() {
    let mut story = Story::new();
    let (first, second) = (story.want(item(1, ROOT, 9)), story.want(item(2, ROOT, 3)));
    assert_eq!((first, second), (ROOT + 1, ROOT + 2));
    assert!(story.broker.arrived(story.now, first));
    assert_eq!(story.decisions(), [Decision::Assign { want: 2, engine: first }]);
    story.broker.unwant(story.now, 1);
    assert_eq!(story.decisions(), [Decision::Order(Order::Release { engine: second, unused: true, silent: false })]);
    assert!(!story.broker.arrived(story.now, second));
    assert_eq!(story.broker.poll_timeout(), None);
}

#[test]
fn an_engine_that_the_orchestrator_forgot_works_on() {
    let mut story = Story::new();
    let engine = story.place(step(1));
    assert_eq!(story.notice(Notice::Refused { engine, reason: "unknown".into(), permanent: false }), []);
    let exited = Notice::Exited { engine, reason: "killed".into(), survivor: None };
    assert_eq!(story.notice(exited.clone()), [Decision::Exited { engine, reason: "killed".into() }]);
    assert_eq!(story.notice(exited), []);
}

#[test]
fn a_pinned_engine_is_never_given_back() {
    for pinned in [false, true] {
        let mut story = Story::new();
        let (early, late) = (story.place(item(1, ROOT, 0)), story.place(item(2, ROOT, 1)));
        let deploy = story.place(item(3, late, 1));
        if pinned {
            story.broker.pin(deploy);
        }
        story.queue(item(4, early, 0));
        assert_eq!(story.wait(10), Vec::from_iter((!pinned).then_some(Decision::Evict { engine: deploy })));
        let reclaimed =
            story.notice(Notice::Reclaim { among: Needs::default(), up_to: Priority::Essential, holders: None });
        assert_eq!(reclaimed, [Decision::Evict { engine: early }]);
    }
}

#[test]
fn only_an_engine_that_would_help_is_given_back() {
    let mut story = Story::new();
    let (early, _late) = (story.place(item(1, ROOT, 0)), story.place(item(2, ROOT, 1)));
    let reclaim = |up_to| Notice::Reclaim { among: Needs::default(), up_to, holders: Some([early].into()) };
    assert_eq!(story.notice(reclaim(Priority::Wanted)), []);
    assert_eq!(story.notice(reclaim(Priority::Essential)), [Decision::Evict { engine: early }]);
}

#[test]
fn progress_by_a_rival_puts_off_the_deadline() {
    let mut story = Story::new();
    let busy = story.place(step(1));
    story.queue(step(2));
    assert_eq!(story.broker.waiting().map(|(_, why)| why).collect::<Vec<_>>(), ["full; this run holds 1"]);
    for _ in 0..5 {
        assert_eq!(story.wait(200), []);
        story.broker.progress(story.now, busy);
    }
    assert!(matches!(story.wait(1000)[0], Decision::NoEngine { want: 2, .. }));
    assert_eq!(story.now, Duration::from_secs(1300));
}

#[test]
fn an_optional_want_never_fails_the_run() {
    let mut story = Story::new();
    let engine = story.want(Want { optional: true, ..step(1) });
    story.notice(Notice::Refused { engine, reason: "never".into(), permanent: true });
    assert_eq!(story.wait(10_000), []);
    let engine = story.want(step(2));
    assert!(story.notice(Notice::Refused { engine, reason: "never".into(), permanent: true }).iter().any(|decision| {
        matches!(decision, Decision::NoEngine { want: 2, message } if message.contains("`step2`") && message.contains("never"))
    }));
}

#[test]
fn a_later_item_gives_way_at_any_step_but_another_each_does_not() {
    for (name, evicted) in [("part[1]/build", true), ("other[1]/build", false)] {
        let mut story = Story::new();
        let later = story.place(Want { subgraph: name.into(), ..item(1, ROOT, 1) });
        story.queue(Want { subgraph: "part[0]/test".into(), ..item(2, ROOT, 0) });
        assert_eq!(story.wait(10), Vec::from_iter(evicted.then_some(Decision::Evict { engine: later })));
    }
}

#[test]
fn waiting_for_an_earlier_item_is_not_counted() {
    let mut story = Story::new();
    story.place(Want { subgraph: "part[0]/test".into(), ..item(1, ROOT, 0) });
    story.queue(Want { subgraph: "part[1]/build".into(), ..item(2, ROOT, 1) });
    assert_eq!(story.wait(1000), []);
}

#[test]
fn a_step_that_has_moved_is_needed_like_any_other() {
    let mut story = Story::new();
    let moved = story.place(Want { optional: true, moves: true, nests: true, ..step(1) });
    let (early, late) = (story.place(item(2, moved, 0)), story.place(item(3, moved, 1)));
    story.queue(item(4, early, 0));
    assert_eq!(story.wait(10), [Decision::Evict { engine: late }]);
}

#[test]
fn engines_that_vanish_on_their_way_are_asked_for_again_at_a_steady_pace() {
    let mut story = Story::new();
    let mut engine = story.want(step(1));
    for _ in 0..5 {
        assert_eq!(story.notice(Notice::Accepted { engine }), []);
        let next = story.wait(45).into_iter().rev().find_map(|decision| match decision {
            Decision::Order(Order::Start { engine, .. }) => Some(engine),
            _ => None,
        });
        engine = next.expect("nothing was asked for in 45 s");
    }
    assert!(story.broker.arrived(story.now, engine));
    assert_eq!(story.decisions()[0], Decision::Assign { want: 1, engine });
}

fn at(path: &[u64], want: Want) -> Want {
    Want { path: path.into(), ..want }
}

#[test]
fn a_later_step_gives_way_once_it_stands_still_with_its_output_taken() {
    let mut story = Story::new();
    let later = story.place(at(&[1], step(1)));
    story.queue(at(&[0], step(2)));
    for _ in 0..20 {
        story.broker.progress(story.now, later);
        assert_eq!(story.wait(3), []);
    }
    assert_eq!(story.wait_for(10, |_| true), [Decision::Unload { engine: later }]);
    assert_eq!(story.wait(10), [Decision::KeepInputs { engine: later }, Decision::Evict { engine: later }]);
}

#[test]
fn an_earlier_step_is_unloaded_and_never_gives_way() {
    let mut story = Story::new();
    let earlier = story.place(at(&[0], step(1)));
    story.queue(at(&[1], step(2)));
    assert_eq!(story.wait_for(10, |_| true), [Decision::Unload { engine: earlier }]);
    assert!(matches!(story.wait(1000)[0], Decision::NoEngine { want: 2, .. }));
    assert_eq!(story.now, Policy::default().deadline);
}

#[test]
fn a_pause_of_the_root_is_no_wait_for_an_engine() {
    let mut story = Story::new();
    let engine = story.want(step(1));
    story.notice(Notice::Accepted { engine });
    story.now += 10 * Policy::default().deadline;
    story.broker.tick(story.now);
    assert_eq!(story.decisions(), []);
    assert!(story.broker.arrived(story.now, engine));
    assert_eq!(story.decisions(), [Decision::Assign { want: 1, engine }]);
}

/// A build with this option, and one test of its files. Both are wanted, and the build has begun. Gives its engine.
fn build_and_test(story: &mut Story, option: &str) -> u64 {
    let text = format!(
        r#"treatment main() {{
            let build = exec(["make"], keep: ["app"]{option}) on engine(cpus: 2)
            let test = exec(["test"], files: build.files) on engine()
        }}"#
    );
    let program = offshoot_lang::compile("main.flow", &|_| Ok(text.as_str().into()), &Default::default()).unwrap();
    story.broker.forecast(story.now, offshoot_fleet::forecast(&program, &[], &|_| None));
    let needs = Needs { cpus: Some(2), ..Needs::default() };
    let build = story.place(Want { subgraph: "build/exec".into(), needs, ..step(1) });
    story.broker.command(story.now, build, "build/exec", Milestone::Began);
    story.broker.want(story.now, Want { subgraph: "test/exec".into(), ..step(2) });
    build
}

impl Story {
    /// Has the engine work until there are decisions.
    fn work(&mut self, engine: u64) -> Vec<Decision> {
        let second = |_| {
            self.broker.progress(self.now, engine);
            Some(self.wait(1)).filter(|decisions| !decisions.is_empty())
        };
        (0..10_000).find_map(second).unwrap_or_default()
    }
}

#[test]
fn an_engine_is_asked_for_one_start_before_its_inputs_are_expected() {
    let mut story = Story::new();
    let build = build_and_test(&mut story, ", expect: 10m");
    assert!(matches!(story.work(build)[..], [Decision::Order(Order::Start { .. })]));
    assert!((570..590).contains(&story.now.as_secs()), "{:?}", story.now);
}

#[test]
fn with_no_estimate_an_idle_engine_goes_within_a_minute_and_another_comes_with_the_inputs() {
    let mut story = Story::new();
    let build = build_and_test(&mut story, "");
    let [Decision::Order(Order::Start { engine, .. })] = story.decisions()[..] else { panic!("expected one start") };
    story.broker.arrived(story.now, engine);
    assert_eq!(story.decisions(), [Decision::Assign { want: 2, engine }]);
    assert_eq!(story.work(build), [Decision::KeepInputs { engine }, Decision::Postpone { engine }]);
    assert!(story.now < Duration::from_secs(60));
    story.broker.finished(story.now, engine);
    story.broker.want(story.now, Want { subgraph: "test/exec".into(), ..step(3) });
    assert_eq!(story.decisions(), [Decision::Order(Order::Release { engine, unused: false, silent: false })]);
    assert_eq!(story.work(build), []);
    story.broker.command(story.now, build, "build/exec", Milestone::Delivered);
    assert!(matches!(story.decisions()[..], [Decision::Order(Order::Start { priority: Priority::Essential, .. })]));
}

#[test]
fn engines_are_asked_for_once_for_the_items_that_follow_in_a_graph() {
    let mut story = Story::new();
    let mut starts = |id, followers| {
        story.broker.want(story.now, Want { followers: Some(followers), ..item(id, ROOT, id) });
        story.decisions().iter().filter(|it| matches!(it, Decision::Order(Order::Start { .. }))).count()
    };
    assert_eq!([starts(1, 5), starts(2, 4), starts(3, 3)], [6, 0, 0]);
}

impl Story {
    /// Hosts have no room for it, and these engines of the run hold some of what it lacks.
    fn queue_behind(&mut self, want: Want, holders: &[u64]) {
        let (engine, holders) = (self.want(want), Some(holders.iter().copied().collect()));
        assert_eq!(
            self.notice(Notice::Queued {
                engine,
                reason: "full".into(),
                among: Needs::default(),
                holders,
                is_far: false
            }),
            []
        );
    }
}

fn with_cores(cpus: u64, want: Want) -> Want {
    Want { needs: Needs { cpus: Some(cpus), ..Needs::default() }, path: vec![want.id], ..want }
}

#[test]
fn only_an_engine_that_holds_what_is_lacking_and_will_end_excuses_a_wait() {
    for (is_holder, is_live) in [(true, false), (false, false), (true, true)] {
        let mut story = Story::new();
        let engine = story.place(step(1));
        if is_live {
            story.broker.pin(engine);
            story.broker.note_endless(engine);
        }
        story.queue_behind(with_cores(8, step(2)), &Vec::from_iter(is_holder.then_some(engine)));
        let mut ending = story.work(engine);
        ending.retain(|decision| matches!(decision, Decision::NoEngine { want: 2, .. }));
        let expected = if is_holder && !is_live { (0, 10_000) } else { (1, Policy::default().deadline.as_secs()) };
        assert_eq!((ending.len(), story.now.as_secs()), expected);
    }
}

#[test]
fn an_item_behind_a_live_one_has_the_deadline() {
    let mut story = Story::new();
    let engine = story.place(item(1, ROOT, 0));
    story.broker.pin(engine);
    story.broker.note_endless(engine);
    story.queue(item(2, ROOT, 1));
    assert!(matches!(story.work(engine)[..], [Decision::NoEngine { want: 2, .. }, ..]));
    assert_eq!(story.now.as_secs(), Policy::default().deadline.as_secs());
}

#[test]
fn a_small_step_passes_a_large_one_until_it_has_had_to_give_way() {
    let mut story = Story::new();
    story.broker.want(story.now, with_cores(8, step(1)));
    let [Decision::Order(Order::Start { engine: large, .. })] = story.decisions()[..] else {
        panic!("expected a start")
    };
    let held_by = |holders: &[u64]| {
        let holders = Some(holders.iter().copied().collect());
        Notice::Queued { engine: large, reason: "full".into(), among: Needs::default(), holders, is_far: false }
    };
    story.notice(held_by(&[]));
    let engine = story.place(with_cores(1, step(2)));
    story.notice(held_by(&[engine]));
    assert_eq!(story.wait(60), [Decision::KeepInputs { engine }, Decision::Evict { engine }]);
    story.broker.lost(story.now, &[engine]);
    story.broker.want(story.now, Want { id: 3, ..with_cores(1, step(2)) });
    assert_eq!(story.decisions(), [Decision::Order(Order::Release { engine, unused: false, silent: false })]);
}

#[test]
fn a_machine_is_shunned_before_the_replacement_of_its_engine_is_asked_for() {
    let mut story = Story::new();
    let (silent, lost) = (story.place(step(1)), story.place(step(2)));
    story.broker.want(story.now, Want { replaces: Some(silent), ..step(3) });
    assert_eq!(story.decisions()[0], Decision::Order(Order::Shun { engine: silent }));
    story.broker.lost(story.now, &[lost]);
    assert_eq!(story.decisions()[0], Decision::Order(Order::Shun { engine: lost }));
}

fn preferring_spot(id: u64) -> Want {
    Want { needs: Needs { prefer: ["spot".into()].into(), ..Needs::default() }, ..item(id, ROOT, id) }
}

fn tags_asked_for(decisions: &[Decision]) -> Vec<(u64, String)> {
    let tags = |decision: &Decision| match decision {
        Decision::Order(Order::Start { engine, needs, .. }) => Some((*engine, needs.tags.join(","))),
        _ => None,
    };
    decisions.iter().filter_map(tags).collect()
}

#[test]
fn a_preference_is_dropped_after_a_refusal_or_a_short_wait_and_is_tried_again_later() {
    let engine = ROOT + 1;
    let refused = Notice::Refused { engine, reason: "no such host".into(), permanent: true };
    let queued =
        Notice::Queued { engine, reason: "full".into(), among: Needs::default(), holders: None, is_far: false };
    for (answer, seconds) in [(refused, 0), (queued, 2)] {
        let mut story = Story::new();
        story.broker.want(story.now, preferring_spot(1));
        assert_eq!(tags_asked_for(&story.decisions()), [(engine, "spot".into())]);
        let decisions = Some(story.notice(answer)).filter(|it| !it.is_empty()).unwrap_or_else(|| story.wait(10));
        assert_eq!((tags_asked_for(&decisions), story.now.as_secs()), (vec![(engine + 1, String::new())], seconds));
        assert!(story.broker.arrived(story.now, engine + 1));
        assert_eq!(story.decisions(), [Decision::Assign { want: 1, engine: engine + 1 }]);
        assert_eq!(story.wait(31), []);
        story.broker.want(story.now, preferring_spot(2));
        assert_eq!(tags_asked_for(&story.decisions()), [(engine + 2, "spot".into())]);
    }
}

#[test]
fn a_run_that_is_turned_away_lacks_its_engine_until_one_is_accepted() {
    let mut story = Story::new();
    let engine = story.want(step(1));
    story.notice(Notice::Refused { engine, reason: "no host".into(), permanent: false });
    assert_eq!(story.broker.shortfall(), None);
    story.notice(Notice::TurnedAway { engine: engine + 1, reason: "no host".into() });
    assert_eq!(story.broker.shortfall().unwrap().reason, "no host");
    story.notice(Notice::Accepted { engine: engine + 2 });
    assert!(!story.broker.is_far_back());
}

#[test]
fn a_root_that_comes_back_at_the_deadline_ends_at_once_unless_there_is_room() {
    let (engine, among) = (ROOT + 1, Needs::default());
    let full = Notice::Queued { engine, reason: "full".into(), among, holders: None, is_far: false };
    let deadline = Policy::default().deadline.as_secs();
    for (answer, seconds) in [(full, 0), (Notice::Quiet, 2), (Notice::Accepted { engine }, deadline)] {
        let mut story = Story::new();
        story.broker.carry_wait_over(Needs::default(), Duration::ZERO);
        story.want(step(1));
        let is_verdict = |decision: &Decision| matches!(decision, Decision::NoEngine { .. });
        assert!(story.notice(answer).iter().any(is_verdict) || !story.wait_for(1000, is_verdict).is_empty());
        assert_eq!(story.now.as_secs(), seconds);
    }
}
