//! Reads the URL of a PostgreSQL catalog, and the variables that `psql` would add to it.
//!
//! No part of the password is in any error, whatever characters it has.

use std::path::Path;

use itertools::Itertools;
use percent_encoding::percent_decode_str;
use pivotwell_protocol::{Error, Result, SqlState};
use tokio_postgres::Config;
use tokio_postgres::config::Host;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::{self, Wishes};

/// `variable` looks into the environment.
pub fn read(
    url: &str,
    variable: impl Fn(&str) -> Option<String>,
) -> Result<(Config, MakeRustlsConnect)> {
    let (login, place, options) = split(url)?;
    let (mut kept, mut wishes) = (Vec::new(), Wishes::default());
    for option in options.split('&').filter(|option| !option.is_empty()) {
        match percent_decode_str(option).decode_utf8_lossy().split_once('=') {
            Some(("sslmode", mode)) => wishes.mode = Some(mode.into()),
            Some(("sslrootcert", path)) => wishes.roots = Some(path.into()),
            _ => kept.push(option),
        }
    }
    if !kept.iter().any(|it| it.starts_with("channel_binding="))
        && variable("PGCHANNELBINDING").as_deref() == Some("require")
    {
        kept.push("channel_binding=require");
    }
    // The driver ends the login at the first `@`, wherever that is.
    let [login, options] = [login, &kept.join("&")].map(|it| it.replace('@', "%40"));
    let at = if login.is_empty() { "" } else { "@" };
    let url = format!("postgres://{login}{at}{place}?{options}");
    let mut config: Config = url.parse().map_err(|_| invalid())?;
    if let (None, Some(password)) = (config.get_password(), variable("PGPASSWORD")) {
        config.password(password);
    }
    let is_socket = |host: &Host| matches!(host, Host::Unix(_));
    if config.get_hosts().is_empty() || !config.get_hosts().iter().all(is_socket) {
        let is_required = variable("PGREQUIRESSL").is_some_and(|it| it.starts_with('1'));
        let mode = variable("PGSSLMODE").or(is_required.then(|| "require".into()));
        wishes.mode = wishes.mode.or(mode);
        wishes.roots = wishes.roots.or(variable("PGSSLROOTCERT"));
    }
    let (mode, tls) = tls::configure(wishes)?;
    config.ssl_mode(mode);
    Ok((config, tls))
}

/// The hosts, the ports and the database, for a message.
pub fn place(config: &Config) -> String {
    let hosts = config.get_hosts().iter().map(|host| match host {
        Host::Tcp(name) => name.clone(),
        Host::Unix(folder) => folder.display().to_string(),
    });
    let mut ports = config.get_ports().iter();
    let mut hosts =
        hosts.map(|host| ports.next().map_or(host.clone(), |it| format!("{host}:{it}")));
    format!("{}/{}", hosts.join(","), config.get_dbname().unwrap_or_default())
}

/// Not if it looks like any way to name a server, be it `psql`'s `host=… password=…` or a URL with a slip.
/// Every such way has a `=`, a `:` or an `@`, so no file or folder with one is created. Those that exist may have them.
pub fn is_path(location: &str) -> bool {
    const KEYWORDS: [&str; 8] =
        ["host", "hostaddr", "port", "dbname", "user", "password", "service", "sslmode"];
    let start = |mark| location.split_once(mark).map_or("", |(start, _)| start.trim());
    let missing = Path::new(location).ancestors().take_while(|it| it.symlink_metadata().is_err());
    let mut new_names = missing.filter_map(|it| it.file_name()?.to_str());
    !new_names.any(|name| name.contains(['=', ':', '@']))
        && !location.contains("://")
        && !["postgres", "postgresql"].contains(&start(':'))
        && !KEYWORDS.contains(&start('='))
}

/// Whether it may hold a password.
pub fn has_password(url: &str) -> bool {
    let has_one = |(login, _, options): (&str, _, &str)| {
        login.contains(':') || percent_decode_str(options).decode_utf8_lossy().contains("password=")
    };
    super::postgres::is_url(url) && split(url).map_or(true, has_one)
}

/// The user with the password, the hosts with the database, and the options.
fn split(url: &str) -> Result<(&str, &str, &str)> {
    let rest = url.split_once("://").ok_or_else(invalid)?.1;
    let before = |at: usize, mark: char| rest[..at].contains(mark);
    // After both a `/` and a `?`, an `@` is in an option.
    let first = rest.find('@').filter(|&at| !(before(at, '/') && before(at, '?')));
    let (login, rest) = first.map_or(("", rest), |first| {
        let hosts_end = rest[first..].find(['/', '?']).map_or(rest.len(), |at| first + at);
        let last = rest[..hosts_end].rfind('@').unwrap_or(first);
        (&rest[..last], &rest[last + 1..])
    });
    let (place, options) = rest.split_once('?').unwrap_or((rest, ""));
    let is_option = |it: &str| it.split_once('=').is_some_and(|(name, _)| !name.contains('@'));
    match !place.contains('@') && options.split('&').all(|it| it.is_empty() || is_option(it)) {
        true => Ok((login, place, options)),
        false => Err(invalid()),
    }
}

pub(super) fn invalid() -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, "the catalog's URL is not valid").with_hint(
        "Write postgres://user:password@host:port/database?option=value, with only options that \
         psql knows. Write any @, / or ? in the password as %40, %2F or %3F. If you meant a file, \
         no new file or folder of its path may have =, : or @ in its name.",
    )
}

#[cfg(test)]
mod tests {
    use tokio_postgres::config::SslMode;

    use super::*;

    #[test]
    fn g9_no_part_of_a_password_is_in_the_place() {
        for password in ["hunter2?x", "hunter2?sslmode=x&y", "hun@ter2", "hun/ter2", "a:b#c"] {
            let url = format!("postgres://ada:{password}@db:5/all?sslmode=require&user=a@b");
            let (config, _) = read(&url, |_| None).unwrap();
            assert_eq!(config.get_password(), Some(password.as_bytes()));
            assert_eq!((&*place(&config), config.get_ssl_mode()), ("db:5/all", SslMode::Require));
            assert!(has_password(&url));
        }
        for unclear in ["a@hunter2/x", "a@hunter2?x", "a/hunter2?x"] {
            let error = read(&format!("postgres://ada:{unclear}@db/all"), |_| None).err();
            assert_eq!(error, Some(invalid()));
        }
        assert!(has_password("postgres://db/all?password=x") && !has_password("postgres://a@db:5"));
    }

    #[test]
    fn s48_only_what_exists_may_have_the_marks_of_a_server_in_its_name() {
        for server in ["Host=db;Password=x", "POSTGRES:/u:x@db", "u:x@db:5432/all", "a=b/../c.db"] {
            assert!(!is_path(server), "{server}");
        }
        let folder = tempfile::Builder::new().prefix("env=prod:").tempdir().unwrap();
        std::fs::write(folder.path().join("old=1.db"), "").unwrap();
        let is_file = |name| is_path(folder.path().join(name).to_str().unwrap());
        assert_eq!(["old=1.db", "new/catalog.db", "new=1.db"].map(is_file), [true, true, false]);
    }

    #[test]
    fn g8_the_url_comes_before_the_environment() {
        let mode = |options: &str, (name, value): (&str, &str)| {
            let variable = |asked: &str| (asked == name).then(|| value.into());
            read(&format!("postgres://db/all?{options}"), variable)
                .ok()
                .map(|it| it.0.get_ssl_mode())
        };
        assert_eq!(mode("", ("PGSSLROOTCERT", "system")), Some(SslMode::Require));
        assert_eq!(mode("", ("PGREQUIRESSL", "1")), Some(SslMode::Require));
        assert_eq!(mode("sslmode=disable", ("PGSSLMODE", "require")), Some(SslMode::Disable));
        assert_eq!(mode("sslrootcert=system", ("PGSSLMODE", "prefer")), None);
        assert_eq!(mode("", ("PGSSLMODE", "verify")), None);
    }
}
