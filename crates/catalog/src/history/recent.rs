//! The latest queries, for a list that people watch. No read grows with the history.

use pivotwell_protocol::{Owner, Result};

use super::{ACCOUNT, QueryRecord, read_query, select_queries, stored_account};
use crate::{Catalog, values};

/// How many of the latest queries are searched.
const HORIZON: usize = 10_000;
const MAX_ENDED: usize = 100;
const MAX_ACTIVE: usize = 2000;
const SQL_CHARS: usize = 400;

#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shown {
    #[default]
    All,
    Active,
    Pivoted,
    Failed,
}

impl Catalog {
    /// The queries that have not ended, and then the latest that have, with the start of their SQL.
    /// `search` is looked for in the SQL, the user and the application, whatever the case.
    /// It may also be a query's id, as `24` or `q24`.
    pub fn recent_queries(
        &self,
        user: Option<&Owner>,
        shown: Shown,
        search: &str,
    ) -> Result<Vec<QueryRecord>> {
        let select = select_queries(&format!("substr(sql, 1, {SQL_CHARS})"));
        // Written so that the user's index is used whenever there is a user.
        let own = match user {
            Some(_) => format!("user_name = $1 AND {ACCOUNT} = $3"),
            None => "$1 = '' AND $3 = 0".into(),
        };
        let kind = match shown {
            Shown::All | Shown::Active => "true",
            Shown::Pivoted => "plan_version > 1",
            Shown::Failed => "state = 'failed'",
        };
        let found = "lower(user_name || ' ' || application_name || ' ' || sql)";
        let id = search.trim().trim_start_matches(['q', 'Q']).parse::<i64>().unwrap_or(-1);
        let wanted = format!(
            "{own} AND {kind} AND ($2 = '%%' OR query_id = {id} OR {found} LIKE lower($2) ESCAPE '!')"
        );
        let active = format!("{select} WHERE finished_at IS NULL AND {wanted} LIMIT {MAX_ACTIVE}");
        let ended = format!(
            "{select} WHERE finished_at IS NOT NULL AND {wanted} AND submitted_at >= coalesce((
                 SELECT submitted_at FROM queries WHERE {own}
                 ORDER BY submitted_at DESC LIMIT 1 OFFSET {HORIZON}), 0)
             ORDER BY submitted_at DESC LIMIT {MAX_ENDED}"
        );
        let literal = search.replace('!', "!!").replace('%', "!%").replace('_', "!_");
        let name = user.map_or("", |user| &user.name);
        let parameters = values![name, format!("%{literal}%"), stored_account(user)];
        self.database().read(|db| {
            let mut records = db.map(&active, &parameters, read_query)?;
            records.sort_by_key(|record| record.submitted_at);
            if shown != Shown::Active {
                records.extend(db.map(&ended, &parameters, read_query)?);
            }
            Ok(records)
        })
    }
}
