//! Finds a column that a file names otherwise than its table does.
//!
//! Columns are matched by exact name, and one that a file lacks is NULL there. So the values of a
//! renamed column would be dropped without a word.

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

    pub fn differs_only_in_capitals(&self) -> bool {
        let lower = |name: &'a str| name.chars().flat_map(char::to_lowercase);
        lower(self.wanted).eq(lower(self.found))
    }

    pub fn other_capitals_in(&self, location: &str) -> Error {
        let Self { wanted, found } = self;
        let message = format!("{location} has \"{found}\", where other files have \"{wanted}\"");
        Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint(format!(
            "Give all files one spelling. Or declare both \"{wanted}\" and \"{found}\" in CREATE \
             EXTERNAL TABLE, and take their coalesce."
        ))
    }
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
