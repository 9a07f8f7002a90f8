//! Programs in the main job's shape: items build files, and each item of a second stage filters its own out of all of them.

use crate::dice::Dice;

pub struct Packing {
    /// The body of `main`. Its commands are `build0`, `pack0` and so on.
    pub body: String,
    pub builds: u64,
    pub packs: u64,
}

/// The builds' bytes differ between attempts, and so may the number, the sizes and the names of their files.
pub fn packing(seed: u64) -> Packing {
    let mut dice = Dice::new(seed, "packing");
    let (builds, packs) = (dice.range(3..=14), dice.range(2..=10));
    let size = dice.one_of(["100", "{n % 3 * 70}", "{20 + n * 9}"]);
    let variation =
        dice.one_of([r#""differs_from=0""#, r#""differs_from=0", "same_length=1""#, r#""differs_from=30""#]);
    let retries = if dice.percent(15) { r#", "failures={n % 2}"], retries: 2"# } else { "]" };
    let build = format!(
        r#"exec(["build{{n}}", "prelude={size}", {variation}, "works_ms={{n % 4 * 40}}"{retries}, keep: ["*"])"#
    );
    let files = match dice.range(0..=3) {
        0 => format!(r#"made.stdout | file("{{n % {packs}}}/{{n}}")"#),
        1 => format!(r#"made.files | under("{{n % {packs}}}/{{n}}")"#),
        2 => format!(r#"made.stdout | chunks(35) | under("{{n % {packs}}}/{{n}}")"#),
        _ => format!(r#"made.stdout | file("{{to_int(length(said)) % {packs}}}/{{n}}")"#),
    };
    let said =
        if files.contains("said") { "let said = made.stdout | sha256() | bytes() | take(2) | collect()" } else { "" };
    let files = files.replace("to_int(length(said))", "(to_int(said[0]) + to_int(said[1]))");
    let own = r#"starts_with(f.path, "{n}/")"#;
    let condition = match dice.range(0..=4) {
        0 => r#"split(f.path, "/")[0] == "{n}""#.into(),
        1 => format!(r#"{own} || starts_with(f.path, "{{(n + 1) % {packs}}}/")"#),
        2 => format!(r#"{own} && f.size % 3 != 0"#),
        3 => format!(r#"{own} || ends_with(f.path, "kept_empty")"#),
        _ => own.to_string(),
    };
    let mine = match dice.range(0..=9) {
        0 => format!(
            "if n % 2 == 0 {{ built.files | filter(f => {condition}) }} else {{ built.files | filter(f => {own}) }}"
        ),
        1 => format!("{{ built.files | filter(f => {condition}) | take(1) }}"),
        2 => format!(
            r#"concat(built.files | filter(f => {condition}), built.files | filter(f => f.path == "0/0") | under("more"))"#
        ),
        _ => format!("built.files | filter(f => {condition})"),
    };
    let (builders, packers) = dice.one_of([
        ("workers", "workers"),
        ("workers", "workers"),
        ("pool(size: 2)", "pool(size: 2)"),
        ("engine()", "workers"),
        ("workers", "engine()"),
    ]);
    let argv = r#"["pack{n}", "differs_from=0", "works_ms={100 + n % 3 * 150}"]"#;
    let pack = match dice.range(0..=3) {
        0 => format!("mine | each(f => f.data) | exec({argv}) on {packers}"),
        _ => format!("exec({argv}, files: mine) on {packers}"),
    };
    let result = dice.one_of(["it.stdout", "it.stdout | sha256() | bytes() | take(6)"]);
    let log = dice.one_of(["made.stderr", "made.stdout | sha256() | bytes() | take(6)"]);
    let stages = format!(
        r#"let workers = pool(size: {})
        let built = range({builds}) | each(n => {{
            let made = {build}
            {said}
            (files: {files}, log: {log})
        }} on {builders}, width: {})
        let packed = range({packs}) | each(n => {{
            let mine = {mine}
            let it = {pack}
            {result}
        }}, width: {})"#,
        dice.range(2..=4),
        dice.range(1..=4),
        dice.range(1..=5),
    );
    let ending = dice.one_of([
        "packed | write(\"packs\")\nbuilt.log | write(\"log\")",
        "concat(built.log, packed) | write(\"all\")",
        "let gate = exec([\"gate\", \"works_ms=900\"], after: [packed | count()])\npacked | exec([\"last\"], after: [gate]) on engine() | write(\"packs\")\nbuilt.log | write(\"log\")",
        "packed | exec([\"last\"]) on engine() | write(\"packs\")\nbuilt.log | write(\"log\")",
        "packed | write(\"packs\")\nbuilt.files | write_files(\"files\")\nbuilt.log | write(\"log\")",
    ]);
    let body = match dice.range(0..=4) {
        0 => format!("let all = {{\n{stages}\nconcat(built.log, packed)\n}} on engine()\nall | write(\"all\")"),
        _ => format!("{stages}\n{ending}"),
    };
    Packing { body, builds, packs }
}
