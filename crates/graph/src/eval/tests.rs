//! Every expression here runs with each mix of known variables and decoded parameters, which take different paths.

use super::*;
use crate::BinaryOp::{self, *};
use crate::Expr::Var;
use crate::{Function as F, item};
use fastrand::Rng;
use std::time::Duration;

const LIMIT: usize = 2000;

fn run(expr: &Expr, variables: &[Value]) -> Result<Value, EvalError> {
    let expected = eval(expr, variables, LIMIT);
    for known in 0..variables.len() {
        let (arena, lambda) = (Arena::new(), Lambda::new(expr, &variables[..known], LIMIT));
        let encoded: Vec<_> = variables[known..].iter().map(item::to_bytes).collect();
        let parameters: Vec<_> = encoded.iter().map(|item| item::take_view(&mut &item[..], &arena)).collect();
        let result = lambda.call(&parameters, &arena).map(|view| {
            let mut encoded = Vec::new();
            item::put_view(view, &mut encoded);
            assert_eq!(item::take_encoded(&mut &[&encoded[..], b"next"].concat()[..]), encoded);
            item::take(&mut encoded.into())
        });
        assert_eq!(result, expected, "{expr:?} over {variables:?} with {known} known");
    }
    expected
}

fn call(function: F, args: &[Value]) -> Result<Value, EvalError> {
    run(&Expr::Call(function, (0..args.len() as u32).map(Var).collect()), args)
}

fn apply(left: Value, op: BinaryOp, right: Value) -> Result<Value, EvalError> {
    run(&Expr::Binary(op, Var(0).into(), Var(1).into()), &[left, right])
}

/// A value from a literal: lists are written `[..]` and records `{..}`.
macro_rules! value {
    ([$($item:tt),*]) => { Value::List([$(value!($item)),*].into()) };
    ({$($field:tt),*}) => { Value::Record([$(value!($field)),*].into()) };
    ($scalar:expr) => { Scalar::value($scalar) };
}

trait Scalar {
    fn value(self) -> Value;
}

macro_rules! scalars {
    ($($ty:ty => $make:expr),+) => { $(impl Scalar for $ty { fn value(self) -> Value { $make(self) } })+ };
}

scalars!(bool => Value::Bool, i64 => Value::Int, f64 => Value::Float, Duration => Value::Duration);
scalars!(&str => Value::string, &[u8] => Value::string);

macro_rules! examples {
    ($($function:ident($($arg:tt),*) => $result:tt;)+) => {
        [$((F::$function, vec![$(value!($arg)),*], value!($result))),+]
    };
}

const MINUTE: Duration = Duration::from_secs(60);
const ODD: &[u8] = b"\xFF\xC3\xA9a";
const ODD_UPPER: &[u8] = b"\xFF\xC3\x89A";
const LEAST: i64 = i64::MIN;
const MOST: i64 = i64::MAX;

#[test]
fn every_function_gives_what_it_says() {
    let examples = examples! {
        Identity("cloud") => "identity:cloud";
        Len("é") => 2; Len([1, 2]) => 2; IsEmpty("") => true; IsEmpty([0]) => false;
        Contains("a DEBUG b", "DEBUG") => true; Contains("", "") => true; Contains(["ab"], "a") => false;
        Contains(["b", "a"], "a") => true; Find("abab", "b") => [1]; Find([1, 2], 3) => [];
        Slice("abcd", 1, (-1)) => "bc"; Slice("ab", LEAST, MOST) => "ab"; Slice([1, 2, 3], 2, 1) => [];
        Slice([1, 2, 3], (-2), 9) => [2, 3];
        StartsWith("ab", "a") => true; EndsWith("ab", "a") => false;
        StripPrefix("aab", "a") => "ab"; StripSuffix("ab", "a") => "ab"; StripSuffix("ab", "b") => "a";
        Trim(" a b\r\n") => "a b"; TrimStart("\ta ") => "a "; TrimEnd(" a\r") => " a";
        Split(",a,,b", ",") => ["", "a", "", "b"]; Split("a:::b", "::") => ["a", ":b"]; Split("", ",") => [""];
        Words(" a \tb\r") => ["a", "b"]; Join(["a", "b"], ", ") => "a, b"; Join([], ",") => "";
        Replace("aaab", "aa", "x") => "xab"; Repeat("ab", 2) => "abab"; Repeat("", MOST) => "";
        Upper(ODD) => ODD_UPPER; Upper("a1") => "A1"; Lower("ÉA") => "éa";
        Pad(7, 3) => "007"; Pad((-7), 3) => "-07"; Pad("é", 3) => "é  "; Pad(1234, (-1)) => "1234";
        Matches("a12", r"\d+$") => true; Captures("k=v", r"(\w)=(x)?") => ["k=", "k", ""]; Captures("a", "b") => [];
        ReplaceMatches("café", " *", "_") => "_c_a_f_é_"; Matches("é", "^..$") => false;
        ReplaceMatches("a1 b2", r"(\w)(\d)", "$2$1x$$$9") => "1ax$ 2bx$";
        FileName("a/b.c/") => "b.c"; Stem("a/b.tar.gz") => "b.tar"; Stem(".profile") => ".profile"; Stem("..") => "..";
        Extension("a.d/b") => ""; Extension("b.tar.gz") => "gz";
        Parent("a//b/c") => "a//b"; Parent("/a") => "/"; Parent("a") => ".";
        ToString("a") => "a"; ToString(1.0) => "1.0"; ToString(MINUTE) => "60s";
        ToString([{true, "a\n", (-1)}, {false, "", 2}]) => r#"[{ true, "a\n", -1 }, { false, "", 2 }]"#;
        ToInt(" -12\r\n") => (-12); ToInt((-1.9)) => (-1); ToInt(7) => 7; ToFloat("1e3") => 1000.0; ToFloat(2) => 2.0;
        ToByte(255) => 255; ParseInt("1.5") => []; ParseInt("+1") => [1]; ParseFloat("NaN") => [];
        ToSeconds(MINUTE) => 60.0; ToDuration(60) => MINUTE; ToDuration(60.0) => MINUTE; Fixed(2.345, 1) => "2.3";
        Round((-2.5)) => (-3); Floor((-0.5)) => (-1); Ceil(0.5) => 1; Abs((-3)) => 3; Abs(1.5) => 1.5;
        Min("b", "ab") => "ab"; Max([1, 2], [1]) => [1, 2]; Max(MOST, (MOST - 1)) => MOST; Sum([MOST, 1, (-2)]) => (MOST - 1);
        Sort([2.0, (-1.0)]) => [(-1.0), 2.0]; Reverse([1, 2]) => [2, 1]; Unique([2, 1, 2, 3, 1]) => [2, 1, 3];
        At([5], 0) => [5]; At([5], (-1)) => []; Product([1, 2], ["a", "b"]) => [{1, "a"}, {1, "b"}, {2, "a"}, {2, "b"}];
        Some(1) => [1]; None() => []; IsSome([1]) => true; IsNone([1]) => false; Unwrap([1]) => 1;
        UnwrapOr([], 2) => 2; UnwrapOr([1], 2) => 1;
        EmptyMap() => []; ToMap([{"b", 1}, {"a", 2}, {"b", 3}]) => [["a", 2], ["b", 3]];
        Get([[1, "a"], [3, "b"]], 3) => ["b"]; Get([[1, "a"]], 0) => []; Has([[1, "a"]], 1) => true;
        Insert([[1, "a"], [3, "b"]], 2, "c") => [[1, "a"], [2, "c"], [3, "b"]]; Insert([[1, "a"]], 1, "c") => [[1, "c"]];
        Remove([[1, "a"], [3, "b"]], 1) => [[3, "b"]]; Remove([[1, "a"]], 2) => [[1, "a"]];
        Keys([[1, "a"]]) => [1]; Values([[1, "a"]]) => ["a"]; Entries([[1, "a"]]) => [{1, "a"}];
    };
    for (function, args, result) in &examples {
        assert_eq!(call(*function, args).as_ref(), Ok(result), "{}{args:?}", function.name());
    }
    for function in F::ALL {
        assert!(examples.iter().any(|example| example.0 == *function), "{} has no example", function.name());
    }
}

#[track_caller]
fn assert_fails(result: Result<Value, EvalError>, part: &str) {
    assert!(matches!(&result, Err(EvalError::Failed(message)) if message.contains(part)), "{result:?} lacks {part:?}");
}

#[test]
fn failures_name_their_cause() {
    let examples = examples! {
        ToInt("12a") => "\"12a\" into an Int"; ToInt(1e19) => "an Int"; ToFloat("inf") => "a Float";
        ToByte(256) => "0 to 255"; ToDuration((-1)) => "a Duration"; Abs(LEAST) => "out of range";
        Split("a", "") => "isn't empty"; Replace("a", "", "b") => "isn't empty"; Repeat("a", (-1)) => "-1 times";
        Matches("a", "(") => "isn't a regular expression"; Unwrap([]) => "missing"; Fixed(1.0, MOST) => "0 to 20";
        Sum([MOST, 1]) => "out of range";
    };
    for (function, args, part) in examples {
        assert_fails(call(function, &args), &part.to_text());
    }
    assert_fails(apply(value!(MOST), Add, value!(1)), "9223372036854775807 + 1 is out of range");
    assert_fails(apply(value!(LEAST), Divide, value!(-1)), "out of range");
    assert_fails(apply(value!(1), Remainder, value!(0)), "division by zero");
    assert_fails(apply(value!(0.0), Divide, value!(0.0)), "division by zero");
    assert_fails(apply(value!(Duration::ZERO), Subtract, value!(MINUTE)), "0s - 60s is out of range");
    assert_fails(run(&Expr::Index(Var(0).into(), Var(1).into()), &[value!([1]), value!(1)]), "index 1 is out of range");
}

#[test]
fn operators_work_on_each_type() {
    for (left, op, right, result) in [
        (value!(-7), Divide, value!(2), value!(-3)),
        (value!(LEAST), Remainder, value!(-1), value!(0)),
        (value!(1.5), Multiply, value!(2.0), value!(3.0)),
        (value!("a"), Add, value!("b"), value!("ab")),
        (value!([1]), Add, value!([2]), value!([1, 2])),
        (value!(2), Multiply, value!(MINUTE), value!(MINUTE * 2)),
        (value!(MINUTE), Divide, value!(0.5), value!(MINUTE * 2)),
        (value!(MINUTE), Divide, value!(MINUTE), value!(1.0)),
        (value!({1, "b"}), Greater, value!({1, "ab"}), value!(true)),
        (value!([1]), NotEqual, value!([1, 1]), value!(true)),
        (value!(true), And, value!(false), value!(false)),
    ] {
        assert_eq!(apply(left, op, right), Ok(result), "{op:?}");
    }
    let negative_zero = apply(value!(0.0), Multiply, value!(-1.0)).unwrap();
    assert_eq!(item::to_bytes(&negative_zero), item::to_bytes(&value!(0.0)));
}

#[test]
fn what_is_not_needed_is_not_evaluated() {
    let bad = || Box::new(Expr::Call(F::Matches, vec![Expr::Const(value!("")), Expr::Const(value!("("))]));
    assert_eq!(run(&Expr::Binary(And, Var(0).into(), bad()), &[value!(false)]), Ok(value!(false)));
    assert_eq!(run(&Expr::Binary(Or, Var(0).into(), bad()), &[value!(true)]), Ok(value!(true)));
    assert_eq!(run(&Expr::If(Var(0).into(), Var(0).into(), bad()), &[value!(true)]), Ok(value!(true)));
}

#[test]
fn nothing_grows_past_the_limit() {
    let long = Value::string("a".repeat(LIMIT / 2 + 1));
    let many = Value::List(vec![value!(1); 30].into());
    for result in [
        call(F::Repeat, &[value!("ab"), value!(MOST)]),
        call(F::Pad, &[value!(1), value!(MOST)]),
        call(F::Replace, &[long.clone(), value!("a"), long.clone()]),
        call(F::ReplaceMatches, &[long.clone(), value!(".+"), value!("$0$0")]),
        call(F::Split, &[long.clone(), value!("a")]),
        call(F::Join, &[value!(["", "", ""]), long.clone()]),
        call(F::Product, &[many.clone(), many.clone()]),
        apply(long.clone(), Add, long.clone()),
        apply(many.clone(), Add, many.clone()),
        run(&Expr::Interpolate(vec![Var(0), Var(0)]), &[long]),
        run(&Expr::Record(vec![Var(0), Var(0)]), &[many]),
    ] {
        assert!(matches!(result, Err(EvalError::TooLarge(_))), "{result:?}");
    }
}

/// Each is also the number of the variable that has this type.
#[derive(Clone, Copy)]
enum Kind {
    Truth,
    Number,
    Text,
    Texts,
}

fn random_value(kind: Kind, random: &mut Rng) -> Value {
    match kind {
        Kind::Truth => Value::Bool(random.bool()),
        Kind::Number => Value::Int([LEAST, MOST, random.i64(-3..9)][random.usize(..12).min(2)]),
        Kind::Text => {
            Value::string((0..random.u8(..6)).map(|_| b"aa./ 1$(\xFF"[random.usize(..9)]).collect::<Vec<_>>())
        }
        Kind::Texts => Value::List((0..random.u8(..4)).map(|_| random_value(Kind::Text, random)).collect()),
    }
}

fn random_expr(kind: Kind, depth: u32, random: &mut Rng) -> Expr {
    use Kind::*;
    if depth == 0 {
        return if random.bool() { Var(kind as u32) } else { Expr::Const(random_value(kind, random)) };
    }
    let (form, pick) = (random.u8(..8), random.usize(..));
    let mut of = |kind| random_expr(kind, random.u32(..depth), random);
    let calls: &[(F, &[Kind])] = match kind {
        Truth => &[(F::Contains, &[Text, Text]), (F::Contains, &[Texts, Text]), (F::Matches, &[Text, Text])],
        Number => &[(F::Len, &[Texts]), (F::ToInt, &[Text]), (F::Abs, &[Number]), (F::Max, &[Number, Number])],
        Text => &[
            (F::Slice, &[Text, Number, Number]),
            (F::ReplaceMatches, &[Text, Text, Text]),
            (F::Replace, &[Text, Text, Text]),
            (F::Repeat, &[Text, Number]),
            (F::Pad, &[Number, Number]),
            (F::Join, &[Texts, Text]),
            (F::Parent, &[Text]),
            (F::Stem, &[Text]),
        ],
        Texts => &[(F::Split, &[Text, Text]), (F::Slice, &[Texts, Number, Number]), (F::Sort, &[Texts])],
    };
    match (form, kind) {
        (0, _) => Expr::If(of(Truth).into(), of(kind).into(), of(kind).into()),
        (1, _) => Expr::Field(Expr::Record(vec![of(Texts), of(kind)]).into(), 1),
        (2, _) => Expr::Field(Var(4).into(), kind as u32),
        (3, Truth) => Expr::Binary([Equal, Less, GreaterOrEqual][pick % 3], of(Texts).into(), of(Texts).into()),
        (3, Text) => Expr::Index(of(Texts).into(), of(Number).into()),
        (4, Text) => Expr::Interpolate(vec![of(Text), of(Number), of(Texts)]),
        (4, Number) => Expr::Binary([Multiply, Divide, Remainder][pick % 3], of(kind).into(), of(kind).into()),
        (5, Truth) => Expr::Binary([And, Or][pick % 2], Expr::Not(of(kind).into()).into(), of(kind).into()),
        (5, _) => Expr::Binary(Add, of(kind).into(), of(kind).into()),
        _ => {
            let (function, kinds) = calls[pick % calls.len()];
            Expr::Call(function, kinds.iter().copied().map(of).collect())
        }
    }
}

#[test]
fn lambdas_agree_with_eval_on_random_expressions() {
    const KINDS: [Kind; 4] = [Kind::Truth, Kind::Number, Kind::Text, Kind::Texts];
    let mut random = Rng::with_seed(0);
    let succeeded = (0..5000).filter(|round| {
        let mut variables = KINDS.map(|kind| random_value(kind, &mut random)).to_vec();
        variables.push(Value::Record(KINDS.map(|kind| random_value(kind, &mut random)).into()));
        run(&random_expr(KINDS[round % KINDS.len()], 5, &mut random), &variables).is_ok()
    });
    assert!((2500..4900).contains(&succeeded.count()), "both results and failures should be common");
}

#[test]
fn a_pattern_that_is_made_of_known_values_is_compiled_with_its_lambda() {
    let pattern = Expr::Interpolate(vec![Expr::Const(Value::string("^made-of-")), Expr::Var(0)]);
    let condition = Expr::Call(F::Matches, vec![Expr::Var(1), pattern]);
    // With no room to keep a pattern, one that has been compiled shows as borrowed.
    let lambda = Lambda::new(&condition, &[Value::Int(7)], 100);
    assert!(drop_borrowed_patterns() > 0);
    assert!(lambda.call(&[View::String(b"made-of-7")], &Arena::new()).unwrap().as_bool());
}

#[test]
fn a_byte_that_is_not_utf8_counts_as_one_character_in_a_pattern() {
    let call = |function, args: &[&[u8]]| call(function, &Vec::from_iter(args.iter().map(|arg| Value::string(*arg))));
    let replaced = |args: &[&[u8]]| call(F::ReplaceMatches, args).unwrap().as_bytes().clone();
    assert_eq!(replaced(&[b"pin=\xFF12\xE9\n.", b"pin=.*", b"\xFE"]), b"\xFE\n."[..]);
    assert_eq!(replaced(&[b"\xE9\xC3\xA9 \x80", br"\S", b"<$0>"]), b"<\xE9><\xC3\xA9> <\x80>"[..]);
    assert_eq!(replaced(&[b"na\xEFve", b"\xEF", b"i"]), b"naive"[..]);
    assert_eq!(replaced(&[b"\xFF\xC3\xA9", br"(?-u:\xA9)", b"!"]), b"\xFF\xC3!"[..]);
    let lookalike = ["\u{10FFE9}".as_bytes(), b"\xE9"].concat();
    assert_eq!(replaced(&[&lookalike, b"(.*)", b"$1"]), lookalike);
    let groups = call(F::Captures, &[b"d\xE9j\xE0.txt", br"([^.]*)\.txt"]).unwrap();
    assert_eq!(groups.as_slice()[1], Value::string(b"d\xE9j\xE0"));
}

/// A fold's result is variable 4: a record of the four kinds, and then a map from text to numbers.
fn random_change(place: u32, depth: u32, random: &mut Rng) -> Expr {
    let own = || Expr::Field(Var(4).into(), place);
    let operand = |kind, random: &mut Rng| match (random.u8(..6), kind) {
        (0, Kind::Text) => Var(5),
        (1, Kind::Truth) => Expr::Call(F::Has, vec![Expr::Field(Var(4).into(), 4), random_expr(Kind::Text, 1, random)]),
        (1, Kind::Number) => Expr::Call(F::Len, vec![Expr::Field(Var(4).into(), random.u32(2..5))]),
        (2, Kind::Number) => {
            let found = Expr::Call(F::Get, vec![Expr::Field(Var(4).into(), 4), Var(5)]);
            Expr::Call(F::UnwrapOr, vec![found, Var(1)])
        }
        (1, Kind::Texts) => Expr::Call(F::Keys, vec![Expr::Field(Var(4).into(), 4)]),
        (2, Kind::Texts) => Expr::List(vec![Var(5)]),
        _ => random_expr(kind, 2, random),
    };
    let before = |random: &mut Rng| random_change(place, depth - 1, random);
    match (place, random.u8(..5)) {
        _ if depth == 0 => own(),
        (_, 0) => Expr::If(operand(Kind::Truth, random).into(), before(random).into(), before(random).into()),
        (0, _) => operand(Kind::Truth, random),
        (1, _) => operand(Kind::Number, random),
        (2, 1) => operand(Kind::Text, random),
        (2, 2) => Expr::Interpolate(vec![before(random), operand(Kind::Number, random)]),
        (2, _) => Expr::Binary(Add, before(random).into(), operand(Kind::Text, random).into()),
        (3, 1) => operand(Kind::Texts, random),
        (3, _) => Expr::Binary(Add, before(random).into(), operand(Kind::Texts, random).into()),
        (_, 1) => Expr::Call(F::Remove, vec![before(random), operand(Kind::Text, random)]),
        _ => Expr::Call(F::Insert, vec![before(random), operand(Kind::Text, random), operand(Kind::Number, random)]),
    }
}

#[test]
fn a_fold_in_place_gives_what_its_lambda_does() {
    const KINDS: [Kind; 4] = [Kind::Truth, Kind::Number, Kind::Text, Kind::Texts];
    const ROOMY: usize = 1 << 16;
    let (mut random, mut in_place) = (Rng::with_seed(0), 0);
    for _ in 0..3000 {
        let known = KINDS.map(|kind| random_value(kind, &mut random));
        let mut expected = Value::Record(known.iter().cloned().chain([value!([])]).collect());
        let expr = Expr::Record((0..5).map(|place| random_change(place, random.u32(..3), &mut random)).collect());
        let folding = Folding::new(&expr, &known, &expected, ROOMY);
        let mut so_far = folding.begin(expected.clone());
        for _ in 0..8 {
            let item = random_value(Kind::Text, &mut random);
            let added = folding.add(&mut so_far, (&item).into(), &Arena::new());
            match eval(&expr, &[&known[..], &[expected.clone(), item]].concat(), ROOMY) {
                Err(EvalError::TooLarge(_)) => {
                    assert!(added.is_err());
                    break;
                }
                Err(error) => assert_eq!(added, Err(error)),
                Ok(next) => {
                    assert_eq!(added, Ok(()));
                    expected = next;
                    in_place += usize::from(folding.as_plain(&mut so_far).is_none());
                }
            }
            assert_eq!(so_far.to_value(), expected, "{expr:?}");
            assert_eq!(so_far.footprint(), View::from(&expected).footprint());
        }
    }
    assert!(in_place > 5000, "only {in_place} items were added in place");
}
