//! The text of the variable `search_path`: names of schemas, written as in SQL and separated by commas.

use itertools::Itertools;
use pivotwell_dialect::quote_name;

pub const NAME: &str = "search_path";
pub const DEFAULT: &str = "\"$user\", public";

/// `None` if it is no such list.
pub fn schemas(text: &str) -> Option<Vec<String>> {
    let mut is_quoted = false;
    let items = text.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let name = |item: &str| match item.strip_prefix('"') {
        Some(rest) => Some(rest.strip_suffix('"')?.replace("\"\"", "\"")),
        None if item.is_empty() || item.contains(char::is_whitespace) => None,
        None => Some(item.to_ascii_lowercase()),
    };
    items.filter(|_| !text.trim().is_empty()).map(str::trim).map(name).collect()
}

/// The value that `SET variable = a, b` gives. For `search_path`, each item is one name.
pub fn value_of_list(variable: &str, items: &[String]) -> String {
    match variable.eq_ignore_ascii_case(NAME) {
        true => items.iter().map(|it| quote_name(it)).join(", "),
        false => items.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_set_is_read_back() {
        let names = ["$user", "Ada", "a,b", "say \"when\"", "", "public"].map(String::from);
        assert_eq!(schemas(&value_of_list(NAME, &names)).unwrap(), names);
        assert_eq!(schemas(" Ada,$user ").unwrap(), ["ada", "$user"]);
        assert_eq!([schemas(""), schemas("a,,b"), schemas("\"a")], [Some(vec![]), None, None]);
    }
}
