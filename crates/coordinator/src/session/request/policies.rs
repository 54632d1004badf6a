//! Plans the verdicts of a table's row policies on the rows that a statement writes.

use datafusion::sql::sqlparser::ast::SetExpr;
use pivotwell_catalog::conflict;
use pivotwell_dialect::{RowCheck, RowUse};
use pivotwell_protocol::{Error, Result};
use pivotwell_sql::tables::{Insertion, Verdicts};

use super::Request;
use crate::session::script::{parse_one, query_in};

impl Request {
    /// Whether policies bind the user in the table that is written to.
    pub(super) fn is_under_policies(&self, into: &Insertion) -> Result<bool> {
        if into.is_into_new() {
            return Ok(false);
        }
        let directory = self.host.tables.directory()?;
        let entry =
            directory.entry_of(&into.table).ok_or_else(|| conflict(&into.table.definition.name))?;
        Ok(entry.has_policies_for(&self.principal()?))
    }

    /// There are none unless policies bind the user.
    pub(super) async fn verdicts(
        &mut self,
        into: &Insertion,
        checks: &[RowCheck],
    ) -> Result<Verdicts> {
        let (mut verdicts, table) = (Verdicts::new(), &into.table);
        for &check in if self.is_under_policies(into)? { checks } else { &[] } {
            let query =
                query_in(parse_one(&format!("SELECT * FROM {}", table.definition.sql_name()))?);
            let mut query = query.ok_or_else(|| Error::internal("a verdict is no query"))?;
            if let SetExpr::Select(select) = &mut *query.body {
                RowUse::Verdict(check).mark(&mut select.from[0].relation);
            }
            let pinned = self.pin_query(query).await.map_err(Error::unlocated)?;
            let name = &table.definition.name;
            let is_same = self.pinned_tables.contains(&(name.clone(), table.id));
            is_same.then_some(()).ok_or_else(|| conflict(name))?;
            verdicts.push((check, self.bind(pinned).await.map_err(Error::unlocated)?.1));
        }
        Ok(verdicts)
    }
}
