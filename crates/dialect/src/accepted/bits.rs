//! `X'1f'` is a `bytea` here, and eight bits to PostgreSQL. It is refused where the two would differ.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Value,
};
use pivotwell_protocol::{Error, Result};

pub fn check(expr: &Expr) -> Result<()> {
    #[expect(clippy::wildcard_enum_match_arm, reason = "no other kind tells them apart")]
    let operands: Vec<&Expr> = match expr {
        Expr::Cast { data_type: DataType::Bytea, .. } => vec![],
        Expr::Cast { expr, .. } | Expr::Substring { expr, .. } | Expr::Overlay { expr, .. } => {
            vec![expr]
        }
        Expr::Position { r#in, .. } => vec![r#in],
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => vec![left, right],
        Expr::Function(call) if let FunctionArguments::List(list) = &call.args => {
            let name = call.name.to_string().to_lowercase();
            let takes_bytes =
                name.starts_with("sha") || matches!(&*name, "encode" | "md5" | "coalesce");
            let values = list.args.iter().filter_map(|arg| match arg {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) if !takes_bytes => Some(value),
                _ => None,
            });
            values.collect()
        }
        _ => vec![],
    };
    match operands.into_iter().any(is_bits) {
        true => {
            Err(Error::unsupported("a bit string").with_hint("For bytes, write '\\x1f'::bytea."))
        }
        false => Ok(()),
    }
}

fn is_bits(value: &Expr) -> bool {
    if let Expr::Nested(inner) = value {
        return is_bits(inner);
    }
    matches!(value, Expr::Value(it) if matches!(it.value, Value::HexStringLiteral(_)))
}
