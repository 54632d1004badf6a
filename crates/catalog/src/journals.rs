//! How the parts of a query's journal are stored.
//!
//! Part 0 lists the query's files, and can be longer than a database lets one value be. So the row
//! numbered 0 has only its last piece, and the rows numbered below 0 have those before. All are written in
//! one transaction.

use bytes::Bytes;

const PIECE_BYTES: usize = 8 << 20;

/// The rows of a part, each with its number.
pub fn rows_of(number: u32, part: &Bytes) -> Vec<(i64, Bytes)> {
    if number > 0 || part.is_empty() {
        return vec![(number.into(), part.clone())];
    }
    let pieces = part.rchunks(PIECE_BYTES).zip(0_i64..);
    pieces.map(|(piece, from_last)| (-from_last, part.slice_ref(piece))).collect()
}

/// The parts in these `rows`, which are in the order of their numbers.
pub fn parts_in(rows: Vec<(i64, Bytes)>) -> Vec<Bytes> {
    let pieces: Vec<_> = rows.iter().filter(|row| row.0 <= 0).map(|row| &row.1[..]).collect();
    let first = (!pieces.is_empty()).then(|| pieces.concat().into());
    first.into_iter().chain(rows.into_iter().filter(|row| row.0 > 0).map(|row| row.1)).collect()
}
