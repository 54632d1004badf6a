//! Prints the answers to the scale benchmark's joins, as CSV:
//! `cargo run --release --example totals SCALE SEED`.

use pivotwell_freight::{Freight, Total};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |at| std::env::args().nth(at).ok_or("give a scale and a seed");
    let (scale, seed) = (argument(1)?.parse()?, argument(2)?.parse()?);
    for Total { query, group, count, value } in Freight::new(scale, seed)?.totals() {
        println!("{scale},{seed},{query},{group},{count},{value}");
    }
    Ok(())
}
