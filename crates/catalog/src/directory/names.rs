//! The names of relations, as they are written and in full.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The schema that every catalog begins with.
pub(super) const PUBLIC_SCHEMA: &str = "public";
/// What each session calls its own schema of temporary relations. The real names begin with it.
pub const TEMPORARY_ALIAS: &str = "pg_temp";
/// The schemas that the directory does not hold. The last has the stand-ins for views.
pub(super) const BUILT_IN_SCHEMAS: [&str; 4] =
    ["pg_catalog", "information_schema", "system", "__views"];

/// A relation's name as a statement has it. Without a schema, it is looked up along `search_path`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WrittenName {
    pub schema: Option<String>,
    pub name: String,
}

/// A relation's full name.
///
/// Its text is what [`TableDefinition::name`](crate::TableDefinition::name), plans and messages have:
/// `scans` in the schema `public`, and `ada.scans` in another. No two names have the same text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QualifiedName {
    pub schema: String,
    pub name: String,
}

impl QualifiedName {
    pub fn new(schema: &str, name: &str) -> Self {
        Self { schema: schema.into(), name: name.into() }
    }

    /// The inverse of `to_string`.
    pub fn from_text(text: &str) -> Self {
        let mut is_quoted = false;
        let dot = text.find(|character| {
            is_quoted ^= character == '"';
            character == '.' && !is_quoted
        });
        match dot {
            Some(at) => Self { schema: unquoted(&text[..at]), name: unquoted(&text[at + 1..]) },
            None => Self { schema: PUBLIC_SCHEMA.into(), name: unquoted(text) },
        }
    }

    /// For generated SQL. It means this relation under any `search_path`.
    pub fn to_sql(&self) -> String {
        format!("{}.{}", quoted(&self.schema), quoted(&self.name))
    }
}

impl WrittenName {
    /// What it means if a bare name is in `public`.
    pub(super) fn or_public(&self) -> QualifiedName {
        QualifiedName::new(self.schema.as_deref().unwrap_or(PUBLIC_SCHEMA), &self.name)
    }
}

impl fmt::Display for QualifiedName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_name(f, Some(&*self.schema).filter(|it| *it != PUBLIC_SCHEMA), &self.name)
    }
}

impl fmt::Display for WrittenName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_name(f, self.schema.as_deref(), &self.name)
    }
}

/// Whether the schema of this name holds the temporary relations of some session.
pub fn is_temporary(schema: &str) -> bool {
    schema.starts_with(TEMPORARY_ALIAS)
}

fn write_name(f: &mut fmt::Formatter<'_>, schema: Option<&str>, name: &str) -> fmt::Result {
    fn part(name: &str) -> Cow<'_, str> {
        if name.contains(['.', '"']) { quoted(name).into() } else { name.into() }
    }
    schema.into_iter().try_for_each(|schema| write!(f, "{}.", part(schema)))?;
    f.write_str(&part(name))
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn unquoted(part: &str) -> String {
    let inside = part.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    inside.map_or_else(|| part.into(), |it| it.replace("\"\"", "\""))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn each_name_is_read_back_from_its_text() {
        let parts = ["public", "a", "a.b", "\"", "\"a.b\"", "a\".\"b", ".", "public.a", "É"];
        for (schema, name) in parts.into_iter().cartesian_product(parts) {
            let full = QualifiedName::new(schema, name);
            assert_eq!(QualifiedName::from_text(&full.to_string()), full);
        }
    }
}
