//! A sandbox's work: it takes [jobs](crate::session::jobs) from its coordinator, until that hangs up.

use pivotwell_catalog::encoding::SentSchema;
use pivotwell_protocol::{Bytes, Error, Result};
use pivotwell_sql::tables::remote::{RemoteTables, SentQuery};
use serde::Serialize;
use std::sync::Arc;

use super::Host;
use crate::sandbox::confined;
use crate::session::jobs::{Inputs, Job, Task};
use crate::session::reports::Report;
use crate::session::request::Request;
use crate::session::script::number_placeholders;
use crate::session::{Statement, views};

/// An error may quote a value of any size.
const LONGEST_MESSAGE_BYTES: usize = 16 << 10;

/// `memory` is what one statement may have.
pub fn serve_as_sandbox(memory: Bytes) -> Result<()> {
    confined(memory, |channel| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        let (runtime, link) = (runtime.map_err(Error::internal)?, channel.clone());
        let link = Arc::new(move |question| link.exchange(&Report::Tables(question)));
        let tables = RemoteTables::new(link, pivotwell_dialect::session_state());
        let host = Host { tables, channel };
        loop {
            let (job, _) = host.channel.receive()?;
            host.channel.send(&runtime.block_on(host.carry_out(job)))?;
        }
    })
}

impl Host {
    async fn carry_out(&self, job: Job) -> Report {
        let (task, inputs) = match job {
            Job::Parse { sql, marks } => {
                let sql = if marks { number_placeholders(&sql).map(Into::into) } else { Ok(sql) };
                let encoded = encode(sql.and_then(|sql| Statement::parse_all(&sql)));
                return Report::Done { encoded, assignments: Vec::new() };
            }
            Job::DescribeViews(changes) => {
                self.tables.catch_up(changes);
                let encoded = encode(views::describe_all(&self.tables).await);
                return Report::Done { encoded, assignments: Vec::new() };
            }
            Job::Plan { task, inputs, changes } => {
                self.tables.catch_up(changes);
                (task, inputs)
            }
        };
        let Inputs { statement, parameters, viewer } = Arc::unwrap_or_clone(inputs);
        let assignments = viewer.assignments.clone();
        let request = Request::new(self.clone(), statement, parameters, viewer);
        let sent = |(query, columns)| (SentQuery::from(query), SentSchema(columns));
        let encoded = match task {
            Task::Describe => {
                encode(request.describe().await.map(|(it, rows)| (it, SentSchema(rows))))
            }
            Task::DescribeWrite => {
                encode(request.describe_write().await.map(|(it, rows)| (it, rows.map(SentSchema))))
            }
            Task::DescribeLoad => encode(request.describe_load()),
            Task::LookForColumns => encode(request.look_for_columns().await),
            Task::DescribeView => encode(
                request
                    .describe_view()
                    .await
                    .map(|(it, reads, names)| (SentSchema(it), reads, names)),
            ),
            Task::Lower => encode(request.lower().await.map(sent)),
            Task::LowerForAnyKeys(first) => {
                encode(request.lower_for_any_keys(first).await.map(sent))
            }
            Task::PlanWrite { may_gather } => encode(request.plan_write(may_gather).await),
            Task::Explain => encode(request.explain().await),
            Task::Run => encode(request.run().await),
            Task::Rehearse => encode(request.rehearse().await),
        };
        Report::Done { encoded, assignments: std::mem::take(&mut assignments.lock()) }
    }
}

fn encode(outcome: Result<impl Serialize>) -> Result<bytes::Bytes> {
    let outcome = outcome.map_err(|mut error| {
        for text in [&mut error.message].into_iter().chain(&mut error.detail).chain(&mut error.hint)
        {
            text.truncate(text.floor_char_boundary(LONGEST_MESSAGE_BYTES));
        }
        error
    });
    postcard::to_io(&outcome?, Vec::new()).map(Into::into).map_err(Error::internal)
}
