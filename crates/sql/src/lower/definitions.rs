//! Gives out ids, and keeps the program's and the planner's lists of them in step.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, SchemaRef};
use datafusion::common::{Column as Reference, DFSchema, Result};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{Expr, cast, lit};
use itertools::Itertools;
use pivotwell_dialect::barrier::is_leakproof;
use pivotwell_planner::query;
use pivotwell_protocol::{ColumnId, ExprId, TableId, TableSample, Value, ZoneKey};

use super::catalog_calls::CatalogRows;
use super::spans;
use super::wording::as_written;
use crate::selectivity::{Estimator, Profile};
use pivotwell_dialect::effects;
use pivotwell_executor::program::{self, Program};

/// Names and texts are for people, and a name may be quoted in many texts.
const NAME_CHARS: usize = 60;
const TEXT_CHARS: usize = 240;

pub(super) struct Definitions {
    pub program: Program,
    pub columns: Vec<query::Column>,
    pub exprs: Vec<query::Expr>,
    pub tables: Vec<query::Table>,
    pub estimator: Estimator,
    pub catalog_rows: CatalogRows,
    /// The query reads a view that hides rows.
    pub hides_rows: bool,
    /// What is being lowered lies behind such a view's barrier.
    pub is_in_view: bool,
    /// The query has an expression that must not meet the rows that a view hides.
    pub is_fenced: bool,
    /// For each column, whether its name is only the text of what computes it.
    unnamed: Vec<bool>,
    functions: Arc<TaskContext>,
}

impl Definitions {
    pub fn new(functions: Arc<TaskContext>) -> Self {
        Self {
            program: Program::default(),
            columns: Vec::new(),
            exprs: Vec::new(),
            tables: Vec::new(),
            estimator: Estimator::default(),
            catalog_rows: CatalogRows::default(),
            hides_rows: false,
            is_in_view: false,
            is_fenced: false,
            unnamed: Vec::new(),
            functions,
        }
    }

    pub fn table(&mut self, table: program::Table, listing: query::Table) -> Result<TableId> {
        let id = self.program.add_table(table)?;
        self.tables.push(listing);
        Ok(id)
    }

    /// The table that has only the sampled rows of `whole`. The planner takes it for all of the
    /// rows, under the filter that comes with it. That is true for each row that the scan yields.
    pub fn sample_of(&mut self, whole: TableId, sample: TableSample) -> Result<(TableId, ExprId)> {
        let table = program::Table::Sampled(self.program.table(whole)?.clone().into(), sample);
        let (filter, _) = self.expr(&lit(true))?;
        let described = &mut self.exprs[filter.index()];
        described.text = sample.to_string();
        described.selectivity = (sample.percent / 100.0).max(f64::EPSILON);
        Ok((self.table(table, self.tables[whole.index()].clone())?, filter))
    }

    pub fn column(
        &mut self,
        name: &str,
        data_type: &DataType,
        profile: Profile,
    ) -> Result<ColumnId> {
        let id = self.program.add_column(data_type.clone())?;
        let mut column = profile.for_planner(shorten(name.to_owned(), NAME_CHARS));
        // Other values that are equal and not the same are never their own keys.
        column.has_unlike_ties = data_type.is_floating() || data_type.is_nested();
        self.columns.push(column);
        self.estimator.add(profile);
        self.unnamed.push(false);
        Ok(id)
    }

    /// Columns of which only the types are known.
    pub fn unknown_columns(&mut self, schema: &DFSchema) -> Result<Vec<ColumnId>> {
        let types = schema.fields().iter().map(|field| (field.name(), field.data_type()));
        types.map(|(name, kind)| self.column(name, kind, Profile::of_type(kind))).collect()
    }

    /// A column that holds the values of all of `sources`.
    pub fn merged_column(
        &mut self,
        field: &Field,
        sources: impl Iterator<Item = ColumnId>,
    ) -> Result<ColumnId> {
        let mut sources = sources.peekable();
        let first = sources.peek().filter(|_| is_internal(field.name()));
        let name = first.map_or(field.name(), |first| &self.columns[first.index()].name).clone();
        let profile = self.estimator.merge(field.data_type(), sources);
        self.column(&name, field.data_type(), profile)
    }

    /// A new id for values of `original`.
    pub fn copy_of(&mut self, original: ColumnId) -> Result<ColumnId> {
        let name = self.columns[original.index()].name.clone();
        let data_type = self.program.data_type(original)?.clone();
        let id = self.column(&name, &data_type, self.estimator.profile(original).clone())?;
        self.unnamed[id.index()] = self.unnamed[original.index()];
        Ok(id)
    }

    /// The column for the result of an expression or a call.
    pub fn result_of(&mut self, expr: ExprId, data_type: &DataType) -> Result<ColumnId> {
        let profile = self.estimator.derive(self.program.expr(expr)?, data_type);
        let id = self.column(&self.exprs[expr.index()].text.clone(), data_type, profile)?;
        self.unnamed[id.index()] = true;
        Ok(id)
    }

    /// Gives a computed column the first alias that the user wrote for it.
    pub fn offer_name(&mut self, id: ColumnId, alias: &str) {
        let written = !is_internal(alias) && !alias.contains(['(', '.']);
        if written && std::mem::take(&mut self.unnamed[id.index()]) {
            self.columns[id.index()].name = shorten(alias.to_owned(), NAME_CHARS);
        }
    }

    /// The column that holds `expr`, as the `wanted` type if one is given. If it has to be
    /// computed, its definition is added to `computed`.
    pub fn compute(
        &mut self,
        expr: Expr,
        wanted: Option<&DataType>,
        computed: &mut Vec<(ColumnId, Value)>,
    ) -> Result<ColumnId> {
        if let Some(id) = as_column(&expr)
            && wanted.is_none_or(|wanted| self.program.data_type(id).is_ok_and(|own| own == wanted))
        {
            return Ok(id);
        }
        let (expr, data_type) = self.scalar(expr, wanted)?;
        let id = self.result_of(expr, &data_type)?;
        computed.push((id, Value::Expr(expr)));
        Ok(id)
    }

    /// How to fill `target` from `source`.
    pub fn value_for(&mut self, target: ColumnId, source: ColumnId) -> Result<Value> {
        let wanted = self.program.data_type(target)?.clone();
        if *self.program.data_type(source)? == wanted {
            return Ok(Value::Column(source));
        }
        Ok(Value::Expr(self.scalar(program::column(source), Some(&wanted))?.0))
    }

    pub fn predicate(&mut self, expr: Expr) -> Result<ExprId> {
        let (id, _) = self.scalar(expr, Some(&DataType::Boolean))?;
        self.exprs[id.index()].selectivity = self.estimator.selectivity(self.program.expr(id)?);
        Ok(id)
    }

    pub fn set_zone(&mut self, column: ColumnId, key: Option<ZoneKey>) {
        self.columns[column.index()].zone = key;
    }

    /// Defines the filters of one scan, and estimates the share of rows that pass them all.
    pub fn scan_filters(&mut self, filters: Vec<Expr>) -> Result<(Vec<ExprId>, f64)> {
        let (each, all) = self.estimator.conjunction(&filters.iter().collect_vec());
        let ids = filters.into_iter().zip(each).map(|(filter, selectivity)| {
            let (id, _) = self.scalar(filter, Some(&DataType::Boolean))?;
            self.exprs[id.index()].selectivity = selectivity;
            self.exprs[id.index()].confines =
                spans::confined(self.program.expr(id)?, &self.program);
            Ok(id)
        });
        Ok((ids.collect::<Result<_>>()?, all))
    }

    /// Defines an expression or a call as it is. Also returns the schema of the columns it reads.
    pub fn expr(&mut self, expr: &Expr) -> Result<(ExprId, SchemaRef)> {
        let columns = columns_of(expr);
        let input = self.program.schema(&columns)?;
        let schema = DFSchema::try_from(input.clone())?;
        let sent = self.catalog_rows.with_results(expr, &self.program)?;
        let id = self.program.add_expr(&sent, &self.functions)?;
        self.exprs.push(query::Expr {
            text: self.describe(expr)?,
            columns,
            selectivity: 1.0,
            confines: None,
            call: None,
            terms: Vec::new(),
            is_searchable: false,
            nearest: None,
            keeps_first_match: pivotwell_dialect::first_match_order(expr).is_some(),
            volatile: effects::is_volatile(expr, &schema),
            fallible: effects::is_fallible(expr, &schema)
                || self.hides_rows && effects::can_ever_fail(expr, &schema)
                || self.is_fenced && !is_leakproof(expr, &schema),
        });
        Ok((id, input))
    }

    /// The type that the physical expression yields.
    pub fn type_of(&self, expr: &Expr) -> Result<DataType> {
        if let Some(id) = as_column(expr) {
            return self.program.data_type(id).cloned();
        }
        let input = self.program.schema(&columns_of(expr))?;
        program::bind(expr, &input)?.data_type(&input)
    }

    pub fn scalar(&mut self, expr: Expr, wanted: Option<&DataType>) -> Result<(ExprId, DataType)> {
        let own = self.type_of(&expr)?;
        Ok(match wanted {
            Some(wanted) if *wanted != own => {
                (self.expr(&cast(expr, wanted.clone()))?.0, wanted.clone())
            }
            _ => (self.expr(&expr)?.0, own),
        })
    }

    /// The expression as SQL, with the names that the user knows.
    fn describe(&self, expr: &Expr) -> Result<String> {
        let name_column = |node: &Expr| {
            let column = self.columns.get(as_column(node)?.index())?;
            Some(Reference::new_unqualified(&column.name).into())
        };
        Ok(shorten(as_written(expr, &name_column)?, TEXT_CHARS))
    }
}

/// The column, if a resolved expression is nothing more.
pub(super) fn as_column(expr: &Expr) -> Option<ColumnId> {
    program::column_id(&expr.try_as_col()?.name)
}

/// The columns that a resolved expression reads, in order of their ids.
pub(super) fn columns_of(expr: &Expr) -> Vec<ColumnId> {
    let references = expr.column_refs().into_iter();
    references.filter_map(|column| program::column_id(&column.name)).sorted().collect()
}

/// Whether planning gave a column this name, and not the user.
fn is_internal(name: &str) -> bool {
    name.starts_with("__") || name.starts_with("?column?")
}

fn shorten(mut text: String, chars: usize) -> String {
    if let Some((end, _)) = text.char_indices().nth(chars) {
        text.truncate(end);
        text.push('…');
    }
    text
}
