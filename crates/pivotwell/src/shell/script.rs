//! Cutting text into statements, at the semicolons that are not in a string or a comment.
//!
//! It is read as the server reads it, or the server would take several statements for one.

use datafusion::sql::sqlparser::tokenizer::Token;
use pivotwell_dialect::tokens_until_error;

pub struct Script<'a> {
    pub statements: Vec<&'a str>,
    /// The last statement has no semicolon, so more of it may be on its way.
    pub is_open: bool,
}

/// Text that cannot be read is left in the last statement, for the server to say what is wrong.
pub fn split(text: &str) -> Script<'_> {
    let (tokens, readable) = tokens_until_error(text);
    let mut offsets = (1..).zip(text.char_indices().map(|(offset, _)| offset));
    let (mut statements, mut start, mut has_words) = (Vec::new(), 0, false);
    for token in tokens {
        match token.token {
            Token::Whitespace(_) => {}
            Token::SemiColon => {
                let Some((_, end)) = offsets.find(|(at, _)| *at == token.span.start.column) else {
                    break;
                };
                statements.extend(has_words.then(|| text[start..end].trim()));
                (start, has_words) = (end + 1, false);
            }
            _ => has_words = true,
        }
    }
    let is_open = has_words || readable.is_err();
    statements.extend(is_open.then(|| text[start..].trim()));
    Script { statements, is_open }
}

/// Whether running the statement twice is sure to do no more than running it once.
pub fn is_repeatable(statement: &str) -> bool {
    const VERBS: [&str; 8] =
        ["SELECT", "WITH", "VALUES", "TABLE", "EXPLAIN", "SHOW", "SET", "RESET"];
    const WRITING: [&str; 4] = ["INTO", "INSERT", "CREATE", "COPY"];
    let mut words = tokens_until_error(statement).0.into_iter().filter_map(|it| match it.token {
        Token::Word(word) if word.quote_style.is_none() => Some(word.value.to_uppercase()),
        _ => None,
    });
    words.next().is_some_and(|verb| VERBS.contains(&&*verb))
        && !words.any(|word| WRITING.contains(&&*word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_semicolon_ends_a_statement() {
        let script = split("SELECT 'ä;', $$;$$;;\n/* ; */ SELECT \"a;b\" -- ;\n; -- the end");
        assert_eq!(script.statements, ["SELECT 'ä;', $$;$$", "/* ; */ SELECT \"a;b\" -- ;"]);
        assert!(!script.is_open);
    }

    #[test]
    fn what_may_write_is_not_repeatable() {
        assert!(is_repeatable("-- insert\n(SELECT 'into' FROM t)"));
        for sql in ["WITH q AS (SELECT 1) INSERT INTO t TABLE q", "DROP TABLE t", "FETCH 1 IN c"] {
            assert!(!is_repeatable(sql), "{sql}");
        }
    }

    #[test]
    fn an_unfinished_statement_is_kept_and_open() {
        for rest in ["SELECT 2", "SELECT 'a;", "'a;"] {
            let text = format!("SELECT 1; {rest}");
            let script = split(&text);
            assert_eq!((script.statements, script.is_open), (vec!["SELECT 1", rest], true));
        }
    }
}
