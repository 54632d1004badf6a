//! Bounds the parser's work. It tries some words first as syntax and then as a name, so nesting
//! them, as in `CAST(CAST(CAST(`, doubles its time at each level.

use std::any::TypeId;
use std::cell::Cell;

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::dialect::{Dialect, GenericDialect, Precedence};
use datafusion::sql::sqlparser::keywords::{Keyword, RESERVED_FOR_COLUMN_ALIAS};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::precedence;

const FREE_STEPS: usize = 20_000;
const STEPS_A_TOKEN: usize = 4;

/// The generic dialect with PostgreSQL's [`precedence`], until it has begun too many expressions.
#[derive(Debug)]
pub struct Counted {
    steps_left: Cell<usize>,
    has_insert_alias: bool,
    /// The parser reads `FOR SYSTEM_TIME` only if `at`, `before` and `changes` are no aliases, unless after `AS`.
    has_system_time: bool,
}

impl Counted {
    pub fn new(tokens: usize) -> Self {
        Self {
            steps_left: Cell::new(FREE_STEPS + STEPS_A_TOKEN * tokens),
            has_insert_alias: false,
            has_system_time: false,
        }
    }

    /// The parser reads `INSERT INTO t AS alias` only if it may take any other word there for an alias too,
    /// such as `WITH`. So it may only if the statement's `tokens` have that `AS`.
    pub fn for_tokens(tokens: &[TokenWithSpan]) -> Self {
        let is = |it: &TokenWithSpan, keyword| matches!(&it.token, Token::Word(word) if word.keyword == keyword);
        let into = tokens
            .windows(2)
            .position(|it| is(&it[0], Keyword::INSERT) && is(&it[1], Keyword::INTO));
        let after_name = into.and_then(|at| {
            tokens.iter().skip(at + 3).step_by(2).find(|it| it.token != Token::Period)
        });
        Self {
            has_insert_alias: after_name.is_some_and(|it| is(it, Keyword::AS)),
            has_system_time: tokens
                .windows(2)
                .any(|it| is(&it[0], Keyword::FOR) && is(&it[1], Keyword::SYSTEM_TIME)),
            ..Self::new(tokens.len())
        }
    }

    pub fn is_spent(&self) -> bool {
        self.steps_left.get() == 0
    }
}

macro_rules! as_generic {
    ($($option:ident)*) => {
        $(fn $option(&self) -> bool {
            GenericDialect.$option()
        })*
    };
}

impl Dialect for Counted {
    fn dialect(&self) -> TypeId {
        TypeId::of::<GenericDialect>()
    }

    /// `ON` ends the select list in `INSERT … SELECT 1 ON CONFLICT`.
    fn is_column_alias(&self, word: &Keyword, _: &mut Parser) -> bool {
        *word != Keyword::ON && !RESERVED_FOR_COLUMN_ALIAS.contains(word)
    }

    fn supports_table_versioning(&self) -> bool {
        self.has_system_time
    }

    fn supports_insert_table_alias(&self) -> bool {
        self.has_insert_alias
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.steps_left.update(|steps| steps.saturating_sub(1));
        if self.is_spent() {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        precedence::prefix(parser)
            .or_else(|| begins_subquery(parser).then(|| parser.parse_query().map(Expr::Subquery)))
    }

    fn prec_value(&self, class: Precedence) -> u8 {
        precedence::rank(class)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        precedence::of_misplaced(&parser.peek_token_ref().token).map(Ok)
    }

    /// The parser takes `IN ((SELECT …), 2)` for one subquery, and stumbles over its comma.
    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        rank: u8,
    ) -> Option<Result<Expr, ParserError>> {
        let is = |at, keyword| matches!(&parser.peek_nth_token_ref(at).token, Token::Word(it) if it.keyword == keyword);
        let negated = is(0, Keyword::NOT);
        let test = usize::from(negated);
        if !is(test, Keyword::IN)
            || (1..=2).any(|at| parser.peek_nth_token_ref(test + at).token != Token::LParen)
        {
            return precedence::infix(parser, left, rank);
        }
        (0..test + 2).for_each(|_| parser.advance_token());
        Some(subquery_or_list(parser, Box::new(left.clone()), negated))
    }

    /// Not `#` or `@`, with which an operator and its operand would be read as an alias.
    fn is_identifier_start(&self, character: char) -> bool {
        character.is_alphabetic() || character == '_'
    }

    fn is_identifier_part(&self, character: char) -> bool {
        self.is_identifier_start(character) || character.is_ascii_digit() || character == '$'
    }

    fn supports_numeric_literal_underscores(&self) -> bool {
        true
    }

    // Each other that `GenericDialect` overrides, but that it runs what is in a `/*! comment */`.
    as_generic! {
        supports_unicode_string_literal supports_partition_by_after_order_by
        supports_array_join_syntax supports_group_by_expr supports_group_by_with_modifier
        supports_connect_by supports_match_recognize supports_left_associative_joins_without_parens
        supports_pipe_operator supports_start_transaction_modifier
        supports_window_function_null_treatment_arg supports_dictionary_syntax
        supports_window_clause_named_window_reference supports_parenthesized_set_variables
        supports_select_wildcard_except support_map_literal_syntax allow_extract_custom
        allow_extract_single_quotes supports_extract_comma_syntax
        supports_create_view_comment_syntax supports_parens_around_table_factor
        supports_values_as_table_factor supports_create_index_with_clause
        supports_explain_with_utility_options supports_limit_comma supports_update_order_by
        supports_from_first_select supports_projection_trailing_commas
        supports_asc_desc_in_column_definition supports_try_convert
        supports_bitwise_shift_operators supports_comment_on supports_load_extension
        supports_named_fn_args_with_assignment_operator supports_struct_literal
        supports_empty_projections supports_nested_comments
        supports_user_host_grantee supports_string_escape_constant
        supports_array_typedef_with_brackets supports_match_against supports_set_names
        supports_comma_separated_set_assignments supports_filter_during_aggregation
        supports_select_wildcard_exclude supports_data_type_signed_suffix supports_interval_options
        supports_quote_delimited_string supports_select_wildcard_replace
        supports_select_wildcard_ilike supports_select_wildcard_rename supports_optimize_table
        supports_install supports_detach supports_prewhere supports_with_fill supports_limit_by
        supports_interpolate supports_settings supports_select_format
        supports_comment_optimizer_hint supports_constraint_keyword_without_name
        supports_key_column_option supports_comma_separated_trim supports_cte_without_as
        supports_select_item_multi_column_alias supports_xml_expressions
    }
}

/// The parser knows a subquery by `(SELECT` or `(WITH`, and so misses `(VALUES …)` and `((SELECT …) UNION …)`.
fn begins_subquery(parser: &Parser) -> bool {
    let ahead = |count| &parser.token_at(parser.index() + count).token;
    let is = |count, words: &[Keyword]| matches!(ahead(count), Token::Word(it) if words.contains(&it.keyword));
    if parser.get_current_token().token != Token::LParen {
        return false;
    }
    if *ahead(0) != Token::LParen || !is(1, &[Keyword::SELECT, Keyword::VALUES, Keyword::WITH]) {
        return is(0, &[Keyword::VALUES]) && *ahead(1) == Token::LParen;
    }
    let mut depth = 0;
    let end = (0..).find(|&count| {
        depth +=
            i32::from(*ahead(count) == Token::LParen) - i32::from(*ahead(count) == Token::RParen);
        depth == 0 || *ahead(count) == Token::EOF
    });
    end.is_some_and(|end| is(end + 1, &[Keyword::UNION, Keyword::INTERSECT, Keyword::EXCEPT]))
}

/// What follows `IN (`.
fn subquery_or_list(
    parser: &mut Parser,
    expr: Box<Expr>,
    negated: bool,
) -> Result<Expr, ParserError> {
    let whole = |it: &mut Parser| {
        it.parse_query().and_then(|query| it.expect_token(&Token::RParen).map(|_| query))
    };
    if let Some(subquery) = parser.maybe_parse(whole)? {
        return Ok(Expr::InSubquery { expr, subquery, negated });
    }
    let list = parser.parse_comma_separated(Parser::parse_expr)?;
    parser.expect_token(&Token::RParen).map(|_| Expr::InList { expr, list, negated })
}
