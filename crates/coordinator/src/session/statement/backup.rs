//! The syntax of the statements for backups with rows.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_catalog::WrittenName;
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::{read_retention, written_name};
use serde::{Deserialize, Serialize};

use super::Command;
use crate::backups::Keep;
use crate::session::script::{syntax, text_of};

const HINT: &str = "Write BACKUP CLUSTER TO 'folder' [FULL] [ADOPT], SHOW BACKUPS IN 'folder', \
    VERIFY BACKUP ['name'] IN 'folder', or EXPIRE BACKUPS IN 'folder' KEEP 7 or OLDER THAN '30 days'.";
const RESTORE_HINT: &str = "Write RESTORE CLUSTER FROM 'folder' [BACKUP 'name'], or RESTORE TABLE name \
    FROM 'folder' [BACKUP 'name'] [AS new_name].";

/// What is done to a folder of backups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupAction {
    Make { is_full: bool, adopts: bool },
    Verify(Option<String>),
    Expire(Keep),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreBackup {
    pub location: String,
    /// With none, the latest.
    pub backup: Option<String>,
    /// Its name in the backup, and any new one. With none, the whole cluster.
    pub table: Option<(WrittenName, Option<WrittenName>)>,
}

/// `None` if it is none of them.
pub fn parse(parser: &mut Parser) -> Result<Option<Command>> {
    let (verb, object) = (word_at(parser, 0), word_at(parser, 1));
    let parsed = match (&*verb, &*object) {
        ("SHOW", "BACKUPS") if word_at(parser, 2) == "IN" => {
            text_after(parser, "SHOW BACKUPS IN").map(Command::ShowBackups)
        }
        ("BACKUP" | "VERIFY" | "EXPIRE", _) => action(parser, &verb),
        _ => return Ok(None),
    };
    parsed.and_then(|it| end(parser, it)).map(Some).map_err(|it| with_hint(it, HINT))
}

/// What follows `RESTORE CLUSTER`, or the name of the `table`.
pub fn parse_restore(parser: &mut Parser, table: Option<WrittenName>) -> Result<Command> {
    let parse = || {
        let location = text_after(parser, "FROM")?;
        let backup = take(parser, "BACKUP").then(|| text_after(parser, "")).transpose()?;
        let new_name = (table.is_some() && take(parser, "AS"))
            .then(|| written_name(&parser.parse_object_name(false).map_err(syntax)?));
        let table = table.zip(Some(new_name.transpose()?));
        end(parser, Command::RestoreBackup(RestoreBackup { location, backup, table }))
    };
    parse().map_err(|it| with_hint(it, RESTORE_HINT))
}

fn action(parser: &mut Parser, verb: &str) -> Result<Command> {
    let (location, action) = match verb {
        "BACKUP" => {
            let location = text_after(parser, "BACKUP CLUSTER TO")?;
            (
                location,
                BackupAction::Make { is_full: take(parser, "FULL"), adopts: take(parser, "ADOPT") },
            )
        }
        "VERIFY" => {
            expect(parser, "VERIFY BACKUP")?;
            let name = (word_at(parser, 0) != "IN").then(|| text_after(parser, "")).transpose()?;
            (text_after(parser, "IN")?, BackupAction::Verify(name))
        }
        _ => (text_after(parser, "EXPIRE BACKUPS IN")?, BackupAction::Expire(keep(parser)?)),
    };
    Ok(Command::Backup { location, action })
}

fn keep(parser: &mut Parser) -> Result<Keep> {
    if !take(parser, "KEEP") {
        let age = text_after(parser, "OLDER THAN")?;
        let invalid = |error| Error { message: format!("invalid age: \"{age}\""), ..error };
        return read_retention(&age).map(Keep::YoungerThan).map_err(invalid);
    }
    match parser.parse_literal_uint().map_err(syntax)? {
        0 => Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "the latest backup is always kept")),
        count => Ok(Keep::Last(count as usize)),
    }
}

/// In capitals. It is empty unless the token is a word without quotes.
fn word_at(parser: &Parser, distance: usize) -> String {
    match parser.peek_nth_token(distance).token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_uppercase(),
        _ => String::new(),
    }
}

pub fn take(parser: &mut Parser, word: &str) -> bool {
    (word_at(parser, 0) == word).then(|| parser.advance_token()).is_some()
}

fn expect(parser: &mut Parser, words: &str) -> Result<()> {
    words.split_whitespace().try_for_each(|word| match take(parser, word) {
        true => Ok(()),
        false => parser.expected(word, parser.peek_token()).map_err(syntax),
    })
}

fn text_after(parser: &mut Parser, words: &str) -> Result<String> {
    expect(parser, words)?;
    match parser.peek_token().token {
        Token::SingleQuotedString(_)
        | Token::EscapedStringLiteral(_)
        | Token::DollarQuotedString(_) => text_of(parser.next_token().token),
        _ => parser.expected("a text in single quotes", parser.peek_token()).map_err(syntax),
    }
}

fn end(parser: &mut Parser, command: Command) -> Result<Command> {
    match parser.peek_token().token {
        Token::EOF => Ok(command),
        _ => parser.expected("the end of the statement", parser.peek_token()).map_err(syntax),
    }
}

fn with_hint(error: Error, hint: &str) -> Error {
    if error.state == SqlState::SYNTAX_ERROR { error.with_hint(hint) } else { error }
}
