//! Collects a driver's batch of inserts, so that it becomes one write.
//!
//! Each `Execute` is answered in the outbox at once, and the outbox is held until the batch has run. If a row
//! fails, the replies from its own on are taken back, so the client sees what PostgreSQL would have sent.

use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::extendedquery::TARGET_TYPE_BYTE_STATEMENT;
use pivotwell_coordinator::session::{BatchError, MOST_BATCHED_PARAMETERS, Parameter, Statement};
use pivotwell_protocol::Result;

use super::connection::Connection;

/// Of a batch's values, and of its replies.
const MOST_BYTES: usize = 4 << 20;

pub struct Batch {
    statement: Statement,
    rows: Vec<Vec<Parameter>>,
    bytes: usize,
    /// For each row, where the reply to its `Execute` begins in the outbox.
    replies: Vec<usize>,
    /// The statements that were prepared meanwhile, each after so many rows.
    prepared: Vec<(usize, String)>,
}

impl Connection {
    pub(super) fn add_to_batch(&mut self, statement: &Statement, row: Vec<Parameter>) {
        let batch = self.batch.get_or_insert_with(|| {
            let (rows, bytes, replies, prepared) = Default::default();
            Batch { statement: statement.clone(), rows, bytes, replies, prepared }
        });
        batch.bytes += row.iter().map(|it| it.value.bytes()).sum::<usize>();
        batch.rows.push(row);
        batch.replies.push(self.outbox.buffer().len());
    }

    /// Runs the open batch, unless the `next` message can be handled before it.
    pub(super) async fn end_batch_before(&mut self, next: &Message) -> Result<()> {
        let Some(batch) = &mut self.batch else { return Ok(()) };
        let prepared = |name: &Option<String>| self.prepared.get(name.as_deref().unwrap_or(""));
        let portal = |name: &Option<String>| self.portals.get(name.as_deref().unwrap_or(""));
        let meant = match next {
            // Drivers prepare the statement again for values of other types.
            Message::Parse(parse) => {
                let name = parse.name.clone().unwrap_or_default();
                if name.is_empty() || !self.prepared.contains_key(&name) {
                    batch.prepared.push((batch.rows.len(), name));
                }
                Some(&batch.statement)
            }
            Message::Bind(bind) if bind.portal_name.is_none() => {
                prepared(&bind.statement_name).and_then(|it| it.statement())
            }
            Message::Describe(describe) if describe.target_type == TARGET_TYPE_BYTE_STATEMENT => {
                prepared(&describe.name).and_then(|it| it.statement())
            }
            Message::Describe(describe) => portal(&describe.name).and_then(|it| it.statement()),
            Message::Execute(execute) => portal(&execute.name).and_then(|it| it.statement()),
            _ => None,
        };
        let has_room = batch.rows.len() * batch.statement.parameter_count()
            < MOST_BATCHED_PARAMETERS
            && batch.prepared.len() <= batch.rows.len()
            && batch.bytes + self.outbox.buffer().len() < MOST_BYTES;
        if has_room && meant == Some(&batch.statement) { Ok(()) } else { self.end_batch().await }
    }

    pub(super) async fn end_batch(&mut self) -> Result<()> {
        let Some(batch) = self.batch.take() else { return Ok(()) };
        self.session.begin_statement();
        let outcome = self.session.execute_batch(&batch.statement, &batch.rows).await;
        self.session.end_statement();
        outcome.map_err(|BatchError { position, error }| {
            self.outbox.buffer().truncate(batch.replies[position]);
            for (_, name) in batch.prepared.iter().filter(|(after, _)| *after > position) {
                self.prepared.remove(name);
            }
            error
        })
    }

    /// For a connection that ends before its batch has run.
    pub(super) fn abandon_batch(&mut self) {
        self.batch.take().inspect(|batch| self.outbox.buffer().truncate(batch.replies[0]));
    }
}
