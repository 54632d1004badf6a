//! Walks Thrift's compact protocol, in which Parquet writes its footers and page headers.
//!
//! It allocates nothing for what it reads, so a damaged count or length can only make it fail.

use std::io::{self, Read};
use std::ops::ControlFlow;

const DEEPEST_NESTING: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Item {
    /// An integer, the code of an enum, or a boolean as 0 or 1.
    Number(i64),
    /// The start of a list of so many items. They have its path.
    List(u64),
    /// The start of a struct.
    Struct,
    Other,
}

/// Shows `visit` each item of one struct, with the field ids that lead to it, until it breaks.
pub fn walk<B>(
    input: &mut impl Read,
    mut visit: impl FnMut(&[i64], Item) -> ControlFlow<B>,
) -> io::Result<Option<B>> {
    let mut walk = Walk { input, visit: &mut visit, path: Vec::new(), depth: 0, outcome: None };
    walk.fields()?;
    Ok(walk.outcome)
}

struct Walk<'a, R, V, B> {
    input: &'a mut R,
    visit: &'a mut V,
    path: Vec<i64>,
    depth: usize,
    outcome: Option<B>,
}

impl<R: Read, B, V: FnMut(&[i64], Item) -> ControlFlow<B>> Walk<'_, R, V, B> {
    fn fields(&mut self) -> io::Result<()> {
        let mut id = 0i64;
        while self.outcome.is_none()
            && let tag @ 1.. = byte(self.input)?
        {
            id = match tag >> 4 {
                0 => signed(varint(self.input)?),
                step => id.wrapping_add(step.into()),
            };
            self.path.push(id);
            match tag & 0xf {
                // A field's boolean is all in its tag.
                truth @ (1 | 2) => self.show(Item::Number((truth == 1).into())),
                kind => self.item(kind)?,
            }
            self.path.pop();
        }
        Ok(())
    }

    fn item(&mut self, kind: u8) -> io::Result<()> {
        self.depth += 1;
        match kind {
            _ if self.depth > DEEPEST_NESTING => return Err(io::ErrorKind::InvalidData.into()),
            1..=3 => self.skip(1)?,
            4..=6 => varint(self.input).map(|it| self.show(Item::Number(signed(it))))?,
            7 => self.skip(8)?,
            8 => varint(self.input).and_then(|length| self.skip(length))?,
            9 | 10 => {
                let head = byte(self.input)?;
                let count = if head >> 4 == 15 { varint(self.input)? } else { (head >> 4).into() };
                self.show(Item::List(count));
                for _ in 0..count {
                    if self.outcome.is_some() {
                        break;
                    }
                    self.item(head & 0xf)?;
                }
            }
            12 => {
                self.show(Item::Struct);
                self.fields()?;
            }
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
        self.depth -= 1;
        Ok(())
    }

    fn show(&mut self, item: Item) {
        self.outcome = (self.visit)(&self.path, item).break_value();
    }

    fn skip(&mut self, bytes: u64) -> io::Result<()> {
        if io::copy(&mut self.input.take(bytes), &mut io::sink())? < bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.show(Item::Other);
        Ok(())
    }
}

pub fn signed(zigzag: u64) -> i64 {
    (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
}

pub fn write_number(number: i32, into: &mut Vec<u8>) {
    let mut zigzag = ((number << 1) ^ (number >> 31)).cast_unsigned();
    while zigzag >= 0x80 {
        into.push(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    into.push(zigzag as u8);
}

pub fn varint(input: &mut impl Read) -> io::Result<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = byte(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}

/// [`varint`] for the heads of runs and blocks, which mostly have one byte.
#[inline(always)]
pub fn varint_of_slice(input: &mut &[u8]) -> io::Result<u64> {
    match **input {
        [only @ ..0x80, ref rest @ ..] => {
            *input = rest;
            Ok(only.into())
        }
        _ => varint(input),
    }
}

fn byte(input: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    input.read_exact(&mut byte).map(|()| byte[0])
}
