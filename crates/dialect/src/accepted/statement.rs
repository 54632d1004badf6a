//! The statements that go through the parser. The session reads the others word by word, and
//! refuses each kind of statement that it does not know.

use datafusion::common::format::{ExplainFormat, ExplainStatementOptions};
use datafusion::sql::parser::{CreateExternalTable, ExplainStatement, Statement};
use datafusion::sql::sqlparser::ast::{
    self, AlterTable, Analyze, ColumnDef, ColumnOption, ColumnOptionDef, Declare, DeclareType,
    Insert, TableObject,
};
use pivotwell_protocol::{Error, Result};
use pivotwell_visit::Visit;

use super::types::{Lengths, data_type};
use super::{Nodes, changes, refuse, unsupported};

pub fn any(statement: &Statement) -> Result<()> {
    match statement {
        Statement::Statement(statement) => match crate::parse::change_after_with(statement) {
            Some((with, change)) => whole(change).and_then(|()| changes::with(with)),
            None => whole(statement),
        },
        Statement::Explain(ExplainStatement { options, statement }) => {
            explain(options).and_then(|()| any(statement))
        }
        Statement::CreateExternalTable(create) => external_table(create),
        Statement::CopyTo(_) | Statement::Reset(_) => Ok(()),
    }
}

fn whole(statement: &ast::Statement) -> Result<()> {
    standard(statement)?;
    statement.visit(&mut Nodes).break_value().map_or(Ok(()), Err)
}

fn explain(options: &ExplainStatementOptions) -> Result<()> {
    let ExplainStatementOptions {
        analyze: _,
        verbose,
        format,
        analyze_level,
        analyze_categories,
        show_statistics,
    } = options;
    refuse([
        (*verbose, "EXPLAIN VERBOSE"),
        (!matches!(format, None | Some(ExplainFormat::Indent)), "this FORMAT of EXPLAIN"),
        (analyze_level.is_some(), "SUMMARY or LEVEL in EXPLAIN"),
        (analyze_categories.is_some(), "TIMING or METRICS in EXPLAIN"),
        (*show_statistics == Some(false), "EXPLAIN without COSTS"),
    ])
    .map_err(|error| error.with_hint("Write EXPLAIN or EXPLAIN ANALYZE, and the query."))
}

#[expect(clippy::wildcard_enum_match_arm, reason = "the session refuses all others")]
fn standard(statement: &ast::Statement) -> Result<()> {
    use ast::Statement as S;
    match statement {
        S::Insert(statement) => insert(statement),
        S::Update(statement) => changes::update(statement),
        S::Delete(statement) => changes::delete(statement),
        S::Merge(statement) => changes::merge(statement),
        // `Creation` builds the statement again from the clauses that it reads, and compares.
        S::CreateTable(create) => {
            create.columns.iter().try_for_each(|it| data_type(&it.data_type, Lengths::Outermost))
        }
        S::AlterTable(AlterTable {
            name: _,
            if_exists: _,
            only: _,
            operations: _,
            location,
            on_cluster,
            table_type,
            end_token: _,
        }) => refuse([
            (location.is_some(), "a LOCATION in ALTER TABLE"),
            (on_cluster.is_some(), "ON CLUSTER"),
            (table_type.is_some(), "a kind of table in ALTER"),
        ]),
        S::Drop {
            object_type: _,
            if_exists: _,
            names: _,
            cascade: _,
            restrict: _,
            purge,
            temporary,
            table,
        } => refuse([
            (*purge, "PURGE"),
            (*temporary, "DROP TEMPORARY"),
            (table.is_some(), "ON in DROP"),
        ]),
        S::Analyze(Analyze {
            table_name,
            partitions,
            for_columns: _,
            columns: _,
            cache_metadata,
            noscan,
            compute_statistics: _,
            has_table_keyword,
        }) => refuse([
            // It would analyze every table, and not the one that is named `table`.
            (*has_table_keyword && table_name.is_none(), "ANALYZE TABLE without a name"),
            (partitions.is_some(), "ANALYZE of a partition"),
            (*cache_metadata, "CACHE METADATA"),
            (*noscan, "NOSCAN"),
        ]),
        S::Declare { stmts } => stmts.iter().try_for_each(declare),
        S::Query(_)
        | S::Close { cursor: _ }
        | S::Deallocate { name: _, prepare: _ }
        | S::Discard { object_type: _ }
        | S::UNLISTEN { channel: _ } => Ok(()),
        _ => Ok(()),
    }
}

fn insert(insert: &Insert) -> Result<()> {
    let Insert {
        insert_token: _,
        optimizer_hints: _,
        or,
        ignore,
        into: _,
        table,
        table_alias: _,
        columns: _,
        overwrite,
        source: _,
        assignments,
        partitioned,
        after_columns,
        has_table_keyword: _,
        on,
        returning,
        output,
        replace_into,
        priority,
        insert_alias,
        settings,
        format_clause,
        multi_table_insert_type,
        multi_table_into_clauses,
        multi_table_when_clauses,
        multi_table_else_clause,
    } = insert;
    let has_other_rule = !matches!(on, None | Some(ast::OnInsert::OnConflict(_)));
    let has_several_tables = multi_table_insert_type.is_some()
        || !multi_table_into_clauses.is_empty()
        || !multi_table_when_clauses.is_empty()
        || multi_table_else_clause.is_some();
    refuse([
        (!matches!(table, TableObject::TableName(_)), "INSERT into a function or a query"),
        (has_other_rule || or.is_some() || *ignore || *replace_into, "this rule for conflicts"),
        (*overwrite && (on.is_some() || returning.is_some()), "this form of INSERT OVERWRITE"),
        (!assignments.is_empty(), "INSERT … SET"),
        (partitioned.is_some() || !after_columns.is_empty(), "INSERT into a partition"),
        (output.is_some(), "OUTPUT"),
        (priority.is_some(), "a priority for INSERT"),
        (insert_alias.is_some(), "an alias for the new rows"),
        (settings.is_some(), "SETTINGS"),
        (format_clause.is_some(), "INSERT … FORMAT"),
        (has_several_tables, "INSERT into several tables"),
    ])
    .map_err(|error| {
        error.with_hint(
            "Write INSERT INTO t (columns), then VALUES or a query, and perhaps ON CONFLICT.",
        )
    })
}

fn declare(declare: &Declare) -> Result<()> {
    let Declare {
        names: _,
        data_type,
        assignment,
        declare_type,
        binary,
        // A cursor reads the tables as they were when it was declared.
        sensitive: _,
        scroll,
        hold: _,
        for_query: _,
    } = declare;
    let is_cursor = *declare_type == Some(DeclareType::Cursor);
    refuse([
        (!is_cursor || data_type.is_some() || assignment.is_some(), "declaring a variable"),
        (*binary == Some(true), "a BINARY cursor"),
        (*scroll == Some(true), "a SCROLL cursor"),
    ])
}

fn external_table(create: &CreateExternalTable) -> Result<()> {
    let CreateExternalTable {
        name: _,
        columns,
        file_type: _,
        locations: _,
        table_partition_cols: _,
        order_exprs,
        if_not_exists: _,
        or_replace: _,
        temporary: _,
        unbounded: _,
        options: _,
        constraints,
    } = create;
    if !order_exprs.is_empty() {
        return Err(Error::unsupported("WITH ORDER")
            .with_hint("Leave it out. What is known of a file's order comes from its footer."));
    }
    refuse([(!constraints.is_empty(), "a constraint on an external table")])?;
    for ColumnDef { name: _, data_type: written, options } in columns {
        data_type(written, Lengths::Outermost)?;
        for ColumnOptionDef { name: _, option } in options {
            if !matches!(option, ColumnOption::Null | ColumnOption::NotNull) {
                return unsupported(format!("{option} in an external table"));
            }
        }
    }
    Ok(())
}
