//! The statements about users and grants.
//!
//! They are read here, and never reach the SQL parser, whose errors quote what they stumble over.
//! A password becomes a verifier as it is read, so nothing after this holds one.

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_catalog::{Readable, UserChange, UserOptions};
use pivotwell_dialect::SCHEMA;
use pivotwell_protocol::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use super::variables::Variables;
use super::{Session, quotas};
use crate::logins::Verifier;

/// PostgreSQL's role for those who may read every table.
const READ_ALL: &str = "pg_read_all_data";
const MAX_NAME_BYTES: usize = 63;

const USER_FORM: &str = "CREATE USER or ALTER USER name [WITH] [SUPERUSER | NOSUPERUSER] \
    [PASSWORD 'secret' | PASSWORD NULL], ALTER USER {name | ALL} {SET name = value | RESET {name | ALL}}, \
    or DROP USER [IF EXISTS] name [, …].";
const GRANT_FORM: &str = "GRANT SELECT ON {table [, …] | ALL TABLES} TO {user [, …] | PUBLIC}, \
    or GRANT pg_read_all_data TO user. REVOKE … FROM takes either back.";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserCommand {
    change: UserChange,
    /// The relations are those that exist when it runs.
    of_all_tables: bool,
}

/// `None` if the statement is none of these.
pub fn parse(tokens: &[Token]) -> Result<Option<UserCommand>> {
    let mut words = Words(tokens);
    let (command, form) = if words.take("GRANT") {
        (words.grant(true), GRANT_FORM)
    } else if words.take("REVOKE") {
        (words.grant(false), GRANT_FORM)
    } else if let Some(verb) = ["CREATE", "ALTER", "DROP"].into_iter().find(|it| words.take(it))
        && (words.take("USER") || words.take("ROLE"))
    {
        let change = words.user(verb).transpose()?;
        (change.map(|change| UserCommand { change, of_all_tables: false }), USER_FORM)
    } else {
        return Ok(None);
    };
    let syntax = || Error::new(SqlState::SYNTAX_ERROR, "syntax error").with_hint(form);
    command.filter(|_| words.0.is_empty()).ok_or_else(syntax).map(Some)
}

struct Words<'a>(&'a [Token]);

impl Words<'_> {
    fn user(&mut self, verb: &str) -> Option<Result<UserChange>> {
        if verb == "DROP" {
            let if_exists = self.take("IF");
            (!if_exists || self.take("EXISTS")).then_some(())?;
            return Some(Ok(UserChange::Drop { if_exists, names: self.list(Self::user_name)? }));
        }
        if verb == "ALTER" && self.take("ALL") {
            return self.setting(None);
        }
        let (name, mut options) = (self.user_name()?, UserOptions::default());
        if verb == "ALTER" && ["SET", "RESET"].into_iter().any(|word| Words(self.0).take(word)) {
            return self.setting(Some(name));
        }
        self.take("WITH");
        while !self.0.is_empty() {
            if options.admin.is_none() && self.take("SUPERUSER") {
                options.admin = Some(true);
            } else if options.admin.is_none() && self.take("NOSUPERUSER") {
                options.admin = Some(false);
            } else if options.verifier.is_none() && self.take("PASSWORD") {
                let password = if self.take("NULL") { None } else { Some(self.text()?) };
                match password.map(Verifier::stored_form).transpose() {
                    Ok(verifier) => options.verifier = Some(verifier),
                    Err(error) => return Some(Err(error)),
                }
            } else if !self.take("LOGIN") && !self.take("ENCRYPTED") {
                return None;
            }
        }
        Some(Ok(match verb {
            "CREATE" => UserChange::Create { name, options },
            _ => UserChange::Alter { name, options },
        }))
    }

    fn setting(&mut self, user: Option<String>) -> Option<Result<UserChange>> {
        let resets = self.take("RESET");
        if resets && self.take("ALL") {
            return Some(Ok(UserChange::Set { user, name: None, value: None }));
        }
        (resets || self.take("SET")).then_some(())?;
        let mut name = self.name()?.to_lowercase();
        while self.skip(&Token::Period) {
            name = format!("{name}.{}", self.name()?.to_lowercase());
        }
        (resets || self.skip(&Token::Eq) || self.take("TO")).then_some(())?;
        let value = match resets || self.take("DEFAULT") {
            true => None,
            false => Some(self.list(Self::value)?.join(", ")),
        };
        let checked = check_setting(&name, value.as_deref());
        Some(checked.map(|()| UserChange::Set { user, name: Some(name), value }))
    }

    fn value(&mut self) -> Option<String> {
        match self.0.first()? {
            Token::Word(_) => self.name(),
            Token::Number(..) => self.0.split_off_first().map(Token::to_string),
            _ => self.text().map(String::from),
        }
    }

    fn grant(&mut self, given: bool) -> Option<UserCommand> {
        let mut of_all_tables = false;
        let what = if self.take(READ_ALL) {
            Readable::Everything
        } else if !(self.take("SELECT") && self.take("ON")) {
            return None;
        } else if self.take("ALL") {
            let in_schema = |it: &mut Self| it.take("SCHEMA") && it.take(SCHEMA);
            of_all_tables = self.take("TABLES") && (!self.take("IN") || in_schema(self));
            of_all_tables.then_some(Readable::Relations(Vec::new()))?
        } else {
            self.take("TABLE");
            Readable::Relations(self.list(Self::relation)?)
        };
        let users =
            self.take(if given { "TO" } else { "FROM" }).then(|| self.list(Self::name))??;
        let change = match given {
            true => UserChange::Grant { what, to: users },
            false => UserChange::Revoke { what, from: users },
        };
        Some(UserCommand { change, of_all_tables })
    }

    fn relation(&mut self) -> Option<String> {
        let first = self.name()?;
        if self.skip(&Token::Period) {
            self.name().filter(|_| first == SCHEMA)
        } else {
            Some(first)
        }
    }

    /// Basic authentication could not carry a name with a colon.
    fn user_name(&mut self) -> Option<String> {
        let is_unfit = |it: char| it == ':' || it.is_control();
        self.name().filter(|it| (1..=MAX_NAME_BYTES).contains(&it.len()) && !it.contains(is_unfit))
    }

    fn list(&mut self, item: fn(&mut Self) -> Option<String>) -> Option<Vec<String>> {
        let mut items = vec![item(self)?];
        while self.skip(&Token::Comma) {
            items.push(item(self)?);
        }
        Some(items)
    }

    fn name(&mut self) -> Option<String> {
        let Token::Word(word) = self.0.split_off_first()? else { return None };
        Some(
            word.quote_style
                .map_or_else(|| word.value.to_ascii_lowercase(), |_| word.value.clone()),
        )
    }

    fn text(&mut self) -> Option<&str> {
        match self.0.split_off_first()? {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Some(text),
            Token::DollarQuotedString(quoted) => Some(&quoted.value),
            _ => None,
        }
    }

    fn take(&mut self, wanted: &str) -> bool {
        let is_next = matches!(self.0.first(), Some(Token::Word(word))
            if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted));
        is_next && self.0.split_off_first().is_some()
    }

    fn skip(&mut self, wanted: &Token) -> bool {
        self.0.first() == Some(wanted) && self.0.split_off_first().is_some()
    }
}

/// A value that a session could not begin with would keep its user from logging in.
fn check_setting(name: &str, value: Option<&str>) -> Result<()> {
    match value {
        _ if quotas::is_limit(name) => value.map_or(Ok(()), |it| quotas::check_limit(name, it)),
        None => Variables::default().show(name).map(drop),
        Some(value) => [false, true].into_iter().try_for_each(|admin| {
            Variables::at_startup(admin, vec![(name.into(), value.into())]).map(drop)
        }),
    }
}

pub(super) fn tag_of(change: &UserChange) -> &'static str {
    match change {
        UserChange::Create { .. } => "CREATE ROLE",
        UserChange::Alter { .. } | UserChange::Set { .. } | UserChange::EndToken { .. } => {
            "ALTER ROLE"
        }
        UserChange::Drop { .. } => "DROP ROLE",
        UserChange::Grant { .. } => "GRANT",
        UserChange::Revoke { .. } => "REVOKE",
    }
}

impl UserCommand {
    pub fn tag(&self) -> &'static str {
        tag_of(&self.change)
    }

    pub fn only_sets_password_of(&self, user: &str) -> bool {
        matches!(&self.change, UserChange::Alter { name, options }
            if name == user && matches!(options, UserOptions { admin: None, verifier: Some(Some(_)) }))
    }
}

impl Session {
    /// Is not interrupted, so that an error always means that nothing changed.
    pub(super) async fn change_users(&self, command: UserCommand) -> Result<&'static str> {
        let (catalog, tag) = (self.tables().catalog().clone(), command.tag());
        let UserCommand { mut change, of_all_tables } = command;
        let changing = self.engine.threads.finish(async move {
            if let UserChange::Grant { what, .. } | UserChange::Revoke { what, .. } = &mut change
                && of_all_tables
            {
                *what = Readable::Relations(catalog.grantable()?);
            }
            catalog.change_users(&change).map(|()| tag)
        });
        changing.await
    }
}

#[cfg(test)]
mod tests {
    use super::super::script::split;
    use super::*;

    fn read(sql: &str) -> Result<Option<UserCommand>> {
        parse(&split(sql).unwrap()[0].tokens)
    }

    #[test]
    fn names_fold_as_in_postgres() {
        let what = Readable::Relations(vec!["scans".into(), "Depots".into()]);
        let change = UserChange::Revoke { what, from: vec!["ada".into(), "public".into()] };
        let read = read(r#"revoke SELECT on table Public.Scans, "Depots" from ADA, PUBLIC"#);
        assert_eq!(read, Ok(Some(UserCommand { change, of_all_tables: false })));
    }

    #[test]
    fn neither_a_command_nor_an_error_holds_the_password() {
        for sql in [
            "CREATE USER ada WITH LOGIN ENCRYPTED PASSWORD 'sesame'",
            "CREATE USER ada PASWORD 'sesame'",
            "ALTER USER ada PASSWORD sesame",
            "ALTER ROLE 'sesame'",
        ] {
            let read = read(sql);
            assert!(read != Ok(None) && !format!("{read:?}").contains("sesame"), "{sql}");
        }
        assert_eq!(read("CREATE TABLE users (a INT)"), Ok(None));
    }
}
