//! `(a, b) IN ((1, 2), (3, 4), …)`, which arrives as a long `OR` of `AND`s, as one lookup for each row.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, Literal, lit};
use datafusion::physical_expr::utils::split_disjunction;
use datafusion::physical_expr::{PhysicalExpr, conjunction, split_conjunction};
use hashbrown::{HashMap, HashSet};
use pivotwell_visit::TreeNode;

use super::Expr;
use super::logic::can_fail;

/// A shorter list is tested as quickly item by item, and then lets a scan skip more.
const FEWEST_ITEMS: usize = 64;

#[derive(Debug)]
struct RowList {
    operands: Vec<Expr>,
    /// For each operand, its constant in each item. None is NULL.
    items: Arc<[Rows]>,
}

/// The lookup, behind the range of each operand, by which a scan can still skip row groups.
pub(super) fn lookup(expr: &Expr, input: &Schema) -> Option<Expr> {
    expr.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == Operator::Or)?;
    let items = Some(split_disjunction(expr)).filter(|items| items.len() >= FEWEST_ITEMS)?;
    let (operands, _) = equalities(items[0]).filter(|it| it.0.len() < u64::BITS as usize)?;
    let mut columns = vec![Vec::new(); operands.len()];
    for item in items {
        let (_, constants) = equalities(item).filter(|it| it.0 == operands)?;
        columns.iter_mut().zip(constants).for_each(|(column, constant)| column.push(constant));
    }
    let (mut tests, mut encoded) = (Vec::<Expr>::new(), Vec::new());
    for (operand, constants) in operands.iter().zip(columns) {
        let values = ScalarValue::iter_to_array(constants.iter().cloned()).ok()?;
        let own = operand.data_type(input).ok().filter(|own| own == values.data_type())?;
        if own.is_floating()
            || own.is_nested()
            || operand.exists(|it| Ok(can_fail(it, input))).ok()?
        {
            return None;
        }
        let least = constants.iter().reduce(|a, b| if b < a { b } else { a })?;
        let greatest = constants.iter().reduce(|a, b| if b > a { b } else { a })?;
        for (op, bound) in [(Operator::GtEq, least), (Operator::LtEq, greatest)] {
            tests.push(Arc::new(BinaryExpr::new(operand.clone(), op, lit(bound.clone()))));
        }
        encoded.push(encode(&values).ok()?);
    }
    tests.push(Arc::new(RowList { operands, items: encoded.into() }));
    Some(conjunction(tests))
}

/// The operands and the constants of `a = 1 AND b = 2`.
fn equalities(item: &Expr) -> Option<(Vec<Expr>, Vec<ScalarValue>)> {
    let parts = |test: &Expr| {
        let pair = test.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == Operator::Eq)?;
        let constant = pair.right().downcast_ref::<Literal>()?.value();
        (!constant.is_null()).then(|| (pair.left().clone(), constant.clone()))
    };
    split_conjunction(item).into_iter().map(parts).collect()
}

fn encode(values: &ArrayRef) -> Result<Rows> {
    let converter = RowConverter::new(vec![SortField::new(values.data_type().clone())])?;
    Ok(converter.convert_columns(std::slice::from_ref(values))?)
}

/// Makes `key` the bytes of one row in the columns whose bit is not set in `nulls`.
fn write_key<'k>(columns: &[Rows], row: usize, nulls: u64, key: &'k mut Vec<u8>) -> &'k [u8] {
    key.clear();
    let known = columns.iter().enumerate().filter(|(at, _)| nulls >> at & 1 == 0);
    known.for_each(|(_, column)| key.extend_from_slice(column.row(row).data()));
    key
}

impl PhysicalExpr for RowList {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, input: &Schema) -> Result<bool> {
        self.operands.iter().try_fold(false, |any, operand| Ok(any || operand.nullable(input)?))
    }

    /// A row with NULLs gets NULL if its other values are those of some item, and else false.
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let values =
            self.operands.iter().map(|it| it.evaluate(batch)?.into_array(batch.num_rows()));
        let values = values.collect::<Result<Vec<_>>>()?;
        let columns = values.iter().map(encode).collect::<Result<Vec<_>>>()?;
        let mut by_nulls = HashMap::<u64, Vec<usize>>::new();
        for row in 0..batch.num_rows() {
            let nulls = values.iter().rfold(0, |all, it| all << 1 | u64::from(it.is_null(row)));
            by_nulls.entry(nulls).or_default().push(row);
        }
        let (mut answers, mut key) = (vec![Some(false); batch.num_rows()], Vec::new());
        for (nulls, rows) in by_nulls {
            let items = 0..self.items[0].num_rows();
            let listed: HashSet<_> =
                items.map(|at| write_key(&self.items, at, nulls, &mut key).to_vec()).collect();
            for row in rows {
                if listed.contains(write_key(&columns, row, nulls, &mut key)) {
                    answers[row] = (nulls == 0).then_some(true);
                }
            }
        }
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::from(answers))))
    }

    fn children(&self) -> Vec<&Expr> {
        self.operands.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, operands: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(Self { operands, items: self.items.clone() }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl PartialEq for RowList {
    fn eq(&self, other: &Self) -> bool {
        self.operands == other.operands && Arc::ptr_eq(&self.items, &other.items)
    }
}

impl Eq for RowList {}

impl Hash for RowList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.operands.hash(state);
    }
}

impl fmt::Display for RowList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let operands: Vec<_> = self.operands.iter().map(ToString::to_string).collect();
        write!(f, "({}) IN ({} rows)", operands.join(", "), self.items[0].num_rows())
    }
}
