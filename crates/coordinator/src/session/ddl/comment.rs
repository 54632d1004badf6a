//! `COMMENT ON`.

use pivotwell_catalog::{DirectoryChange, WrittenName};
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::tables::name_of_parts;
use serde::{Deserialize, Serialize};

use super::{Context, Notice, ObjectKind, Words};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comment {
    subject: Subject,
    text: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Subject {
    Schema(String),
    Relation(ObjectKind, WrittenName),
    Column(WrittenName, String),
}

pub fn parse(words: &mut Words) -> Result<Option<Comment>> {
    if !words.take("COMMENT ON") {
        return Ok(None);
    }
    words.form = "COMMENT ON {SCHEMA | TABLE | VIEW | INDEX} name IS {'text' | NULL}, or ON COLUMN table.column.";
    let subject = match ObjectKind::parse(words) {
        Some(ObjectKind::Schema) => Subject::Schema(words.name()?),
        Some(kind) => Subject::Relation(kind, words.relation()?),
        None if words.take("COLUMN") => match &words.dotted()?[..] {
            [table @ .., column] if !table.is_empty() => {
                Subject::Column(name_of_parts(table.to_vec())?, column.clone())
            }
            _ => return Err(words.error()),
        },
        None => {
            return Err(
                Error::unsupported("a comment on this kind of object").with_hint(words.form)
            );
        }
    };
    words.expect("IS")?;
    let text = if words.take("NULL") { None } else { Some(words.text()?) };
    Ok(Some(Comment { subject, text }))
}

impl Comment {
    pub(super) fn run(self, context: &Context) -> Result<Notice> {
        let (Self { subject, text }, directory) = (self, context.directory());
        match subject {
            Subject::Schema(name) => {
                context.change([DirectoryChange::CommentOnSchema { name, text }])
            }
            Subject::Relation(kind, written) => {
                let relation = directory.find(&context.who, &written)?;
                kind.check(relation)?;
                let name = directory.name_of(relation);
                context.change([DirectoryChange::CommentOnRelation { name, column: None, text }])
            }
            Subject::Column(written, column) => {
                let name = directory.name_of(directory.find(&context.who, &written)?);
                context.change([DirectoryChange::CommentOnRelation {
                    name: name.clone(),
                    column: Some(column.clone()),
                    text,
                }])?;
                context.check_column(&name, &column).map(|_| None)
            }
        }
    }
}
