//! The functions and options that every node shares, so that a name means the same everywhere.

use std::sync::{Arc, LazyLock};

use datafusion::catalog::{CatalogProviderList, MemoryCatalogProviderList};
use datafusion::common::{DFSchema, Result};
use datafusion::execution::{
    FunctionRegistry, SessionState, SessionStateBuilder, SessionStateDefaults,
};
use datafusion::logical_expr::{Expr, ScalarUDF, lit};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::prelude::SessionConfig;

use crate::syntax::Hooks;
use crate::{aggregates, functions, size};

/// The catalog that unqualified table names are in.
pub const CATALOG: &str = "pivotwell";
/// The schema that unqualified table names are in.
pub const SCHEMA: &str = "public";
pub(crate) const UTC: &str = "+00:00";

static TEMPLATE: LazyLock<SessionState> = LazyLock::new(|| {
    let mut builder = SessionStateBuilder::new()
        .with_config(config())
        .with_default_features()
        .with_type_planner(Arc::new(Hooks))
        .with_relation_planners(vec![Arc::new(Hooks)]);
    builder.expr_planners().get_or_insert_default().insert(0, Arc::new(Hooks));
    // A function that ours replaces could come back under an alias, when a state is copied.
    let (ours, scalars) = (functions::all(), builder.scalar_functions().get_or_insert_default());
    scalars.retain(|stock| ours.iter().all(|own| own.name() != stock.name()));
    scalars.extend(ours);
    let totals = builder.aggregate_functions().get_or_insert_default();
    totals.retain(|stock| aggregates::all().all(|own| own.name() != stock.name()));
    totals.extend(aggregates::all());
    for function in builder.scalar_functions().get_or_insert_default() {
        *function = size::guard(&functions::with_all_types(function));
    }
    // Predicates are where they belong already, and this rule confuses columns of the same name.
    let rules = PhysicalOptimizer::new()
        .rules
        .into_iter()
        .filter(|rule| !rule.name().starts_with("FilterPushdown"));
    builder.with_physical_optimizer_rules(rules.collect()).build()
});

/// Our functions and options, with an empty default schema that no other call shares.
pub fn session_state() -> SessionState {
    let mut state = TEMPLATE.clone();
    let catalog = SessionStateDefaults::default_catalog(
        state.config(),
        state.table_factories(),
        state.runtime_env(),
    );
    let catalogs = MemoryCatalogProviderList::new();
    catalogs.register_catalog(CATALOG.into(), Arc::new(catalog));
    state.register_catalog_list(Arc::new(catalogs));
    state
}

/// A typed expression, ready to be evaluated as it is.
pub(crate) fn physical(expr: &Expr, schema: &DFSchema) -> Result<Arc<dyn PhysicalExpr>> {
    create_physical_expr(expr, schema, TEMPLATE.execution_props(), &Default::default())
}

pub(crate) fn scalar_function(name: &str) -> Option<&'static Arc<ScalarUDF>> {
    TEMPLATE.scalar_functions().get(name)
}

/// A time or an interval with so many decimals of a second, for a plan as written.
pub fn rounded_time(value: Expr, decimals: i8) -> Result<Expr> {
    Ok(TEMPLATE.udf("time_round")?.call(vec![value, lit(i64::from(decimals))]))
}

pub fn is_aggregate(name: &str) -> bool {
    TEMPLATE.aggregate_functions().contains_key(name)
        || matches!(
            name,
            "any_value" | "every" | "mode" | "percentile_disc" | "quantile_cont" | "variance"
        )
        || name.ends_with("_agg")
        || crate::syntax::BORROWED_AGGREGATES.contains(&name)
}

pub fn is_window_function(name: &str) -> bool {
    TEMPLATE.window_functions().contains_key(name)
}

pub fn is_scalar(name: &str) -> bool {
    TEMPLATE.scalar_functions().contains_key(name) || crate::macro_names().any(|own| own == name)
}

fn config() -> SessionConfig {
    let mut config = SessionConfig::new().with_default_catalog_and_schema(CATALOG, SCHEMA);
    let options = config.options_mut();
    options.execution.time_zone = Some(UTC.into());
    options.sql_parser.collect_spans = true;
    options.sql_parser.parse_float_as_decimal = true;
    options.sql_parser.enable_subquery_sort_elimination = false;
    // A column can be less nullable than the plan says, once an outer join has become inner.
    options.execution.skip_physical_aggregate_schema_check = true;
    config
}
