//! On hosts of uneven speed, a later run keeps the work that decides its end off the slow ones.

use offshoot_sim::{Host, Story, over_seeds};

const HOSTS: usize = 8;
const SLOTS: usize = 16;

#[derive(Clone, Copy, Debug)]
enum Shape {
    /// Each item needs up to three earlier ones.
    Random,
    /// Four layers, whose items each need two of the one before.
    Layers,
    /// Independent items, of which one is about as long as all the rest take.
    Giant,
    /// One item in ten is in a single chain.
    Spine,
    /// As `Random`, with too few items to fill the slots.
    Narrow,
}

struct Draws(u64);

impl Draws {
    /// Between 0 and 1.
    fn next(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb) >> 11) as f64 / (1_u64 << 53) as f64
    }

    fn log_normal(&mut self) -> f64 {
        ((0..12).map(|_| self.next()).sum::<f64>() - 6.0).exp()
    }
}

/// Each item's milliseconds, and the items that it needs.
fn graph(shape: Shape, draws: &mut Draws) -> Vec<(u64, Vec<usize>)> {
    let count = if matches!(shape, Shape::Narrow) { 50 } else { 120 };
    let giant = (draws.next() * count as f64) as usize;
    let item = |n: usize| {
        let length = (1000.0 * draws.log_normal()) as u64;
        let (length, mut needs) = match shape {
            Shape::Random | Shape::Narrow if n > 0 => (
                length,
                Vec::from_iter((0..(draws.next() * 4.0) as u8).map(|_| (n as f64 * draws.next().powi(2)) as usize)),
            ),
            Shape::Layers if n >= 30 => {
                (length, [0; 2].map(|_| n / 30 * 30 - 30 + (draws.next() * 30.0) as usize).into())
            }
            Shape::Giant if n == giant => (20_000, Vec::new()),
            Shape::Spine if n % 10 == 9 && n > 9 => (length + 500, vec![n - 10]),
            _ => (length, Vec::new()),
        };
        needs.sort_unstable();
        needs.dedup();
        (length, needs)
    };
    (0..count).map(item).collect()
}

/// The time of a run over its floor: the longest chain on the fastest host, or all the work on all the slots.
fn over_floor(shape: Shape, seed: u64, earlier_runs: u32, spread: f64) -> f64 {
    let mut draws = Draws(seed << 32);
    let items = graph(shape, &mut draws);
    let mut slowness = Vec::from_iter([1.0, spread].into_iter().chain((2..HOSTS).map(|_| spread.powf(draws.next()))));
    slowness.rotate_left(seed as usize % HOSTS);
    let mut ends = Vec::<u64>::new();
    for (length, needs) in &items {
        ends.push(length + needs.iter().map(|&it| ends[it]).max().unwrap_or(0));
    }
    let speed = slowness.iter().map(|it| (SLOTS / HOSTS) as f64 / it).sum::<f64>();
    let work = items.iter().map(|it| it.0).sum::<u64>() as f64;
    let floor = (work / speed).max(ends.into_iter().max().unwrap_or(0) as f64) / 1000.0;

    let lengths = Vec::from_iter(items.iter().map(|it| it.0));
    let needs = Vec::from_iter(items.iter().map(|it| Vec::from_iter(it.1.iter().map(usize::to_string))));
    let command = format!(r#"exec(["work{{n}}", "prelude=9", "works_ms={{lengths[n]}}"]) on pool(size: {SLOTS})"#);
    let each = match shape {
        Shape::Giant => format!("each(n => {command}, width: {SLOTS})"),
        _ => format!(
            r#"each((n, before) => before | each(f => f.data) | take(0) | {command} | file("{{n}}"),
                label: n => "{{n}}", after: n => needs[n], width: {SLOTS}) | each(f => f.data)"#
        ),
    };
    let program = format!(
        "treatment main(dir: String, out: String) {{
            let lengths = {lengths:?}
            let needs: List<List<String>> = {needs:?}
            range(len(needs)) | {each} | write(\"data\")
        }}"
    );
    let host = |slowness| Host { sends: u64::MAX, receives: u64::MAX, slowness, engines: SLOTS / HOSTS };
    let seconds = std::cell::Cell::new(0.0);
    let story = Story::new(&program).on_hosts([1.0].iter().chain(&slowness).copied().map(host).collect());
    story.after_runs(earlier_runs).with(|it| it.settings.limits.buffer_bytes = 1 << 20).tell_once(|run| {
        run.until(|run| !run.outcomes().is_empty());
        seconds.set(run.now().as_secs_f64());
    });
    seconds.get() / floor
}

/// Means of third runs. When no item waited for a fast slot, these were 1.25, 1.35, 1.16 and 1.25.
#[test]
fn a_later_run_is_near_its_floor() {
    for (shape, mean_max) in [(Shape::Random, 1.22), (Shape::Layers, 1.24), (Shape::Spine, 1.12), (Shape::Narrow, 1.12)]
    {
        let mean = over_seeds(0..10, |seed| over_floor(shape, seed, 2, 2.5)).iter().sum::<f64>() / 10.0;
        assert!(mean < mean_max, "{shape:?}: {mean}");
    }
}

#[test]
fn no_item_waits_where_hosts_are_equal() {
    for shape in [Shape::Random, Shape::Giant] {
        let mean = over_seeds(0..5, |seed| over_floor(shape, seed, 1, 1.0)).iter().sum::<f64>() / 5.0;
        assert!(mean < 1.08, "{shape:?}: {mean}");
    }
}
