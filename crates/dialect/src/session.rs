//! The functions and options that every node shares, so that a name means the same everywhere.

use std::sync::LazyLock;

use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::prelude::SessionConfig;

/// The catalog that unqualified table names are in.
pub const CATALOG: &str = "pivotwell";
/// The schema that unqualified table names are in.
pub const SCHEMA: &str = "public";

static TEMPLATE: LazyLock<SessionState> = LazyLock::new(|| {
    SessionStateBuilder::new().with_config(config()).with_default_features().build()
});

/// Our functions and options, with an empty default schema that no other call shares.
pub fn session_state() -> SessionState {
    let mut state = TEMPLATE.clone();
    let fresh = SessionStateBuilder::new()
        .with_config(config())
        .with_runtime_env(state.runtime_env().clone())
        .build();
    state.register_catalog_list(fresh.catalog_list().clone());
    state
}

fn config() -> SessionConfig {
    let mut config = SessionConfig::new().with_default_catalog_and_schema(CATALOG, SCHEMA);
    let options = config.options_mut();
    options.execution.time_zone = Some("+00:00".into());
    options.sql_parser.parse_float_as_decimal = true;
    options.optimizer.enable_physical_uncorrelated_scalar_subquery = false;
    config
}
