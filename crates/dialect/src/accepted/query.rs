//! Queries, select lists, joins and the items of `FROM`.

use datafusion::sql::sqlparser::ast::{
    Cte, Distinct, Expr, ExprWithAlias, ExprWithAliasAndOrderBy, Fetch, GroupByExpr,
    GroupByWithModifier, Ident, Join, JoinConstraint, JoinOperator, LimitClause,
    NamedWindowDefinition, NamedWindowExpr, Offset, OrderBy, OrderByExpr, OrderByKind,
    OrderByOptions, PipeOperator, PivotValueSource, Query, Select, SelectFlavor, SelectItem,
    SetExpr, SetOperator, SetQuantifier, TableAlias, TableAliasColumnDef, TableFactor,
    TableFunctionArgs, TableSample, TableSampleKind, TableSampleMethod, TableSampleQuantity,
    TableSampleSeed, TableSampleSeedModifier, TableSampleUnit, TableVersion, TableWithJoins,
    Values, WildcardAdditionalOptions, With,
};
use pivotwell_protocol::{Error, Result, SqlState};

use super::{call, refuse, unsupported};
use crate::names::{folded, is_numbered};
use crate::{barrier, with};

pub fn query(query: &Query) -> Result<()> {
    let Query {
        with,
        body,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    refuse([
        (!locks.is_empty(), "locking rows with FOR UPDATE or FOR SHARE"),
        (for_clause.is_some(), "FOR XML, FOR JSON or FOR BROWSE"),
        (settings.is_some(), "SETTINGS"),
        (format_clause.is_some(), "FORMAT after a query"),
    ])?;
    if let Some(With { with_token: _, recursive: _, cte_tables }) = with {
        for Cte { alias: name, query: _, from, materialized: _, closing_paren_token: _ } in
            cte_tables
        {
            refuse([(from.is_some(), "FROM after a WITH query")])?;
            alias(name)?;
        }
    }
    if let Some(OrderBy { kind, interpolate }) = order_by {
        refuse([(interpolate.is_some(), "INTERPOLATE")])?;
        match kind {
            OrderByKind::Expressions(keys) => sort_keys(keys)?,
            OrderByKind::All(_) => unsupported("ORDER BY ALL")?,
        }
    }
    match limit_clause {
        Some(LimitClause::LimitOffset {
            limit: _,
            offset: None | Some(Offset { value: _, rows: _ }),
            limit_by,
        }) => refuse([(!limit_by.is_empty(), "LIMIT BY")])?,
        Some(LimitClause::OffsetCommaLimit { offset: _, limit: _ }) | None => {}
    }
    let (None | Some(Fetch { with_ties: _, percent: _, quantity: _ })) = fetch;
    pipe_operators.iter().try_for_each(pipe)?;
    operands(body)
}

#[recursive::recursive]
fn operands(body: &SetExpr) -> Result<()> {
    use SetQuantifier::{All, AllByName, ByName, Distinct, DistinctByName};
    match body {
        SetExpr::SetOperation {
            left,
            op:
                SetOperator::Union | SetOperator::Except | SetOperator::Intersect | SetOperator::Minus,
            set_quantifier:
                All | Distinct | ByName | AllByName | DistinctByName | SetQuantifier::None,
            right,
        } => operands(left).and_then(|()| operands(right)),
        SetExpr::Select(_)
        | SetExpr::Query(_)
        | SetExpr::Table(_)
        | SetExpr::Values(Values { explicit_row: _, value_keyword: _, rows: _ }) => Ok(()),
        SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_) => {
            unsupported("changing a table inside a query")
        }
    }
}

pub fn sort_keys(keys: &[OrderByExpr]) -> Result<()> {
    keys.iter().try_for_each(|key| {
        let OrderByExpr { expr: _, options: OrderByOptions { asc: _, nulls_first: _ }, with_fill } =
            key;
        refuse([(with_fill.is_some(), "WITH FILL")])
    })
}

pub fn select(select: &Select) -> Result<()> {
    let Select {
        select_token: _,
        // They are comments.
        optimizer_hints: _,
        distinct: None | Some(Distinct::All | Distinct::Distinct | Distinct::On(_)),
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by: GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers),
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor: SelectFlavor::Standard | SelectFlavor::FromFirst | SelectFlavor::FromFirstNoSelect,
    } = select;
    refuse([
        (select_modifiers.is_some(), "a modifier after SELECT"),
        (top.is_some(), "TOP"),
        (exclude.is_some(), "EXCLUDE after a select list"),
        (into.is_some(), "making a table with SELECT INTO"),
        (!lateral_views.is_empty(), "LATERAL VIEW"),
        (prewhere.is_some(), "PREWHERE"),
        (!connect_by.is_empty(), "CONNECT BY"),
        (!cluster_by.is_empty(), "CLUSTER BY in a query"),
        (!distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!sort_by.is_empty(), "SORT BY"),
        (value_table_mode.is_some(), "SELECT AS STRUCT or AS VALUE"),
    ])?;
    for modifier in modifiers {
        match modifier {
            GroupByWithModifier::Rollup | GroupByWithModifier::Cube => refuse([
                (modifiers.len() > 1, "more than one WITH after GROUP BY"),
                (matches!(select.group_by, GroupByExpr::All(_)), "WITH after GROUP BY ALL"),
            ])?,
            GroupByWithModifier::Totals => unsupported("WITH TOTALS")?,
            GroupByWithModifier::GroupingSets(_) => {
                unsupported("GROUPING SETS with no comma before it")?
            }
        }
    }
    for NamedWindowDefinition(_, definition) in named_window {
        match definition {
            NamedWindowExpr::WindowSpec(window) => call::window(window)?,
            NamedWindowExpr::NamedWindow(_) => {}
        }
    }
    projection.iter().try_for_each(item)?;
    from.iter().try_for_each(joins)
}

fn item(item: &SelectItem) -> Result<()> {
    match item {
        SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { expr: _, alias: _ } => Ok(()),
        SelectItem::ExprWithAliases { expr: _, aliases: _ } => unsupported("a list of aliases"),
        SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
            let WildcardAdditionalOptions {
                wildcard_token: _,
                opt_ilike,
                opt_exclude: _,
                opt_except: _,
                opt_replace: _,
                opt_rename,
                opt_alias,
            } = options;
            refuse([
                (opt_ilike.is_some(), "* ILIKE"),
                (opt_rename.is_some(), "* RENAME"),
                (opt_alias.is_some(), "an alias for *"),
            ])
        }
    }
}

fn joins(TableWithJoins { relation: _, joins }: &TableWithJoins) -> Result<()> {
    joins.iter().try_for_each(join)
}

fn join(Join { relation: _, global, join_operator }: &Join) -> Result<()> {
    use JoinOperator::*;
    refuse([(*global, "GLOBAL JOIN")])?;
    match join_operator {
        Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
        | FullOuter(on) | LeftSemi(on) | RightSemi(on) | LeftAnti(on) | RightAnti(on) => {
            use JoinConstraint::{Natural, None, On, Using};
            let (On(_) | Using(_) | Natural | None) = on;
            Ok(())
        }
        CrossJoin(on) => refuse([(*on != JoinConstraint::None, "a condition on CROSS JOIN")]),
        Semi(_) | Anti(_) => unsupported("SEMI or ANTI JOIN without LEFT or RIGHT"),
        CrossApply | OuterApply => unsupported("APPLY"),
        AsOf { match_condition: _, constraint } => {
            let shares_columns =
                matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural);
            refuse([(shares_columns, "ASOF JOIN with USING")])
        }
        StraightJoin(_) => unsupported("STRAIGHT_JOIN"),
        ArrayJoin | LeftArrayJoin | InnerArrayJoin => unsupported("ARRAY JOIN"),
    }
}

#[expect(clippy::wildcard_enum_match_arm, reason = "a new kind is refused with the rest")]
pub fn table(table: &TableFactor) -> Result<()> {
    let name = match table {
        TableFactor::Table {
            name: _,
            alias,
            args,
            with_hints,
            version,
            with_ordinality: _,
            partitions,
            json_path,
            sample: sampled,
            index_hints,
        } => {
            refuse([
                (!with_hints.is_empty() || !index_hints.is_empty(), "a hint on a table"),
                (
                    version
                        .as_ref()
                        .is_some_and(|it| !matches!(it, TableVersion::ForSystemTimeAsOf(_))),
                    "reading a table as of a version",
                ),
                (!partitions.is_empty(), "PARTITION after a table"),
                (json_path.is_some(), "a path into a table"),
                (args.is_some() && sampled.is_some(), "TABLESAMPLE of a function"),
            ])?;
            if let Some(TableFunctionArgs { args, settings }) = args {
                refuse([(settings.is_some(), "SETTINGS")])?;
                call::positional(args)?;
            }
            sampled.iter().try_for_each(sample)?;
            alias
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample } => {
            refuse([(sample.is_some(), "TABLESAMPLE of a subquery")])?;
            alias
        }
        TableFactor::Function { lateral: _, name: _, args, with_ordinality: _, alias } => {
            call::positional(args)?;
            alias
        }
        TableFactor::UNNEST {
            alias,
            array_exprs: _,
            with_offset,
            with_offset_alias,
            with_ordinality: _,
        } => {
            refuse([(*with_offset || with_offset_alias.is_some(), "WITH OFFSET")])?;
            alias
        }
        TableFactor::NestedJoin { table_with_joins, alias } => {
            joins(table_with_joins)?;
            alias
        }
        TableFactor::Pivot {
            table: _,
            aggregate_functions: _,
            value_column,
            value_source,
            default_on_null,
            alias,
        } => {
            refuse([
                (value_column.len() != 1, "PIVOT for several columns"),
                (
                    !matches!(value_source, PivotValueSource::List(_)),
                    "PIVOT without a list of values",
                ),
                (default_on_null.is_some(), "DEFAULT ON NULL"),
            ])?;
            alias
        }
        TableFactor::Unpivot { table: _, value, name: _, columns: _, null_inclusion: _, alias } => {
            refuse([(!matches!(value, Expr::Identifier(_)), "UNPIVOT into several columns")])?;
            alias
        }
        other => return unsupported(format!("the item of FROM \"{other}\"")),
    };
    name.iter().try_for_each(alias)
}

fn alias(TableAlias { explicit: _, name, columns, at }: &TableAlias) -> Result<()> {
    unreserved(name)?;
    let is_typed = |TableAliasColumnDef { name: _, data_type }: &_| data_type.is_some();
    refuse([
        (at.is_some(), "AT after an alias"),
        (columns.iter().any(is_typed), "a type in an alias"),
    ])
}

/// Aliases mark barriers and shared results. One that was forged could read a view's insides.
fn unreserved(alias: &Ident) -> Result<()> {
    let name = folded(alias);
    if [barrier::MARK, with::MARK].iter().any(|mark| name.starts_with(mark)) || is_numbered(&name) {
        return Err(Error::new(
            SqlState::RESERVED_NAME,
            format!("the name \"{name}\" is reserved"),
        ));
    }
    Ok(())
}

fn sample(sample: &TableSampleKind) -> Result<()> {
    let (TableSampleKind::BeforeTableAlias(sample) | TableSampleKind::AfterTableAlias(sample)) =
        sample;
    let TableSample { modifier: _, name, quantity, seed, bucket, offset } = sample.as_ref();
    if offset.is_some() {
        return Err(Error::unsupported("OFFSET right after TABLESAMPLE")
            .with_hint("For the query's own offset, write LIMIT ALL before it."));
    }
    let has_method = match name {
        Some(TableSampleMethod::Bernoulli | TableSampleMethod::System) => true,
        Some(TableSampleMethod::Row | TableSampleMethod::Block) | None => false,
    };
    let is_percentage = match quantity {
        Some(TableSampleQuantity { parenthesized, value: _, unit }) => match unit {
            None | Some(TableSampleUnit::Percent) => *parenthesized,
            Some(TableSampleUnit::Rows) => false,
        },
        None => false,
    };
    let is_seeded_well = match seed {
        Some(TableSampleSeed { modifier: TableSampleSeedModifier::Repeatable, value: _ })
        | None => true,
        Some(TableSampleSeed { modifier: TableSampleSeedModifier::Seed, value: _ }) => false,
    };
    if has_method && is_percentage && is_seeded_well && bucket.is_none() {
        return Ok(());
    }
    Err(Error::unsupported("this form of TABLESAMPLE")
        .with_hint("Write TABLESAMPLE BERNOULLI (percent) or SYSTEM (percent), and REPEATABLE (seed) if you like."))
}

#[expect(clippy::wildcard_enum_match_arm, reason = "a new kind is refused with the rest")]
fn pipe(operator: &PipeOperator) -> Result<()> {
    let is_sorted = |key: &ExprWithAliasAndOrderBy| {
        let ExprWithAliasAndOrderBy { expr: ExprWithAlias { expr: _, alias: _ }, order_by } = key;
        *order_by != OrderByOptions::default()
    };
    match operator {
        PipeOperator::Limit { expr: _, offset: _ }
        | PipeOperator::Where { expr: _ }
        | PipeOperator::Union { set_quantifier: _, queries: _ }
        | PipeOperator::Intersect { set_quantifier: _, queries: _ }
        | PipeOperator::Except { set_quantifier: _, queries: _ } => Ok(()),
        PipeOperator::As { alias } => unreserved(alias),
        PipeOperator::OrderBy { exprs } => sort_keys(exprs),
        PipeOperator::Select { exprs } | PipeOperator::Extend { exprs } => {
            exprs.iter().try_for_each(item)
        }
        PipeOperator::Aggregate { full_table_exprs: calls, group_by_expr: keys } => {
            refuse([(calls.iter().chain(keys).any(is_sorted), "an order in |> AGGREGATE")])
        }
        PipeOperator::Join(joined) => join(joined),
        other => unsupported(format!("|> {other}")),
    }
}
