//! Turns the bytes of a file that is compressed, or not in UTF-8, into plain text as they are read.

use std::io::Write;

use bytes::{Buf, Bytes};
use encoding_rs::{DecoderResult, Encoding, UTF_16BE, UTF_16LE};
use flate2::write::MultiGzDecoder;
use pivotwell_protocol::{Csv, Error, File, Result, SqlState};

use super::BLOCK_BYTES;

/// The library follows the web, which reads this encoding as Windows-1252.
const LATIN_1: &str = "latin1";
/// It takes the place of bytes that their encoding lacks. No UTF-8 has it, so their line is refused by number.
const UNREADABLE: u8 = 0xff;

/// The value for [`Csv::encoding`], from PostgreSQL's name or a standard one.
pub fn encoding_named(name: &str) -> Result<String> {
    let lower = name.to_lowercase().replace('_', "-");
    let label = match &*lower.replace('-', "") {
        "utf8" | "unicode" => return Ok(String::new()),
        "latin1" | "iso88591" => return Ok(LATIN_1.into()),
        "latin9" => "l9".into(),
        "win866" => "cp866".into(),
        "koi8r" => "koi8-r".into(),
        "koi8u" => "koi8-u".into(),
        "utf16" => "utf-16".into(),
        short if short.starts_with("win") && !short.starts_with("windows") => {
            short.replace("win", "windows-")
        }
        _ => lower,
    };
    let found = Encoding::for_label_no_replacement(label.as_bytes());
    found.map(|it| it.name().into()).ok_or_else(|| {
        Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("\"{name}\" is not a known encoding"))
            .with_hint("Some that are known: UTF8, WIN1252, LATIN1, UTF16.")
    })
}

/// Whether a reader can begin at any record, given its position in the file.
pub fn is_plain(csv: &Csv, file: &File) -> bool {
    csv.encoding.is_empty() && !is_gzip(file)
}

/// Whether each byte that looks like a line feed, a quote or a backslash is that character.
pub fn has_single_bytes(csv: &Csv) -> bool {
    Encoding::for_label(csv.encoding.as_bytes()).is_none_or(|it| it.is_single_byte())
}

fn is_gzip(file: &File) -> bool {
    file.location.rsplit('.').next().is_some_and(|it| it.eq_ignore_ascii_case("gz"))
}

pub struct Unpacker {
    /// Of the file's last block. A block can inflate a thousandfold, so it is taken in steps.
    pub unread: Bytes,
    gzip: Option<MultiGzDecoder<Vec<u8>>>,
    charset: Charset,
    has_ended: bool,
}

enum Charset {
    Utf8,
    Latin1,
    /// UTF-16, until its first two bytes are there. A mark in them overrules the `named` byte order.
    Unordered {
        named: &'static Encoding,
        start: Vec<u8>,
    },
    /// It looks for no byte order mark, whose bytes are letters in other encodings.
    Other(encoding_rs::Decoder),
}

impl Unpacker {
    pub fn new(csv: &Csv, file: &File) -> Self {
        let charset = match Encoding::for_label(csv.encoding.as_bytes()) {
            None => Charset::Utf8,
            Some(_) if csv.encoding == LATIN_1 => Charset::Latin1,
            Some(named) if [UTF_16LE, UTF_16BE].contains(&named) => {
                Charset::Unordered { named, start: Vec::new() }
            }
            Some(other) => Charset::Other(other.new_decoder_without_bom_handling()),
        };
        let gzip = (is_gzip(file) && file.size.0 > 0).then(|| MultiGzDecoder::new(Vec::new()));
        Self { unread: Bytes::new(), gzip, charset, has_ended: false }
    }

    /// Adds about a block of text. With nothing [`Self::unread`], the file has ended.
    pub fn unpack(&mut self, text: &mut Vec<u8>) -> std::io::Result<()> {
        let is_end = self.unread.is_empty();
        if std::mem::replace(&mut self.has_ended, is_end) {
            return Ok(());
        }
        let Some(gzip) = &mut self.gzip else {
            self.charset.decode(&std::mem::take(&mut self.unread), is_end, text);
            return Ok(());
        };
        while !self.unread.is_empty() && gzip.get_ref().len() < BLOCK_BYTES as usize {
            let taken = gzip.write(&self.unread)?;
            self.unread.advance(taken);
            if taken == 0 {
                return Err(std::io::ErrorKind::InvalidData.into());
            }
        }
        if is_end {
            gzip.try_finish()?;
        }
        self.charset.decode(&std::mem::take(gzip.get_mut()), is_end, text);
        Ok(())
    }
}

impl Charset {
    fn decode(&mut self, mut bytes: &[u8], is_end: bool, text: &mut Vec<u8>) {
        let decoder = match self {
            Self::Utf8 => return text.extend_from_slice(bytes),
            Self::Latin1 => return text.extend(encoding_rs::mem::decode_latin1(bytes).bytes()),
            Self::Unordered { named, start } => {
                start.extend_from_slice(bytes);
                let ordered = match start[..] {
                    [] | [_] if !is_end => return,
                    [0xff, 0xfe, ..] => UTF_16LE,
                    [0xfe, 0xff, ..] => UTF_16BE,
                    _ => named,
                };
                let start = std::mem::take(start);
                *self = Self::Other(ordered.new_decoder_without_bom_handling());
                return self.decode(&start, is_end, text);
            }
            Self::Other(decoder) => decoder,
        };
        loop {
            let start = text.len();
            let step = bytes.len().min(4096);
            text.resize(start + 3 * step + 16, 0);
            let (outcome, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, &mut text[start..], is_end);
            text.truncate(start + written);
            bytes = &bytes[read..];
            match outcome {
                DecoderResult::InputEmpty => return,
                DecoderResult::OutputFull => {}
                DecoderResult::Malformed(..) => text.push(UNREADABLE),
            }
        }
    }
}
