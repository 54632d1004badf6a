//! PostgreSQL's templates for printing and reading numbers, such as `FM999,990.00`.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, not_impl_err};

use super::casts::to_number;
use super::conversion::cast;
use super::decimal::{Decimal, Rounding};
use super::number::{Number, Numbers, plain_numeric};
use super::text::{texts, two_texts};
use super::{Function, define};

pub const ALL: [&Function; 1] = [&TO_NUMBER];

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// With whether a zero is always shown.
    Digit(bool),
    Point,
    Group,
    /// With what stands there if the number is not negative.
    Sign(char),
    Text(char),
}

struct Picture {
    places: Vec<Place>,
    /// `FM`: no blanks, and no needless zeros.
    is_compact: bool,
    /// `SG`: the sign stays in its place, also before the digits.
    is_anchored: bool,
}

impl Picture {
    fn parse(template: &str) -> Result<Self> {
        let mut picture = Self { places: vec![], is_compact: false, is_anchored: false };
        let mut characters = template.chars().peekable();
        while let Some(first) = characters.next() {
            let mut then =
                |next| characters.next_if(|it| it.to_ascii_uppercase() == next).is_some();
            match first.to_ascii_uppercase() {
                '9' | '0' => picture.places.push(Place::Digit(first == '0')),
                '.' | 'D' => picture.places.push(Place::Point),
                ',' | 'G' => picture.places.push(Place::Group),
                'F' if then('M') => picture.is_compact = true,
                'M' if then('I') => picture.places.push(Place::Sign(' ')),
                'S' => {
                    picture.is_anchored |= then('G');
                    picture.places.push(Place::Sign('+'))
                }
                '"' => picture
                    .places
                    .extend(characters.by_ref().take_while(|it| *it != '"').map(Place::Text)),
                'A'..='Z' => return not_impl_err!("\"{first}\" in the template of a number"),
                _ => picture.places.push(Place::Text(first)),
            }
        }
        Ok(picture)
    }

    /// The places for digits before the point, and after it.
    fn digits(&self) -> [Vec<bool>; 2] {
        let mut parts = self.places.splitn(2, |place| *place == Place::Point);
        let digit = |place: &Place| if let Place::Digit(zero) = place { Some(*zero) } else { None };
        [(); 2].map(|()| parts.next().unwrap_or_default().iter().filter_map(digit).collect())
    }

    /// What each place for a digit shows, if anything, and whether the number is negative.
    fn fill(&self, value: Number) -> Result<(Vec<Option<char>>, bool)> {
        let [whole, fraction] = self.digits();
        let rounded = value.rounded(fraction.len() as i32, Rounding::HalfAwayFromZero);
        let digits = rounded.digits.magnitude().to_string();
        let digits = digits.trim_start_matches('0');
        let count = whole.len() + fraction.len();
        let Some(zeros) = count.checked_sub(digits.len()).filter(|_| !whole.is_empty()) else {
            return Ok((vec![Some('#'); count], rounded.is_negative()));
        };
        let padded: Vec<char> = std::iter::repeat_n('0', zeros).chain(digits.chars()).collect();
        let forced = whole.iter().position(|zero| *zero).unwrap_or(whole.len());
        let first = zeros.min(forced).min(count.saturating_sub(1));
        let is_needed = |at: &usize| padded[*at] != '0' || fraction[at - whole.len()];
        let end = match self.is_compact {
            true => (whole.len()..count).rfind(is_needed).map_or(whole.len(), |last| last + 1),
            false => count,
        };
        let first = if first == end { first.saturating_sub(1) } else { first };
        let shown = |(at, digit)| (first..end).contains(&at).then_some(digit);
        Ok((padded.iter().copied().enumerate().map(shown).collect(), rounded.is_negative()))
    }

    /// A sign that comes before the digits, or has no place, moves up to the first of them.
    fn print(&self, value: Number, has_sign: bool) -> Result<String> {
        let (digits, is_negative) = self.fill(value)?;
        let is_negative = is_negative || has_sign;
        let floats = match self.places.iter().position(|place| matches!(place, Place::Sign(_))) {
            None => Some(' '),
            Some(0) if self.places[0] == Place::Sign('+') && !self.is_anchored => Some('+'),
            Some(_) => None,
        };
        let sign =
            |otherwise| Some(if is_negative { '-' } else { otherwise }).filter(|it| *it != ' ');
        let (mut digits, mut text, mut has_begun) = (digits.into_iter(), String::new(), false);
        let blank = (!self.is_compact).then_some(' ');
        let has_point = !self.digits()[1].is_empty() || digits.as_slice().contains(&Some('#'));
        for place in &self.places {
            let shown = match *place {
                Place::Point if !has_point => continue,
                Place::Digit(_) => digits.next().flatten(),
                Place::Point => Some('.'),
                Place::Group => has_begun.then_some(','),
                Place::Sign(_) if floats.is_some() => continue,
                Place::Sign(otherwise) => sign(otherwise),
                Place::Text(character) => Some(character),
            };
            if !has_begun && shown.is_some() && matches!(place, Place::Digit(_) | Place::Point) {
                has_begun = true;
                text.extend(floats.and_then(|otherwise| sign(otherwise).or(blank)));
            }
            text.extend(shown.or(blank));
        }
        Ok(text)
    }

    /// A float is rounded by its exact value, and shows no more digits than it can be trusted for.
    fn print_float(mut self, value: f64, trusted: u32) -> Result<String> {
        let room = (trusted as usize).saturating_sub(format!("{:.0}", value.abs()).len());
        let places = self.digits()[1].len().min(room);
        for _ in places..self.digits()[1].len() {
            let last = self.places.iter().rposition(|place| matches!(place, Place::Digit(_)));
            self.places.remove(last.unwrap_or_default());
        }
        match Decimal::parse(&format!("{value:.places$}")).filter(|read| read.value.scale >= 0) {
            Some(read) if room > 0 || !self.places.contains(&Place::Point) => {
                self.print(read.value.into(), value.is_sign_negative())
            }
            _ => not_impl_err!("{value} has too many digits for a template; cast it to numeric"),
        }
    }

    /// The number in plain digits, less the decimals that have no place. PostgreSQL makes some
    /// number of any text, and only what agrees with the template is read here.
    fn read(&self, text: &str) -> Result<String> {
        let is_mark = |it: char| match it {
            ',' => self.places.contains(&Place::Group),
            '+' | '-' | ' ' => true,
            other => self.places.contains(&Place::Text(other)),
        };
        let plain: String = text.chars().filter(|it| !is_mark(*it)).collect();
        let (whole, fraction) = plain.split_once('.').unwrap_or((&plain, ""));
        let [before, after] = self.digits().map(|places| places.len());
        let agrees = whole.len() <= before
            && (self.places.contains(&Place::Point) || whole == plain)
            && whole.chars().chain(fraction.chars()).all(|it| it.is_ascii_digit())
            && !text.trim().trim_matches(['+', '-']).contains(['+', '-']);
        if !agrees && text.contains(|it: char| it.is_ascii_digit()) {
            return not_impl_err!("to_number reads only text that agrees with its template");
        }
        let sign = if text.contains('-') { "-" } else { "" };
        Ok(if agrees {
            format!("{sign}{whole}.{}", &fraction[..fraction.len().min(after)])
        } else {
            String::new()
        })
    }
}

/// `to_char` of a number.
pub fn print(args: &[ArrayRef]) -> Result<ArrayRef> {
    if args[0].data_type().is_floating() {
        let trusted =
            if *args[0].data_type() == DataType::Float64 { f64::DIGITS } else { f32::DIGITS };
        let doubles = cast(&args[0], &DataType::Float64)?;
        let rows = doubles.as_primitive::<Float64Type>().iter().zip(args[1].as_string_view());
        let print = |(value, template)| Picture::parse(template)?.print_float(value, trusted);
        let texts = rows.map(|(value, template)| value.zip(template).map(print).transpose());
        return Ok(Arc::new(texts.collect::<Result<StringViewArray>>()?));
    }
    let numerics = to_number(&args[0], &plain_numeric())?;
    let numbers = Numbers::of(&numerics)?;
    let rows = args[1].as_string_view().iter().enumerate().map(|(row, template)| {
        let print = |template| Picture::parse(template)?.print(numbers.get(row)?, false);
        template.filter(|_| numerics.is_valid(row)).map(print).transpose()
    });
    Ok(Arc::new(rows.collect::<Result<StringViewArray>>()?))
}

static TO_NUMBER: Function = LazyLock::new(|| {
    define(
        "to_number",
        two_texts,
        |_| Ok(plain_numeric()),
        |args, to| {
            let rows =
                (0..args[0].len()).map(|row| match texts(args, row).collect::<Vec<_>>()[..] {
                    [Some(text), Some(template)] => Picture::parse(template)?.read(text).map(Some),
                    _ => Ok(None),
                });
            to_number(&(Arc::new(rows.collect::<Result<StringViewArray>>()?) as ArrayRef), to)
        },
    )
});
