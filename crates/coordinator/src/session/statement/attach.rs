//! `ATTACH` and `REFRESH CATALOG`. `DETACH` needs no catalog but ours, and is in [`ddl`](crate::session::ddl).

use std::time::Duration;

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_catalog::{AttachedCatalog, RoleId};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::tables::{Options, read_retention};
use serde::{Deserialize, Serialize};

use super::copy_out::check_distinct;
use crate::session::ddl::Words;

const USUAL_INTERVAL: Duration = Duration::from_secs(60);
const FORM: &str = "ATTACH [IF NOT EXISTS] 'https://host/path' AS name (TYPE iceberg [, WAREHOUSE '…'] \
    [, PREFIX '…'] [, NAMESPACES 'a, b'] [, REFRESH_INTERVAL '1 minute']).";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Attachment {
    New { catalog: AttachedCatalog, if_not_exists: bool },
    Refresh { name: String, all_columns: bool },
}

/// `None` if the statement is neither.
pub(super) fn parse(tokens: &[Token]) -> Result<Option<Attachment>> {
    let mut words = Words::new(tokens);
    let parsed = if words.take("REFRESH CATALOG") {
        words.form = "REFRESH CATALOG name.";
        Attachment::Refresh { name: words.name()?, all_columns: true }
    } else if words.take("ATTACH") {
        (words.form, words.is_secret) = (FORM, true);
        let _ = words.take("CATALOG") || words.take("DATABASE");
        let (if_not_exists, location) = (words.take("IF NOT EXISTS"), words.text()?);
        words.expect("AS")?;
        let name = words.name()?;
        let given = words.bracketed(|it| Ok((it.name()?, it.text().or_else(|_| it.name())?)))?;
        check_distinct(given.iter().map(|(name, _)| name))?;
        Attachment::New { catalog: catalog(name, location, Options::new(given))?, if_not_exists }
    } else {
        return Ok(None);
    };
    words.end().map(|()| Some(parsed))
}

fn catalog(name: String, location: String, mut options: Options) -> Result<AttachedCatalog> {
    if !options.take_if("type", "iceberg") {
        return Err(Error::unsupported("ATTACH of anything but an Iceberg catalog")
            .with_hint("Add (TYPE iceberg), or read files with CREATE EXTERNAL TABLE."));
    }
    let refresh_interval = match options.take("refresh_interval") {
        None => USUAL_INTERVAL,
        Some(never) if never.eq_ignore_ascii_case("never") => Duration::ZERO,
        Some(text) => read_retention(&text).map_err(|_| {
            let message = format!("\"{text}\" is no REFRESH_INTERVAL");
            Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint("Write '30 seconds', '1 hour' or 'never'.")
        })?,
    };
    let namespaces = options.take("namespaces");
    let namespaces = namespaces.iter().flat_map(|it| it.split(',')).map(|it| it.trim().into());
    let catalog = AttachedCatalog {
        name,
        location,
        warehouse: options.take("warehouse"),
        prefix: options.take("prefix").unwrap_or_default(),
        namespaces: namespaces.collect(),
        refresh_interval,
        owner: RoleId::CLUSTER,
    };
    options.finish().map(|()| catalog)
}
