//! Finds a column that a file names otherwise than its table does.
//!
//! Columns are matched by exact name, and one that a file lacks is NULL there. So the values of a
//! renamed column would be dropped without a word.

use std::collections::HashSet;

use arrow::datatypes::{DataType, Field, Fields};
use pivotwell_protocol::{Error, SqlState};

/// A column, or a field inside one, that a file lacks, and the name under which it may have it.
pub struct Renamed<'a> {
    pub wanted: &'a str,
    pub found: &'a str,
}

impl<'a> Renamed<'a> {
    /// The first of the `table`'s columns, at any depth, that the `file` lacks while it has one for
    /// which `may_stand_for` holds. That is told the two names, and whether the table has both.
    /// Columns that are `given` in another way, as by a folder's name, are not looked for.
    pub fn find(
        table: &'a Fields,
        file: &'a Fields,
        given: &dyn Fn(&Field) -> bool,
        may_stand_for: &dyn Fn(&Self, bool) -> bool,
    ) -> Option<Self> {
        if table.iter().map(|it| it.name()).eq(file.iter().map(|it| it.name()))
            && !table.iter().any(|it| it.data_type().is_nested())
        {
            return None;
        }
        table.iter().find_map(|column| match file.find(column.name()) {
            Some((_, own)) => Self::inside(column.data_type(), own.data_type(), may_stand_for),
            None if given(column) => None,
            None => {
                let pairs =
                    file.iter().map(|own| Self { wanted: column.name(), found: own.name() });
                pairs.into_iter().find(|it| may_stand_for(it, table.find(it.found).is_some()))
            }
        })
    }

    fn inside(
        column: &'a DataType,
        own: &'a DataType,
        may_stand_for: &dyn Fn(&Self, bool) -> bool,
    ) -> Option<Self> {
        match (column, own) {
            (DataType::Struct(table), DataType::Struct(file)) => {
                Self::find(table, file, &|_| false, may_stand_for)
            }
            _ => std::iter::zip(parts(column), parts(own))
                .find_map(|(column, own)| Self::inside(column, own, may_stand_for)),
        }
    }

    /// In capitals, in blanks around them, or in having a blank for an underscore.
    pub fn differs_only_in_spelling(&self) -> bool {
        let is_blank = |it: char| it.is_whitespace() || matches!(it, '\u{feff}' | '\u{200b}');
        let plain = |name: &'a str| {
            let letters = name.trim_matches(is_blank).chars();
            letters.map(move |it| if is_blank(it) { '_' } else { it }).flat_map(char::to_lowercase)
        };
        plain(self.wanted).eq(plain(self.found))
    }

    pub fn other_spelling_in(&self, location: &str) -> Error {
        let Self { wanted, found } = self;
        let message = format!("{location} has \"{found}\", where other files have \"{wanted}\"");
        Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(format!(
            "Give all files one spelling. Or declare both \"{wanted}\" and \"{found}\" in CREATE \
             EXTERNAL TABLE, and take their coalesce."
        ))
    }
}

/// Fails if a file has two columns of one name.
pub fn check_distinct(file: &Fields, location: &str) -> Result<(), Error> {
    let mut seen = HashSet::new();
    file.iter().find(|column| !seen.insert(column.name())).map_or(Ok(()), |column| {
        let message = format!("{location} has two columns named \"{}\"", column.name());
        Err(Error::new(SqlState::AMBIGUOUS_COLUMN, message))
    })
}

/// Fails if a file is another table's, whose rows would be nothing but NULLs in this one.
pub fn check_belongs(table: &Fields, file: &Fields, location: &str) -> Result<(), Error> {
    if file.iter().any(|column| table.find(column.name()).is_some()) {
        return Ok(());
    }
    let message = format!("{location} has none of the table's columns");
    Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
        .with_hint("Move the file out of the table's folder, or create the table again."))
}

/// A list's items, or a map's keys and values. Writers name those as they like.
fn parts(data_type: &DataType) -> Vec<&DataType> {
    use DataType::*;
    match data_type {
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) => {
            vec![item.data_type()]
        }
        FixedSizeList(item, _) => vec![item.data_type()],
        Map(entries, _) if let Struct(pair) = entries.data_type() => {
            pair.iter().map(|it| it.data_type()).collect()
        }
        _ => Vec::new(),
    }
}
