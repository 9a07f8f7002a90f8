//! The roots of one machine and its lookout, on a store that answers in order, at a rate and with a delay.

use offshoot_custody::{Answer, Certainty, Hold, LOOK_PATIENCE, LOOK_PERIOD, LOOKS_MAX, Word};
use std::collections::VecDeque;
use std::time::Duration;

const ROOTS: usize = 200;
const LEASE: Duration = Duration::from_secs(10);
const STEP: Duration = Duration::from_millis(20);
const TROUBLE: std::ops::Range<Duration> = Duration::from_secs(20)..Duration::from_secs(80);
/// What each sure root asks of the store for its own work, one request at a time.
const SAVE_PERIOD: Duration = Duration::from_secs(1);
/// A pulse and a listing.
const REQUESTS_A_LOOK: u32 = 2;
/// A pulse and two reads.
const REQUESTS_AN_ASK: u32 = 3;
const AMPLE_RATE: f64 = 1000.0;

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Look,
    Ask(usize),
    Save(usize),
}

/// Requests that follow one another.
struct Errand {
    purpose: Purpose,
    began: Duration,
    given_up_at: Duration,
    requests: u32,
    ready_at: Duration,
}

struct Trial {
    rate: f64,
    delay: Duration,
    /// What a root hears while its lookout has no news.
    late_word: Word,
    has_lookout: bool,
}

#[derive(Debug, Default)]
struct Findings {
    asks_at_once_max: usize,
    last_unsure_at: Option<Duration>,
    /// Of the first root: how often its commands have had to stop, and the most that has counted toward its deadline.
    lapses: u32,
    time_unsure_max: Option<Duration>,
}

impl Trial {
    fn run(&self) -> Findings {
        let mut holds = Vec::from_iter((0..ROOTS).map(|_| Hold::new(LEASE, Duration::ZERO)));
        let (mut queue, mut findings) = (VecDeque::<Errand>::new(), Findings::default());
        let (mut bulletin, mut credit, mut next_saves) = (Duration::ZERO, 0.0, vec![Duration::ZERO; ROOTS]);
        let mut was_sure = true;
        for now in (0..).map(|step| STEP * step).take_while(|now| *now < TROUBLE.end + 4 * LEASE) {
            let (rate, delay) = if TROUBLE.contains(&now) { (self.rate, self.delay) } else { (AMPLE_RATE, STEP) };
            let errand = |purpose, requests, patience: Duration| {
                let given_up_at = now.saturating_add(patience);
                Errand { purpose, began: now, given_up_at, requests, ready_at: now + delay }
            };
            queue.retain(|errand| now < errand.given_up_at);
            let looks = queue.iter().filter(|errand| errand.purpose == Purpose::Look).count();
            if self.has_lookout && now.as_millis() % LOOK_PERIOD.as_millis() == 0 && looks < LOOKS_MAX {
                queue.push_back(errand(Purpose::Look, REQUESTS_A_LOOK, LOOK_PATIENCE));
            }
            for (root, hold) in holds.iter_mut().enumerate() {
                let word = if bulletin > hold.sure_at() { Word::Vouches(bulletin) } else { self.late_word };
                if hold.next_look() <= now && hold.look(now, word) {
                    queue.push_back(errand(Purpose::Ask(root), REQUESTS_AN_ASK, hold.lease()));
                }
                match hold.certainty(now) {
                    Certainty::Lost => panic!("lateness has ended a root"),
                    Certainty::Unsure => findings.last_unsure_at = Some(now),
                    Certainty::Sure if next_saves[root] <= now => {
                        next_saves[root] = Duration::MAX;
                        queue.push_back(errand(Purpose::Save(root), 1, Duration::MAX));
                    }
                    Certainty::Sure => {}
                }
            }
            let is_sure = holds[0].certainty(now) == Certainty::Sure;
            findings.lapses += u32::from(std::mem::replace(&mut was_sure, is_sure) && !is_sure);
            findings.time_unsure_max = findings.time_unsure_max.max(holds[0].time_unsure());
            let asks = queue.iter().filter(|errand| matches!(errand.purpose, Purpose::Ask(_))).count();
            findings.asks_at_once_max = findings.asks_at_once_max.max(asks);
            credit = f64::min(credit, 1.0) + rate * STEP.as_secs_f64();
            while credit >= 1.0
                && let Some(mut served) = queue.pop_front_if(|errand| errand.ready_at <= now)
            {
                (credit, served.requests, served.ready_at) = (credit - 1.0, served.requests - 1, now + delay);
                match served.purpose {
                    _ if served.requests > 0 => queue.push_back(served),
                    Purpose::Look => bulletin = bulletin.max(served.began),
                    Purpose::Ask(root) => holds[root].on_answer(now, Answer::OursAfter(served.began)),
                    Purpose::Save(root) => next_saves[root] = now + SAVE_PERIOD,
                }
            }
        }
        findings
    }
}

const OVERLOAD: Trial = Trial { rate: ROOTS as f64 / 10.0, delay: STEP, late_word: Word::Waits, has_lookout: true };

fn has_recovered(findings: &Findings) -> bool {
    findings.last_unsure_at.is_some_and(|time| time < TROUBLE.end + 2 * LEASE)
}

#[test]
fn a_tenth_of_the_rate_causes_no_request_and_all_go_on_soon_after_it() {
    let findings = OVERLOAD.run();
    assert!(findings.asks_at_once_max == 0 && has_recovered(&findings), "{findings:?}");
}

#[test]
fn roots_that_stood_in_for_a_late_lookout_would_be_found_out() {
    assert!(Trial { late_word: Word::Nothing, ..OVERLOAD }.run().asks_at_once_max >= ROOTS);
}

#[test]
fn roots_with_no_lookout_have_a_few_asks_each_under_way() {
    let findings = Trial { late_word: Word::Nothing, has_lookout: false, ..OVERLOAD }.run();
    assert!(findings.asks_at_once_max <= 4 * ROOTS && has_recovered(&findings), "{findings:?}");
}

#[test]
fn two_seconds_a_request_leave_every_root_sure() {
    for (has_lookout, late_word) in [(true, Word::Waits), (false, Word::Nothing)] {
        let trial = Trial { rate: AMPLE_RATE * 10.0, delay: Duration::from_secs(2), late_word, has_lookout };
        assert_eq!(trial.run().last_unsure_at, None, "with a lookout: {has_lookout}");
    }
}

#[test]
fn answers_that_are_always_late_stop_a_roots_commands_once_and_count_toward_its_deadline() {
    for (has_lookout, late_word, delays) in [(true, Word::Waits, 2500..5000), (false, Word::Nothing, 2000..3400)] {
        for delay in delays.step_by(200).map(Duration::from_millis) {
            let findings = Trial { rate: AMPLE_RATE * 10.0, delay, late_word, has_lookout }.run();
            let has_held_still = findings.time_unsure_max > Some(4 * LEASE) && has_recovered(&findings);
            assert!(findings.lapses == 0 || (findings.lapses == 1 && has_held_still), "{delay:?}: {findings:?}");
        }
    }
}

#[test]
fn late_answers_that_leave_no_gap_for_a_lease_end_a_lapse() {
    let (mut hold, age) = (Hold::new(LEASE, Duration::ZERO), LEASE / 10 * 7);
    let certainties = (20..26).map(|quarter| LEASE / 4 * quarter).map(|now| {
        hold.on_answer(now, Answer::OursAfter(now - age));
        hold.certainty(now) == Certainty::Sure
    });
    assert_eq!(Vec::from_iter(certainties), [false, false, false, false, true, true]);
}

#[test]
fn a_lapse_lasts_no_longer_for_those_before_it() {
    let (mut hold, age) = (Hold::new(LEASE, Duration::ZERO), LEASE / 10 * 7);
    // Of each twelve late answers, the last two go missing.
    for quarter in (12..120).filter(|quarter| quarter % 12 < 10) {
        let now = LEASE / 4 * quarter;
        hold.on_answer(now, Answer::OursAfter(now - age));
        assert_eq!(hold.certainty(now) == Certainty::Sure, quarter % 12 >= 4, "at {now:?}");
    }
}

#[test]
fn a_pause_of_the_root_is_no_wait_for_the_store() {
    let (mut hold, woken_at) = (Hold::new(LEASE, Duration::ZERO), 100 * LEASE);
    assert!(hold.look(woken_at, Word::Nothing));
    assert_eq!((hold.certainty(woken_at), hold.time_unsure()), (Certainty::Unsure, None));
    while hold.next_look() <= woken_at + LEASE {
        hold.look(hold.next_look(), Word::Nothing);
    }
    assert_eq!(hold.time_unsure(), Some(LEASE / 4));
    hold.on_answer(woken_at + LEASE, Answer::Fenced);
    assert_eq!(hold.certainty(woken_at + LEASE), Certainty::Lost);
}
