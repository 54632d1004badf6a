//! `pg_stat_activity`: the sessions of all coordinators. A user sees their own, and an administrator all.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use chrono::{DateTime, Utc};
use pivotwell_dialect::CATALOG;
use pivotwell_protocol::Result;

use super::columns::{Columns, numbers, texts};
use super::snapshot::Snapshot;
use crate::session::SessionRow;

const UTC: &str = "+00:00";

/// PostgreSQL's columns, of which those that mean nothing here are NULL.
pub fn layout() -> SchemaRef {
    use DataType::{Int32, Int64, Utf8};
    let time = || DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into()));
    #[rustfmt::skip]
    let columns = [
        ("datid", Int32), ("datname", Utf8), ("pid", Int32), ("leader_pid", Int32),
        ("usesysid", Int32), ("usename", Utf8), ("application_name", Utf8), ("client_addr", Utf8),
        ("client_hostname", Utf8), ("client_port", Int32), ("backend_start", time()),
        ("xact_start", time()), ("query_start", time()), ("state_change", time()),
        ("wait_event_type", Utf8), ("wait_event", Utf8), ("state", Utf8), ("backend_xid", Int64),
        ("backend_xmin", Int64), ("query_id", Int64), ("query", Utf8), ("backend_type", Utf8),
    ];
    Arc::new(Schema::new(columns.map(|(name, kind)| Field::new(name, kind, true)).to_vec()))
}

pub fn columns(snapshot: &Snapshot) -> Result<Columns> {
    let (mut rows, viewer) = (snapshot.host.activity()?, &snapshot.viewer);
    // They are those that the session's own user may see.
    if viewer.login.is_some() && !viewer.identity.admin {
        rows.retain(|it| it.user.account == viewer.identity.account);
    }
    let times = |of: fn(&SessionRow) -> Option<DateTime<Utc>>| -> ArrayRef {
        let micros = rows.iter().map(|row| of(row).map(|at| at.timestamp_micros()));
        Arc::new(TimestampMicrosecondArray::from_iter(micros).with_timezone(UTC))
    };
    let optional = |of: &dyn Fn(&SessionRow) -> Option<i64>| -> ArrayRef {
        Arc::new(Int64Array::from_iter(rows.iter().map(of)))
    };
    Ok(vec![
        ("pid", numbers(rows.iter().map(|it| it.pid))),
        ("datid", numbers([1])),
        ("datname", texts([CATALOG])),
        ("usesysid", optional(&|it| snapshot.role(&it.user.name).map(i64::from))),
        ("usename", texts(rows.iter().map(|it| &it.user.name))),
        ("application_name", texts(rows.iter().map(|it| &it.application))),
        ("backend_start", times(|it| Some(it.began_at))),
        ("query_start", times(|it| it.query_began_at)),
        ("state", texts(rows.iter().map(state))),
        ("query_id", optional(&|it| it.query_id.map(|query| query.0 as i64))),
        ("query", texts(rows.iter().map(|it| &it.query))),
        ("backend_type", texts(["client backend"])),
    ])
}

fn state(row: &SessionRow) -> &'static str {
    match (row.is_active, row.in_transaction) {
        (true, _) => "active",
        (false, true) if row.has_failed => "idle in transaction (aborted)",
        (false, true) => "idle in transaction",
        (false, false) => "idle",
    }
}
