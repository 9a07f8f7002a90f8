//! A result is reused only with the very attempts that it waited for. Results go missing at random, so `deploy` runs again in
//! some runs, and the oracle refuses a `smoke` from before that.

use offshoot_sim::generate::Generated;
use offshoot_sim::{Options, over_seeds, simulate};

const DEPLOY: &str = r#"["deploy", "prelude=40", "differs_from=30"], stdin: bytes("x")"#;
const SMOKE: &str = r#"["smoke", "prelude=4", "differs_from=0", "follows=deploy"]"#;

/// How many followers were reused.
fn check(options: &Options, seeds: u64, about: &str) -> u64 {
    let reused = |seed| {
        let verdict = simulate(seed, options, None);
        assert_eq!(verdict.failure, None, "--seed {seed} {about}");
        verdict.tally.get("followers reused").copied().unwrap_or(0)
    };
    over_seeds(0..seeds, reused).into_iter().sum()
}

/// The steps give `deployed` and `smoke`.
fn is_reused_only_with_it(steps: &str) {
    let steps = steps.replace("DEPLOY", DEPLOY).replace("FED", r#"SMOKE, stdin: bytes("x")"#).replace("SMOKE", SMOKE);
    let saving = r#"concat(deployed, smoke) | write("released")"#;
    let program = format!("treatment main(dir: String, out: String) {{\n{steps}\n{saving}\n}}");
    let options = Options { program: Some(Generated::written(&program)), reuses: true, ..Options::default() };
    assert!(check(&options, 24, &program) > 0, "nothing was reused in {program}");
}

#[test]
fn whatever_waits_for_a_command_is_reused_only_with_it() {
    let ways = [
        "exec(FED, after: [deploy]) on engine()",
        "exec(FED, after: [deployed | take(1) | count() on engine()])",
        "exec(FED, env: { A: deploy.status })",
        "exec(FED, after: [range(2) | each(n => n + deploy.status) | count()])",
        "exec(FED, after: [(try { deployed | sha256() }).ok])",
        r#"exec(FED, after: [exec(["between"], after: [deploy], cache: true)])"#,
        r#"exec(FED, after: [exec(["between"], stdin: bytes("x"), after: [deploy], repeatable: true)])"#,
        "deployed | filter(byte => false) | exec(SMOKE) on engine()",
        "deployed | take(1) | each(byte => exec(FED).stdout on pool(size: 1))",
        "deployed | take(1) | each(byte => range(1)) | each(n => exec(FED).stdout)",
        "deployed | take(1) | each(byte => exec(FED).stdout, keep_going: true)",
        "range(1) | each(n => exec(FED, after: [deploy]).stdout, keep_going: true)",
        r#"if deploy.status == 0 { exec(FED).stdout } else { bytes("") }"#,
    ];
    for way in ways {
        is_reused_only_with_it(&format!(
            "let deploy = exec(DEPLOY) on engine(); let deployed = deploy.stdout; let smoke = {way}"
        ));
    }
}

#[test]
fn so_is_whatever_waits_for_an_each_that_holds_it() {
    for way in [
        "exec(FED, after: [deployed | filter(byte => false) | count()])",
        "deployed | take(1) | each(byte => exec(FED).stdout)",
    ] {
        is_reused_only_with_it(&format!(
            "let deployed = range(1) | each(n => exec(DEPLOY).stdout on pool(size: 1)); let smoke = {way}"
        ));
    }
}

#[test]
fn so_is_whatever_waits_only_to_hear_that_it_has_not_failed() {
    is_reused_only_with_it(
        "let tried = try { exec(DEPLOY).stdout }; let deployed = tried.value; let smoke = exec(FED, after: [tried.ok])",
    );
}

#[test]
fn so_are_the_followers_in_random_programs() {
    let mut options = Options { reuses: true, ..Options::default() };
    (options.recipe.has_followers, options.recipe.feeds_followers) = (true, true);
    assert!(check(&options, 300, "--reuse --followers") > 0);
}
