//! Prints the answers to the scale benchmark's joins, as CSV:
//! `cargo run --release --example totals SCALE SEED [PART PARTS]`.
//!
//! Several machines can each take a part, numbered from 0. The benchmark adds up their lines.

use pivotwell_freight::{Freight, Part, Total};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |at| std::env::args().nth(at).ok_or("give SCALE SEED [PART PARTS]");
    let (scale, seed) = (argument(1)?.parse()?, argument(2)?.parse()?);
    let part = match argument(3) {
        Ok(number) => Part::new(number.parse()?, argument(4)?.parse()?)?,
        Err(_) => Part::WHOLE,
    };
    for Total { query, group, count, value } in Freight::new(scale, seed)?.totals(part) {
        println!("{scale},{seed},{query},{group},{count},{value}");
    }
    Ok(())
}
