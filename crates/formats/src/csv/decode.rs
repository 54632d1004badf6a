//! Turns records into a batch. A record that does not fit fails with the number of its line.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Date32Array, ListArray, RecordBatch, StringViewArray, StringViewBuilder,
    TimestampMicrosecondArray, TimestampNanosecondArray,
};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use datafusion::common::DataFusionError;
use memchr::{memchr, memchr2, memchr3};
use pivotwell_calendar::{Written, Zone, read_timestamp};
use pivotwell_protocol::{Csv, Error, File, Result, SqlState, causes};

use super::folders::check_against_folder;
use super::infer::{Candidates, keeps};
use super::json::Keys;
use super::{
    OtherDelimiters, Record, bad_line, closing_quote, first_record, is_escape, text_format,
};
use crate::scan::{Cast, Rules};
use pivotwell_runtime::batch::{batch_of, is_json};
use pivotwell_runtime::type_names::type_name;

const SHOWN_CHARS: usize = 60;
/// As many as PostgreSQL's protocol can count.
const MOST_FIELDS: usize = i16::MAX as usize;

pub struct Decoder {
    csv: Csv,
    cast: Cast,
    zone: Zone,
    output: SchemaRef,
    /// Those of the output, in the types that their values must fit.
    columns: SchemaRef,
    rules: Vec<Rules>,
    are_used: Vec<bool>,
    /// The positions in the table of the columns that its first file lacks.
    added: Vec<usize>,
    positions: Vec<usize>,
    /// For each field of a record of the current file, its place in the output if it has one.
    places: Vec<Option<usize>>,
    /// The places in the output that the current file has no field for, with what its folders say.
    absent: Vec<(usize, Option<String>)>,
    texts: Vec<StringViewBuilder>,
    /// The line of each row so far.
    lines: Vec<u64>,
    unquoted: Vec<u8>,
    /// Set if records are JSON.
    keys: Option<Keys>,
}

impl Decoder {
    /// Records have all of `columns` that no folder gives, and batches those at `positions`.
    pub fn new(csv: Csv, columns: &Schema, positions: &[usize], cast: Cast) -> Result<Self> {
        let read = Arc::new(columns.project(positions).map_err(Error::internal)?);
        let output = Rules::left_out(&read);
        let rules = read.fields().iter().map(|column| Rules::of(column)).collect();
        let bare = |it: &FieldRef| Field::new(it.name(), it.data_type().clone(), it.is_nullable());
        let output = Arc::new(Schema::new(output.fields().iter().map(bare).collect::<Vec<_>>()));
        let all = 0..columns.fields().len();
        let added = all.clone().filter(|&at| Rules::of(columns.field(at)).is_added).collect();
        let in_records = all.filter(|&at| !Rules::of(columns.field(at)).is_only_in_folders);
        let places = in_records.map(|field| positions.iter().position(|&at| at == field)).collect();
        let texts = positions.iter().map(|_| StringViewBuilder::new()).collect();
        let (positions, (absent, lines, unquoted)) = (positions.to_vec(), Default::default());
        let mut zone = Zone::named(&csv.time_zone).unwrap_or_default();
        zone.day_first = csv.day_first;
        Ok(Self {
            keys: csv.json.map(|it| Keys::new(it, csv.is_inferred, columns, &positions)),
            csv,
            cast,
            zone,
            output,
            columns: read,
            rules,
            are_used: vec![true; positions.len()],
            added,
            positions,
            places,
            absent,
            texts,
            lines,
            unquoted,
        })
    }

    /// Only these places of the output are `used`. It does not matter if another has no type yet, or
    /// contradicts its folder.
    pub fn using(mut self, used: impl Fn(&usize) -> bool) -> Self {
        self.are_used = (0..self.rules.len()).map(|at| used(&at)).collect();
        self
    }

    /// The records that follow are of a file with this header. A part that begins with it need not say.
    pub fn begin(&mut self, header: &[String], file: &File) -> Result<()> {
        if !self.csv.names.is_empty() {
            let place =
                |column: Option<usize>| self.positions.iter().position(|&at| Some(at) == column);
            // A file that has lost its header lacks the first columns too, so it never passes.
            let is_used = |&at: &usize| place(Some(at)).is_some_and(|it| self.are_used[it]);
            let unused: Vec<_> = self.added.iter().copied().filter(|at| !is_used(at)).collect();
            let columns = places_in(header, &self.csv.names, &unused, file)?;
            self.places = columns.into_iter().map(place).collect();
        }
        let absent = (0..self.texts.len()).filter(|&it| !self.places.contains(&Some(it)));
        let given = |name: &str| file.constants.iter().find(|it| it.0 == name)?.1.clone();
        self.absent = absent.map(|it| (it, given(self.output.field(it).name()))).collect();
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.lines.len()
    }

    pub fn output(&self) -> &SchemaRef {
        &self.output
    }

    /// After an error, forgets the rows since the last batch.
    pub fn discard(&mut self) {
        self.lines.clear();
        self.texts.iter_mut().for_each(|it| drop(it.finish()));
    }

    /// The header is no row, and nor is a blank line unless it can be a lone NULL.
    pub fn push(&mut self, record: &Record, file: &File) -> Result<()> {
        if let Some(keys) = &mut self.keys {
            let is_row = keys.push(record, file, &self.columns, &mut self.texts)?;
            self.lines.extend(is_row.then_some(record.line));
            return Ok(());
        } else if self.csv.header && record.line == 1 {
            let header = names_in(record, &self.csv, file)?;
            if self.csv.header_must_match {
                let checked = check_header(&header, &self.output, file);
                checked.map_err(|error| self.with_delimiter_hint(error, record, header.len()))?;
            }
            return self.begin(&header, file);
        }
        check_bytes(record, &self.csv, file)?;
        let Self { csv, output, rules, places, absent, texts, unquoted, .. } = self;
        let is_space = |byte: &u8| byte.is_ascii_whitespace() && *byte != csv.delimiter;
        if record.text.iter().all(is_space) && places.len() > 1 {
            return Ok(());
        }
        absent.iter().for_each(|(place, given)| texts[*place].append_option(given.as_ref()));
        let (mut fields, mut is_text) = (0, true);
        let has_stray_quote = for_each_field(record.text, csv, unquoted, |value| {
            if let Some(&Some(place)) = places.get(fields) {
                let keeps_spaces = matches!(
                    output.field(place).data_type(),
                    DataType::Utf8View | DataType::BinaryView
                );
                let is_null = |text: &[u8]| match rules[place].forces_null {
                    true => text == csv.null.as_bytes(),
                    false => csv.quotes_whole_fields && !keeps_spaces && is_blank(text, csv),
                };
                let value = match value {
                    None => rules[place].forces_not_null.then_some(csv.null.as_bytes()),
                    some => some.filter(|text| !is_null(text)),
                };
                // An escape can spell a NUL.
                is_text &= !csv.is_text_format || value.is_none_or(|it| !it.contains(&0));
                let is_verbatim = keeps_spaces || is_json(output.field(place).data_type());
                let value = value.map(|it| if is_verbatim { it } else { it.trim_ascii() });
                let value = value.map(str::from_utf8).transpose();
                is_text &= value.is_ok();
                texts[place].append_option(value.unwrap_or_default());
            }
            fields += 1;
        });
        self.lines.push(record.line);
        let wanted = self.places.len();
        let refusal =
            |what: &str| bad_line(SqlState::BAD_COPY_FILE_FORMAT, file, record.line, what);
        let miscount = || refusal(&format!("expected {wanted} fields, found {fields}"));
        if fields != wanted
            && let error = self.with_delimiter_hint(miscount(), record, fields)
            && error.hint.is_some()
        {
            return Err(error);
        }
        if has_stray_quote && self.csv.is_text_format {
            return Err(refusal("\\. may stand only alone, on the last line"));
        }
        if has_stray_quote && self.csv.quotes_whole_fields {
            return Err(refusal("a quote stands in the middle of a field").with_hint(
                "If the file escapes quotes as Spark does, add OPTIONS ('escape' '\\'). \
                 If it quotes nothing, give as 'quote' a character that it lacks.",
            ));
        }
        match (fields == wanted, is_text) {
            (false, _) => Err(miscount()),
            (_, false) => Err(unreadable(record, &self.csv, file)),
            _ => Ok(()),
        }
    }

    /// For a `record` of so many `fields`, if another delimiter would give it the number that is wanted.
    fn with_delimiter_hint(&self, error: Error, record: &Record, fields: usize) -> Error {
        match OtherDelimiters::of(record.text, &self.csv).best() {
            Some((other, count)) if count == self.places.len() && count != fields => {
                error.with_hint(format!("Its fields fit the option DELIMITER {other}."))
            }
            _ => error,
        }
    }

    /// The rows since the last call.
    pub fn finish(&mut self, file: &File) -> Result<RecordBatch> {
        let lines = std::mem::take(&mut self.lines);
        // An external table is in UTC, so `cast` reads it unless the day comes first.
        let zone = (!self.csv.quotes_whole_fields || self.csv.day_first).then_some(&self.zone);
        let columns = self.texts.iter_mut().zip(self.columns.fields()).zip(&self.rules);
        let columns = columns.zip(&self.are_used).map(|(((texts, column), rules), &is_used)| {
            let texts = texts.finish();
            if is_used {
                check_against_folder(&texts, column, &self.csv, self.cast, file, &lines)?;
            }
            if is_used && rules.is_untyped {
                check_are_words(&texts, column, file, &lines)?;
            }
            let is_changed = |text: Option<&str>| text.is_some_and(|it| !keeps(column.data_type(), it));
            if self.csv.is_inferred && let Some(row) = texts.iter().position(is_changed) {
                return Err(unfit(texts.value(row), column, file, lines[row]).with_hint(
                    "The type was inferred from other rows. Declare the columns in CREATE EXTERNAL TABLE.",
                ));
            }
            let values = convert(texts, column, *rules, self.cast, zone, file, &lines);
            // The hints are about the options of CSV.
            values.map_err(|it| if self.keys.is_some() { Error { hint: None, ..it } } else { it })
        });
        let columns = columns.collect::<Result<_>>()?;
        batch_of(self.output.clone(), columns, lines.len()).map_err(Error::internal)
    }
}

/// Numbers and dates must not be read as text only because their column was empty where it was surveyed.
fn check_are_words(
    texts: &StringViewArray,
    column: &Field,
    file: &File,
    lines: &[u64],
) -> Result<()> {
    let values = texts.iter().zip(lines).filter_map(|(text, line)| Some((text?, *line)));
    let mut values = values.filter(|it| !it.0.trim().is_empty()).peekable();
    let Some(&(_, line)) = values.peek() else { return Ok(()) };
    let mut types = Candidates::default();
    values.for_each(|(text, _)| types.see(text.as_bytes()));
    if types.best().is_string() && types.obstacle().is_none() {
        return Ok(());
    }
    let what = format!("column \"{}\" has numbers or dates, and was taken for text", column.name());
    Err(bad_line(SqlState::INVALID_TEXT_REPRESENTATION, file, line, &what).with_hint(
        "In the rows that told the types it was empty, or had a word such as n/a. Declare the columns in \
         CREATE EXTERNAL TABLE, or give that word as the option 'null'.",
    ))
}

/// Whether a field says nothing, quoted or not. Some programs quote every field, and only a text can
/// be empty, so in an external table's other columns that is NULL.
pub fn is_blank(field: &[u8], csv: &Csv) -> bool {
    let field = field.trim_ascii();
    field.is_empty() || field == csv.null.as_bytes()
}

/// The fields of a header.
pub fn names_in(record: &Record, csv: &Csv, file: &File) -> Result<Vec<String>> {
    check_bytes(record, csv, file)?;
    let (mut names, mut fields) = (Vec::new(), 0);
    for_each_field(record.text, csv, &mut Vec::new(), |name| {
        fields += 1;
        if fields <= MOST_FIELDS {
            names.push(String::from_utf8_lossy(name.unwrap_or(csv.null.as_bytes())).into_owned());
        }
    });
    if fields > MOST_FIELDS {
        let what = format!("it has {fields} fields, and a table at most {MOST_FIELDS} columns");
        return Err(bad_line(SqlState::PROGRAM_LIMIT_EXCEEDED, file, 1, &what));
    }
    Ok(with_unnamed_numbered(names))
}

/// Spreadsheets leave such fields. The second is called `unnamed_2`, and so on.
fn with_unnamed_numbered(mut names: Vec<String>) -> Vec<String> {
    let unnamed = names.iter_mut().filter(|name| name.is_empty()).zip(1..).skip(1);
    unnamed.for_each(|(name, number)| *name = format!("unnamed_{number}"));
    names
}

/// `HEADER MATCH`. Names are compared without their case, and without spaces around them.
fn check_header(header: &[String], columns: &Schema, file: &File) -> Result<()> {
    let names = || columns.fields().iter().map(|it| it.name());
    let differs =
        |(own, name): &(&String, &String)| own.trim().to_lowercase() != name.trim().to_lowercase();
    let what = match header.iter().zip(names()).find(differs) {
        _ if header.len() != names().len() => {
            format!("the header has {} names, expected {}", header.len(), names().len())
        }
        Some((own, name)) => format!("the header has \"{own}\" where \"{name}\" is expected"),
        None => return Ok(()),
    };
    Err(bad_line(SqlState::BAD_COPY_FILE_FORMAT, file, 1, &what)
        .with_hint("List the columns in the file's order, as in COPY t (b, a) FROM."))
}

/// As in PostgreSQL, no text has a NUL. A line end of the other kind may have been meant to end a row.
fn check_bytes(record: &Record, csv: &Csv, file: &File) -> Result<()> {
    if memchr3(b'\r', b'\n', 0, record.text).is_none() {
        return Ok(());
    }
    let refusal = |what| bad_line(SqlState::BAD_COPY_FILE_FORMAT, file, record.line, what);
    if memchr(0, record.text).is_some() {
        return Err(refusal("the text has a NUL byte, or is not UTF-8")
            .with_hint("If it was saved as Unicode text, add the option ENCODING 'UTF16'."));
    }
    match b"\r\n".iter().any(|end| first_record(record.text, *end, csv).is_some()) {
        true => Err(refusal("some lines end in a line feed, and some in a carriage return alone")),
        false => Ok(()),
    }
}

fn unreadable(record: &Record, csv: &Csv, file: &File) -> Error {
    let own = if csv.encoding.is_empty() { "UTF-8" } else { &csv.encoding };
    bad_line(SqlState::BAD_COPY_FILE_FORMAT, file, record.line, &format!("the text is not {own}"))
        .with_hint("Name the file's encoding, as with the option ENCODING 'WIN1252'.")
}

/// For each field of a file with this `header`, its position among the table's `names` if it has one.
///
/// A file may lack some columns, or have others. One that does both has more likely renamed a
/// column or lost its header, and is refused. The columns at the positions `spared` do not count.
pub fn places_in(
    header: &[String],
    names: &[String],
    spared: &[usize],
    file: &File,
) -> Result<Vec<Option<usize>>> {
    let names = &with_unnamed_numbered(names.to_vec())[..];
    if header == names {
        return Ok((0..names.len()).map(Some).collect());
    }
    let places: Vec<_> = header.iter().map(|own| names.iter().position(|it| it == own)).collect();
    let count = |among: &[String], name: &String| among.iter().filter(|it| *it == name).count();
    let twice = names.iter().find(|it| count(header, it) > 1 || count(names, it) > 1);
    let is_given = |name: &str| file.constants.iter().any(|it| it.0.eq_ignore_ascii_case(name));
    let mut wanted = names.iter().enumerate().filter(|it| !spared.contains(&it.0)).map(|it| it.1);
    let missing = wanted.find(|name| !header.contains(name) && !is_given(name));
    let what = match (twice, missing, header.iter().find(|own| !names.contains(own))) {
        (Some(name), ..) => format!("the name \"{name}\" is ambiguous"),
        (_, Some(missing), Some(other)) => {
            let other: String = other.chars().take(SHOWN_CHARS).collect();
            format!("the header lacks \"{missing}\", and has the unknown \"{other}\"")
        }
        _ => return Ok(places),
    };
    Err(bad_line(SqlState::BAD_COPY_FILE_FORMAT, file, 1, &what).with_hint(
        "Columns are matched by the names in each file's first line. To read two names as two \
         columns, declare both.",
    ))
}

/// Shows `visit` the value of each field of a whole `record`. `unquoted` is room to work in.
///
/// Returns whether any field is quoted only in part, apart from spaces around it. In the text format, it
/// returns whether any has the end marker.
pub fn for_each_field(
    mut record: &[u8],
    csv: &Csv,
    unquoted: &mut Vec<u8>,
    mut visit: impl FnMut(Option<&[u8]>),
) -> bool {
    if csv.is_text_format {
        return text_format::for_each_field(record, csv, unquoted, visit);
    }
    let mut has_stray_quote = false;
    loop {
        let mut was_quoted = false;
        unquoted.clear();
        let end = loop {
            let end = memchr2(csv.delimiter, csv.quote, record).unwrap_or(record.len());
            if record.get(end) != Some(&csv.quote) {
                break end;
            }
            has_stray_quote |= was_quoted || !record[..end].trim_ascii().is_empty();
            was_quoted = true;
            unquoted.extend_from_slice(&record[..end]);
            record = &record[end + 1..];
            let length = closing_quote(record, csv).unwrap_or(record.len());
            unescape(&record[..length], csv, unquoted);
            record = record.get(length + 1..).unwrap_or_default();
        };
        if was_quoted {
            has_stray_quote |= !record[..end].trim_ascii().is_empty();
            unquoted.extend_from_slice(&record[..end]);
            visit(Some(unquoted));
        } else {
            visit(Some(&record[..end]).filter(|text| *text != csv.null.as_bytes()));
        }
        let Some(rest) = record.get(end + 1..) else { return has_stray_quote };
        record = rest;
    }
}

fn unescape(mut quoted: &[u8], csv: &Csv, into: &mut Vec<u8>) {
    while let Some(at) = memchr(csv.escape, quoted) {
        let skipped = usize::from(is_escape(&quoted[at..], csv));
        into.extend_from_slice(&quoted[..at]);
        into.push(quoted[at + skipped]);
        quoted = &quoted[at + skipped + 1..];
    }
    into.extend_from_slice(quoted);
}

/// Casts the `texts` and applies the `rules`. If that fails, it goes row by row to name the line.
fn convert(
    texts: StringViewArray,
    column: &Field,
    rules: Rules,
    cast: Cast,
    zone: Option<&Zone>,
    file: &File,
    lines: &[u64],
) -> Result<ArrayRef> {
    let read = |texts: StringViewArray| {
        let zone = zone.filter(|_| has_dates(column.data_type()));
        let values = zone.map(|zone| read_in_zone(&texts, column.data_type(), zone, cast));
        let texts: ArrayRef = Arc::new(texts);
        let values = values.unwrap_or_else(|| cast(&texts, column.data_type()))?;
        Ok::<_, DataFusionError>(if rules.stays_text { texts } else { values })
    };
    let error_in = |(row, &line): (usize, &u64)| match read(texts.slice(row, 1)) {
        Ok(value) => {
            rules.apply(value, column.name(), &format!("line {line} of {}", file.location)).err()
        }
        Err(cause) => {
            let error = unfit(texts.value(row), column, file, line);
            let own = causes(&cause).find_map(|it| it.downcast_ref::<Error>());
            let state = own
                .filter(|_| rules.stays_text || zone.is_some() && column.data_type().is_temporal())
                .map_or(error.state, |it| it.state);
            Some(Error { state, ..error })
        }
    };
    let all = read(texts.clone()).map_err(Error::internal);
    all.and_then(|values| rules.apply(values, column.name(), &file.location))
        .map_err(|cause| lines.iter().enumerate().find_map(error_in).unwrap_or(cause))
}

/// Reads a type that [has dates](has_dates). `cast` cannot, since it knows no zone and no date style.
fn read_in_zone(
    texts: &StringViewArray,
    to: &DataType,
    zone: &Zone,
    cast: Cast,
) -> Result<ArrayRef, DataFusionError> {
    fn read<T, A: FromIterator<Option<T>>>(
        texts: &StringViewArray,
        zone: &Zone,
        take: impl Fn(Written) -> Result<T>,
    ) -> Result<A, DataFusionError> {
        let one = |text| take(read_timestamp(text, "timestamp", zone.day_first)?);
        let all: Result<A> = texts.iter().map(|text| text.map(one).transpose()).collect();
        all.map_err(|error| DataFusionError::External(error.into()))
    }
    let micros = |it: &Written| match to {
        DataType::Timestamp(_, Some(_)) => it.instant(zone),
        _ => it.clock(),
    };
    match to {
        DataType::List(item) => {
            let texts: ArrayRef = Arc::new(texts.clone());
            let lists = cast(&texts, &DataType::new_list(DataType::Utf8View, true))?;
            let (_, offsets, items, nulls) = lists.as_list::<i32>().clone().into_parts();
            let items = read_in_zone(items.as_string_view(), item.data_type(), zone, cast)?;
            Ok(Arc::new(ListArray::try_new(item.clone(), offsets, items, nulls)?))
        }
        DataType::Timestamp(TimeUnit::Nanosecond, shown_in) => {
            let times: TimestampNanosecondArray = read(texts, zone, |it| {
                let nanos = i128::from(micros(&it)?) * 1_000 + i128::from(it.nanoseconds);
                let message = "timestamp out of range for nanoseconds";
                nanos.try_into().map_err(|_| Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message))
            })?;
            Ok(Arc::new(times.with_timezone_opt(shown_in.clone())))
        }
        DataType::Timestamp(unit, shown_in) => {
            let times: TimestampMicrosecondArray = read(texts, zone, |it| micros(&it))?;
            let times: ArrayRef = Arc::new(times.with_timezone_opt(shown_in.clone()));
            if *unit == TimeUnit::Microsecond { Ok(times) } else { cast(&times, to) }
        }
        _ => Ok(Arc::new(read::<_, Date32Array>(texts, zone, |it| it.date())?)),
    }
}

fn has_dates(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => has_dates(item.data_type()),
        other => matches!(other, DataType::Date32 | DataType::Timestamp(..)),
    }
}

fn unfit(text: &str, column: &Field, file: &File, line: u64) -> Error {
    let shown: String = text.chars().take(SHOWN_CHARS).collect();
    let what = format!("\"{shown}\" is not a value for column \"{}\"", column.name());
    let digits = match column.data_type() {
        DataType::Decimal128(precision, scale) => format!("({precision}, {scale})"),
        _ => String::new(),
    };
    let error = bad_line(SqlState::INVALID_TEXT_REPRESENTATION, file, line, &what)
        .with_detail(format!("Its type is {}{digits}.", type_name(column.data_type())));
    match line {
        _ if text.is_empty() => error.with_hint(format!(
            "If a quoted empty field means NULL, add the option FORCE_NULL (\"{}\").",
            column.name()
        )),
        _ if column.data_type().is_temporal()
            && read_timestamp(text, "", true).is_ok()
            && read_timestamp(text, "", false).is_err() =>
        {
            error.with_hint(
                "If the day comes first, run SET DateStyle = 'ISO, DMY' before COPY or CREATE EXTERNAL TABLE.",
            )
        }
        _ if column.data_type().is_numeric()
            && text.contains(',')
            && text.replace(['.', ',', ' '], "").parse::<i128>().is_ok() =>
        {
            error.with_hint(
                "A number has a decimal point, and no comma. Save the file so, or load the column as \
                 text and convert it with replace or to_number.",
            )
        }
        1 => error.with_hint("If the first line names the columns, add the option HEADER."),
        _ => error,
    }
}
