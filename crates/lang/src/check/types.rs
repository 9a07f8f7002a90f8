//! Types as the checker sees them, and how they relate.

use crate::limits::TYPE_PARTS_MAX;
use offshoot_graph::Type;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

pub type Fields = Rc<[(Rc<str>, Ty)]>;

/// `Block<T>` is just `T` here, since values and blocks mix freely.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Ty {
    Bool,
    Int,
    Float,
    Byte,
    String,
    Duration,
    Secret,
    File,
    Pool,
    List(Rc<Ty>),
    Option(Rc<Ty>),
    Map(Rc<Ty>, Rc<Ty>),
    /// Sorted by name.
    Record(Fields),
    Stream(Rc<Ty>),
    Bundle(Fields),
    Lambda(Rc<[Ty]>, Rc<Ty>),
    /// The result of a treatment that has none.
    Nothing,
    /// What `[]` and `none` hold. No value has it, so it fits every type.
    Never,
    /// A signature's type parameter, by its place.
    Variable(usize, Rc<str>),
    /// A type parameter inside its own treatment, which is checked once without knowing what it stands for.
    Opaque(Rc<str>),
}

impl Ty {
    pub fn list(item: Self) -> Self {
        Self::List(item.into())
    }

    pub fn stream(item: Self) -> Self {
        Self::Stream(item.into())
    }

    pub fn record(mut fields: Vec<(Rc<str>, Self)>) -> Self {
        fields.sort_by(|a, b| a.0.cmp(&b.0));
        Self::Record(fields.into())
    }

    /// What a program sees of a file's header.
    pub fn file_header() -> Self {
        let fields = offshoot_graph::FileHeader::record_fields();
        Self::Record(fields.map(|(name, ty)| (name.into(), Self::from(&ty))).into())
    }

    /// What a program sees of an item: the same, with a header in place of each file.
    pub fn seen(&self) -> Self {
        match self {
            Self::File => Self::file_header(),
            _ => self.with_parts(self.parts().into_iter().map(Self::seen).collect()),
        }
    }

    /// Whether it is a file, or a list, option or record that has some among its values.
    pub fn holds_files(&self) -> bool {
        match self {
            Self::File => true,
            Self::List(item) | Self::Option(item) => item.holds_files(),
            Self::Record(fields) => !self.is_value() && fields.iter().all(|(_, ty)| ty.is_item()),
            _ => false,
        }
    }

    pub fn field_names(&self) -> Vec<&str> {
        match self {
            Self::Record(fields) | Self::Bundle(fields) => fields.iter().map(|(name, _)| &**name).collect(),
            Self::File => vec!["path", "data", "executable", "kind", "mode", "size", "target"],
            _ => Vec::new(),
        }
    }

    pub fn parts(&self) -> Vec<&Self> {
        match self {
            Self::List(item) | Self::Option(item) | Self::Stream(item) => vec![item],
            Self::Map(key, value) => vec![key, value],
            Self::Record(fields) | Self::Bundle(fields) => fields.iter().map(|(_, ty)| ty).collect(),
            Self::Lambda(parameters, result) => parameters.iter().chain([&**result]).collect(),
            _ => Vec::new(),
        }
    }

    /// The same kind of type, with other [`Self::parts`].
    fn with_parts(&self, parts: Vec<Self>) -> Self {
        let part = |index: usize| Rc::new(parts[index].clone());
        let named = |fields: &Fields| fields.iter().map(|(name, _)| name.clone()).zip(parts.clone()).collect();
        match self {
            Self::List(_) => Self::List(part(0)),
            Self::Option(_) => Self::Option(part(0)),
            Self::Stream(_) => Self::Stream(part(0)),
            Self::Map(..) => Self::Map(part(0), part(1)),
            Self::Record(fields) => Self::Record(named(fields)),
            Self::Bundle(fields) => Self::Bundle(named(fields)),
            Self::Lambda(given, _) => Self::Lambda(parts[..given.len()].into(), part(given.len())),
            _ => self.clone(),
        }
    }

    /// The parts of both side by side, if the two differ in nothing else.
    fn pairs<'t>(&'t self, other: &'t Self) -> Option<impl Iterator<Item = (&'t Self, &'t Self)>> {
        let alike = match (self, other) {
            (Self::Record(a), Self::Record(b)) | (Self::Bundle(a), Self::Bundle(b)) => {
                a.iter().map(|(name, _)| name).eq(b.iter().map(|(name, _)| name))
            }
            (Self::List(_), Self::List(_)) | (Self::Option(_), Self::Option(_)) => true,
            (Self::Stream(_), Self::Stream(_)) | (Self::Map(..), Self::Map(..)) => true,
            _ => self == other,
        };
        alike.then(|| self.parts().into_iter().zip(other.parts()))
    }

    /// How many parts it has in all, and how deep they go.
    pub fn measure(&self) -> (usize, usize) {
        let parts = self.parts().into_iter().map(Self::measure);
        parts.fold((1, 1), |(size, depth), part| (size + part.0, depth.max(part.1 + 1)))
    }

    pub fn contains(&self, wanted: fn(&Self) -> bool) -> bool {
        wanted(self) || self.parts().into_iter().any(|part| part.contains(wanted))
    }

    /// Whether it holds the type parameter at this place.
    pub fn mentions(&self, place: usize) -> bool {
        matches!(self, Self::Variable(own, _) if *own == place) || self.parts().iter().any(|part| part.mentions(place))
    }

    pub fn is_value(&self) -> bool {
        !self.contains(|ty| {
            matches!(ty, Self::File | Self::Pool | Self::Stream(_) | Self::Bundle(_) | Self::Lambda(..) | Self::Nothing)
        })
    }

    /// Whether it is one secret, which may be optional.
    pub fn is_secret(&self) -> bool {
        *self == Self::Secret || matches!(self, Self::Option(item) if **item == Self::Secret)
    }

    /// Whether a stream can carry it.
    pub fn is_item(&self) -> bool {
        self.is_value() || self.holds_files()
    }

    pub fn is_stream_list(&self) -> bool {
        matches!(self, Self::List(item) if matches!(**item, Self::Stream(_)))
    }

    /// Whether each part may stand where it does.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Stream(item) => item.is_item(),
            Self::Bundle(_) | Self::Lambda(..) => self.parts().into_iter().all(Self::is_well_formed),
            Self::List(item) if self.is_stream_list() => item.is_well_formed(),
            _ => self.parts().into_iter().all(Self::is_value),
        }
    }

    /// The narrowest type that both are, as they are stored.
    pub fn join(&self, other: &Self) -> Option<Self> {
        match (self, other) {
            // These two travel in their own form, and not as encoded items.
            (Self::Stream(a), Self::Stream(b))
                if [a, b].iter().any(|item| ***item == Self::Byte || item.holds_files()) =>
            {
                (a == b).then(|| self.clone())
            }
            (Self::Never, ty) | (ty, Self::Never) => ty.is_value().then(|| ty.clone()),
            (Self::Byte, Self::Int) | (Self::Int, Self::Byte) => Some(Self::Int),
            _ => Some(self.with_parts(self.pairs(other)?.map(|(a, b)| a.join(b)).collect::<Option<_>>()?)),
        }
    }

    /// Whether it can be used as `wanted` with no conversion.
    pub fn fits(&self, wanted: &Self) -> bool {
        self == wanted || self.join(wanted).as_ref() == Some(wanted)
    }

    /// A type that both might be converted to.
    pub fn common(&self, other: &Self) -> Option<Self> {
        self.common_with(other, false)
    }

    /// The same for the items of a literal, where a field that only some records have becomes optional.
    pub fn common_as_items(&self, other: &Self) -> Option<Self> {
        self.common_with(other, true)
    }

    /// What it holds if it is an option, and otherwise itself.
    pub fn required(&self) -> &Self {
        if let Self::Option(item) = self { item } else { self }
    }

    fn common_record(a: &Fields, b: &Fields, makes_options: bool) -> Option<Self> {
        let mut fields = BTreeMap::<_, Vec<&Self>>::new();
        a.iter().chain(b.iter()).for_each(|(name, ty)| fields.entry(name.clone()).or_default().push(ty));
        let common = |types: &[&Self]| match *types {
            [a, b] => a.common_with(b, makes_options),
            [optional @ Self::Option(_)] => Some(optional.clone()),
            _ => makes_options.then(|| Self::Option(types[0].clone().into())),
        };
        let fields = fields.into_iter().map(|(name, types)| Some((name, common(&types)?)));
        fields.collect::<Option<Fields>>().map(Self::Record).filter(|ty| ty.measure().0 <= TYPE_PARTS_MAX)
    }

    fn common_with(&self, other: &Self, makes_options: bool) -> Option<Self> {
        let common = |a: &Self, b: &Self| a.common_with(b, makes_options);
        self.join(other).or_else(|| match (self, other) {
            (Self::Record(a), Self::Record(b)) => Self::common_record(a, b, makes_options),
            (Self::Int | Self::Byte, Self::Float) | (Self::Float, Self::Int | Self::Byte) => Some(Self::Float),
            (Self::Bundle(parts), ty) | (ty, Self::Bundle(parts)) if !matches!(ty, Self::Bundle(_)) => {
                common(&parts[0].1, ty)
            }
            _ if self.pairs(other).is_some() && !matches!(self, Self::Stream(_)) => {
                Some(self.with_parts(self.pairs(other)?.map(|(a, b)| common(a, b)).collect::<Option<_>>()?))
            }
            (Self::Option(item), ty) | (ty, Self::Option(item)) => Some(Self::Option(common(item, ty)?.into())),
            (Self::File, Self::Stream(item)) | (Self::Stream(item), Self::File) if **item == Self::File => {
                Some(Self::stream(Self::File))
            }
            _ => None,
        })
    }

    /// Learns type parameters from an argument. A conflict is left for the check of that argument to find.
    pub fn infer(&self, actual: &Self, known: &mut [Option<Self>]) {
        match (self, actual) {
            (Self::Bundle(wanted), Self::Bundle(parts)) => {
                for (name, ty) in wanted.iter() {
                    parts.iter().filter(|part| part.0 == *name).for_each(|(_, part)| ty.infer(part, known));
                }
            }
            (_, Self::Bundle(parts)) => self.infer(&parts[0].1, known),
            (Self::Variable(index, _), _) if actual.is_item() => {
                let earlier = known[*index].take().unwrap_or_else(|| actual.clone());
                known[*index] = Some(earlier.common(actual).unwrap_or(earlier));
            }
            (Self::Stream(item), Self::File) => item.infer(actual, known),
            (Self::Stream(item), Self::List(file) | Self::Option(file)) if **file == Self::File => {
                item.infer(file, known)
            }
            (Self::Option(item), _) if !matches!(actual, Self::Option(_)) => item.infer(actual, known),
            _ => self.pairs(actual).into_iter().flatten().for_each(|(pattern, part)| pattern.infer(part, known)),
        }
    }

    /// Type parameters that aren't known stay as they are.
    pub fn substitute(&self, known: &[Option<Self>]) -> Self {
        match self {
            Self::Variable(index, _) => known[*index].clone().unwrap_or_else(|| self.clone()),
            _ => self.with_parts(self.parts().into_iter().map(|part| part.substitute(known)).collect()),
        }
    }

    /// The type of a value or an item, as a graph states it.
    pub fn lower(&self) -> Type {
        match self {
            Self::Bool => Type::Bool,
            Self::Float => Type::Float,
            Self::Byte => Type::Byte,
            Self::String => Type::String,
            Self::Duration => Type::Duration,
            Self::Secret => Type::Secret,
            Self::File => Type::File,
            Self::List(item) => Type::List(item.lower().into()),
            Self::Option(item) => Type::Option(item.lower().into()),
            Self::Map(key, value) => Type::Map(key.lower().into(), value.lower().into()),
            Self::Record(fields) => {
                Type::Record(fields.iter().map(|(name, ty)| (name.to_string(), ty.lower())).collect())
            }
            // No value of the other types ever travels, so any type can stand for them.
            _ => Type::Int,
        }
    }
}

impl From<&Type> for Ty {
    fn from(ty: &Type) -> Self {
        let part = |ty: &Type| Rc::new(Self::from(ty));
        match ty {
            Type::Bool => Self::Bool,
            Type::Int => Self::Int,
            Type::Float => Self::Float,
            Type::Byte => Self::Byte,
            Type::String => Self::String,
            Type::Duration => Self::Duration,
            Type::Secret => Self::Secret,
            Type::File => Self::File,
            Type::List(item) => Self::List(part(item)),
            Type::Option(item) => Self::Option(part(item)),
            Type::Map(key, value) => Self::Map(part(key), part(value)),
            Type::Record(fields) => {
                Self::Record(fields.iter().map(|(name, ty)| (name.as_str().into(), ty.into())).collect())
            }
        }
    }
}

/// As a program would write it.
impl fmt::Display for Ty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named =
            |fields: &Fields| fields.iter().map(|(name, ty)| format!("{name}: {ty}")).collect::<Vec<_>>().join(", ");
        match self {
            Self::Bool
            | Self::Int
            | Self::Float
            | Self::Byte
            | Self::String
            | Self::Duration
            | Self::Secret
            | Self::Pool
            | Self::File => {
                write!(f, "{self:?}")
            }
            Self::List(item) => write!(f, "List<{item}>"),
            Self::Option(item) => write!(f, "Option<{item}>"),
            Self::Stream(item) => write!(f, "Stream<{item}>"),
            Self::Map(key, value) => write!(f, "Map<{key}, {value}>"),
            Self::Record(fields) => write!(f, "{{ {} }}", named(fields)),
            Self::Bundle(parts) => write!(f, "({})", named(parts)),
            Self::Lambda(parameters, result) => {
                write!(f, "({}) => {result}", parameters.iter().map(Self::to_string).collect::<Vec<_>>().join(", "))
            }
            Self::Nothing => f.write_str("()"),
            Self::Never => f.write_str("_"),
            Self::Variable(_, name) | Self::Opaque(name) => f.write_str(name),
        }
    }
}
