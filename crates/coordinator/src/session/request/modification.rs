//! From a statement that changes rows to the query that yields its changes.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_dialect::RowCheck;
use pivotwell_dialect::{column_names, to_error, with_own_spaces};
use pivotwell_protocol::Result;
use pivotwell_sql::lower::lower;
use pivotwell_sql::tables::Modification;

use super::{Pinned, Planned, Request};
use crate::session::jobs::SentWrite;
use crate::session::parameters::{Destination, Parameter, Part, Purpose};

impl Request {
    pub(super) async fn describe_modification(
        &mut self,
        modification: &Modification,
    ) -> Result<(Vec<Parameter>, Option<SchemaRef>)> {
        self.purpose = Purpose::Describing;
        self.pin_proposed(modification).await?;
        let by_proposed = self.inferred.clone();
        self.pin_changed(modification).await?;
        // A query takes a parameter that it does not use for text.
        for (last, first) in self.inferred.iter_mut().zip(by_proposed) {
            if *last == Ok(DataType::Utf8) {
                *last = first;
            }
        }
        let parameters = self.settle_parameters()?;
        if !self.statement.has_rows() {
            return Ok((parameters, None));
        }
        Ok((parameters, Some(self.plan_changes(modification).await?.schema)))
    }

    pub(super) async fn plan_modification(
        &mut self,
        modification: Modification,
    ) -> Result<SentWrite> {
        let Planned { state, plan, schema, .. } = self.plan_changes(&modification).await?;
        let rows =
            self.hidden_unless_readable(lower(&plan, &state).await?, &modification.target)?;
        Ok(SentWrite {
            rows: Some(rows.into()),
            modifying: Some(modification.summary()),
            returning: self.statement.has_rows().then_some(SentSchema(schema)),
            layout: modification.target.layout,
            ..SentWrite::default()
        })
    }

    async fn pin_proposed(&mut self, modification: &Modification) -> Result<Option<Pinned>> {
        let Some((insertion, query)) = &modification.proposed else { return Ok(None) };
        self.stored_in = Destination { columns: insertion.column_types(), part: Part::Proposed };
        self.pin_query(query.clone()).await.map(Some)
    }

    async fn pin_changed(&mut self, modification: &Modification) -> Result<Pinned> {
        let (items, returns_last) =
            (modification.items_as_analysed(), modification.proposed.is_some());
        let part = Part::Changes { items, returns_last };
        self.stored_in = Destination { columns: modification.item_types.clone(), part };
        self.target = Some(modification.target.table.id);
        let pinned = self.pin_query(modification.query.clone()).await;
        self.target = None;
        pinned
    }

    /// Its schema has only the columns of `RETURNING`.
    async fn plan_changes(&mut self, modification: &Modification) -> Result<Planned> {
        let (summary, target, mut proposed) = (modification.summary(), &modification.target, None);
        let defaults = self.defaults(target, usize::MAX).await?;
        if let Some((pinned, (insertion, _))) =
            self.pin_proposed(modification).await?.zip(modification.proposed.as_ref())
        {
            // Its search for conflicts would miss the hidden rows, and store their keys again.
            if modification.row_checks().contains(&RowCheck::Updated)
                && self.is_under_policies(target)?
            {
                let refusal = pivotwell_protocol::Error::unsupported(
                    "ON CONFLICT DO UPDATE under row policies",
                );
                return Err(refusal.with_hint("Use MERGE."));
            }
            let (_, rows) = self.bind(pinned).await?;
            let defaults = self.defaults(insertion, rows.schema().fields().len()).await?;
            // As in PostgreSQL, a row must pass even if it then meets a conflict.
            let verdicts = self.verdicts(insertion, modification.checks_of_proposed()).await?;
            proposed = Some((insertion, insertion.assign(rows, defaults)?, verdicts));
        }
        let verdicts = self.verdicts(target, &modification.row_checks()).await?;
        let pinned = self.pin_changed(modification).await?;
        let (state, query) = self.bind(pinned).await?;
        let proposed = proposed.map(|(insertion, rows, verdicts)| {
            insertion.check_policies(rows, modification.needed(verdicts, &query))
        });
        let proposed = proposed.transpose().map_err(to_error)?;
        let verdicts = modification.needed(verdicts, &query);
        let existing = if summary.sets_keys { self.existing_rows(target).await? } else { None };

        let written = column_names(&query).into_iter().zip(query.schema().fields().to_vec());
        let changes = modification
            .changes(query, proposed, defaults, existing, verdicts)
            .map_err(to_error)?;
        let (planned, first_returned) =
            (self.optimize(state, changes)?, summary.columns.first_returned());
        let returned = written
            .skip(modification.item_types.len())
            .zip(&planned.schema.fields()[first_returned..]);
        let fields = returned.map(|((name, written), field)| {
            let mut field = Field::clone(field).with_name(name).with_nullable(true);
            // A new value has the declared type of its column, such as `varchar(3)`.
            if written.data_type() == field.data_type() {
                field.metadata_mut().extend(written.metadata().clone());
            }
            field
        });
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        let plan = with_own_spaces(planned.plan, |at| at >= first_returned).map_err(to_error)?;
        Ok(Planned { plan, schema, ..planned })
    }
}
