//! Commands in a row on a named pool go to one engine together.

use offshoot_sim::generate::Generated;
use offshoot_sim::{Options, over_seeds, simulate};

/// Each attempt at a link gives another value. Some of those are read from outside, one of them by a user of the same slot.
#[test]
fn a_chain_never_mixes_attempts() {
    let link = |n: u32| {
        let argv =
            format!(r#"["c{{k}}_{n}_{{n{}}}", "prelude=9", "differs_from=0", "works_ms={}"]"#, n - 1, n % 3 * 400);
        format!("let n{n} = exec({argv}) on one | count()\n")
    };
    let program = format!(
        r#"treatment chain(k: Int, one: Pool) -> Stream<Byte> {{
            let n0 = range(k) | count()
            {}
            let saved = "{{n2}}" | bytes() | write("early{{k}}")
            concat(exec(["after{{k}}_{{n3}}", "prelude=5", "differs_from=0"], after: [saved]) on one, "{{n2}} {{n6}}" | bytes())
        }}
        treatment main(dir: String, out: String) {{
            let one = pool(size: 1)
            range(2) | each(k => chain(k, one), width: 2) | write("all")
        }}"#,
        String::from_iter((1..=6).map(link))
    );
    over_seeds(0..100, |seed| {
        let options = Options { program: Some(Generated::written(&program)), ..Options::default() };
        assert_eq!(simulate(seed, &options, None).failure, None, "seed {seed}");
    });
}
