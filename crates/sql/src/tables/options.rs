//! The options of a statement that names files. One that nobody takes is an error.
//!
//! No error shows the value of an option that is not known, since it may be a secret.

use std::collections::BTreeMap;

use pivotwell_protocol::{Csv, Error, Iceberg, Result, SqlState};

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
        match extension(location).map(str::to_lowercase).as_deref() {
            Some("tsv") => {
                self.0.entry("delimiter".into()).or_insert("\t".into());
                "csv".into()
            }
            None | Some("parq" | "pq") => "parquet".into(),
            Some(other) => other.into(),
        }
    }

    /// Whether there is a `header` unless an option says.
    pub fn csv(&mut self, header: bool) -> Result<Csv> {
        let given = self.take_header();
        let header = given.map_or(Ok(header), |value| switch("header", &value))?;
        if self.take("encoding").is_some_and(|it| !["utf8", "utf-8"].contains(&&*it.to_lowercase()))
        {
            return Err(invalid("the only encoding is UTF-8".into()));
        }
        let (delimiter, quote) = (self.byte("delimiter", b',')?, self.byte("quote", b'"')?);
        let (escape, null) = (self.byte("escape", quote)?, self.take("null").unwrap_or_default());
        if delimiter == quote
            || null.bytes().any(|it| [delimiter, quote, b'\r', b'\n'].contains(&it))
        {
            return Err(invalid("the delimiter, the quote and the NULL text overlap".into()));
        }
        Ok(Csv { header, delimiter, quote, escape, null, ..Csv::default() })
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
        Ok(Iceberg { table, warehouse: self.take("warehouse"), snapshot: snapshot.transpose()? })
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
