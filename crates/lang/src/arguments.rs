//! Turns `NAME=VALUE` from a command line into the arguments of `main`.

use crate::check::Ty;
use crate::diagnostics::suggest_or_list;
use crate::logins;
use crate::units::{looks_octal, parse_duration, parse_whole};
use offshoot_graph::{Arena, EvalError, Parameter, Program, Type, Value, View, eval, json};

/// Defaults are evaluated before any engine, with its own limit, exists.
const DEFAULT_BYTES_MAX: usize = 16 << 20;

/// Gives a value for each of [`Program::parameters`], or says everything that is wrong, one thing to a line.
pub fn bind_arguments(program: &Program, arguments: &[String]) -> Result<Vec<Value>, String> {
    let parameters = &program.parameters;
    let names: Vec<_> = parameters.iter().map(|parameter| parameter.name.as_str()).collect();
    let (mut given, mut problems) = (vec![None; parameters.len()], Vec::new());
    for argument in arguments {
        let Some((name, text)) = argument.split_once('=') else {
            problems.push(format!(
                "expected NAME=VALUE, found `{argument}`: {}",
                suggest_or_list("", &names, "parameters")
            ));
            continue;
        };
        match names.iter().position(|known| *known == name) {
            Some(place) if given[place].is_some() => problems.push(format!("parameter `{name}` is given twice")),
            Some(place) => given[place] = Some(text),
            None => {
                problems.push(format!("unknown parameter `{name}`: {}", suggest_or_list(name, &names, "parameters")))
            }
        }
    }
    let mut values = Vec::new();
    for (parameter, text) in parameters.iter().zip(given) {
        let Parameter { name, ty, default } = parameter;
        let value = match (text, default) {
            (Some(text), _) if logins::is_in_argument(program, text) => {
                Err(format!("parameter `{name}`: {}", logins::REFUSAL))
            }
            (Some(text), _) => from_text(text, ty, program.is_recorded)
                .map_err(|why| format!("parameter `{name}: {}`: {why}", Ty::from(ty))),
            // It may use a parameter that has no value.
            (None, Some(_)) if !problems.is_empty() => continue,
            (None, Some(default)) => eval(default, &values, DEFAULT_BYTES_MAX).map_err(
                |(EvalError::Failed(why) | EvalError::TooLarge(why))| format!("the default of `{name}`: {why}"),
            ),
            (None, None) if matches!(ty, Type::Option(_)) => Ok(Value::List([].into())),
            (None, None) if *ty == Type::Secret => {
                Err(format!("missing parameter `{name}: Secret`: give it as {name}=env:VARIABLE or {name}=file:PATH"))
            }
            (None, None) => Err(format!("missing parameter `{name}: {}`: give it as {name}=VALUE", Ty::from(ty))),
        };
        match value {
            Ok(value) => values.push(value),
            Err(problem) => problems.push(problem),
        }
    }
    if problems.is_empty() && logins::is_in_known_address(program, &values) {
        problems.push(logins::REFUSAL.into());
    }
    if problems.is_empty() { Ok(values) } else { Err(problems.join("\n")) }
}

/// The parameters that these arguments leave to their defaults, each as the `NAME=VALUE` that would give the same.
/// `none` can only be left out, so it is `NAME` alone.
pub fn default_arguments(program: &Program, arguments: &[String]) -> Result<Vec<String>, String> {
    let is_given = |name: &str| arguments.iter().any(|it| it.split_once('=').is_some_and(|(given, _)| given == name));
    let all = program.parameters.iter().zip(bind_arguments(program, arguments)?);
    let left = all.filter(|(parameter, _)| !is_given(&parameter.name));
    Ok(left
        .map(|(it, value)| to_text(&value, &it.ty).map_or(it.name.clone(), |text| format!("{}={text}", it.name)))
        .collect())
}

fn to_text(value: &Value, ty: &Type) -> Option<String> {
    match (value, ty) {
        (_, Type::Option(item)) => to_text(value.as_slice().first()?, item),
        (Value::String(_), _) => Some(value.to_text().to_string()),
        (Value::Duration(_), _) => Some(format!("{}s", to_json(value, ty))),
        _ => Some(to_json(value, ty)),
    }
}

fn to_json(value: &Value, ty: &Type) -> String {
    let joined = |parts: &mut dyn Iterator<Item = String>| Vec::from_iter(parts).join(", ");
    match (value, ty) {
        (Value::Bool(value), _) => value.to_string(),
        (Value::Int(value), _) => value.to_string(),
        (Value::Float(value), _) => format!("{value:?}"),
        (Value::Duration(value), _) => {
            let seconds = format!("{}.{:09}", value.as_secs(), value.subsec_nanos());
            seconds.trim_end_matches('0').trim_end_matches('.').into()
        }
        (Value::String(_), _) => json::quoted(&value.to_text()),
        (_, Type::Option(item)) => value.as_slice().first().map_or("null".into(), |it| to_json(it, item)),
        (_, Type::List(item)) => format!("[{}]", joined(&mut value.as_slice().iter().map(|it| to_json(it, item)))),
        (_, Type::Map(key, item)) if json::is_object_key(key) => {
            let name = |it: &Value| json::quoted(&to_text(it, key).unwrap_or_default());
            let entry = |pair: &[Value]| format!("{}: {}", name(&pair[0]), to_json(&pair[1], item));
            format!("{{{}}}", joined(&mut value.as_slice().iter().map(Value::as_slice).map(entry)))
        }
        (_, Type::Map(key, item)) => {
            let entry = |pair: &[Value]| format!("[{}, {}]", to_json(&pair[0], key), to_json(&pair[1], item));
            format!("[{}]", joined(&mut value.as_slice().iter().map(Value::as_slice).map(entry)))
        }
        (_, Type::Record(fields)) => {
            let field = |((name, ty), it): (&(String, Type), _)| format!("{}: {}", json::quoted(name), to_json(it, ty));
            format!("{{{}}}", joined(&mut fields.iter().zip(value.as_slice()).map(field)))
        }
        _ => unreachable!("a value is of its parameter's type"),
    }
}

fn from_text(text: &str, ty: &Type, is_recorded: bool) -> Result<Value, String> {
    let is_json = |open: char| text.trim_start().starts_with(open);
    let parts = || text.split(',').map(str::trim).filter(|_| !text.is_empty());
    match ty {
        Type::String => Ok(Value::string(text)),
        Type::Secret if text.starts_with("env:") || text.starts_with("file:") => Ok(Value::string(text)),
        // The text may be the secret itself, so it isn't repeated.
        Type::Secret => Err("a secret is given as env:VARIABLE or file:PATH, never as its value".into()),
        Type::Bool => text.parse().map(Value::Bool).map_err(|_| format!("`{text}` is neither true nor false")),
        Type::Int | Type::Byte if looks_octal(text) && !is_recorded => {
            Err(format!("`{text}` could be octal or decimal: write `0o{}`, or leave the zero out", &text[1..]))
        }
        Type::Int => whole(text).map(Value::Int),
        Type::Byte => Some(whole(text)?)
            .filter(|n| (0..=255).contains(n))
            .map(Value::Int)
            .ok_or_else(|| format!("`{text}` is not from 0 to 255")),
        Type::Float => text
            .parse()
            .ok()
            .filter(|x: &f64| x.is_finite())
            // Adding zero turns `-0.0` into `0.0`, so that equal values have equal bytes.
            .map(|x| Value::Float(x + 0.0))
            .ok_or_else(|| format!("`{text}` is not a number")),
        Type::Duration => parse_duration(text).map(Value::Duration),
        Type::Option(item) if **item == Type::Secret && text.is_empty() => Ok(Value::List([].into())),
        Type::Option(item) => Ok(Value::List([from_text(text, item, is_recorded)?].into())),
        Type::List(item) if !is_json('[') => {
            parts().map(|part| from_text(part, item, is_recorded)).collect::<Result<_, _>>().map(Value::List)
        }
        Type::Map(key, value) if !is_json('{') => map(parts().map(|part| {
            let entry = part.split_once('=').ok_or_else(|| format!("expected KEY=VALUE, found `{part}`"))?;
            Ok([from_text(entry.0, key, is_recorded)?, from_text(entry.1, value, is_recorded)?])
        })),
        Type::List(_) | Type::Map(..) | Type::Record(_) | Type::File => from_json(text, ty, is_recorded),
    }
}

fn whole(text: &str) -> Result<i64, String> {
    let (sign, digits) = text.strip_prefix('-').map_or((1, text), |digits| (-1, digits));
    let problem = || format!("`{text}` is not a whole number of 64 bits, or a size such as 64MiB");
    text.parse().ok().or_else(|| parse_whole(digits).ok()?.checked_mul(sign)).ok_or_else(problem)
}

fn from_json(text: &str, ty: &Type, is_recorded: bool) -> Result<Value, String> {
    match json::read(text.as_bytes(), ty, &Arena::new(), DEFAULT_BYTES_MAX, Some(&CommandLine { is_recorded })) {
        Ok(value) => Ok(value.to_value()),
        Err(json::Error::TooLarge) => Err("it is too large".into()),
        Err(json::Error::Bad(error)) if error.is_data() => Err(json::reason(&error)),
        Err(json::Error::Bad(error)) => Err(format!("`{text}` is not JSON: {error}")),
    }
}

struct CommandLine {
    is_recorded: bool,
}

impl json::Typed for CommandLine {
    fn scalar(&self, text: &str, ty: &Type) -> Result<View<'static>, String> {
        match from_text(text, ty, self.is_recorded)? {
            Value::Bool(value) => Ok(View::Bool(value)),
            Value::Int(value) => Ok(View::Int(value)),
            Value::Float(value) => Ok(View::Float(value)),
            Value::Duration(value) => Ok(View::Duration(value)),
            _ => Err(format!("`{}` can't be written as a JSON string", Ty::from(ty))),
        }
    }

    fn unknown_field(&self, name: &str, fields: &[(String, Type)]) -> String {
        let names: Vec<_> = fields.iter().map(|(name, _)| name.as_str()).collect();
        format!("unknown field `{name}`: {}", suggest_or_list(name, &names, "fields"))
    }
}

/// Leaves the order of keys to the evaluator, whose lookups depend on it.
fn map(entries: impl Iterator<Item = Result<[Value; 2], String>>) -> Result<Value, String> {
    use offshoot_graph::{Expr, Function};
    let entries = entries.map(|entry| Ok(Value::Record(entry?.into()))).collect::<Result<_, String>>()?;
    let to_map = Expr::Call(Function::ToMap, vec![Expr::Const(Value::List(entries))]);
    eval(&to_map, &[], DEFAULT_BYTES_MAX).map_err(|(EvalError::Failed(why) | EvalError::TooLarge(why))| why)
}
