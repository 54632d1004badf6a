//! The options of a statement that names files. One that nobody takes is an error.
//!
//! No error shows the value of an option that is not known, since it may be a secret.

use std::collections::BTreeMap;

use pivotwell_formats::csv::encoding_named;
use pivotwell_protocol::{Csv, Error, Format, Iceberg, JsonLines, Result, SqlState};

pub struct Options(BTreeMap<String, String>);

impl Options {
    /// DataFusion puts `format.` before the names.
    pub fn new(given: impl IntoIterator<Item = (String, String)>) -> Self {
        let plain = |name: String| name.to_lowercase().trim_start_matches("format.").to_owned();
        Self(given.into_iter().map(|(name, value)| (plain(name), value)).collect())
    }

    pub fn take(&mut self, name: &str) -> Option<String> {
        self.0.remove(name)
    }

    pub fn take_header(&mut self) -> Option<String> {
        self.take("header").or_else(|| self.take("has_header"))
    }

    /// The format of a `location` for which none is stated. A folder is Parquet, and `.tsv` CSV with tabs.
    pub fn format_by_extension(&mut self, location: &str) -> String {
        let location = location.to_lowercase();
        match extension(location.strip_suffix(".gz").unwrap_or(&location)) {
            Some("tsv") => {
                self.0.entry("delimiter".into()).or_insert("\t".into());
                "csv".into()
            }
            None | Some("parq" | "pq") => "parquet".into(),
            Some(other) => other.into(),
        }
    }

    /// Takes an option only if it has this value, and says whether it had.
    pub fn take_if(&mut self, name: &str, value: &str) -> bool {
        self.0.get(name).is_some_and(|it| it.eq_ignore_ascii_case(value))
            && self.take(name).is_some()
    }

    /// What no option says is as in the `usual` dialect.
    pub fn csv(&mut self, usual: Csv) -> Result<Csv> {
        let given = self.take_header();
        let header = given.map_or(Ok(usual.header), |value| switch("header", &value))?;
        let encoding = self.take("encoding").map(|it| encoding_named(&it)).transpose()?;
        let delimiter = self.byte("delimiter", usual.delimiter)?;
        let null = self.take("null").unwrap_or(usual.null);
        let usual =
            Csv { header, delimiter, null, encoding: encoding.unwrap_or_default(), ..usual };
        if usual.is_text_format {
            let is_misread = delimiter.is_ascii_alphanumeric() || b"\\.".contains(&delimiter);
            if is_misread || usual.null.bytes().any(|it| [delimiter, b'\r', b'\n'].contains(&it)) {
                return Err(invalid("the delimiter overlaps an escape or the NULL text".into()));
            }
            return Ok(usual);
        }
        let quote = self.byte("quote", b'"')?;
        let (escape, null) = (self.byte("escape", quote)?, &usual.null);
        if delimiter == quote
            || null.bytes().any(|it| [delimiter, quote, b'\r', b'\n'].contains(&it))
        {
            return Err(invalid("the delimiter, the quote and the NULL text overlap".into()));
        }
        Ok(Csv { quote, escape, ..usual })
    }

    /// JSON lines, which are read as CSV is. What no option says is as `usual`.
    pub fn json(&mut self, usual: JsonLines) -> Result<Csv> {
        let json = match self.take("other_keys").map(|it| it.to_lowercase()).as_deref() {
            None => usual,
            Some("ignore") => JsonLines { ignores_other_keys: true },
            Some("refuse") => JsonLines { ignores_other_keys: false },
            Some(_) => return Err(invalid("other_keys must be 'ignore' or 'refuse'".into())),
        };
        let encoding = self.take("encoding").map(|it| encoding_named(&it)).transpose()?;
        Ok(Csv { json: Some(json), encoding: encoding.unwrap_or_default(), ..Csv::default() })
    }

    pub fn delta(&mut self) -> Result<Format> {
        let version = self.take("version").map(|it| {
            it.parse().map_err(|_| invalid(format!("\"{it}\" is not the number of a version")))
        });
        Ok(Format::Delta { version: version.transpose()? })
    }

    fn byte(&mut self, name: &str, default: u8) -> Result<u8> {
        match self.take(name).as_ref().map(String::as_bytes) {
            None => Ok(default),
            Some(b"\\t") => Ok(b'\t'),
            Some(&[byte]) if !b"\r\n".contains(&byte) => Ok(byte),
            _ => Err(invalid(format!("the {name} must be a single byte"))),
        }
    }

    pub fn iceberg(&mut self) -> Result<Iceberg> {
        let table = self.take("table").filter(|name| name.contains('.')).ok_or_else(|| {
            invalid("an Iceberg table needs its namespace and name".into())
                .with_hint("Add OPTIONS ('table' 'namespace.name').")
        })?;
        let snapshot = self.take("snapshot").map(|id| {
            id.parse().map_err(|_| invalid(format!("\"{id}\" is not the id of a snapshot")))
        });
        let (warehouse, identity) =
            (self.take("warehouse"), pivotwell_protocol::IcebergIdentity::ByName);
        Ok(Iceberg { table, warehouse, snapshot: snapshot.transpose()?, identity })
    }

    pub fn finish(self) -> Result<()> {
        let Some(name) = self.0.keys().next() else { return Ok(()) };
        Err(invalid(format!("unrecognized option \"{name}\"")).with_hint(
            "docs/lake.md lists the options. Credentials and endpoints are never among them: each \
             node takes those from its environment.",
        ))
    }
}

pub fn extension(location: &str) -> Option<&str> {
    let name = location.rsplit('/').next().filter(|name| !name.ends_with('.'))?;
    let is_bucket = location.strip_suffix(name).is_some_and(|before| before.ends_with("://"));
    name.rsplit_once('.').filter(|_| !is_bucket).map(|(_, extension)| extension)
}

pub fn switch(name: &str, value: &str) -> Result<bool> {
    match &*value.to_lowercase() {
        "true" | "on" | "1" => Ok(true),
        "false" | "off" | "0" => Ok(false),
        _ => Err(invalid(format!("{name} must be true or false"))),
    }
}

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
