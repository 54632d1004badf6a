//! What a client's transaction does around [the one commit](crate::storage::Storage::committing): it
//! checks what only this coordinator knows, and checks its keys again while others add rows.

use futures::FutureExt;
use itertools::Itertools;
use pivotwell_catalog::{Author, KeysInDoubt, Table, conflict, keys_conflict};
use pivotwell_dialect::quote_identifier;
use pivotwell_protocol::{Error, Result, SqlState, Term};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Interrupt;
use super::context::{APPLICATION, Context};
use super::gathering::ComputedRows;
use super::history::AUTHOR;
use super::stored_limit::StoredLimit;
use crate::storage::{CommitResult, Retry};

/// Of a write to a table with keys, to which others keep adding rows.
pub const MOST_TRIES: u32 = 100;

/// How long other writes to a table wait at first for one that checks its keys again.
const SHORTEST_TURN: Duration = Duration::from_secs(2);

const BETWEEN_LOOKS: Duration = Duration::from_millis(10);

/// `term` is that of a query that ends with the commit. A small insert gives its `computed` rows in the
/// place of a file.
pub async fn commit(
    context: &Context<'_>,
    author: Author,
    term: Option<Term>,
    computed: Option<ComputedRows>,
) -> CommitResult {
    check_and_commit(context, Some(author), term, computed).await.unwrap_or_else(Into::into)
}

async fn check_and_commit(
    context: &Context<'_>,
    author: Option<Author>,
    term: Option<Term>,
    computed: Option<ComputedRows>,
) -> Result<CommitResult> {
    let Context { engine, interrupt, transaction, .. } = context;
    let _no_sort_commits = context.lock_for_deletes().await?;
    let catalog = context.tables.catalog().clone();
    // Locking a user out must not wait for workers. It takes effect now, and is confirmed later.
    if !catalog.only_withdraws_access() {
        interrupt.guard(engine.storage.await_commit_quorum()).await?;
        let (is_admin, catalog, shared) =
            (context.identity.admin, catalog.clone(), Arc::clone(engine));
        let checking = async move { StoredLimit::check_commit(is_admin, &catalog, &shared.quotas) };
        interrupt.guard(engine.threads.run(checking)).await?;
    }
    if let Some(computed) = computed {
        return Ok(context.commit_gathered(computed, author, term).await);
    }
    let committing = || engine.storage.committing(catalog.clone(), transaction.writes.to_vec());
    let mut first = committing();
    if transaction.outlasts_statement {
        context.check_still_admin().await?;
        interrupt.guard(first.secure()).await?;
    }
    let mut result = first.commit(author.clone(), term).await;
    if result.retry() != Some(Retry::NewerKeys) {
        return Ok(result);
    }
    let (mut turn, mut tries) = (SHORTEST_TURN, 1);
    while result.retry() == Some(Retry::NewerKeys) && tries < MOST_TRIES {
        let trying = async {
            let mut committing = committing();
            interrupt.guard(committing.secure()).await?;
            await_turn(context, turn).await?;
            let began = Instant::now();
            check_keys_in_doubt(context).await?;
            let result = committing.commit(author.clone(), term).await;
            (turn, tries) = (turn.max(2 * began.elapsed()), tries + 1);
            Result::<_>::Ok(result)
        };
        result = trying.await.unwrap_or_else(Into::into);
    }
    if result != CommitResult::Committed {
        // Otherwise it lapses.
        let _ = engine.threads.finish(async move { catalog.end_turn() }).await;
    }
    Ok(result)
}

/// Once it returns, no other write to the transaction's tables with keys commits for `term`.
async fn await_turn(context: &Context<'_>, term: Duration) -> Result<()> {
    loop {
        let catalog = context.tables.catalog().clone();
        if context.engine.threads.finish(async move { catalog.take_turn(term) }).await? {
            return Ok(());
        }
        back_off(context.interrupt, BETWEEN_LOOKS, 2).await?;
    }
}

async fn check_keys_in_doubt(context: &Context<'_>) -> Result<()> {
    let catalog = context.tables.catalog().clone();
    let asking = async move { catalog.refresh().and_then(|()| catalog.keys_in_doubt()) };
    for KeysInDoubt { table, checked } in context.off_thread(asking).await? {
        let _left_out = context.tables.leave_out(checked);
        if let Err(error) = check_keys(context, &table).await {
            let now = context.tables.catalog().table(&table.definition.name);
            let is_altered =
                now.is_some_and(|it| it.id == table.id && it.version() != table.version());
            return Err(if is_altered && error.state != SqlState::QUERY_CANCELED {
                keys_conflict()
            } else {
                error
            });
        }
    }
    Ok(())
}

/// Fails if a key is twice among the transaction's rows and those that have committed by now.
async fn check_keys(context: &Context<'_>, table: &Arc<Table>) -> Result<()> {
    let (catalog, known) = (context.tables.catalog().clone(), table.clone());

    let asking = context.off_thread(async move {
        catalog.refresh()?;
        Ok((catalog.revision(), catalog.layout(&known)?.unwrap_or_default()))
    });
    let ((revision, layout), name) = (asking.await?, &table.definition.name);
    for key in &layout.constraints.keys {
        let columns = key.iter().map(|&at| table.definition.schema.field(at).name());
        let columns = columns.map(|name| quote_identifier(name)).collect_vec();
        let (list, known) = (columns.join(", "), columns.join(" IS NOT NULL AND "));
        let sql = format!(
            "SELECT 1 FROM {} WHERE {known} IS NOT NULL \
                 GROUP BY {list} HAVING count(*) > 1 LIMIT 1",
            table.definition.sql_name()
        );
        let text = format!("-- check the keys of {name}");
        let checking = context.rows_of(&sql, &text, Some(table.id));
        if APPLICATION.scope(AUTHOR, checking).await?.is_empty() {
            continue;
        }
        let detail = format!("Another transaction has added the same key ({list}) to \"{name}\".");
        let message = "duplicate key value violates unique constraint";
        return Err(match context.transaction.is_block {
            true => conflict(name).with_detail(detail),
            // It runs again, and may then make other rows.
            false if !context.transaction.outlasts_statement => conflict(name).with_detail(detail),
            false => Error::new(SqlState::UNIQUE_VIOLATION, message).with_detail(detail),
        });
    }
    context.tables.catalog().note_keys_checked(table, revision);
    Ok(())
}

/// Those who came second wait for different times, so that one of them is first next time.
pub async fn back_off(interrupt: &Interrupt, one_try: Duration, tries: u32) -> Result<()> {
    let pause = one_try.mul_f64(rand::random::<f64>() * f64::from(tries.min(8)));
    interrupt.guard(tokio::time::sleep(pause).map(Ok)).await
}
