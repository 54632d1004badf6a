//! Who sends the freight: customers, their contracts and documents, and sales campaigns.

use std::ops::RangeInclusive;

use arrow::array::RecordBatch;

use crate::columns::{Columns, Day, Hundredths};
use crate::network::Place;
use crate::{Dice, Freight, Table};

/// It sends a third of all shipments.
pub(crate) const HUGE_CUSTOMER: u64 = 1;
/// It runs for the last weeks alone, and most shipments of those weeks come from it.
pub(crate) const FLASH_CAMPAIGN: u64 = 500;

/// The first customers, who are the largest, and have several contracts each.
const ENTERPRISES: u64 = 20;
const HUGE_CONTRACTS: u64 = 40;
const ENTERPRISE_CONTRACTS: u64 = 10;
const MULTIPLE_CONTRACTS: u64 = HUGE_CONTRACTS + (ENTERPRISES - 1) * ENTERPRISE_CONTRACTS;

const DOCUMENT_BYTES: RangeInclusive<u64> = 32_000..=256_000;
const WORDS: [&str; 24] = [
    "the",
    "carrier",
    "shall",
    "of",
    "goods",
    "any",
    "to",
    "shipper",
    "and",
    "loss",
    "within",
    "days",
    "notice",
    "delivery",
    "liable",
    "cargo",
    "tariff",
    "pallet",
    "customs",
    "delay",
    "insured",
    "demurrage",
    "lien",
    "arbitration",
];

impl Freight {
    /// The customers after these are dormant, and have sent nothing.
    fn active_customers(&self) -> u64 {
        self.rows(Table::Customers) * 7 / 10
    }

    pub(crate) fn draw_sender(&self, dice: &mut Dice) -> u64 {
        match dice.chance(1.0 / 3.0) {
            true => HUGE_CUSTOMER,
            false => HUGE_CUSTOMER + dice.zipf(self.active_customers() - 1, 0.95),
        }
    }

    pub(crate) fn home_of(&self, customer: u64) -> Place {
        Place::draw(&mut self.dice(Table::Customers, customer))
    }

    /// A customer's segment, and the unit of its credit.
    pub(crate) fn tier(&self, customer: u64) -> (&'static str, u64) {
        match customer {
            ..=ENTERPRISES => ("enterprise", 500_000_000),
            _ if self.progress(Table::Customers, customer) < 0.2 => ("business", 5_000_000),
            _ => ("retail", 100_000),
        }
    }

    pub(crate) fn customers(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let customers = ids.map(|id| {
            let mut dice = self.dice(Table::Customers, id);
            (id, Place::draw(&mut dice), dice)
        });
        Columns::of(customers)
            .with("customer_id", |(id, ..)| *id)
            .with("name", |(id, ..)| match *id {
                HUGE_CUSTOMER => "Everything Online".to_owned(),
                _ => format!("Customer {id}"),
            })
            .with("segment", |(id, ..)| self.tier(*id).0)
            .with("status", |(id, ..)| match *id <= self.active_customers() {
                true => "active",
                false => "dormant",
            })
            .with("city", |(_, place, _)| place.city)
            .with("country", |(_, place, _)| place.country)
            .with("currency", |(_, place, _)| place.currency)
            .with("credit_limit", |(id, _, dice)| Hundredths(self.tier(*id).1 * dice.between(1, 9)))
            .with("parent_customer_id", |(id, _, dice)| {
                (*id > ENTERPRISES && dice.chance(0.2)).then(|| dice.zipf(*id - 1, 1.1))
            })
            .with("joined_on", |(.., dice)| Day(-(dice.between(1, 3650) as i64)))
            .finish()
    }

    /// One of the customer's contracts, if it has any.
    pub(crate) fn draw_contract(&self, customer: u64, dice: &mut Dice) -> Option<u64> {
        let contract = match customer {
            HUGE_CUSTOMER => dice.between(1, HUGE_CONTRACTS),
            ..=ENTERPRISES => {
                let before = HUGE_CONTRACTS + (customer - 2) * ENTERPRISE_CONTRACTS;
                before + dice.between(1, ENTERPRISE_CONTRACTS)
            }
            _ => MULTIPLE_CONTRACTS + customer - ENTERPRISES,
        };
        (contract <= self.rows(Table::Contracts)).then_some(contract)
    }

    pub(crate) fn contracts(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let contracts = ids.map(|id| {
            let mut dice = self.dice(Table::Contracts, id);
            (id, Day(dice.between(0, 900) as i64 - 365), dice)
        });
        Columns::of(contracts)
            .with("contract_id", |(id, ..)| *id)
            .with("customer_id", |(id, ..)| holder_of(*id))
            .with("kind", |(.., dice)| dice.favour(&["volume", "spot", "framework"]))
            .with("discount_percent", |(id, _, dice)| {
                (dice.between(0, 5) + if *id <= MULTIPLE_CONTRACTS { 15 } else { 0 }) as u32
            })
            .with("valid_from", |(_, from, _)| *from)
            .with("valid_to", |(_, from, dice)| dice.chance(0.7).then(|| *from + 365))
            .finish()
    }

    /// Few rows, each of which is as large as a thousand others.
    pub(crate) fn documents(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| (id, self.dice(Table::Documents, id))))
            .with("document_id", |(id, _)| *id)
            .with("customer_id", |(id, _)| ENTERPRISES + *id)
            .with("kind", |(_, dice)| dice.favour(&["terms", "tariff", "insurance"]))
            .with("body", |(_, dice)| {
                let bytes = dice.between(*DOCUMENT_BYTES.start(), *DOCUMENT_BYTES.end()) as usize;
                let mut body = String::with_capacity(bytes);
                while body.len() < bytes {
                    body.extend([dice.favour(&WORDS), " "]);
                }
                body
            })
            .finish()
    }

    pub(crate) fn campaigns(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| (id, self.dice(Table::Campaigns, id))))
            .with("campaign_id", |(id, _)| *id)
            .with("name", |(id, _)| format!("Campaign {id}"))
            .with("kind", |(id, dice)| match *id {
                FLASH_CAMPAIGN => "flash",
                _ => dice.favour(&["email", "referral", "seasonal"]),
            })
            .with("budget", |(_, dice)| Hundredths(100_000 * dice.between(1, 500)))
            .finish()
    }
}

fn holder_of(contract: u64) -> u64 {
    match contract {
        _ if contract <= HUGE_CONTRACTS => HUGE_CUSTOMER,
        ..=MULTIPLE_CONTRACTS => 2 + (contract - HUGE_CONTRACTS - 1) / ENTERPRISE_CONTRACTS,
        _ => ENTERPRISES + contract - MULTIPLE_CONTRACTS,
    }
}
