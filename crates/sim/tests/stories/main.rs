//! Scripted runs of the production core on the virtual clock. Each aims a fault at one rule of recovery.

mod acknowledging;
mod capacity;
mod chains;
mod changed_values;
mod checkpoints;
mod costs;
mod critical_paths;
mod depth;
mod discarded;
mod dormancy;
mod editions;
mod endings;
mod engines;
mod feeding;
mod fetching_ahead;
mod following;
mod frozen_once;
mod giving_way;
mod gpus;
mod guessing;
mod hidden_readers;
mod holding_still;
mod jammed_pools;
mod jobs;
mod linking;
mod links;
mod losses;
mod lost_pages;
mod moving;
mod named_pools;
mod notice;
mod only_once;
mod outgrowing;
mod outliving;
mod output_pipes;
mod parking;
mod places;
mod queueing;
mod refused_commits;
mod remaking;
mod repeating;
mod restarting;
mod resuming;
mod retrying;
mod reusing;
mod room;
mod searching;
mod second_copies;
mod setbacks;
mod settling;
mod settling_items;
mod sharing;
mod sifting;
mod silences;
mod staging;
mod stale_verdicts;
mod standing;
mod start_order;
mod stragglers;
mod sweeps;
mod waste;
mod wide_losses;

use offshoot_sim::Story;

/// A story whose program is `main` with this body, after any treatments that precede a line of `---`.
fn story(program: &str) -> Story {
    let (treatments, body) = program.split_once("---").unwrap_or(("", program));
    Story::new(&format!("{treatments}\ntreatment main(dir: String, out: String) {{{body}}}"))
}
