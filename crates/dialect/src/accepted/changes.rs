//! `UPDATE`, `DELETE` and `MERGE`. Each becomes a query, which is checked again as a whole.

use datafusion::sql::sqlparser::ast::{
    Delete, FromTable, Merge, MergeAction, MergeClause, MergeInsertExpr, MergeInsertKind,
    MergeUpdateExpr, OutputClause, TableWithJoins, Update, With,
};
use pivotwell_protocol::Result;
use pivotwell_visit::Visit;

use super::{Nodes, refuse};

pub fn with(with: &With) -> Result<()> {
    let mut queries = with.cte_tables.iter();
    queries.try_for_each(|it| it.query.visit(&mut Nodes).break_value().map_or(Ok(()), Err))
}

pub fn update(update: &Update) -> Result<()> {
    let Update {
        update_token: _,
        optimizer_hints: _,
        table: TableWithJoins { relation: _, joins },
        assignments: _,
        from: _,
        selection: _,
        returning: _,
        output,
        or,
        order_by,
        limit,
    } = update;
    refuse([
        (!joins.is_empty(), "UPDATE of a join"),
        (output.is_some(), "OUTPUT"),
        (or.is_some(), "a rule for conflicts in UPDATE"),
        (!order_by.is_empty() || limit.is_some(), "ORDER BY or LIMIT in UPDATE"),
    ])
    .map_err(|error| error.with_hint("Write UPDATE t SET … [FROM …] [WHERE …] [RETURNING …]."))
}

pub fn delete(delete: &Delete) -> Result<()> {
    let Delete {
        delete_token: _,
        optimizer_hints: _,
        tables,
        from,
        using: _,
        selection: _,
        returning: _,
        output,
        order_by,
        limit,
    } = delete;
    let (FromTable::WithFromKeyword(targets) | FromTable::WithoutKeyword(targets)) = from;
    let has_one_table = tables.is_empty() && matches!(&targets[..], [one] if one.joins.is_empty());
    refuse([
        (matches!(from, FromTable::WithoutKeyword(_)), "DELETE without FROM"),
        (!has_one_table, "DELETE from several tables"),
        (output.is_some(), "OUTPUT"),
        (!order_by.is_empty() || limit.is_some(), "ORDER BY or LIMIT in DELETE"),
    ])
    .map_err(|error| error.with_hint("Write DELETE FROM t [USING …] [WHERE …] [RETURNING …]."))
}

pub fn merge(merge: &Merge) -> Result<()> {
    let Merge {
        merge_token: _,
        optimizer_hints: _,
        into: _,
        table: _,
        source: _,
        on: _,
        clauses,
        output,
    } = merge;
    let is_standard = matches!(
        output,
        None | Some(OutputClause::Returning { returning_token: _, select_items: _ })
    );
    refuse([(!is_standard, "OUTPUT"), (clauses.is_empty(), "MERGE without WHEN")])?;
    clauses.iter().try_for_each(|clause| {
        let MergeClause { when_token: _, clause_kind: _, predicate: _, action } = clause;
        match action {
            MergeAction::Insert(MergeInsertExpr {
                insert_token: _,
                columns: _,
                kind_token: _,
                kind,
                insert_predicate,
            }) => refuse([
                (
                    !matches!(kind, MergeInsertKind::Values(values) if values.rows.len() == 1),
                    "an INSERT in MERGE of anything but one row of VALUES",
                ),
                (insert_predicate.is_some(), "WHERE in MERGE"),
            ]),
            MergeAction::Update(MergeUpdateExpr {
                update_token: _,
                assignments: _,
                update_predicate,
                delete_predicate,
            }) => refuse([(
                update_predicate.is_some() || delete_predicate.is_some(),
                "WHERE in MERGE",
            )]),
            MergeAction::Delete { delete_token: _ } => Ok(()),
        }
    })
}
