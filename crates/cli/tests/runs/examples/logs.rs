use super::{example, shell};
use crate::support::{Folder, assert_same};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const FILES: usize = 8;
const LINES_PER_FILE: usize = 100_000;

#[test]
fn totals_and_failures_are_right_after_two_engines_die() {
    let (folder, mut random) = (Folder::new(), fastrand::Rng::with_seed(7));
    let (mut totals, mut failures) = (BTreeMap::<String, [u64; 4]>::new(), String::new());
    for file in 0..FILES {
        let mut text = String::new();
        for line in 0..LINES_PER_FILE {
            let (route, bytes, ms) =
                (format!("/é/{}", 1000 / random.u64(1..=1000)), random.u64(..9999), random.u64(..9999));
            let status = if random.u8(..50) == 0 { 503 } else { 200 };
            let fields =
                format!(r#""bytes":{bytes},"ms":{ms},"route":"{route}","status":{status},"time":"{file}.{line}""#);
            text += &format!("{{\"agent\":\"curl\",{fields}}}\n");
            if status == 503 {
                failures += &format!("{{{fields}}}\n");
            }
            let sum = totals.entry(route).or_default();
            *sum = [sum[0] + 1, sum[1] + u64::from(status == 503), sum[2] + bytes, sum[3].max(ms)];
        }
        folder.write(&format!("logs/{file}.jsonl"), text.trim_end());
    }
    shell(&folder, "gzip -1 logs/0.jsonl logs/5.jsonl");

    // A scan can't reach the end of these two files until it is released.
    let held = r#"concat(plain, sh('''case $N in [02].*) hold "$N" ;; esac''', env: { N: name }, repeatable: true))"#;
    let text = example("logs").replace("plain | parse_json", &format!("{held} | parse_json"));
    let mut run = folder.start(&text, "logs=logs out=out engines=1");
    for (subgraph, file) in [("scans[0]/scan", "0.jsonl.gz"), ("scans[2]/scan", "2.jsonl")] {
        run.until_held(file, 1);
        let engine = run.engine(subgraph, 1);
        run.lose(&engine);
        folder.release(file);
    }
    assert_eq!(run.succeeds().events.restarted(), ["scans[0]/scan", "scans[2]/scan"]);

    let mut totals = Vec::from_iter(totals);
    totals.sort_by_key(|(_, [requests, ..])| std::cmp::Reverse(*requests));
    let expected = totals.into_iter().map(|(key, [requests, errors, bytes, slowest_ms])| {
        json!({"key": key, "value": {"requests": requests, "errors": errors, "bytes": bytes, "slowest_ms": slowest_ms}})
    });
    let routes: Vec<Value> = folder.text("out/routes.jsonl").lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(routes, Vec::from_iter(expected));
    assert_same(shell(&folder, "gzip -dc out/failures.jsonl.gz").as_bytes(), failures.as_bytes());
}
