//! What a connection tells of the steps that it comes from.

/// Steps, by their numbers.
#[derive(Clone, Default)]
pub struct Set(Vec<u64>);

impl Set {
    pub fn of(steps: impl IntoIterator<Item = usize>) -> Self {
        steps.into_iter().fold(Self::default(), |mut set, step| {
            set.0.resize(set.0.len().max(step / 64 + 1), 0);
            set.0[step / 64] |= 1 << (step % 64);
            set
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn has(&self, step: usize) -> bool {
        self.0.get(step / 64).is_some_and(|word| word >> (step % 64) & 1 == 1)
    }

    pub fn or(&self, other: &Self) -> Self {
        let word = |set: &Self, at| set.0.get(at).copied().unwrap_or(0);
        Self((0..self.0.len().max(other.0.len())).map(|at| word(self, at) | word(other, at)).collect())
    }

    pub fn without(&self, other: &Self) -> Self {
        Self((0..).zip(&self.0).map(|(at, word)| word & !other.0.get(at).unwrap_or(&0)).collect())
    }

    pub fn and(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(a, b)| a & b).collect())
    }
}

/// A step has "passed" also if it will never run.
#[derive(Clone, Default)]
pub struct Facts {
    /// The steps that have surely passed once it has given anything, or has ended.
    pub begun: Set,
    /// Those that have once it has ended.
    pub ended: Set,
    /// Those that can fail only through it, and so have passed once its one reader has stopped.
    pub carried: Set,
    /// Those that it depends on in any way, and the `once` commands of an `each` that it comes from.
    pub behind: Set,
    /// Those of each block or call that it has come out of, with no command since.
    pub siblings: Set,
    /// Whether it comes from a `fail`, and so never arrives.
    pub is_never: bool,
}

impl Facts {
    pub fn or(self, other: &Self) -> Self {
        Self {
            begun: self.begun.or(&other.begun),
            ended: self.ended.or(&other.ended),
            carried: self.carried.or(&other.carried),
            behind: self.behind.or(&other.behind),
            siblings: self.siblings.or(&other.siblings),
            is_never: self.is_never || other.is_never,
        }
    }

    /// For what need not wait for this at all.
    pub fn loosely(&self) -> Self {
        Self { behind: self.behind.clone(), ..Self::default() }
    }

    /// For what gives nothing before this has begun.
    pub fn after_start(&self) -> Self {
        Self { begun: self.begun.clone(), ended: self.begun.clone(), ..self.loosely() }
    }

    /// For what gives nothing before this has ended.
    pub fn after_end(&self) -> Self {
        Self { begun: self.ended.clone(), ended: self.ended.clone(), ..self.loosely() }
    }

    /// For what ends only after this has.
    pub fn by_end(&self) -> Self {
        Self { ended: self.ended.clone(), ..self.loosely() }
    }

    /// Of the result of one of two branches. Each comes with its own steps, which never run if the other is taken.
    pub fn either((a, own_a): (&Self, &Set), (b, own_b): (&Self, &Set)) -> Self {
        let passed = |of_a: &Set, of_b: &Set| match (a.is_never, b.is_never) {
            (true, _) => of_b.or(own_a),
            (_, true) => of_a.or(own_b),
            _ => of_a.or(own_b).and(&of_b.or(own_a)),
        };
        Self {
            begun: passed(&a.begun, &b.begun),
            ended: passed(&a.ended, &b.ended),
            carried: Set::default(),
            behind: a.behind.or(&b.behind),
            siblings: a.siblings.or(&b.siblings),
            is_never: a.is_never && b.is_never,
        }
    }
}
