//! Notices that a file's fields are separated by another byte than the one that is assumed.

use pivotwell_protocol::Csv;

use super::for_each_field;

/// What spreadsheets and databases write.
const COMMON: [u8; 4] = [b',', b';', b'\t', b'|'];

/// The other common delimiters that cut every record so far into the same number of fields, and
/// into no fewer than the assumed one cuts the first.
pub struct OtherDelimiters(Vec<(Csv, usize)>);

impl OtherDelimiters {
    pub fn of(first: &[u8], assumed: &Csv) -> Self {
        let least = fields_in(first, assumed).max(2);
        let others =
            COMMON.into_iter().filter(|it| ![assumed.delimiter, assumed.quote].contains(it));
        let others =
            others.map(|delimiter| Csv { delimiter, names: Vec::new(), ..assumed.clone() });
        let counted = others.map(|csv| (fields_in(first, &csv), csv));
        Self(counted.filter(|it| it.0 >= least).map(|(fields, csv)| (csv, fields)).collect())
    }

    pub fn see(&mut self, record: &[u8]) {
        self.0.retain(|(csv, fields)| record.is_empty() || fields_in(record, csv) == *fields);
    }

    /// The one that gives the most fields, as SQL spells it, and the number of those.
    pub fn best(&self) -> Option<(String, usize)> {
        let (csv, fields) = self.0.iter().max_by_key(|it| it.1)?;
        Some((format!("'{}'", csv.delimiter.escape_ascii()), *fields))
    }
}

fn fields_in(record: &[u8], csv: &Csv) -> usize {
    let mut fields = 0;
    for_each_field(record, csv, &mut Vec::new(), |_| fields += 1);
    fields
}
