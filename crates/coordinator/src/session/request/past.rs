//! Computes the times of `FOR SYSTEM_TIME AS OF`, and plans `RESTORE TABLE`.

use arrow::array::AsArray;
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use chrono::{DateTime, Datelike, SecondsFormat, Utc};
use datafusion::sql::sqlparser::ast::{self, Expr};
use itertools::Itertools;
use pivotwell_catalog::{
    Directory, DirectoryChange, Layout, Need, PastName, Refill, RelationEntry, Table,
    TableDefinition, conflict,
};
use pivotwell_dialect::{set_times, written_times};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_sql::lower::constant_rows;
use pivotwell_sql::tables::Insertion;

use super::Request;
use crate::session::jobs::{NewTable, SentWrite};
use crate::session::parameters::{self, Purpose};
use crate::session::script::{parse_one, query_in};
use crate::session::statement::restore::Restore;

impl Request {
    pub(super) async fn compute_times(&mut self, query: &mut ast::Query) -> Result<()> {
        let mut times = Vec::new();
        for written in written_times(query)? {
            times.push(self.compute_time(written).await?.map(|it| it.timestamp_micros()));
        }
        if times.is_empty() { Ok(()) } else { set_times(query, times) }
    }

    /// `None` if the statement is only described, and the time is not known yet.
    async fn compute_time(&mut self, written: Expr) -> Result<Option<DateTime<Utc>>> {
        let time = match written {
            // The type `timestamp` would drop a zone that the text has.
            Expr::TypedString(typed) => Expr::Value(typed.value),
            other => other,
        };
        let mut query = query("SELECT CAST(NULL AS TIMESTAMPTZ)")?;
        let used = parameters::used_in(&time);
        if let ast::SetExpr::Select(select) = &mut *query.body
            && let [ast::SelectItem::UnnamedExpr(Expr::Cast { expr, .. })] =
                &mut select.projection[..]
        {
            **expr = time;
        }
        // This query must not decide the types of parameters that only the rest of the statement uses.
        let (before, may_read) = (self.parameters.clone(), self.statement.may_read.take());
        let stored_in = std::mem::take(&mut self.stored_in);
        let planning = async {
            let pinned = self.pin_timed(query).await?;
            self.settle_parameters()?;
            self.plan(pinned).await
        };
        let planned = planning.await.map_err(Error::unlocated);
        for (at, unused) in before.into_iter().enumerate().filter(|it| !used.contains(&it.0)) {
            self.parameters[at] = unused;
        }
        (self.statement.may_read, self.stored_in) = (may_read, stored_in);
        let invalid = |what| {
            Error::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("the time of a table's version {what}"),
            )
        };
        let row = constant_rows(&planned?.plan).ok().filter(|it| it.num_rows() == 1);
        let row = row.ok_or_else(|| {
            invalid("must be a constant").with_hint("It may use now() and parameters.")
        })?;
        let micros = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let value = arrow::compute::cast(row.column(0), &micros).map_err(Error::internal)?;
        match value.as_primitive::<TimestampMicrosecondType>().iter().next().flatten() {
            None if !used.is_empty() && matches!(self.purpose, Purpose::Describing) => Ok(None),
            None => Err(invalid("cannot be NULL")),
            Some(micros) => {
                let time = DateTime::from_timestamp_micros(micros)
                    .filter(|it| (1..=9999).contains(&it.year()));
                time.map(Some).ok_or_else(|| invalid("is out of range"))
            }
        }
    }

    /// The table is written again, with the columns, the rules and the rows that it had then.
    pub(super) async fn plan_restore(
        &mut self,
        Restore { table, time }: &Restore,
    ) -> Result<SentWrite> {
        let (directory, who) = (self.host.tables.directory()?, self.principal()?);
        let entry = directory.find(&who, table)?;
        directory.authorize(&who, entry, Need::Ownership)?;
        entry.check_changeable()?;
        let name = directory.name_of(entry);
        let as_of = |time: &str| {
            query(&format!("SELECT * FROM {} FOR SYSTEM_TIME AS OF ({time}\n)", name.to_sql()))
        };
        let written = written_times(&mut *as_of(time)?)?.into_iter().exactly_one();
        let written =
            written.map_err(|_| Error::new(SqlState::SYNTAX_ERROR, "syntax error in the time"))?;
        let time = self
            .compute_time(written)
            .await?
            .ok_or_else(|| Error::internal("a time is not known"))?;
        self.host.tables.stored_table(&name.to_string())?;
        let [today, past] =
            self.host.tables.past_table(&PastName { table: name.to_string(), time })?;
        directory.entry_of(&today.0).ok_or_else(|| conflict(&name.to_string()))?;
        let changes = changes_to_follow(&directory, entry, &today, &past);
        let definition = TableDefinition::stored(name.to_string(), past.0.definition.schema);
        let fields = past.1.fields.restored_from(&today.1.fields);
        // Later versions of a replaced table may have used ids that neither of these two knows of.
        let lineage =
            if today.1.lineage == past.1.lineage { past.1.lineage } else { Layout::new_lineage() };
        let layout = Layout {
            fields,
            lineage,
            copies: today.1.copies,
            alterations: Default::default(),
            ..past.1
        };
        // An owner may restore a table that they may not read.
        self.statement.may_read = Some(today.0.id);
        let insertion = Insertion::into_new(definition.clone(), layout.clone());
        let rows = as_of(&format!("'{}'", time.to_rfc3339_opts(SecondsFormat::Micros, true)))?;
        let rows = Some(self.assigned(&insertion, rows).await.map_err(Error::unlocated)?.into());
        let refills = Some((today.0.version(), Refill::Restore, changes));
        let creates = Some(NewTable { definition, replace: true, keeps_copies: true, refills });
        Ok(SentWrite { creates, layout, rows, ..Default::default() })
    }
}

fn query(sql: &str) -> Result<Box<ast::Query>> {
    query_in(parse_one(sql).map_err(Error::unlocated)?)
        .ok_or_else(|| Error::internal("a time is in no query"))
}

/// Takes the grants, views and indexes of today's columns along to the `past` ones. Those of a column that the
/// table lacked go. Columns are the same by their ids. Across a replacement, views and indexes go by
/// their names, and no grant on a column stays.
pub fn changes_to_follow(
    directory: &Directory,
    entry: &RelationEntry,
    today: &(Table, Layout),
    past: &(Table, Layout),
) -> Vec<DirectoryChange> {
    let [now, then] = [today, past].map(|(table, layout)| {
        Vec::from_iter(
            table
                .definition
                .schema
                .fields()
                .iter()
                .map(|it| it.name().clone())
                .zip(layout.fields.ids()),
        )
    });
    let is_replaced = today.1.lineage != past.1.lineage;
    let position_then = |name: &String| {
        let id = now.iter().find(|it| it.0 == *name)?.1;
        then.iter().position(|it| if is_replaced { it.0 == *name } else { it.1 == id })
    };
    let was_a_key = |columns: &[String]| {
        let key: Option<Vec<_>> = columns.iter().map(position_then).collect();
        key.is_some_and(|it| past.1.constraints.keys.contains(&it))
    };
    let lost =
        directory.indexes_of(entry.id).filter(|(_, it)| it.is_unique && !was_a_key(&it.columns));
    let mut changes =
        lost.map(|(it, _)| DirectoryChange::DropIndex(directory.name_of(it))).collect_vec();
    if is_replaced && !entry.column_acls.is_empty() {
        changes.push(DirectoryChange::ForgetColumnGrants(directory.name_of(entry)));
    }
    let follow = |column: &str, to: Option<String>| DirectoryChange::FollowColumn {
        table: directory.name_of(entry),
        column: column.into(),
        to,
    };
    // Two columns may have swapped their names, so each goes by way of one that no column can have.
    let mut second_steps = Vec::new();
    for (name, _) in &now {
        match position_then(name).map(|at| &then[at].0) {
            None => changes.push(follow(name, None)),
            Some(former) if former == name => {}
            Some(former) if now.iter().all(|it| it.0 != *former) => {
                changes.push(follow(name, Some(former.clone())))
            }
            Some(former) => {
                let between = format!("\0{former}");
                changes.push(follow(name, Some(between.clone())));
                second_steps.push(follow(&between, Some(former.clone())));
            }
        }
    }
    changes.extend(second_steps);
    changes
}
