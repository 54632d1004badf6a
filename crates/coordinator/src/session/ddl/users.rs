//! `CREATE`, `ALTER` and `DROP USER`, which also go by `ROLE` and `GROUP`.
//!
//! They are read here, and never reach the SQL parser, whose errors quote what they stumble over.
//! A password becomes a verifier as it is read, so nothing after this holds one.

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_catalog::{UserChange, UserOptions};
use pivotwell_protocol::Result;

use super::{Context, Notice, Words};
use crate::logins::{SSO_GROUP, Verifier};
use crate::session::variables::Variables;
use crate::session::{quotas, search_path, weights};

const MAX_NAME_BYTES: usize = 63;
const FORM: &str = "CREATE USER or ALTER USER name [WITH] [SUPERUSER | NOSUPERUSER] [LOGIN | NOLOGIN] \
    [PASSWORD 'secret' | PASSWORD NULL], ALTER USER {name | ALL} {SET name = value | RESET {name | ALL}}, \
    or DROP USER [IF EXISTS] name [, …].";
/// These ask for what every role has anyway.
const USUAL_OPTIONS: [&str; 6] =
    ["ENCRYPTED", "INHERIT", "NOCREATEDB", "NOCREATEROLE", "NOREPLICATION", "NOBYPASSRLS"];

pub fn parse(words: &mut Words) -> Result<Option<UserChange>> {
    let verb = ["CREATE", "ALTER", "DROP"].into_iter().find(|it| words.take(it));
    let Some(verb) =
        verb.filter(|_| ["USER", "ROLE", "GROUP"].into_iter().any(|it| words.take(it)))
    else {
        return Ok(None);
    };
    (words.form, words.is_secret) = (FORM, true);
    Ok(Some(match verb {
        "CREATE" => UserChange::Create { name: user_name(words)?, options: options(words)? },
        "DROP" => {
            UserChange::Drop { if_exists: words.take("IF EXISTS"), names: words.list(user_name)? }
        }
        _ if words.take("ALL") => setting(words, None)?,
        _ => match user_name(words)? {
            name if words.peek("SET") || words.peek("RESET") => setting(words, Some(name))?,
            name => UserChange::Alter { name, options: options(words)? },
        },
    }))
}

fn options(words: &mut Words) -> Result<UserOptions> {
    let mut options = UserOptions::default();
    let switch = |words: &mut Words, on: &str| {
        if words.take(on) { Some(true) } else { words.take(&format!("NO{on}")).then_some(false) }
    };
    words.take("WITH");
    while !words.is_at_end() {
        if options.admin.is_none()
            && let Some(admin) = switch(words, "SUPERUSER")
        {
            options.admin = Some(admin);
        } else if options.can_log_in.is_none()
            && let Some(can) = switch(words, "LOGIN")
        {
            options.can_log_in = Some(can);
        } else if options.verifier.is_none() && words.take("PASSWORD") {
            let password = if words.take("NULL") { None } else { Some(words.text()?) };
            options.verifier = Some(password.as_deref().map(Verifier::stored_form).transpose()?);
        } else if !USUAL_OPTIONS.into_iter().any(|it| words.take(it)) {
            return Err(words.error());
        }
    }
    Ok(options)
}

fn setting(words: &mut Words, user: Option<String>) -> Result<UserChange> {
    if words.take("RESET ALL") {
        return Ok(UserChange::Set { user, name: None, value: None });
    }
    let resets = words.take("RESET");
    if !resets {
        words.expect("SET")?;
    }
    let name = words.dotted()?.join(".").to_lowercase();
    if !resets && !words.skip(&Token::Eq) {
        words.expect("TO")?;
    }
    let item =
        |words: &mut Words| words.name().or_else(|_| words.number()).or_else(|_| words.text());
    let value = match resets || words.take("DEFAULT") {
        true => None,
        false => Some(search_path::value_of_list(&name, &words.list(item)?)),
    };
    if name != SSO_GROUP || user.is_none() {
        check_setting(&name, value.as_deref())?;
    }
    Ok(UserChange::Set { user, name: Some(name), value })
}

/// Basic authentication could not carry a name with a colon.
fn user_name(words: &mut Words) -> Result<String> {
    let is_unfit = |it: char| it == ':' || it.is_control();
    let fits = |it: &String| (1..=MAX_NAME_BYTES).contains(&it.len()) && !it.contains(is_unfit);
    Some(words.name()?).filter(fits).ok_or_else(|| words.error())
}

/// A value that a session could not begin with would keep its user from logging in.
fn check_setting(name: &str, value: Option<&str>) -> Result<()> {
    match value {
        _ if quotas::is_limit(name) => value.map_or(Ok(()), |it| quotas::check_limit(name, it)),
        _ if name == weights::WEIGHT => value.map_or(Ok(()), |it| weights::parse(it).map(drop)),
        None => Variables::default().show(name).map(drop),
        Some(value) => [false, true].into_iter().try_for_each(|admin| {
            Variables::at_startup(admin, vec![(name.into(), value.into())]).map(drop)
        }),
    }
}

pub fn tag(change: &UserChange) -> &'static str {
    match change {
        UserChange::Create { .. } => "CREATE ROLE",
        UserChange::Alter { .. } | UserChange::Set { .. } | UserChange::EndToken { .. } => {
            "ALTER ROLE"
        }
        UserChange::Drop { .. } => "DROP ROLE",
        UserChange::ReadAll { is_granted: true, .. } => "GRANT",
        UserChange::ReadAll { .. } => "REVOKE",
    }
}

pub fn run(change: &UserChange, context: &Context) -> Result<Notice> {
    context.tables.catalog().change_users(change).map(|()| None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::session::ddl::Ddl;
    use crate::session::script::split;

    fn read(sql: &str) -> Result<Option<Ddl>> {
        Ddl::parse(&split(sql).unwrap()[0].tokens)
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
