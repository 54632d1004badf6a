//! Finds what can be searched in a join's residual.
//!
//! The residual is brought into the form "this branch, or that one", where each branch is a list of
//! [`Test`]s. What has no such form is taken to be true, and leaves its branch inexact. A row on which
//! some test raises an error is paired with all rows of its key, so that the residual decides.

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use datafusion::physical_expr::PhysicalSortExpr;
use itertools::Itertools;
use pivotwell_dialect::effects::{can_ever_fail, checked_operation};
use pivotwell_dialect::{Attempt, as_cast, first_match_order};
use pivotwell_operators::join::{Bound, Branch, BranchKey, JoinExec, Searchable};
use pivotwell_protocol::Side;

use crate::program::bind;

/// Each branch costs an index of the build side, and a search for each probe row.
const MOST_BRANCHES: usize = 16;
/// Anything that lies deeper in a condition is taken to be true.
const DEEPEST: usize = 40;

/// `None` if every pair of rows with equal keys must be tested.
pub fn searchable(
    residual: &[&Expr],
    probe: &SchemaRef,
    build: &SchemaRef,
) -> Result<Option<Searchable>> {
    if residual.is_empty() {
        return Ok(None);
    }
    let pair = DFSchema::try_from(JoinExec::pair_schema(probe, build))?;
    let sides = Sides { probe, build, pair };
    let order = residual.iter().find_map(|conjunct| first_match_order(conjunct));
    let tested = residual.iter().filter(|conjunct| first_match_order(conjunct).is_none());
    let branches = all_of(tested.map(|conjunct| sides.branches(conjunct, 0)));
    if order.is_none() && !branches.iter().flat_map(|it| &it.tests).any(Test::compares) {
        return Ok(None);
    }
    let mut fallible = Vec::new();
    let mut bound: Vec<_> =
        branches.iter().map(|it| sides.bind(it, &mut fallible)).try_collect()?;
    for side in [Side::Probe, Side::Build] {
        let own = fallible.iter().filter(|it| it.0 == side).map(|it| it.1.clone()).unique();
        if let Some(fails) = own.map(|it| Attempt::Error.at(it).is_not_null()).reduce(Expr::or) {
            let branch = Conjunction { tests: vec![Test::Filter(side, &fails)], is_exact: false };
            bound.push(sides.bind(&branch, &mut Vec::new())?);
        }
    }
    let first_by = order.map(|keys| {
        let keys = keys.into_iter().map(|key| {
            let options = SortOptions { descending: !key.asc, nulls_first: key.nulls_first };
            Ok(PhysicalSortExpr::new(bind(&key.expr, build)?, options))
        });
        keys.collect::<Result<Vec<_>>>()
    });
    Ok(Some(Searchable { branches: bound, first_by: first_by.transpose()? }))
}

#[derive(Clone)]
enum Test<'a> {
    Filter(Side, &'a Expr),
    /// `build op probe`
    Compare {
        build: &'a Expr,
        op: Operator,
        probe: &'a Expr,
        null_passes: bool,
    },
    AtLeastZero(Sum<'a>),
}

impl Test<'_> {
    fn compares(&self) -> bool {
        !matches!(self, Self::Filter(..))
    }
}

/// Terms that each read one side, with their factors.
#[derive(Clone, Default)]
struct Sum<'a> {
    terms: Vec<(Side, f64, &'a Expr)>,
    has_reals: bool,
}

#[derive(Clone, Default)]
struct Conjunction<'a> {
    tests: Vec<Test<'a>>,
    is_exact: bool,
}

type Branches<'a> = Vec<Conjunction<'a>>;

fn unknown<'a>() -> Branches<'a> {
    vec![Conjunction::default()]
}

fn only(test: Test<'_>, is_exact: bool) -> Branches<'_> {
    vec![Conjunction { tests: vec![test], is_exact }]
}

fn all_of<'a>(parts: impl IntoIterator<Item = Branches<'a>>) -> Branches<'a> {
    let always = vec![Conjunction { tests: Vec::new(), is_exact: true }];
    parts.into_iter().fold(always, |all, part| {
        let part = if all.len() * part.len() > MOST_BRANCHES { unknown() } else { part };
        let both = all.iter().cartesian_product(&part).map(|(a, b)| Conjunction {
            tests: [&a.tests[..], &b.tests].concat(),
            is_exact: a.is_exact && b.is_exact,
        });
        both.collect()
    })
}

fn any_of<'a>(parts: impl IntoIterator<Item = Branches<'a>>) -> Branches<'a> {
    let all = parts.into_iter().concat();
    let is_useless = all.len() > MOST_BRANCHES || all.iter().any(|it| it.tests.is_empty());
    if is_useless { unknown() } else { all }
}

/// The arguments of `expr`, if it calls this function.
fn arguments_of<'a>(expr: &'a Expr, function: &str) -> Option<&'a [Expr]> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == function => Some(&call.args),
        _ => None,
    }
}

fn constant(expr: &Expr) -> Option<f64> {
    match expr.as_literal().filter(|it| it.data_type().is_numeric())?.cast_to(&DataType::Float64) {
        Ok(ScalarValue::Float64(value)) => value.filter(|it| (1e-9..1e9).contains(&it.abs())),
        _ => None,
    }
}

struct Sides<'s> {
    probe: &'s SchemaRef,
    build: &'s SchemaRef,
    pair: DFSchema,
}

impl Sides<'_> {
    /// `None` if it reads both. A constant counts as the probe side's.
    fn side_of(&self, expr: &Expr) -> Option<Side> {
        let columns = expr.column_refs();
        match columns.iter().filter(|it| self.build.column_with_name(&it.name).is_some()).count() {
            0 => Some(Side::Probe),
            count => (count == columns.len()).then_some(Side::Build),
        }
    }

    fn type_of(&self, expr: &Expr) -> DataType {
        expr.get_type(&self.pair).unwrap_or(DataType::Null)
    }

    /// At least one of them holds wherever `condition` is true.
    fn branches<'a>(&self, condition: &'a Expr, depth: usize) -> Branches<'a> {
        let below = |part| self.branches(part, depth + 1);
        if depth > DEEPEST || condition.is_volatile() {
            return unknown();
        }
        match (condition, self.side_of(condition)) {
            (Expr::Literal(ScalarValue::Boolean(Some(true)), _), _) => all_of([]),
            (Expr::Literal(..), _) => Vec::new(),
            (_, Some(side)) => only(Test::Filter(side, condition), true),
            (Expr::BinaryExpr(pair), _) => match pair.op {
                Operator::And => all_of([below(&pair.left), below(&pair.right)]),
                Operator::Or => any_of([below(&pair.left), below(&pair.right)]),
                op => self.comparison(&pair.left, op, &pair.right),
            },
            (Expr::IsTrue(inner), _) => below(inner),
            (Expr::Case(case), _) if case.expr.is_none() => {
                let arms = case.when_then_expr.iter();
                let arms = arms.map(|(when, then)| all_of([below(when), below(then)]));
                all_of([any_of(arms.chain(case.else_expr.as_deref().map(below))), unknown()])
            }
            (Expr::InList(list), _) if !list.negated && list.list.len() <= MOST_BRANCHES => {
                any_of(list.list.iter().map(|item| self.comparison(&list.expr, Operator::Eq, item)))
            }
            _ => match Attempt::of(condition) {
                Some((Attempt::MayHold, inner)) => below(inner),
                _ => unknown(),
            },
        }
    }

    fn comparison<'a>(&self, left: &'a Expr, op: Operator, right: &'a Expr) -> Branches<'a> {
        use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq};
        let (less, greater) = match (op, self.compare(left, op, right, false)) {
            (Eq | IsNotDistinctFrom | Lt | LtEq | Gt | GtEq, Some(test)) => {
                return only(test, true);
            }
            (Lt | LtEq, None) => (left, right),
            (Gt | GtEq, None) => (right, left),
            _ => return unknown(),
        };
        let mut tests = Vec::new();
        let each =
            |expr, function| arguments_of(expr, function).unwrap_or(std::slice::from_ref(expr));
        for (low, high) in each(less, "greatest").iter().cartesian_product(each(greater, "least")) {
            tests.extend(self.compare(low, LtEq, high, true));
        }
        // `abs(x) < c` needs both `x < c` and `-x < c`.
        let mut names = ["abs", "checked_abs", "numeric_abs"].into_iter();
        let has_abs = names.find_map(|abs| arguments_of(self.without_casts(less), abs));
        for &sign in if has_abs.is_some() { &[-1.0, 1.0][..] } else { &[-1.0] } {
            let (mut sum, less) = (Sum::default(), has_abs.map_or(less, |args| &args[0]));
            if self.add(greater, 1.0, &mut sum, 0).and(self.add(less, sign, &mut sum, 0)).is_some()
            {
                tests.push(Test::AtLeastZero(sum));
            }
        }
        vec![Conjunction { tests, is_exact: false }]
    }

    fn compare<'a>(
        &self,
        left: &'a Expr,
        op: Operator,
        right: &'a Expr,
        null_passes: bool,
    ) -> Option<Test<'a>> {
        let (build, op, probe) = match (self.side_of(left)?, self.side_of(right)?) {
            (Side::Build, Side::Probe) => (left, op, right),
            (Side::Probe, Side::Build) => (right, op.swap()?, left),
            _ => return None,
        };
        let bound_type = |expr, side| bind(expr, side).and_then(|it| it.data_type(side)).ok();
        let own = bound_type(build, self.build)?;
        let is_flat = !own.is_nested()
            && !matches!(own, DataType::Null | DataType::Float16 | DataType::Dictionary(..));
        (is_flat && own == bound_type(probe, self.probe)?).then_some(Test::Compare {
            build,
            op,
            probe,
            null_passes,
        })
    }

    /// `expr` without the casts around it that keep its value, to the precision of a double.
    fn without_casts<'a>(&self, mut expr: &'a Expr) -> &'a Expr {
        loop {
            let value = match (expr, as_cast(expr)) {
                (Expr::Cast(cast), _) => &cast.expr,
                (_, Some((value, _))) => value,
                _ => return expr,
            };
            expr = match (self.type_of(value), self.type_of(expr)) {
                (from, DataType::Float64) if from.is_numeric() => value,
                (from, to) if from.is_integer() && (to.is_integer() || to.is_decimal()) => value,
                (DataType::Decimal128(_, from), DataType::Decimal128(_, to)) if from <= to => value,
                _ => return expr,
            };
        }
    }

    /// Adds `factor` times `expr` to `sum`. `None` if that is no sum of terms that each read one side.
    fn add<'a>(&self, expr: &'a Expr, factor: f64, sum: &mut Sum<'a>, depth: usize) -> Option<()> {
        let is_moment = |it: &DataType| matches!(it, DataType::Date32 | DataType::Timestamp(..));
        let (expr, depth) = (self.without_casts(expr), (depth < DEEPEST).then_some(depth + 1)?);
        let own = self.type_of(expr);
        sum.has_reals |= own == DataType::Float32;
        if let Some(side) = self.side_of(expr) {
            return (own.is_numeric() || is_moment(&own))
                .then(|| sum.terms.push((side, factor, expr)));
        }
        if let Some([interval]) = arguments_of(expr, "interval_span") {
            return self.add(interval, factor, sum, depth);
        }
        if let Some([field, value]) =
            arguments_of(expr, "extract").or(arguments_of(expr, "date_part"))
            && field.as_literal()?.try_as_str()??.eq_ignore_ascii_case("epoch")
        {
            return self.add(value, factor * 1e-6, sum, depth);
        }
        let (left, op, right) = match expr {
            // A moment made of both sides can be infinite, which no sum of its parts would show.
            _ if is_moment(&own) => return None,
            Expr::BinaryExpr(pair) => (&*pair.left, pair.op, &*pair.right),
            _ => checked_operation(expr)?,
        };
        match (op, constant(left), constant(right)) {
            (Operator::Plus, ..) => {
                self.add(left, factor, sum, depth).and(self.add(right, factor, sum, depth))
            }
            (Operator::Minus, ..) => {
                self.add(left, factor, sum, depth).and(self.add(right, -factor, sum, depth))
            }
            (Operator::Multiply, Some(by), _) => self.add(right, factor * by, sum, depth),
            (Operator::Multiply, _, Some(by)) if own.is_numeric() => {
                self.add(left, factor * by, sum, depth)
            }
            (Operator::Divide, _, Some(by)) if own.is_floating() => {
                self.add(left, factor / by, sum, depth)
            }
            _ => None,
        }
        .filter(|()| op != Operator::Multiply || own.is_numeric())
    }

    /// Adds to `fallible` the expressions that are only attempted, and so are NULL where they fail.
    fn bind(&self, branch: &Conjunction, fallible: &mut Vec<(Side, Expr)>) -> Result<Branch> {
        let mut attempted = |side, expr: &Expr| {
            let schema = if side == Side::Probe { self.probe } else { self.build };
            if !can_ever_fail(expr, &self.pair) {
                return bind(expr, schema);
            }
            fallible.push((side, expr.clone()));
            bind(&Attempt::Value.at(expr.clone()), schema)
        };
        let mut bound = Branch { is_exact: branch.is_exact, ..Branch::default() };
        for test in &branch.tests {
            match *test {
                Test::Filter(side @ Side::Probe, it) => {
                    bound.probe_filters.push(attempted(side, it)?)
                }
                Test::Filter(side @ Side::Build, it) => {
                    bound.build_filters.push(attempted(side, it)?)
                }
                Test::Compare { build, op, probe, null_passes } => {
                    let (build, probe) =
                        (attempted(Side::Build, build)?, attempted(Side::Probe, probe)?);
                    if matches!(op, Operator::Eq | Operator::IsNotDistinctFrom) {
                        bound.keys.push(BranchKey { probe, build, null_safe: op != Operator::Eq });
                        continue;
                    }
                    let is_reversed = matches!(op, Operator::Lt | Operator::LtEq);
                    let is_strict = matches!(op, Operator::Lt | Operator::Gt);
                    bound.bounds.push(Bound::Compare {
                        probe,
                        build,
                        is_reversed,
                        is_strict,
                        null_passes,
                    });
                }
                Test::AtLeastZero(ref sum) => {
                    let [probe, build] = [Side::Probe, Side::Build].map(|side| {
                        let own = sum.terms.iter().filter(|term| term.0 == side);
                        own.map(|term| Ok((term.1, attempted(side, term.2)?)))
                            .collect::<Result<_>>()
                    });
                    let rounding = if sum.has_reals { 1e-5 } else { 1e-13 };
                    bound.bounds.push(Bound::Sum { probe: probe?, build: build?, rounding });
                }
            }
        }
        Ok(bound)
    }
}
