//! The statements that write a stored table's files: `CREATE TABLE`, `INSERT`, `UPDATE`, `DELETE`,
//! `MERGE`, `COPY … FROM`, `RESTORE TABLE`, and `ALTER TABLE` for columns and keys.

use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use pivotwell_catalog::{AsOf, Change, Table};
use pivotwell_protocol::{Result, SqlState};

use super::iceberg::ForIceberg;
use crate::session::context::Context;
use crate::session::gathering::ComputedRows;
use crate::session::history::Record;
use crate::session::outcome::Done;
use crate::session::statement::Command;
use crate::session::statement::materialized::Filling;
use crate::session::stored_limit::StoredLimit;
use crate::session::writes::{PlannedWrite, Staged, Writer, Writing};
use crate::session::{Parameter, Statement, replacing};
use crate::storage::Retry;

/// Of a write whose table is altered while it is planned.
const MOST_PLANS: usize = 32;
/// Of a write that finds a disk full of earlier versions of tables.
const MOST_TRIES_FOR_ROOM: usize = 3;

pub enum Progress {
    Made(Box<Made>),
    /// It has only been planned.
    ForIceberg(Box<Writer>, Box<ForIceberg>),
}

/// A write that has made its edits. Its transaction has yet to take the rest.
pub struct Made {
    pub done: Done,
    pub staged: Staged,
    /// The table to which it only adds rows.
    pub appended: Option<Arc<Table>>,
    pub computed: Option<ComputedRows>,
}

/// If it `may_gather`, a small insert computes its rows and writes no file. It goes on with the
/// `record` of an earlier try.
pub async fn run(
    context: &Context<'_>,
    statement: &Statement,
    parameters: Vec<Parameter>,
    may_gather: bool,
    mut record: Option<Record>,
) -> Result<Progress> {
    for _ in 1..MOST_TRIES_FOR_ROOM {
        let began = Instant::now();
        match run_once(context, statement, &parameters, may_gather, record.take()).boxed().await {
            Err(error) if error.state == SqlState::DISK_FULL => {
                match context.engine.make_room(context.interrupt, began, Default::default()).await {
                    Ok(true) => {}
                    Err(stop) if stop.state == SqlState::QUERY_CANCELED => return Err(stop),
                    Ok(false) | Err(_) => return Err(error),
                }
            }
            outcome => return outcome,
        }
    }
    run_once(context, statement, &parameters, may_gather, None).boxed().await
}

async fn run_once(
    context: &Context<'_>,
    statement: &Statement,
    parameters: &[Parameter],
    may_gather: bool,
    record: Option<Record>,
) -> Result<Progress> {
    if let Some(deed) = statement.command.administrators_deed() {
        let catalog = context.tables.catalog().clone();
        context.engine.threads.finish(async move { catalog.require_admin(deed) }).await?;
    }
    let mut writer = match record {
        Some(record) => context.writer_for(record),
        None => context.writer(statement).await?,
    };
    let catalog = context.tables.catalog().clone();
    let (mut as_of, mut notice, mut limit, mut outside) = (AsOf::default(), None, None, None);
    let plan = || context.request(statement, parameters.to_vec()).plan_write(may_gather).boxed();
    let planned = writer.plan(async {
        let latest = async move {
            catalog.refresh()?;
            Ok(AsOf { revision: catalog.revision(), directory: catalog.directory()? })
        };
        as_of = writer.engine.threads.run(latest).await?;
        let mut planned = plan().await;
        for _ in 1..MOST_PLANS {
            if Retry::after(&planned) == Some(Retry::Conflict) {
                planned = plan().await;
            }
        }
        let planned = match planned? {
            Some(PlannedWrite::Stored(writing)) => Some(*writing),
            Some(PlannedWrite::Iceberg(write)) => {
                outside = Some(write);
                None
            }
            None => None,
        };
        if let Some(Writing { change: change @ Change::Create { replace: true, .. }, .. }) =
            &planned
        {
            let (catalog, change) = (writer.tables.catalog().clone(), change.clone());
            let comparing = async move { replacing::notice(&change, &catalog) };
            notice = writer.engine.threads.run(comparing).await?;
        }
        if let Some(Writing { rows: Some(rows), .. }) = &planned {
            writer.engine.hold_versions_of(&rows.query).await?;
        }
        if let Some(Writing { change, rows, computed, .. }) = &planned
            && (rows.is_some() || computed.is_some())
        {
            let (change, author, catalog, engine) = (
                change.clone(),
                context.actor(),
                writer.tables.catalog().clone(),
                context.engine.clone(),
            );
            let asking =
                async move { StoredLimit::for_write(&change, &author, &catalog, &engine.quotas) };
            limit = writer.engine.threads.run(asking).await?;
        }
        Ok(planned)
    });
    let planned = planned.await;
    if let Some(write) = outside.filter(|_| planned.is_ok()) {
        return Ok(Progress::ForIceberg(writer.into(), write));
    }
    writer.limit = limit;
    let writing = planned.as_ref().ok().and_then(Option::as_ref);
    let verb = writing.and_then(Writing::verb);
    let appended = match writing {
        Some(Writing { change: Change::Append(table), .. }) => Some(table.clone()),
        _ => None,
    };
    let computed = writing.zip(appended.clone()).and_then(|(it, table)| {
        Some(ComputedRows { rows: it.computed.clone()?, table, layout: it.layout.clone() })
    });
    let mut staged = writer.run_as_of(as_of, planned).await?;
    let rows = staged.unrecorded.rows;
    let tag = match (&statement.command, verb) {
        (Command::Load(_), _) => format!("COPY {rows}"),
        (Command::AlterColumns, _) => "ALTER TABLE".into(),
        (Command::Fill(Filling::First { .. }), _) => format!("SELECT {rows}"),
        (Command::Fill(_), _) => "REFRESH MATERIALIZED VIEW".into(),
        (Command::Restore(_), _) => "RESTORE TABLE".into(),
        (_, Some(verb)) => format!("{verb} {rows}"),
        (_, None) => "CREATE TABLE".into(),
    };
    let notice = notice.filter(|_| context.variables.wants_notices());
    let returned = staged.returned.take().map(Box::new);
    let done = Done { notice, returned, ..Done::tagged(tag) };
    Ok(Progress::Made(Made { done, staged, appended, computed }.into()))
}
