//! PostgreSQL's precedence of operators, as hooks for the parser. A higher rank binds more tightly.

use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator};
use datafusion::sql::sqlparser::dialect::Precedence;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::tokens::keyword_of;

/// The operator that stands before the symbol of `OPERATOR(+)`, and gives it the rank of `||`.
pub const NAMED: &str = "OPERATOR";
/// The operator between a pattern and an escape that is more than a constant.
pub const ESCAPE: &str = "ESCAPE";

/// Of `||`, and of each operator that has no rank of its own.
const OTHER: u8 = 9;
const SIGN: u8 = 14;

pub fn rank(of: Precedence) -> u8 {
    match of {
        Precedence::Or => 1,
        Precedence::And => 2,
        Precedence::UnaryNot => 3,
        Precedence::Is => 4,
        Precedence::Eq => 5,
        Precedence::Between | Precedence::Like => 6,
        Precedence::Colon => 8,
        Precedence::Pipe | Precedence::Ampersand | Precedence::Xor | Precedence::PgOther => OTHER,
        Precedence::PlusMinus => 10,
        Precedence::MulDivModOp => 11,
        Precedence::Caret => 12,
        Precedence::AtTz => 13,
        Precedence::DoubleColon => 16,
        Precedence::Period => 17,
    }
}

/// The rank of an infix operator that the parser puts in another class than PostgreSQL does.
pub fn of_misplaced(operator: &Token) -> Option<u8> {
    use Token::*;
    Some(match operator {
        StringConcat | Sharp | ShiftLeft | ShiftRight | CaretAt => OTHER,
        Tilde | TildeAsterisk | ExclamationMarkTilde | ExclamationMarkTildeAsterisk => OTHER,
        DoubleTilde | DoubleTildeAsterisk => OTHER,
        ExclamationMarkDoubleTilde | ExclamationMarkDoubleTildeAsterisk => OTHER,
        CustomBinaryOperator(name) if name == ESCAPE => rank(Precedence::Like) + 1,
        // Its operands can only be the two rows beside it.
        Word(word) if word.keyword == Keyword::OVERLAPS => SIGN + 1,
        _ => return None,
    })
}

fn is_named(token: &Token) -> bool {
    matches!(token, Token::CustomBinaryOperator(name) if name == NAMED)
}

/// Reads a prefix operator with its operand, if one comes next.
pub fn prefix(parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
    let ahead = |count| &parser.peek_nth_token_ref(count).token;
    let is_named = is_named(ahead(0));
    let (op, own) = match ahead(usize::from(is_named)) {
        Token::Plus => (UnaryOperator::Plus, SIGN),
        Token::Minus => (UnaryOperator::Minus, SIGN),
        Token::Tilde => (UnaryOperator::BitwiseNot, OTHER),
        not if keyword_of(not) == Keyword::NOT && keyword_of(ahead(1)) == Keyword::EXISTS => {
            (UnaryOperator::Not, rank(Precedence::UnaryNot))
        }
        _ => return None,
    };
    (0..=usize::from(is_named)).for_each(|_| parser.advance_token());
    Some(parser.parse_subexpr(if is_named { OTHER } else { own }).map(|operand| match operand {
        Expr::Exists { subquery, negated } if op == UnaryOperator::Not => {
            Expr::Exists { subquery, negated: !negated }
        }
        other => Expr::UnaryOp { op, expr: Box::new(other) },
    }))
}

/// Reads an infix operator of the rank `own`, if the parser would end its right operand wrongly.
pub fn infix(parser: &mut Parser, left: &Expr, own: u8) -> Option<Result<Expr, ParserError>> {
    use Keyword::{ALL, ANY, DISTINCT, FROM, IS, NOT, SOME};
    if is_named(&parser.peek_token_ref().token) {
        parser.advance_token();
    }
    // The parser holds what is in the brackets of `ANY (…)` to the operator's rank.
    if own == OTHER && matches!(keyword_of(&parser.peek_nth_token_ref(1).token), ALL | ANY | SOME) {
        return Some(parser.parse_infix(left.clone(), rank(Precedence::Eq)));
    }
    let test = if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
        Expr::IsDistinctFrom
    } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
        Expr::IsNotDistinctFrom
    } else {
        return None;
    };
    Some(parser.parse_subexpr(own).map(|right| test(Box::new(left.clone()), Box::new(right))))
}
