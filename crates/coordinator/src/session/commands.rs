//! The statements that need queries or the cluster, a module each. Each is given a
//! [`Context`](super::context::Context), and no session. Their syntax is in [`statement`](super::statement).

pub mod attach;
pub mod backup;
pub mod cancel;
pub mod create_view;
pub mod definitions;
pub mod drop_columns;
pub mod export;
pub mod iceberg;
pub mod load;
pub mod maintenance;
mod materialized;
pub mod parking;
pub mod policy;
pub mod prepare;
pub mod restore_backup;
pub mod vacuum;
pub mod write;
