//! The money: invoices for shipments, payments of invoices, and claims for damage.

use arrow::array::RecordBatch;

use crate::columns::{Columns, Day, Hundredths};
use crate::shipments::Shipment;
use crate::{Dice, Freight, Table};

const DAYS_TO_PAY: u64 = 30;

pub(crate) struct Invoice {
    id: u64,
    /// A consolidated invoice is for no one shipment.
    pub shipment: Option<u64>,
    customer: u64,
    pub amount: Hundredths,
    issued: Day,
    pub status: &'static str,
}

impl Invoice {
    pub fn new(id: u64, shipment: &Shipment, mut dice: Dice) -> Self {
        let consolidated = dice.chance(0.3);
        let shipments = if consolidated { dice.between(2, 20) } else { 1 };
        let issued = shipment.booked + dice.between(0, 3);
        Self {
            id,
            shipment: (!consolidated).then_some(shipment.id),
            customer: shipment.customer,
            amount: Hundredths(shipment.price.0 * shipments),
            issued,
            status: match (issued + DAYS_TO_PAY).if_past() {
                None => "open",
                Some(_) if dice.chance(0.01) => "disputed",
                Some(_) => "settled",
            },
        }
    }
}

pub(crate) struct Payment {
    id: u64,
    pub invoice: Option<u64>,
    pub amount: Hundredths,
    pub method: &'static str,
    paid: Day,
}

impl Payment {
    pub fn new(id: u64, invoice: &Invoice, mut dice: Dice) -> Self {
        Self {
            id,
            invoice: dice.chance(0.9).then_some(invoice.id),
            amount: Hundredths(invoice.amount.0 / dice.favour(&[1, 1, 2])),
            method: dice.favour(&["transfer", "card", "direct debit"]),
            paid: invoice.issued + dice.between(1, 2 * DAYS_TO_PAY),
        }
    }
}

impl Freight {
    /// A row of `other` from about the time of this row of `own`. Some are drawn twice, some never.
    /// With it come the dice for the rest of this row.
    pub(crate) fn draw_contemporary(&self, own: Table, id: u64, other: Table) -> (u64, Dice) {
        let mut dice = self.dice(own, id);
        let jitter = 3.0 * dice.fraction() / self.rows(own) as f64;
        (self.id_at(other, self.progress(own, id) + jitter), dice)
    }

    fn invoice(&self, id: u64) -> Invoice {
        let (shipment, dice) = self.draw_contemporary(Table::Invoices, id, Table::Shipments);
        Invoice::new(id, &self.shipment(shipment), dice)
    }

    pub(crate) fn invoices(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        Columns::of(ids.map(|id| self.invoice(id)))
            .with("invoice_id", |it| it.id)
            .with("shipment_id", |it| it.shipment)
            .with("customer_id", |it| it.customer)
            .with("amount", |it| it.amount)
            .with("currency", |it| self.home_of(it.customer).currency)
            .with("status", |it| it.status)
            .with("issued_on", |it| it.issued)
            .with("due_on", |it| it.issued + DAYS_TO_PAY)
            .finish()
    }

    pub(crate) fn payments(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let payments = ids.map(|id| {
            let (invoice, dice) = self.draw_contemporary(Table::Payments, id, Table::Invoices);
            Payment::new(id, &self.invoice(invoice), dice)
        });
        Columns::of(payments)
            .with("payment_id", |it| it.id)
            .with("invoice_id", |it| it.invoice)
            .with("amount", |it| it.amount)
            .with("method", |it| it.method)
            .with("paid_on", |it| it.paid)
            .finish()
    }

    pub(crate) fn claims(&self, ids: impl Iterator<Item = u64>) -> RecordBatch {
        let claims = ids.map(|id| {
            let (shipment, dice) = self.draw_contemporary(Table::Claims, id, Table::Shipments);
            (id, self.shipment(shipment), dice)
        });
        Columns::of(claims)
            .with("claim_id", |(id, ..)| *id)
            .with("shipment_id", |(_, shipment, dice)| dice.chance(0.97).then_some(shipment.id))
            .with("customer_id", |(_, shipment, _)| shipment.customer)
            .with("reason", |(.., dice)| dice.favour(&["damage", "delay", "loss", "theft"]))
            .with("amount", |(_, shipment, dice)| {
                Hundredths(shipment.price.0 * dice.between(1, 12))
            })
            .with("status", |(.., dice)| dice.favour(&["paid", "rejected", "open"]))
            .with("filed_on", |(_, shipment, dice)| shipment.arrival() + dice.between(0, 14))
            .finish()
    }
}
