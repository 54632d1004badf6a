//! What the parser lacks of PostgreSQL's `ON CONFLICT`, and a join as the source of a `MERGE`.

use std::ops::Range;

use datafusion::sql::sqlparser::keywords::Keyword as K;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use pivotwell_protocol::Result;

use super::merge::DO_NOTHING;
use super::tokenize;
use super::tokens::keyword_of;

/// The condition in `ON CONFLICT (key) WHERE …` becomes the first assignment of `DO UPDATE`, to this column.
pub const INDEX_PREDICATE: &str = "__index predicate";

/// The column that stands for the star of `table.*`, in the condition of `DO UPDATE`.
pub const WHOLE_ROW: &str = "__whole row";

/// A token outside the brackets of a clause, by its position and its keyword.
type Word = (usize, K);

pub fn desugar(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut edits = vec![];
    for at in 1..tokens.len() {
        match (keyword_of(&tokens[at - 1].token), keyword_of(&tokens[at].token)) {
            (K::ON, K::CONFLICT) => of_conflict(&tokens, &clause(&tokens, at), &mut edits),
            (K::MERGE, K::INTO) => of_merge(&clause(&tokens, at), &mut edits),
            _ => {}
        }
    }
    edits.sort_by_key(|(range, _)| range.start);
    edits.dedup_by(|later, earlier| later.0.start < earlier.0.end);
    for (range, text) in edits.into_iter().rev() {
        let span = tokens[range.start].span;
        tokens.splice(range, tokenize(&text)?.into_iter().map(|it| TokenWithSpan { span, ..it }));
    }
    Ok(tokens)
}

/// The words from `start` to the end of the statement, or to the next clause of this kind.
fn clause(tokens: &[TokenWithSpan], start: usize) -> Vec<Word> {
    let (mut words, mut depth) = (vec![], 0_usize);
    let own = keyword_of(&tokens[start].token);
    for (at, token) in tokens.iter().enumerate().skip(start + 1) {
        let keyword = keyword_of(&token.token);
        match token.token {
            Token::SemiColon => break,
            Token::RParen if depth == 0 => break,
            _ if keyword == own && tokens[at - 1].token == tokens[start - 1].token => break,
            Token::LParen => depth += 1,
            Token::RParen => depth -= 1,
            _ if depth == 0 && tokens[at - 1].token != Token::Period => words.push((at, keyword)),
            _ => {}
        }
    }
    words
}

fn of_conflict(tokens: &[TokenWithSpan], words: &[Word], edits: &mut Vec<(Range<usize>, String)>) {
    let is_action = |it: &[Word]| matches!(it, [(_, K::DO), (_, K::NOTHING | K::UPDATE)]);
    let Some(action) = words.windows(2).position(is_action) else { return };
    if let [(predicate, K::WHERE), ..] = words[..action] {
        let rest = match words[action..] {
            [(first, _), (last, K::NOTHING), ..] => {
                Some((first..last + 1, format!("), \"{DO_NOTHING}\" = 0")))
            }
            [(first, _), _, (last, K::SET), ..] => Some((first..last + 1, "),".into())),
            _ => None,
        };
        let first = (predicate..predicate + 1, format!("DO UPDATE SET \"{INDEX_PREDICATE}\" = ("));
        edits.extend(rest.into_iter().flat_map(|rest| [first.clone(), rest]));
    }
    let Some(&(condition, _)) = words[action..].iter().find(|it| it.1 == K::WHERE) else { return };
    // For each open bracket, whether it is in a subquery, whose stars are its own.
    let mut in_query = vec![false];
    for at in condition..tokens.len() {
        match (&tokens[at].token, keyword_of(&tokens[at].token), &mut in_query[..]) {
            (Token::SemiColon, ..)
            | (Token::RParen, _, [_])
            | (_, K::RETURNING | K::CONFLICT, _) => break,
            (Token::LParen, _, &mut [.., own]) => in_query.push(own),
            (Token::RParen, ..) => _ = in_query.pop(),
            (_, K::SELECT, [.., own]) => *own = true,
            (Token::Mul, _, [.., false]) if tokens[at - 1].token == Token::Period => {
                edits.push((at..at + 1, format!("\"{WHOLE_ROW}\"")))
            }
            _ => {}
        }
    }
}

/// The parser takes one item after `USING`, so a join gets brackets. The last `ON` is the statement's own.
fn of_merge(words: &[Word], edits: &mut Vec<(Range<usize>, String)>) {
    let is_action = |it: &[Word]| {
        matches!(
            it,
            [(_, K::WHEN), (_, K::MATCHED), _] | [(_, K::WHEN), (_, K::NOT), (_, K::MATCHED)]
        )
    };
    let head = &words[..words.windows(3).position(is_action).unwrap_or(0)];
    if let Some(&(using, _)) = head.iter().find(|it| it.1 == K::USING)
        && let Some(&(on, _)) = head.iter().rfind(|it| it.1 == K::ON)
        && head.iter().any(|&(at, word)| word == K::JOIN && (using..on).contains(&at))
    {
        edits.extend([(using + 1..using + 1, "(".into()), (on..on, ")".into())]);
    }
}
