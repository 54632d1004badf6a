use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::scan::{Cast, Rules};
use crate::storage::to_error;
use pivotwell_runtime::batch::cast_strictly;

async fn decode(text: Vec<u8>, csv: &Csv, schema: SchemaRef) -> Result<RecordBatch, Error> {
    let size = pivotwell_protocol::Bytes(text.len() as u64);
    let file = Arc::new(File { location: "f.csv".into(), size, ..File::default() });
    let mut records = Records::new(csv, file.clone(), Arc::new(Bytes::from(text)));
    let positions: Vec<_> = (0..schema.fields().len()).collect();
    let cast: Cast = |texts, to| Ok(cast_strictly(texts, to)?);
    let mut decoder = Decoder::new(csv.clone(), &schema, &positions, cast)?;
    while records.fill().await.map_err(to_error)? {
        while let Some(record) = records.take() {
            decoder.push(&record, &file)?;
        }
    }
    decoder.finish(&file)
}

#[tokio::test]
async fn any_text_comes_back_as_it_was_written() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let pieces = ["\"", ",", "\n", "\r\n", "\\", "'", "|", "NULL", " ", "é", "some plain words"];
    let mut column = || {
        let values = (0..100_000).map(|_| {
            let count = rng.random_range(0..6usize).checked_sub(1)?;
            Some((0..count).map(|_| pieces[rng.random_range(0..pieces.len())]).collect::<String>())
        });
        Arc::new(values.collect::<StringViewArray>()) as ArrayRef
    };
    let two = RecordBatch::try_from_iter([("a,\n", column()), ("b", column())]).unwrap();
    let odd = Csv {
        header: true,
        delimiter: b'|',
        quote: b'\'',
        escape: b'\\',
        null: "NULL".into(),
        ..Csv::default()
    };
    for csv in [Csv::default(), odd] {
        for batch in [two.clone(), two.project(&[0]).unwrap()] {
            let mut text = Vec::new();
            encode_header(batch.schema_ref(), &csv, &mut text);
            encode_rows(&batch, &csv, |texts| Ok(texts.clone()), &mut text).unwrap();
            assert!(text.len() as u64 > BLOCK_BYTES / 2);
            assert!(decode(text, &csv, batch.schema()).await.unwrap() == batch, "{csv:?}");
        }
    }
}

#[tokio::test]
async fn a_bad_record_is_named_by_its_first_line() {
    let fields = [("n", DataType::Int16), ("s", DataType::Utf8View)];
    let schema = Arc::new(Schema::new(fields.map(|(n, t)| Field::new(n, t, true)).to_vec()));
    let start = b"\xef\xbb\xbf 1 ,\"two\r\nlines\"\r\n\n";
    for (last, complaint) in [
        (&b"2"[..], "expected 2 fields, found 1"),
        (b"2,b,c\n", "expected 2 fields, found 3"),
        (b"40000,b", "\"40000\" is not a value for column \"n\""),
        (b"2,\"open\n3,c", "a quote is not closed"),
        (b"2,\xff", "the text is not UTF-8"),
    ] {
        let decoded = decode([start, last].concat(), &Csv::default(), schema.clone()).await;
        assert_eq!(decoded.unwrap_err().message, format!("line 4 of f.csv: {complaint}"));
    }
}

#[tokio::test]
async fn no_rule_of_a_load_stays_on_its_columns() {
    let rules = Rules { forces_null: true, forces_not_null: true, ..Rules::default() };
    let bare = Field::new("s", DataType::Utf8View, true);
    let schema = Arc::new(Schema::new(vec![rules.on(&bare)]));
    assert_eq!(Rules::left_out(&schema).field(0), &bare);
    let batch = decode(b"\n".into(), &Csv::default(), schema).await.unwrap();
    assert_eq!(batch.column(0).null_count(), 0);
}

#[tokio::test]
async fn a_date_that_stays_text_is_checked_in_the_order_of_its_load() {
    let rules = Rules { stays_text: true, ..Rules::default() };
    let schema = Arc::new(Schema::new(vec![rules.on(&Field::new("d", DataType::Date32, true))]));
    let text = b"01/02/2026\n25/01/2026\n";
    let day_first = Csv { day_first: true, ..Csv::default() };
    let batch = decode(text.into(), &day_first, schema.clone()).await.unwrap();
    assert_eq!(batch.column(0).as_ref(), &StringViewArray::from(vec!["01/02/2026", "25/01/2026"]));
    let error = decode(text.into(), &Csv::default(), schema).await.unwrap_err();
    assert_eq!(error.state, SqlState::DATETIME_FIELD_OVERFLOW);
    assert!(error.message.starts_with("line 2 of f.csv"), "{error}");
}
