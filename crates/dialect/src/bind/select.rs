//! The names in one `SELECT`: its items, and the keys of its other clauses that stand for them.

use std::collections::{BTreeSet, HashSet};
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_err};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::utils::find_aggregate_exprs;
use datafusion::logical_expr::{Expr, ExprSchemable, GroupingSet, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{
    self, Distinct, ExcludeSelectItem, GroupByExpr, Ident, OrderByExpr, Select, SelectItem,
    SelectItemQualifiedWildcardKind, Value, WildcardAdditionalOptions,
};
use itertools::Itertools;
use pivotwell_protocol::SqlState;
use pivotwell_visit::visit_expressions;

use super::draws::Draws;
use super::expr::{Call, refuse};
use super::from::Relation;
use super::output::{Distinctness, Output};
use super::{Binder, syntax_error};
use crate::algebra::filter;
use crate::functions::{Json, NAMED_CAST, failure};
use crate::names::{folded, of_item};
use crate::parse::unbracketed;
use crate::views::check_granted;

/// All of a `SELECT` that comes after `FROM`.
pub struct Clauses {
    pub selection: Option<ast::Expr>,
    pub items: Vec<SelectItem>,
    pub group_by: GroupByExpr,
    pub having: Option<ast::Expr>,
    pub qualify: Option<ast::Expr>,
    pub distinct: Option<Distinct>,
    pub order_by: Vec<OrderByExpr>,
}

impl Clauses {
    /// `SELECT *`.
    pub fn all() -> Self {
        let (selection, having, qualify, distinct, order_by) = Default::default();
        let items = vec![SelectItem::Wildcard(Default::default())];
        let group_by = GroupByExpr::Expressions(vec![], vec![]);
        Self { selection, items, group_by, having, qualify, distinct, order_by }
    }
}

impl Binder<'_> {
    pub(super) fn select(
        &mut self,
        select: Select,
        order_by: Vec<OrderByExpr>,
    ) -> Result<LogicalPlan> {
        let Select {
            from, selection, projection: items, group_by, having, qualify, distinct, ..
        } = select;
        if from.is_empty() && items.iter().any(|it| matches!(it, SelectItem::Wildcard(_))) {
            return Err(syntax_error("SELECT * with no tables specified is not valid"));
        }
        let since = self.references.len();
        let rows = self.from(from)?;
        let schema = rows.plan.schema().clone();
        let clauses = Clauses { selection, items, group_by, having, qualify, distinct, order_by };
        let plan = self.select_from(rows, clauses)?;
        let is_captured = self.open_references(since).any(
            |(_, it)| matches!(it, Expr::OuterReferenceColumn(_, column) if schema.has_column(column)),
        );
        self.is_captured |= is_captured;
        Ok(plan)
    }

    pub(super) fn select_from(&mut self, rows: Relation, clauses: Clauses) -> Result<LogicalPlan> {
        let Relation { plan, mut scope } = rows;
        let keys_of_sets = keys_of_sets(&clauses.group_by);
        let dependencies = std::mem::take(&mut scope.dependencies);
        scope.has_sets = !keys_of_sets.is_empty();
        self.within(scope, |binder| {
            let selection = clauses.selection.map(|it| binder.selection(it, &clauses.items));
            let selection = selection.transpose()?;
            binder.refuse_inner_aggregates()?;
            let mut draws = Draws::default();
            let mut items = binder.items(clauses.items, &mut draws)?;
            binder.name_items(&items);
            binder.tell_keys_apart(&mut items, keys_of_sets)?;
            let group_by = match clauses.group_by {
                GroupByExpr::Expressions(keys, _) => {
                    keys.into_iter().map(|key| binder.grouping(key)).collect::<Result<_>>()?
                }
                GroupByExpr::All(_) => {
                    let values = items.iter().map(|(_, value)| value.clone());
                    values.filter(|it| find_aggregate_exprs([it]).is_empty()).collect()
                }
            };
            let having = clauses.having.map(|it| binder.having(it, &mut draws)).transpose()?;
            having.iter().try_for_each(|it| refuse(it, "HAVING", &[Call::Window, Call::Rows]))?;
            let qualify = clauses.qualify.map(|it| binder.expr(it)).transpose()?;
            qualify.iter().try_for_each(|it| refuse(it, "QUALIFY", &[Call::Rows]))?;
            let distinct = match clauses.distinct {
                None | Some(Distinct::All) => Distinctness::None,
                Some(Distinct::Distinct) => Distinctness::Rows,
                Some(Distinct::On(keys)) => {
                    let keys = keys.into_iter().map(|key| binder.sort_key(key, "DISTINCT ON"));
                    Distinctness::On(keys.collect::<Result<_>>()?)
                }
            };
            let order_by = spell_out_all(clauses.order_by, items.len()).into_iter().map(
                |OrderByExpr { expr, options, .. }| {
                    let ascends = options.asc.unwrap_or(true);
                    let key = binder.sort_key(expr, "ORDER BY")?;
                    Ok(key.sort(ascends, options.nulls_first.unwrap_or(!ascends)))
                },
            );
            let order_by = order_by.collect::<Result<_>>()?;
            let plan = filter(plan, selection.into_iter().collect());
            let own = binder.scopes.last_mut().map(|own| std::mem::take(&mut own.inner_aggregates));
            let inner_aggregates = own.unwrap_or_default();
            Output {
                plan,
                items,
                group_by,
                having,
                qualify,
                distinct,
                order_by,
                inner_aggregates,
                dependencies,
            }
            .build()
        })
    }

    /// `WHERE`. A name that no column has may be the alias of one of the `items`.
    fn selection(&mut self, written: ast::Expr, items: &[SelectItem]) -> Result<Expr> {
        let mut unknown = HashSet::new();
        let _ = visit_expressions(&written, |part| match part {
            ast::Expr::Identifier(name) if !is_column_name(&self.scopes, name) => {
                unknown.insert(folded(name));
                ControlFlow::Continue(())
            }
            // Its names are most likely those of its own tables.
            ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        let is_named = |item: &SelectItem| of_item(item).is_some_and(|it| unknown.contains(&it));
        if !unknown.is_empty()
            && let Some(last) = items.iter().rposition(is_named)
        {
            self.items(items[..=last].to_vec(), &mut Draws::default())?;
        }
        let selection = self.scalar(written, "WHERE");
        self.name_items(&[]);
        selection
    }

    /// An item can use the alias of an earlier one, if no column has that name. It would compute a volatile item
    /// again, with another value, so those cannot be named.
    fn items(
        &mut self,
        written: Vec<SelectItem>,
        draws: &mut Draws,
    ) -> Result<Vec<(String, Expr)>> {
        let mut items: Vec<(String, Expr)> = vec![];
        for item in written {
            let name = of_item(&item).unwrap_or_default();
            match item {
                SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. } => {
                    let value = draws.keep_apart(self.expr(value)?)?;
                    if let Some(own) = self.scopes.last_mut().filter(|_| !is_volatile(&value)) {
                        own.aliases.push((name.clone(), value.clone()));
                    }
                    items.extend(self.spread(name, value)?);
                }
                SelectItem::Wildcard(options) => items.extend(self.wildcard(&[], options)?),
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(table),
                    options,
                ) => {
                    let table: Vec<_> =
                        table.0.iter().filter_map(|it| it.as_ident()).map(folded).collect();
                    items.extend(self.wildcard(&table, options)?);
                }
                other => return not_impl_err!("the item {other} is not supported"),
            }
        }
        Ok(items)
    }

    /// Its calls draw their own values, unless it names an item to mean that item's.
    fn having(&mut self, written: ast::Expr, draws: &mut Draws) -> Result<Expr> {
        let scope = self.own_scope()?;
        let names_item = visit_expressions(&written, |part| match part {
            ast::Expr::Identifier(name)
                if matches!((scope.column(name), scope.alias(name)), (Ok(None), Ok(Some(_)))) =>
            {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        let bound = self.expr(written)?;
        if names_item.is_break() { Ok(bound) } else { draws.keep_apart(bound) }
    }

    /// `unnest` of a struct is an item for each field.
    fn spread(&self, name: String, value: Expr) -> Result<Vec<(String, Expr)>> {
        if let Expr::Unnest(call) = &value
            && let ref record @ DataType::Struct(ref fields) =
                call.expr.get_type(&self.own_scope()?.schema)?
            && Json::of(record).is_none()
        {
            let read = |name: &String| (name.clone(), get_field(*call.expr.clone(), name.as_str()));
            return Ok(fields.iter().map(|field| read(field.name())).collect());
        }
        Ok(vec![(name, value)])
    }

    /// `*`, or `table.*`, whose table may be an enclosing query's.
    pub(super) fn wildcard(
        &mut self,
        table: &[String],
        options: WildcardAdditionalOptions,
    ) -> Result<Vec<(String, Expr)>> {
        let found = self.scopes.iter().enumerate().rev().find_map(|(at, scope)| match table {
            [] => Some((at, scope.columns.clone())),
            _ => {
                let columns = scope.columns_of(table)?.into_iter();
                Some((
                    at,
                    columns.filter(|it| it.column.name != super::TABLE_OID).cloned().collect(),
                ))
            }
        });
        let Some((scope, entries)) = found else {
            let message = format!("missing FROM-clause entry for table \"{}\"", table.join("."));
            return Err(failure(SqlState::UNDEFINED_TABLE, message));
        };
        let denials = entries
            .iter()
            .filter_map(|it| Some((it.name.clone(), check_granted(&it.field).err()?)))
            .collect_vec();
        let shown = entries.into_iter().map(|it| (it.name.clone(), self.refer(scope, it, &[])));
        let mut items: Vec<_> = shown.collect();

        let excluded = match options.opt_exclude {
            Some(ExcludeSelectItem::Single(name)) => vec![name],
            Some(ExcludeSelectItem::Multiple(names)) => names,
            None => vec![],
        };
        let excluded = excluded.iter().map(|name| match &name.0[..] {
            [ast::ObjectNamePart::Identifier(name)] => Ok(name.clone()),
            _ => not_impl_err!("EXCLUDE takes bare names, not {name}"),
        });
        let mut excluded = excluded.collect::<Result<Vec<_>>>()?;
        if let Some(except) = options.opt_except {
            excluded.extend([except.first_element].into_iter().chain(except.additional_elements));
        }
        for name in excluded {
            items.remove(self.position_of(name, &items)?);
        }
        if let Some((_, denial)) =
            denials.into_iter().find(|(name, _)| items.iter().any(|it| it.0 == *name))
        {
            return Err(crate::raise(denial));
        }
        for replaced in options.opt_replace.into_iter().flat_map(|list| list.items) {
            let at = self.position_of(replaced.column_name, &items)?;
            items[at].1 = self.expr(replaced.expr)?;
        }
        Ok(items)
    }

    fn position_of(&self, name: Ident, items: &[(String, Expr)]) -> Result<usize> {
        let shown = super::scope::Scope { aliases: items.to_vec(), ..Default::default() };
        let (wanted, own) = (folded(&name), self.own_scope()?);
        shown.alias(&name)?;
        items.iter().position(|it| it.0 == wanted).ok_or_else(|| own.unknown(&[name]))
    }

    /// A whole key that is a number or a bare name is first of all an item of the select list.
    fn key(&mut self, written: ast::Expr, clause: &str) -> Result<Expr> {
        let items = self.own_scope()?;
        let item = match unbracketed(&written) {
            ast::Expr::Identifier(name) => items.alias(name)?,
            ast::Expr::Value(constant) if let Value::Number(digits, _) = &constant.value => {
                let at = digits.parse::<usize>().ok().and_then(|it| it.checked_sub(1));
                let Some((_, item)) = at.and_then(|at| items.aliases.get(at)) else {
                    let message = format!("{clause} position {digits} is not in select list");
                    return Err(failure(SqlState::INVALID_COLUMN_REFERENCE, message));
                };
                Some(item)
            }
            _ => None,
        };
        item.cloned().map_or_else(|| self.expr(written), Ok)
    }

    fn sort_key(&mut self, written: ast::Expr, clause: &str) -> Result<Expr> {
        let key = self.key(written, clause)?;
        Ok(super::kinds::sort_key(key, &self.own_scope()?.schema))
    }

    /// A key of `GROUP BY`, or grouping sets. Here a column of `FROM` comes before an item.
    fn grouping(&mut self, written: ast::Expr) -> Result<Expr> {
        let mut key = |written: ast::Expr| match unbracketed(&written) {
            ast::Expr::Identifier(name) if self.own_scope()?.column(name)?.is_some() => {
                self.expr(written)
            }
            _ => self.key(written, "GROUP BY"),
        };
        let mut keys = |set: Vec<ast::Expr>| set.into_iter().map(&mut key).collect::<Result<_>>();
        let sets = match written {
            // Their parts are single keys, or they would have been spelled out.
            ast::Expr::Rollup(parts) => GroupingSet::Rollup(keys(parts.concat())?),
            ast::Expr::Cube(parts) => GroupingSet::Cube(keys(parts.concat())?),
            ast::Expr::GroupingSets(sets) => {
                GroupingSet::GroupingSets(sets.into_iter().map(keys).collect::<Result<_>>()?)
            }
            plain => return key(plain),
        };
        // Keys that were spelled differently can turn out to be one.
        Ok(Expr::GroupingSet(match sets {
            GroupingSet::Rollup(keys) if !keys.iter().all_unique() => GroupingSet::GroupingSets(
                (0..=keys.len()).map(|kept| keys[..kept].to_vec()).collect(),
            ),
            GroupingSet::Cube(keys) if !keys.iter().all_unique() => {
                GroupingSet::GroupingSets(keys.into_iter().powerset().collect())
            }
            other => other,
        }))
    }

    fn name_items(&mut self, items: &[(String, Expr)]) {
        self.scopes.last_mut().into_iter().for_each(|own| own.aliases = items.to_vec());
    }

    /// Equal items are two keys if grouping sets name both, so that a set can leave out only one. A key
    /// that is written out names the first item that equals it.
    fn tell_keys_apart(
        &mut self,
        items: &mut [(String, Expr)],
        keys: Vec<ast::Expr>,
    ) -> Result<()> {
        if keys.is_empty() || items.iter().map(|(_, value)| value).all_unique() {
            return Ok(());
        }
        let mut named = BTreeSet::new();
        for key in keys {
            let value = self.grouping(key.clone())?;
            named.extend(match unbracketed(&key) {
                ast::Expr::Identifier(name) if self.own_scope()?.column(name)?.is_none() => {
                    items.iter().position(|it| it.0 == folded(name))
                }
                other if let Ok(position) = other.to_string().parse::<usize>() => {
                    Some(position - 1)
                }
                _ => items.iter().position(|it| it.1 == value),
            });
        }
        let mut earlier = HashSet::new();
        for at in named {
            if !earlier.insert(items[at].1.clone()) {
                items[at].1 = NAMED_CAST.call(vec![items[at].1.clone(), lit(at as i64)]);
            }
        }
        self.name_items(items);
        Ok(())
    }
}

fn is_column_name(scopes: &[super::scope::Scope], name: &Ident) -> bool {
    scopes.iter().any(|it| !matches!(it.column(name), Ok(None)))
}

fn is_volatile(item: &Expr) -> bool {
    crate::algebra::contains(item, |part| match part {
        Expr::ScalarSubquery(rows) => crate::with::draws(&rows.subquery),
        Expr::Exists(test) => crate::with::draws(&test.subquery.subquery),
        Expr::InSubquery(test) => crate::with::draws(&test.subquery.subquery),
        Expr::SetComparison(test) => crate::with::draws(&test.subquery.subquery),
        other => other.is_volatile_node(),
    })
}

/// `ORDER BY ALL` stands for the positions of so many `items`.
fn spell_out_all(keys: Vec<OrderByExpr>, items: usize) -> Vec<OrderByExpr> {
    let [only @ OrderByExpr { expr: ast::Expr::Identifier(word), .. }] = &keys[..] else {
        return keys;
    };
    if word.quote_style.is_some() || folded(word) != "all" {
        return keys;
    }
    let positions = (1..=items).map(|it| ast::Expr::value(Value::Number(it.to_string(), false)));
    positions.map(|expr| OrderByExpr { expr, ..only.clone() }).collect()
}

/// Every key of a `GROUP BY`, if it has grouping sets.
fn keys_of_sets(group_by: &GroupByExpr) -> Vec<ast::Expr> {
    let GroupByExpr::Expressions(clause, _) = group_by else { return vec![] };
    let (mut keys, mut has_sets) = (vec![], false);
    for key in clause {
        match key {
            ast::Expr::Rollup(sets) | ast::Expr::Cube(sets) | ast::Expr::GroupingSets(sets) => {
                keys.extend(sets.iter().flatten());
                has_sets = true;
            }
            plain => keys.push(plain),
        }
    }
    keys.into_iter().filter(|_| has_sets).unique().cloned().collect()
}
