//! Spells out the grouping sets that the planner lacks: nested ones, and those over several keys.

use datafusion::sql::sqlparser::ast::{Expr, FunctionArguments, SelectItem};

use super::exprs::unnamed;
use super::select_list::resolve_position;

/// PostgreSQL's limit.
const WIDEST_CUBE: usize = 12;

type Sets = Vec<Vec<Expr>>;

pub fn spell_out(key: &mut Expr, items: &[SelectItem]) {
    let is_composite = |parts: &Sets| parts.iter().any(|part| part.len() != 1);
    match key {
        Expr::Tuple(keys) => *key = Expr::GroupingSets(vec![std::mem::take(keys)]),
        Expr::Rollup(parts) if is_composite(parts) => *key = Expr::GroupingSets(rollup(parts)),
        Expr::Cube(parts) if is_composite(parts) && parts.len() <= WIDEST_CUBE => {
            *key = Expr::GroupingSets(cube(parts));
        }
        Expr::GroupingSets(sets) => {
            let expanded = |mut set: Vec<Expr>| nested(&mut set).unwrap_or_else(|| vec![set]);
            *sets = std::mem::take(sets).into_iter().flat_map(expanded).collect();
        }
        _ => {}
    }
    if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = key {
        sets.iter_mut().flatten().for_each(|key| resolve_position(key, items));
    }
}

/// Inside `GROUPING SETS`, the parser takes `ROLLUP` and `CUBE` for functions.
fn nested(set: &mut [Expr]) -> Option<Sets> {
    let [Expr::Function(call)] = set else { return None };
    let FunctionArguments::List(list) = &mut call.args else { return None };
    let parts = list.args.iter_mut().filter_map(unnamed).map(|part| match part {
        Expr::Tuple(keys) => keys.clone(),
        key => vec![key.clone()],
    });
    match (call.name.to_string().to_lowercase().as_str(), parts.collect::<Sets>()) {
        ("rollup", parts) => Some(rollup(&parts)),
        ("cube", parts) if parts.len() <= WIDEST_CUBE => Some(cube(&parts)),
        _ => None,
    }
}

fn rollup(parts: &[Vec<Expr>]) -> Sets {
    (0..=parts.len()).rev().map(|kept| parts[..kept].concat()).collect()
}

fn cube(parts: &[Vec<Expr>]) -> Sets {
    parts.iter().fold(vec![vec![]], |sets, part| {
        sets.into_iter().flat_map(|set| [[set.as_slice(), part].concat(), set]).collect()
    })
}
