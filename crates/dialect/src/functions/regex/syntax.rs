//! Reads PostgreSQL's regular expressions, and respells them for the `regex` crate.
//!
//! The two syntaxes look alike and are not: here `\b` is a backspace, `\d` has only ten digits and
//! `[a&&b]` has three members. So nothing is passed through, and each character is spelled anew.
//! Back references and look-around cannot be matched in linear time, and are refused.

use datafusion::common::{DataFusionError, Result};
use pivotwell_protocol::SqlState;

use crate::functions::arguments::failure;
use crate::functions::text::invalid;

const MOST_REPEATS: u32 = 255;
const DEEPEST: usize = 40;
const ALPHA: &str = r"\p{Alphabetic}[\p{Nd}--0-9]";
const ALNUM: &str = r"\p{Alphabetic}\p{Nd}";
const SPACE: &str = r"[\s--\x{85}\x{a0}\x{2007}\x{202f}]";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flags {
    ignores_case: bool,
    /// A dot and a negated set match no newline.
    stops_at_newline: bool,
    /// `^` and `$` match at a newline.
    anchors_at_newline: bool,
    is_literal: bool,
    ignores_spaces: bool,
}

impl Flags {
    pub fn read(letters: &str) -> Result<Self> {
        letters.chars().try_fold(Self::default(), |flags, letter| {
            flags
                .with(letter)?
                .ok_or_else(|| invalid(format!("invalid regular expression option: \"{letter}\"")))
        })
    }

    fn with(mut self, letter: char) -> Result<Option<Self>> {
        match letter {
            'c' | 'i' => self.ignores_case = letter == 'i',
            't' | 'x' => self.ignores_spaces = letter == 'x',
            'q' => self.is_literal = true,
            'm' | 'n' | 'p' | 's' | 'w' => {
                self.stops_at_newline = "mnp".contains(letter);
                self.anchors_at_newline = "mnw".contains(letter);
            }
            'b' | 'e' => return Err(unsupported("the basic or the extended syntax")),
            _ => return Ok(None),
        }
        Ok(Some(self))
    }
}

/// Alternatives, each of which is a sequence.
pub type Branches = Vec<Vec<Piece>>;

pub struct Piece {
    pub atom: Atom,
    pub min: u32,
    pub max: Option<u32>,
    /// `None` without a quantifier, and for an exact count.
    pub is_greedy: Option<bool>,
}

pub enum Atom {
    /// One character or a constraint, respelled.
    Simple(String),
    /// With its number if it captures.
    Group(Option<usize>, Branches),
}

pub struct Pattern {
    pub branches: Branches,
    pub groups: usize,
    pub ignores_case: bool,
}

impl Pattern {
    pub fn read(text: &str, flags: Flags) -> Result<Self> {
        let mut parser = Parser { rest: text, flags, groups: 0 };
        parser.options()?;
        let branches = match parser.flags.is_literal {
            true => vec![parser.rest.chars().map(|it| Piece::once(literal(it.into()))).collect()],
            false => parser.branches(0)?,
        };
        Ok(Self { branches, groups: parser.groups, ignores_case: parser.flags.ignores_case })
    }

    /// Matches the same texts. DataFusion turns a plain pattern into one for `LIKE`, in which a
    /// backslash would escape. An empty group keeps it from that.
    pub fn respelled(&self) -> String {
        let body = alternatives(&self.branches);
        let flags = if self.ignores_case { "(?i)" } else { "" };
        let group = if body.contains(&literal('\\'.into())) { "()" } else { "" };
        format!("{flags}{body}{group}")
    }
}

pub fn alternatives(branches: &Branches) -> String {
    branches.iter().map(|pieces| sequence(pieces)).collect::<Vec<_>>().join("|")
}

pub fn sequence(pieces: &[Piece]) -> String {
    pieces.iter().map(|piece| piece.atom.repeated(piece.min, piece.max)).collect()
}

impl Piece {
    fn once(respelled: String) -> Self {
        Self { atom: Atom::Simple(respelled), min: 1, max: Some(1), is_greedy: None }
    }
}

impl Atom {
    pub fn repeated(&self, min: u32, max: Option<u32>) -> String {
        let once = match self {
            Self::Simple(respelled) => respelled.clone(),
            Self::Group(_, branches) => format!("(?:{})", alternatives(branches)),
        };
        match (min, max) {
            (1, Some(1)) => once,
            (_, Some(max)) => format!("{once}{{{min},{max}}}"),
            (_, None) => format!("{once}{{{min},}}"),
        }
    }
}

/// What a backslash or a member of a set stands for.
enum Member {
    Character(u32),
    Class(String),
}

struct Parser<'a> {
    rest: &'a str,
    flags: Flags,
    groups: usize,
}

impl<'a> Parser<'a> {
    fn eat(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        let mut characters = self.rest.chars();
        characters.next().inspect(|_| self.rest = characters.as_str())
    }

    fn until(&mut self, end: &str) -> Option<&'a str> {
        self.rest.split_once(end).map(|(before, rest)| {
            self.rest = rest;
            before
        })
    }

    fn number(&mut self, radix: u32, least: usize, most: usize) -> Option<u32> {
        let length = self.rest.chars().take(most).take_while(|it| it.is_digit(radix)).count();
        let (digits, rest) = self.rest.split_at(length);
        self.rest = rest;
        u32::from_str_radix(digits, radix).ok().filter(|_| length >= least)
    }

    /// What only the start of a pattern may say.
    fn options(&mut self) -> Result<()> {
        if self.flags.is_literal || self.eat("***=") {
            self.flags.is_literal = true;
            return Ok(());
        }
        self.eat("***:");
        if self.rest.strip_prefix("(?").is_some_and(|it| it.starts_with(char::is_alphabetic)) {
            let unknown = || malformed("invalid embedded option");
            for letter in self.until(")").ok_or_else(unknown)?[2..].chars() {
                self.flags = self.flags.with(letter)?.ok_or_else(unknown)?;
            }
        }
        Ok(())
    }

    fn skip_comments(&mut self) {
        loop {
            if self.flags.ignores_spaces {
                self.rest = self.rest.trim_start();
            }
            let end = match () {
                () if self.eat("(?#") => ")",
                () if self.flags.ignores_spaces && self.eat("#") => "\n",
                () => return,
            };
            if self.until(end).is_none() {
                self.rest = "";
            }
        }
    }

    fn branches(&mut self, depth: usize) -> Result<Branches> {
        if depth > DEEPEST {
            return Err(malformed("regular expression is too complex"));
        }
        let (mut branches, mut pieces) = (vec![], vec![]);
        loop {
            self.skip_comments();
            if self.eat("|") {
                branches.push(std::mem::take(&mut pieces));
            } else if self.rest.is_empty() || self.rest.starts_with(')') {
                if self.eat(")") != (depth > 0) {
                    return Err(malformed("parentheses () not balanced"));
                }
                branches.push(pieces);
                return Ok(branches);
            } else if let Some(constraint) = self.constraint() {
                pieces.push(Piece::once(constraint.into()));
            } else {
                let atom = self.atom(depth)?;
                pieces.push(self.quantified(atom)?);
            }
        }
    }

    fn constraint(&mut self) -> Option<&'static str> {
        let by_line = self.flags.anchors_at_newline;
        let constraints = [
            ("^", if by_line { "(?m:^)" } else { "^" }),
            ("$", if by_line { "(?m:$)" } else { "$" }),
            (r"\A", "^"),
            (r"\Z", "$"),
            (r"\m", r"\b{start}"),
            (r"\M", r"\b{end}"),
            ("[[:<:]]", r"\b{start}"),
            ("[[:>:]]", r"\b{end}"),
            (r"\y", r"\b"),
            (r"\Y", r"\B"),
        ];
        constraints.into_iter().find(|(written, _)| self.eat(written)).map(|(_, own)| own)
    }

    fn atom(&mut self, depth: usize) -> Result<Atom> {
        if ["(?=", "(?!", "(?<=", "(?<!"].iter().any(|start| self.rest.starts_with(start)) {
            return Err(unsupported("look-ahead or look-behind"));
        }
        if self.eat("(?:") {
            return Ok(Atom::Group(None, self.branches(depth + 1)?));
        }
        let is_bound = self.is_at_bound();
        Ok(Atom::Simple(match self.next().unwrap_or_default() {
            '(' => {
                self.groups += 1;
                return Ok(Atom::Group(Some(self.groups), self.branches(depth + 1)?));
            }
            next if is_bound || "*+?".contains(next) => {
                return Err(malformed("quantifier operand invalid"));
            }
            '.' if self.flags.stops_at_newline => r"[^\n]".into(),
            '.' => "(?s:.)".into(),
            '[' => self.set()?,
            '\\' => match self.escape()? {
                Member::Character(code) => literal(code),
                Member::Class(class) => class,
            },
            other => literal(other.into()),
        }))
    }

    /// A brace that no digit follows is only a brace.
    fn is_at_bound(&self) -> bool {
        let after = self.rest.strip_prefix('{').unwrap_or_default();
        let after = if self.flags.ignores_spaces { after.trim_start() } else { after };
        after.starts_with(|it: char| it.is_ascii_digit())
    }

    fn quantified(&mut self, atom: Atom) -> Result<Piece> {
        self.skip_comments();
        let (min, max, is_range) = match () {
            () if self.eat("*") => (0, None, true),
            () if self.eat("+") => (1, None, true),
            () if self.eat("?") => (0, Some(1), true),
            () if self.is_at_bound() => self.bound()?,
            () => return Ok(Piece { atom, min: 1, max: Some(1), is_greedy: None }),
        };
        let is_greedy = !self.eat("?");
        Ok(Piece { atom, min, max, is_greedy: is_range.then_some(is_greedy) })
    }

    fn bound(&mut self) -> Result<(u32, Option<u32>, bool)> {
        let mut inside =
            self.until("}").ok_or_else(|| malformed("braces {} not balanced"))?[1..].to_owned();
        inside.retain(|it| !(self.flags.ignores_spaces && it.is_whitespace()));
        let count = |digits: &str| {
            digits.parse().ok().filter(|count| *count <= MOST_REPEATS && !digits.starts_with('+'))
        };
        let bound = match inside.split_once(',') {
            None => count(&inside).map(|times| (times, Some(times), false)),
            Some((min, "")) => count(min).map(|min| (min, None, true)),
            Some((min, max)) => (count(min).zip(count(max)))
                .and_then(|(min, max)| (min <= max).then_some((min, Some(max), true))),
        };
        bound.ok_or_else(|| malformed("invalid repetition count(s)"))
    }

    fn escape(&mut self) -> Result<Member> {
        let unknown = || malformed("invalid escape \\ sequence");
        let from_letter = self.rest;
        let letter = self.next().ok_or_else(unknown)?;
        let code = match letter {
            'd' | 'D' | 's' | 'S' | 'w' | 'W' => {
                let name = match letter.to_ascii_lowercase() {
                    'd' => "digit",
                    's' => "space",
                    _ => "word",
                };
                let negation = if letter.is_uppercase() { "^" } else { "" };
                return Ok(Member::Class(format!("[{negation}{}]", self.class(name)?)));
            }
            'a' => Some(7),
            'b' => Some(8),
            't' => Some(9),
            'n' => Some(10),
            'v' => Some(11),
            'f' => Some(12),
            'r' => Some(13),
            'e' => Some(27),
            'B' => Some('\\'.into()),
            'c' => self.next().map(|control| u32::from(control) & 31),
            'u' => self.number(16, 4, 4),
            'U' => self.number(16, 8, 8),
            'x' => self.number(16, 1, 255),
            '0'..='9' => {
                self.rest = from_letter;
                return self.reference_or_octal().and_then(|code| code.ok_or_else(unknown));
            }
            other => (!other.is_ascii_alphabetic()).then_some(other.into()),
        };
        code.map(Member::Character).ok_or_else(unknown)
    }

    fn reference_or_octal(&mut self) -> Result<Option<Member>> {
        let digits = self.rest;
        let number = self.number(10, 1, 255).unwrap_or(u32::MAX) as usize;
        if !digits.starts_with('0') && (number <= self.groups || number < 10) {
            return Err(match number <= self.groups {
                true => unsupported("a back reference"),
                false => malformed("invalid backreference number"),
            });
        }
        self.rest = digits;
        let most = if digits.starts_with(['0', '1', '2', '3']) { 3 } else { 2 };
        Ok(self.number(8, 1, most).map(Member::Character))
    }

    fn set(&mut self) -> Result<String> {
        let is_negated = self.eat("^");
        let mut members = String::new();
        let bad_range = || malformed("invalid character range");
        let is_at_range = |rest: &str| rest.starts_with('-') && !rest.starts_with("-]");
        while members.is_empty() || !self.eat("]") {
            if !members.is_empty() && is_at_range(self.rest) {
                return Err(bad_range());
            }
            match self.member()? {
                Member::Character(first) if is_at_range(self.rest) => {
                    self.eat("-");
                    match self.member()? {
                        Member::Character(last) if first <= last => {
                            members += &format!("{}-{}", literal(first), literal(last));
                        }
                        _ => return Err(bad_range()),
                    }
                }
                Member::Character(code) => members += &literal(code),
                Member::Class(class) => members += &class,
            }
        }
        Ok(match (is_negated, self.flags.stops_at_newline) {
            (false, _) => format!("[{members}]"),
            (true, false) => format!("[^{members}]"),
            (true, true) => format!(r"[^{members}\n]"),
        })
    }

    fn member(&mut self) -> Result<Member> {
        let unclosed = || malformed("brackets [] not balanced");
        if self.eat("[:") {
            let name = self.until(":]").ok_or_else(unclosed)?;
            return self.class(name).map(Member::Class);
        }
        if self.eat("[.") || self.eat("[=") {
            return Err(unsupported("a collating element"));
        }
        match self.next().ok_or_else(unclosed)? {
            '\\' => self.escape(),
            other => Ok(Member::Character(other.into())),
        }
    }

    /// As members of a set.
    fn class(&self, name: &str) -> Result<String> {
        Ok(match name {
            "upper" | "lower" if self.flags.ignores_case => ALPHA.into(),
            "alpha" => ALPHA.into(),
            "alnum" => ALNUM.into(),
            "word" => format!("{ALNUM}_"),
            "upper" => r"\p{Uppercase}\p{Lt}".into(),
            "lower" => r"\p{Lowercase}\p{Lt}".into(),
            "space" => SPACE.into(),
            "print" => r"\P{Cc}".into(),
            "graph" => format!(r"[^\p{{Cc}}{SPACE}]"),
            "punct" => format!(r"[^\p{{Cc}}{SPACE}{ALNUM}]"),
            "cntrl" => r"\p{Cc}".into(),
            "digit" | "xdigit" | "blank" | "ascii" => format!("[:{name}:]"),
            _ => return Err(malformed("invalid character class")),
        })
    }
}

/// A code that is no character's is spelled as NUL, which PostgreSQL's text cannot hold either.
fn literal(code: u32) -> String {
    match char::from_u32(code).unwrap_or_default() {
        plain if plain.is_ascii_alphanumeric() => plain.into(),
        other => format!(r"\x{{{:x}}}", u32::from(other)),
    }
}

pub fn malformed(why: &str) -> DataFusionError {
    failure(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {why}"))
}

fn unsupported(what: &str) -> DataFusionError {
    let message = format!("{what} is not supported in a regular expression");
    failure(SqlState::FEATURE_NOT_SUPPORTED, message)
}
