//! The options of a statement that names files. One that nobody takes is an error.
//!
//! No error shows the value of an option that is not known, since it may be a secret.

use std::collections::BTreeMap;

use pivotwell_protocol::{Error, Iceberg, Result, SqlState};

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

fn invalid(message: String) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}
