//! `PARK QUERY id` and `RESUME QUERY id`, which any coordinator obeys for any coordinator's query.
//!
//! Each leaves a directive in the query's row, and waits until the owner has obeyed it.

use std::time::{Duration, Instant};

use pivotwell_catalog::{QueryRecord, QueryState};
use pivotwell_protocol::parking::{DirectiveKind, ParkingCause};
use pivotwell_protocol::{Error, QueryId, Result, SqlState};

use super::cancel::unknown;
use crate::clock;
use crate::driver::Parking;
use crate::session::Done;
use crate::session::context::Context;

const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(20);
/// The owner may be planning the query, or have died. It is then obeyed later.
const TIME_TO_OBEY: Duration = Duration::from_secs(5);

pub async fn park(context: &Context<'_>, query: QueryId) -> Result<Done> {
    let check = |(record, parking): &(QueryRecord, Option<Parking>)| match parking {
        _ if record.finished_at.is_some() => Err(not_now(query, "has ended")),
        Some(it) if !it.terms.budget.overrun.may_park() => {
            Err(not_now(query, "is a write, which cannot be parked")
                .with_hint("CANCEL QUERY ends it, and leaves its table as it was."))
        }
        _ => Ok(record.state == QueryState::Parked),
    };
    if !check(&look(context, query).await?)? {
        direct(context, query, DirectiveKind::Park).await?;
    }
    let is_obeyed = until(context, query, |seen| Ok(check(&seen)?.then_some(()))).await?;
    Ok(done("PARK QUERY", query, is_obeyed))
}

pub async fn resume(context: &Context<'_>, query: QueryId) -> Result<Done> {
    let parked = until(context, query, |(record, parking)| match record.state {
        QueryState::Parked => Ok(parking.and_then(|it| Some((it.parked?.0, it.terms.rights?)))),
        _ => Err(not_now(query, "is not parked")),
    });
    let (cause, rights) = parked.await?.ok_or_else(|| {
        not_now(query, "is waiting for a new coordinator").with_hint("Try again in a little while.")
    })?;
    let resumer = context.principal(context.administrator()).await?;
    if cause == ParkingCause::Limit {
        resumer.require_admin("let a query pass a cpu_budget that an administrator has set")?;
    }
    context.engine.catalog().directory()?.check_still_held(&rights.0, &rights.1)?;
    let kind = match resumer.is_admin {
        true => DirectiveKind::ResumeByAdministrator,
        false => DirectiveKind::Resume,
    };
    direct(context, query, kind).await?;
    // It may be parked again at once, for a budget.
    let is_obeyed = until(context, query, |(record, parking)| {
        let now = parking.and_then(|it| it.parked).map(|it| it.0);
        Ok((record.state != QueryState::Parked || now.is_some_and(|it| it != cause)).then_some(()))
    });
    Ok(done("RESUME QUERY", query, is_obeyed.await?))
}

async fn look(context: &Context<'_>, query: QueryId) -> Result<(QueryRecord, Option<Parking>)> {
    let (engine, identity) = (context.engine.clone(), context.identity.clone());
    context
        .off_thread(async move {
            let found = engine.catalog().query(query)?.filter(|it| identity.may_see(&it.user));
            let parking = engine.driver.parking(query).or_else(|| engine.peers.parking_of(query));
            Ok((found.ok_or_else(|| unknown(query))?, parking))
        })
        .await
}

/// `None` if `found` has found nothing in time.
async fn until<T>(
    context: &Context<'_>,
    query: QueryId,
    found: impl Fn((QueryRecord, Option<Parking>)) -> Result<Option<T>>,
) -> Result<Option<T>> {
    let began = Instant::now();
    loop {
        match found(look(context, query).await?)? {
            None if began.elapsed() < TIME_TO_OBEY => clock::sleep(TIME_BETWEEN_LOOKS).await,
            outcome => return Ok(outcome),
        }
    }
}

async fn direct(context: &Context<'_>, query: QueryId, kind: DirectiveKind) -> Result<()> {
    tracing::info!(%query, user = context.identity.name, ?kind, "gave a directive");
    let catalog = context.engine.catalog().clone();
    context.off_thread(async move { catalog.direct(query, kind) }).await
}

fn done(tag: &str, query: QueryId, is_obeyed: Option<()>) -> Done {
    let message = format!("query {} will obey once it is running on the workers", query.0);
    let notice = is_obeyed.is_none().then(|| Error::new(SqlState::WARNING, message));
    Done { notice, ..Done::tagged(tag.into()) }
}

fn not_now(query: QueryId, why: &str) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, format!("query {} {why}", query.0))
}
