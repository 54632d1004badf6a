//! Running, describing and explaining queries. Each that is meant for the cluster gets its row in
//! the history before it is planned, so one that fails or is cancelled there has a row too.

use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pivotwell_protocol::{Error, Result, Totals};

use super::answer::{Source, Verb};
use super::context::Context;
use super::history::{LateRecord, Record};
use super::pg_catalog::declared_name;
use super::statement::Place;
use super::{Answer, Parameter, Statement};

pub const PLAN_COLUMN: &str = "QUERY PLAN";
pub const DESCRIPTION_COLUMNS: [&str; 2] = ["column_name", "data_type"];

impl Context<'_> {
    /// The history shows it under `text`.
    pub(super) async fn query(
        &self,
        statement: &Statement,
        text: &str,
        parameters: Vec<Parameter>,
    ) -> Result<Answer> {
        self.select(statement, text, parameters, false).await
    }

    /// All rows of a query that the session asks for itself. The history shows it under `text`.
    /// It may read the table with the id `checked`, whatever the user's rights.
    pub(super) async fn rows_of(
        &self,
        sql: &str,
        text: &str,
        checked: Option<i64>,
    ) -> Result<Vec<RecordBatch>> {
        let query = self.parse(sql).await?.pop();
        let mut query = query.ok_or_else(|| Error::internal("a query is empty"))?;
        (query.may_read, query.is_internal) = (checked, true);
        let (mut answer, mut batches) = (self.query(&query, text, Vec::new()).await?, Vec::new());
        while let Some(batch) = answer.next(u64::MAX).await? {
            batches.push(batch);
        }
        Ok(batches)
    }

    /// A `recoverable` query can be taken over, which helps only if its rows go straight to the client.
    pub(super) async fn select(
        &self,
        statement: &Statement,
        text: &str,
        parameters: Vec<Parameter>,
        recoverable: bool,
    ) -> Result<Answer> {
        let (schema, source, record) = self.start(statement, text, parameters, recoverable).await?;
        Ok(Answer::new(Verb::Select, schema, source, record, self.interrupt.clone()))
    }

    pub(super) async fn describe_bound(
        &self,
        statement: &Statement,
        parameters: Vec<Parameter>,
    ) -> Result<(Vec<Parameter>, SchemaRef)> {
        let described =
            self.interrupt.guard(self.request_for_client(statement, parameters).describe()).await;
        if let Err(error) = &described
            && let Some(record) = self.record(statement, &statement.text, false).await?
        {
            let _ = record.end(Totals::default(), Some(error)).await;
        }
        described.map_err(|error| statement.locate(error))
    }

    pub(super) async fn describe_query(
        &self,
        query: &Statement,
        parameters: Vec<Parameter>,
    ) -> Result<Answer> {
        let (_, columns) = self.describe_bound(query, parameters).await?;
        let names = columns.fields().iter().map(|it| it.name().clone()).collect();
        let types = columns.fields().iter().map(|it| declared_name(it)).collect::<Result<_>>()?;
        Ok(Answer::of_text(
            "DESCRIBE",
            DESCRIPTION_COLUMNS.into_iter().zip([names, types]).collect(),
        ))
    }

    pub(super) async fn explain(
        &self,
        statement: &Statement,
        analyze: bool,
        parameters: Vec<Parameter>,
    ) -> Result<Answer> {
        let analysis = match analyze {
            true => self.run_for_analysis(statement, parameters.clone()).await?,
            false => None,
        };
        let text = match analysis {
            Some(analysis) => analysis,
            None => {
                self.interrupt
                    .guard(self.request_for_client(statement, parameters).explain())
                    .await?
            }
        };
        let lines = text.lines().map(String::from).collect();
        Ok(Answer::of_text("EXPLAIN", vec![(PLAN_COLUMN, lines)]))
    }

    /// Only a query on the cluster has an analysis.
    async fn run_for_analysis(
        &self,
        statement: &Statement,
        parameters: Vec<Parameter>,
    ) -> Result<Option<String>> {
        let (_, mut source, record) =
            self.start(statement, &statement.text, parameters, false).await?;
        let draining = async {
            while source.next().await?.is_some() {
                tokio::task::consume_budget().await;
            }
            Ok(match &source {
                Source::Cluster(running) => Some(running.analysis()),
                Source::Coordinator(..) => None,
            })
        };
        let analysis = self.interrupt.guard(draining).await;
        let Some(record) = record.or_else(|| source.take_record()) else { return analysis };
        let recorded =
            record.end_answer(source.stop(), analysis.as_ref().err(), Some(self.interrupt)).await;
        analysis.and_then(|analysis| recorded.map(|()| analysis))
    }

    async fn start(
        &self,
        statement: &Statement,
        text: &str,
        parameters: Vec<Parameter>,
        recoverable: bool,
    ) -> Result<(SchemaRef, Source, Option<Record>)> {
        let is_tied = self.client.is_tied;
        if recoverable && !is_tied && statement.place() == Some(Place::Cluster) {
            self.engine.peers.check_fitness()?;
        }
        let record = self.record(statement, text, recoverable).await?;
        record.iter().for_each(|it| it.owned.is_tied.store(is_tied, Relaxed));
        let (request, late) =
            (self.request_for_client(statement, parameters), LateRecord::default());
        let starting = async {
            match &record {
                Some(record) => record.owned.until_cancelled(request.submit(record)).await,
                None => request.run_here(text, late.clone()).await,
            }
        };
        match self.interrupt.guard(starting).await {
            Ok((schema, source)) => Ok((schema, source, record)),
            Err(error) => {
                if let Some(record) = record.or_else(|| late.lock().take()) {
                    let _ = record.end(Totals::default(), Some(&error)).await;
                }
                Err(error)
            }
        }
    }

    async fn record(
        &self,
        statement: &Statement,
        text: &str,
        recoverable: bool,
    ) -> Result<Option<Record>> {
        if statement.place() != Some(Place::Cluster) {
            return Ok(None);
        }
        let record = self.begin_record(text, recoverable).await?;
        if !recoverable {
            self.engine.catalog().note_read(record.owned.term);
        }
        Ok(Some(record))
    }
}
