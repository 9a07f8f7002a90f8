//! A program gives the same bytes when each call has its own copy of the treatment, so sharing a graph changes nothing.

use crate::support::*;
use fastrand::Rng;

const PARTS: [&str; 3] = ["a", "b", "c"];
const TREATMENTS: usize = 3;

/// An expression of type `Stream<String>`, over a string `at` and a stream `given`.
enum Stream {
    Given,
    Words(u32),
    Joined(Box<[Stream; 2]>),
    /// A part of the result of a treatment, which is given a stream.
    Call(usize, Box<Stream>, usize),
    /// A part of the result of an `each` over two items, and whether that keeps going.
    Each(Box<[Stream; 3]>, usize, bool),
    Let(Box<[Stream; 3]>, usize),
    Choice(Box<[Stream; 2]>),
    Try(Box<Stream>),
    /// It fails after its first item, which a `try` of its own catches.
    Broken,
}

/// It calls only the first `callable` treatments.
fn stream(random: &mut Rng, callable: usize, depth: u32) -> Stream {
    let (kind, part, number) = (random.u8(..12), random.usize(..PARTS.len()), random.u32(..1000));
    let mut inner = || stream(random, callable, depth - 1);
    match kind {
        0 => Stream::Given,
        1 => Stream::Broken,
        _ if depth == 0 => Stream::Words(number),
        2 => Stream::Joined([inner(), inner()].into()),
        3..=5 => Stream::Each([inner(), inner(), inner()].into(), part, number % 4 != 0),
        6 => Stream::Let([inner(), inner(), inner()].into(), part),
        7 if number % 2 == 0 => Stream::Choice([inner(), inner()].into()),
        7 => Stream::Try(inner().into()),
        _ if callable > 0 => Stream::Call(number as usize % callable, inner().into(), part),
        _ => Stream::Words(number),
    }
}

fn tried(stream: &str) -> String {
    format!("{{ let tried = try {{ {stream} }}; if tried.ok {{}}; tried.value }}")
}

struct Writer<'a> {
    treatments: &'a [[Stream; 3]],
    copies: bool,
    names: Vec<String>,
    text: String,
}

impl Writer<'_> {
    fn bundle(&mut self, parts: &[Stream; 3]) -> String {
        let [a, b, c] = parts.each_ref().map(|part| self.write(part));
        format!("(a: {a}, b: {b}, c: {c})")
    }

    fn treatment(&mut self, number: usize) -> String {
        let name = if self.copies { format!("t{number}_{}", self.names.len()) } else { format!("t{number}") };
        if !self.names.contains(&name) {
            self.names.push(name.clone());
            let body = self.bundle(&self.treatments[number]);
            let result = "(a: Stream<String>, b: Stream<String>, c: Stream<String>)";
            self.text += &format!("treatment {name}(given: Stream<String>, at: String) -> {result} {{ {body} }}\n");
        }
        name
    }

    fn write(&mut self, stream: &Stream) -> String {
        match stream {
            Stream::Given => "given".into(),
            Stream::Words(number) => format!("items([\"{{at}}-{number}\"])"),
            Stream::Broken => tried("items([\"1\", at]) | map(word => \"{to_int(word)}\")"),
            Stream::Joined(both) => format!("concat({}, {})", self.write(&both[0]), self.write(&both[1])),
            Stream::Call(number, given, part) => {
                format!("{}({}, \"{{at}}/\").{}", self.treatment(*number), self.write(given), PARTS[*part])
            }
            Stream::Each(parts, part, keep_going) => format!(
                "each(items([\"{{at}}x\", \"{{at}}yy\"]), at => {}, keep_going: {keep_going}).{}",
                self.bundle(parts),
                PARTS[*part]
            ),
            Stream::Let(parts, part) => format!("{{ let all = {}; all.{} }}", self.bundle(parts), PARTS[*part]),
            Stream::Choice(both) => {
                format!("if len(at) % 2 == 0 {{ {} }} else {{ {} }}", self.write(&both[0]), self.write(&both[1]))
            }
            Stream::Try(inner) => tried(&self.write(inner)),
        }
    }
}

#[test]
fn a_copy_of_a_treatment_for_each_call_changes_no_output() {
    let mut with_shared_calls = 0;
    for seed in 0..120 {
        let random = &mut Rng::with_seed(seed);
        let treatments: Vec<_> = (0..TREATMENTS).map(|before| [(); 3].map(|()| stream(random, before, 1))).collect();
        let main = [(); 3].map(|()| stream(random, TREATMENTS, 2));
        let [shared, copied] = [false, true].map(|copies| {
            let mut writer = Writer { treatments: &treatments, copies, names: Vec::new(), text: String::new() };
            let all = writer.bundle(&main);
            let start = "let at = \"m\"; let given = items([\"given\"])";
            let text = format!(
                "{}treatment main() {{ {start}; let all = {all}; concat(all.a, all.b, all.c) | unlines() | stdout() }}",
                writer.text
            );
            (Folder::new().run(&text, "--single").text().to_string(), writer.names.len(), text)
        });
        assert_eq!(shared.0, copied.0, "seed {seed}:\n{}", shared.2);
        with_shared_calls += usize::from(copied.1 > shared.1);
    }
    assert!(with_shared_calls > 60, "only {with_shared_calls} programs call a treatment twice");
}
