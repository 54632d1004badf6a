//! What a sandbox can ask of its coordinator.

mod serving;

use std::sync::Arc;

use pivotwell_protocol::Result;
use pivotwell_sql::tables::remote::RemoteTables;

pub use self::serving::serve_as_sandbox;
use super::activity::{SessionRow, SignalKind};
use super::reports::Report;
use crate::sandbox::Channel;

/// The coordinator, as a sandbox sees it.
#[derive(Clone)]
pub struct Host {
    pub tables: RemoteTables,
    pub channel: Arc<Channel>,
}

impl Host {
    pub fn prepared(&self) -> Result<Vec<(String, Arc<str>)>> {
        self.channel.exchange(&Report::Prepared)
    }

    pub fn activity(&self) -> Result<Vec<SessionRow>> {
        self.channel.exchange(&Report::Activity)
    }

    pub fn signal(&self, pid: i32, kind: SignalKind) -> Result<bool> {
        self.channel.exchange(&Report::Signal { pid, kind })?
    }
}
