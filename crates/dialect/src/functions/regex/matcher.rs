//! Finds the match, and the groups in it, that PostgreSQL would.
//!
//! Perl's engines, and the `regex` crate, take the first alternative that works. PostgreSQL takes
//! the longest match of the whole pattern, or the shortest if its first quantifier is not greedy.
//! It then divides that match among the parts of the pattern, from the left, each part again taking
//! the most or the least that leaves the rest a match. So all that is needed of the crate is to
//! tell, for a part, how far it can match from a given place.

use std::cell::{Cell, OnceCell};
use std::collections::HashSet;
use std::ops::Range;

use datafusion::common::Result;
use pivotwell_protocol::SqlState;
use regex_automata::meta::Regex;
use regex_automata::util::syntax::Config;
use regex_automata::{Anchored, Input, MatchKind};

use super::syntax::{Atom, Branches, Flags, Pattern, Piece, alternatives, malformed, sequence};
use crate::functions::arguments::failure;

/// Dividing a match can take quadratic time, so it gives up after reading so many bytes.
const MOST_STEPS: usize = 1 << 28;
/// Each part has an automaton of its own.
const MOST_GROUPS: usize = 100;

/// The whole match, and then each group that took part in it.
pub type Groups = Vec<Option<Range<usize>>>;

pub struct Matcher {
    /// Finds where the first match starts.
    finder: Regex,
    root: Part,
    pub groups: usize,
    ignores_case: bool,
}

struct Part {
    respelled: String,
    automaton: OnceCell<Regex>,
    traits: Traits,
    shape: Shape,
}

#[derive(Clone, Copy, Default)]
struct Traits {
    is_greedy: Option<bool>,
    /// It has both greedy parts and others.
    is_mixed: bool,
    captures: bool,
}

enum Shape {
    /// How it matches within makes no difference.
    Plain,
    Group(usize, Box<Part>),
    Sequence(Vec<Part>),
    Alternatives(Vec<Part>),
    /// From no times up to so many. The last time is the one that captures.
    Repetition(Box<Part>, Option<u32>),
}

impl Traits {
    fn followed_by(self, next: Self) -> Self {
        let disagree = self.is_greedy.zip(next.is_greedy).is_some_and(|(a, b)| a != b);
        Self {
            is_greedy: self.is_greedy.or(next.is_greedy),
            is_mixed: self.is_mixed || next.is_mixed || disagree,
            captures: self.captures || next.captures,
        }
    }
}

impl Part {
    fn new(respelled: String, traits: Traits, shape: Shape) -> Self {
        let shape = if traits.captures { shape } else { Shape::Plain };
        Self { respelled, automaton: OnceCell::new(), traits, shape }
    }

    fn of_branches(branches: &Branches) -> Self {
        if let [only] = &branches[..] {
            return Self::of_sequence(only);
        }
        let parts: Vec<_> = branches.iter().map(|pieces| Self::of_sequence(pieces)).collect();
        let greedy = Traits { is_greedy: Some(true), ..Traits::default() };
        let traits = parts.iter().map(|part| part.traits).fold(greedy, Traits::followed_by);
        Self::new(alternatives(branches), traits, Shape::Alternatives(parts))
    }

    /// Pieces in a row that capture nothing and agree on greed are one part.
    fn of_sequence(pieces: &[Piece]) -> Self {
        let (mut parts, mut run) = (vec![], Self::plain(String::new(), Traits::default()));
        for part in pieces.iter().filter(|piece| piece.max != Some(0)).map(Self::of_piece) {
            let joined = run.traits.followed_by(part.traits);
            if joined.captures || joined.is_mixed {
                let empty = Self::plain(String::new(), Traits::default());
                parts.extend([std::mem::replace(&mut run, empty), part]);
            } else {
                run = Self::plain(run.respelled + &part.respelled, joined);
            }
        }
        parts.push(run);
        parts.retain(|part| !part.respelled.is_empty());
        let traits = parts.iter().map(|it| it.traits).fold(Traits::default(), Traits::followed_by);
        Self::new(sequence(pieces), traits, Self::in_turn(parts))
    }

    /// The first part and all the rest, which is again such a pair.
    fn in_turn(mut parts: Vec<Self>) -> Shape {
        if parts.len() > 2 {
            let rest = parts.split_off(1);
            let respelled = rest.iter().map(|part| &*part.respelled).collect();
            let traits =
                rest.iter().map(|it| it.traits).fold(Traits::default(), Traits::followed_by);
            let shape = if traits.captures { Self::in_turn(rest) } else { Shape::Plain };
            parts.push(Self::new(respelled, traits, shape));
        }
        Shape::Sequence(parts)
    }

    fn plain(respelled: String, traits: Traits) -> Self {
        Self::new(respelled, Traits { captures: false, ..traits }, Shape::Plain)
    }

    fn of_piece(piece: &Piece) -> Self {
        let Piece { atom, min, max, is_greedy } = piece;
        let (traits, shape) = match atom {
            Atom::Simple(_) => (Traits::default(), Shape::Plain),
            Atom::Group(number, branches) => {
                let inner = Self::of_branches(branches);
                match number {
                    Some(number) => (
                        Traits { captures: true, ..inner.traits },
                        Shape::Group(*number, inner.into()),
                    ),
                    None => (inner.traits, inner.shape),
                }
            }
        };
        let once = Self::new(atom.repeated(1, Some(1)), traits, shape);
        let traits = Traits { is_greedy: *is_greedy, ..Traits::default() }.followed_by(traits);
        let shape = match min {
            0 => Shape::Repetition(once.into(), *max),
            _ => {
                let earlier = atom.repeated(min - 1, max.map(|max| max - 1));
                Shape::Sequence(vec![Self::plain(earlier, traits), once])
            }
        };
        Self::new(atom.repeated(*min, *max), traits, shape)
    }
}

impl Matcher {
    pub fn new(text: &str, flags: Flags) -> Result<Self> {
        let pattern = Pattern::read(text, flags)?;
        if pattern.groups > MOST_GROUPS || text.matches('?').count() > 4 * MOST_GROUPS {
            return Err(malformed("regular expression is too complex"));
        }
        let Pattern { groups, ignores_case, .. } = pattern;
        let root = Part::of_branches(&pattern.branches);
        let finder = compile(&root.respelled, ignores_case, MatchKind::LeftmostFirst)?;
        Ok(Self { finder, root, groups, ignores_case })
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.finder.is_match(text)
    }

    /// The matches from a byte on. After an empty one the search goes on a character later.
    pub fn matches<'a>(
        &'a self,
        text: &'a str,
        from: usize,
    ) -> impl Iterator<Item = Result<Range<usize>>> + 'a {
        let mut from = Some(from);
        std::iter::from_fn(move || {
            let start = self.finder.search(&Input::new(text).range(from.take()?..))?.start();
            let is_shortest = self.root.traits.is_greedy == Some(false);
            let input = Input::new(text).range(start..).earliest(is_shortest);
            Some(self.end(&self.root, input).map(|end| {
                let end = end.unwrap_or(start);
                from = if end > start { Some(end) } else { after(text, end) };
                start..end
            }))
        })
    }

    pub fn groups_of(&self, text: &str, found: Range<usize>) -> Result<Groups> {
        let mut groups = vec![None; self.groups + 1];
        groups[0] = Some(found.clone());
        Division { matcher: self, text, steps: Cell::new(0) }.divide(
            &self.root,
            found,
            &mut groups,
        )?;
        Ok(groups)
    }

    /// Of the longest match that starts where the input does.
    fn end(&self, part: &Part, input: Input) -> Result<Option<usize>> {
        let automaton = match part.automaton.get() {
            Some(known) => known,
            None => {
                let compiled = compile(&part.respelled, self.ignores_case, MatchKind::All)?;
                part.automaton.get_or_init(|| compiled)
            }
        };
        Ok(automaton.search_half(&input.anchored(Anchored::Yes)).map(|found| found.offset()))
    }
}

fn compile(respelled: &str, ignores_case: bool, kind: MatchKind) -> Result<Regex> {
    let mut builder = Regex::builder();
    builder.syntax(Config::new().case_insensitive(ignores_case));
    builder.configure(Regex::config().match_kind(kind).onepass(false));
    builder.build(respelled).map_err(|_| malformed("regular expression is too complex"))
}

/// Where the character after the one at this byte starts.
fn after(text: &str, at: usize) -> Option<usize> {
    text[at..].chars().next().map(|character| at + character.len_utf8())
}

/// Divides one match among the parts of its pattern.
struct Division<'a> {
    matcher: &'a Matcher,
    text: &'a str,
    steps: Cell<usize>,
}

impl Division<'_> {
    fn longest(&self, part: &Part, span: Range<usize>) -> Result<Option<usize>> {
        let end = self.matcher.end(part, Input::new(self.text).span(span.clone()))?;
        self.steps.set(self.steps.get() + 16 + end.map_or(0, |end| end - span.start));
        if self.steps.get() > MOST_STEPS {
            let message = "finding the groups of a regular expression takes too many steps";
            return Err(failure(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(end)
    }

    fn fits(&self, part: &Part, span: Range<usize>) -> Result<bool> {
        Ok(self.longest(part, span.clone())? == Some(span.end))
    }

    /// The places up to which a part might match, those that it prefers first.
    fn stops(&self, part: &Part, span: Range<usize>) -> Result<impl Iterator<Item = usize>> {
        let mut places = match self.longest(part, span.clone())? {
            Some(end) => span.start..end + 1,
            None => 0..0,
        };
        let (is_greedy, text) = (part.traits.is_greedy != Some(false), self.text);
        let next = move || if is_greedy { places.next_back() } else { places.next() };
        Ok(std::iter::from_fn(next).filter(move |at| text.is_char_boundary(*at)))
    }

    /// `part` is known to match exactly the span.
    #[recursive::recursive]
    fn divide(&self, part: &Part, span: Range<usize>, groups: &mut Groups) -> Result<()> {
        match &part.shape {
            Shape::Plain => {}
            Shape::Group(number, inner) => {
                groups[*number] = Some(span.clone());
                self.divide(inner, span, groups)?;
            }
            Shape::Sequence(parts) => match &parts[..] {
                [first, rest] => {
                    for at in self.stops(first, span.clone())? {
                        if self.fits(rest, at..span.end)? && self.fits(first, span.start..at)? {
                            self.divide(first, span.start..at, groups)?;
                            return self.divide(rest, at..span.end, groups);
                        }
                    }
                }
                only => only.iter().try_for_each(|it| self.divide(it, span.clone(), groups))?,
            },
            Shape::Alternatives(parts) => {
                for branch in parts {
                    if self.fits(branch, span.clone())? {
                        return self.divide(branch, span, groups);
                    }
                }
            }
            // A greedy body would rather match nothing once, and so capture, than not match at all.
            Shape::Repetition(body, _) if span.is_empty() => {
                if body.traits.is_greedy != Some(false) && self.fits(body, span.clone())? {
                    self.divide(body, span, groups)?;
                }
            }
            Shape::Repetition(body, most) => {
                if let Some(start) = self.last_time(body, *most, span.clone())? {
                    self.divide(body, start..span.end, groups)?;
                }
            }
        }
        Ok(())
    }

    /// Where the last time starts, if each time in turn takes what it prefers of what can work.
    fn last_time(
        &self,
        body: &Part,
        most: Option<u32>,
        span: Range<usize>,
    ) -> Result<Option<usize>> {
        let mut times = vec![(span.start, self.stops(body, span.clone())?)];
        let mut tried = HashSet::new();
        while let Some((start, stops)) = times.last_mut() {
            let start = *start;
            let Some(stop) = stops.next() else {
                times.pop();
                continue;
            };
            let left = most.map(|most| most as usize - times.len());
            if stop == span.end {
                return Ok(Some(start));
            }
            let may_go_on = stop > start && left != Some(0) && !tried.contains(&(stop, left));
            if may_go_on && self.fits(body, start..stop)? {
                tried.insert((stop, left));
                times.push((stop, self.stops(body, stop..span.end)?));
            }
        }
        Ok(None)
    }
}
