//! Spells out the grouping sets that the planner lacks: nested ones, and those whose parts
//! have several keys or repeat.

use datafusion::sql::sqlparser::ast::{Expr, FunctionArguments, GroupByWithModifier};
use pivotwell_protocol::{Error, Result};

use super::exprs::unnamed;
use crate::limits::too_many;

/// PostgreSQL's limit.
const MOST_SETS: usize = 4096;
/// The planner gives each key a bit.
const WIDEST_ROLLUP: usize = 64;

type Sets = Vec<Vec<Expr>>;

/// `GROUP BY a, b WITH ROLLUP` is `GROUP BY ROLLUP (a, b)`, and so with `CUBE`.
pub fn apply_modifier(keys: &mut Vec<Expr>, modifier: Option<GroupByWithModifier>) -> Result<()> {
    let Some(modifier) = modifier else { return Ok(()) };
    let parts = keys.drain(..).map(|key| match key {
        Expr::Tuple(keys) => Ok(keys),
        Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) => {
            Err(Error::unsupported(format!("{modifier} after grouping sets")))
        }
        key => Ok(vec![key]),
    });
    let parts = parts.collect::<Result<_>>()?;
    keys.push(match modifier {
        GroupByWithModifier::Rollup => Expr::Rollup(parts),
        GroupByWithModifier::Cube => Expr::Cube(parts),
        other => return Err(Error::unsupported(other)),
    });
    Ok(())
}

pub fn spell_out(keys: &mut [Expr]) -> Result<()> {
    if keys.iter_mut().map(count).fold(1, usize::saturating_mul) > MOST_SETS {
        return Err(too_many(MOST_SETS, "grouping sets"));
    }
    keys.iter_mut().for_each(spell_out_key);
    Ok(())
}

/// How many sets a key stands for.
fn count(key: &mut Expr) -> usize {
    let of = |kind: &str, parts: usize| match kind {
        _ if parts > WIDEST_ROLLUP => usize::MAX,
        "cube" => 2_usize.saturating_pow(parts as u32),
        _ => parts + 1,
    };
    match key {
        Expr::Rollup(parts) => of("rollup", parts.len()),
        Expr::Cube(parts) => of("cube", parts.len()),
        Expr::GroupingSets(sets) => {
            let counts = sets
                .iter_mut()
                .map(|set| nested(set).map_or(1, |(kind, parts)| of(&kind, parts.len())));
            counts.fold(0, usize::saturating_add)
        }
        _ => 1,
    }
}

fn spell_out_key(key: &mut Expr) {
    let is_composite = |parts: &Sets| {
        parts.iter().enumerate().any(|(at, part)| part.len() != 1 || parts[..at].contains(part))
    };
    match key {
        Expr::Tuple(keys) => *key = Expr::GroupingSets(vec![std::mem::take(keys)]),
        Expr::Rollup(parts) if is_composite(parts) => *key = Expr::GroupingSets(rollup(parts)),
        Expr::Cube(parts) if is_composite(parts) => {
            *key = Expr::GroupingSets(cube(parts));
        }
        Expr::GroupingSets(sets) => {
            let expanded = |mut set: Vec<Expr>| match nested(&mut set) {
                Some((kind, parts)) if kind == "cube" => cube(&parts),
                Some((_, parts)) => rollup(&parts),
                None => vec![set],
            };
            *sets = std::mem::take(sets).into_iter().flat_map(expanded).collect();
        }
        _ => {}
    }
}

/// Inside `GROUPING SETS`, the parser takes `ROLLUP` and `CUBE` for functions.
fn nested(set: &mut [Expr]) -> Option<(String, Sets)> {
    let [Expr::Function(call)] = set else { return None };
    let FunctionArguments::List(list) = &mut call.args else { return None };
    let parts = list.args.iter_mut().filter_map(unnamed).map(|part| match part {
        Expr::Tuple(keys) => keys.clone(),
        key => vec![key.clone()],
    });
    let kind = call.name.to_string().to_lowercase();
    matches!(&*kind, "rollup" | "cube").then(|| (kind, parts.collect()))
}

fn rollup(parts: &[Vec<Expr>]) -> Sets {
    (0..=parts.len()).rev().map(|kept| parts[..kept].concat()).collect()
}

fn cube(parts: &[Vec<Expr>]) -> Sets {
    parts.iter().fold(vec![vec![]], |sets, part| {
        sets.into_iter().flat_map(|set| [[set.as_slice(), part].concat(), set]).collect()
    })
}
