//! The coordinator: sessions, and the clocks and sockets around the scheduler.

mod auto_analyze;
mod backups;
pub mod blocking;
pub mod clock;
pub mod crash;
pub mod driver;
pub mod housekeeping;
pub mod logins;
pub mod memory;
pub mod metrics;
pub mod peers;
pub mod pg_types;
pub mod sandbox;
pub mod session;
pub mod spool;
pub mod storage;
