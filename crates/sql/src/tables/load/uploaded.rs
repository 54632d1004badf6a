//! The columns of a `COPY … FROM STDIN`, which goes on while those of its table are altered.

use datafusion::sql::sqlparser::ast;
use pivotwell_catalog::encoding::SentSchema;
use pivotwell_catalog::{Layout, Principal, Privilege};
use pivotwell_protocol::{Error, FieldId, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::tables::Insertion;
use crate::tables::remote::RemoteTables;

/// As they were when the client was asked for its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadedColumns {
    pub table: i64,
    ids: Vec<FieldId>,
    pub declared: SentSchema,
    /// The types that the values had, if the client sent Arrow.
    pub sent: Option<SentSchema>,
}

impl UploadedColumns {
    pub fn of(insertion: &Insertion) -> Self {
        let all = Vec::from_iter(insertion.layout.fields.ids());
        let ids = insertion.positions.iter().map(|&at| all[at]).collect();
        Self {
            table: insertion.table.id,
            ids,
            declared: SentSchema(insertion.columns()),
            sent: None,
        }
    }

    /// Where each is in the table now. `None` if it has been dropped.
    pub(super) fn positions(&self, layout: &Layout) -> Vec<Option<usize>> {
        self.ids.iter().map(|id| layout.fields.ids().position(|it| it == *id)).collect()
    }
}

impl RemoteTables {
    /// Into those of the `columns` that the table still has, under whatever names.
    pub fn insertion_of_upload(
        &self,
        table: &ast::ObjectName,
        columns: &UploadedColumns,
        who: &Principal,
    ) -> Result<Insertion> {
        let (table, layout) = self.table_to_change(table, who, &[Privilege::Insert])?;
        let name = |at| table.definition.schema.field(at).name().clone();
        let names = Vec::from_iter(columns.positions(&layout).into_iter().flatten().map(name));
        // This is no `conflict`, since each retry would bring the same rows for the former columns.
        if table.id != columns.table || names.is_empty() {
            let message =
                format!("table \"{}\" was changed during the COPY", table.definition.name);
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Nothing was loaded. Run the COPY again."));
        }
        let insertion = Insertion::new((table, layout), &names)?;
        self.check_columns(&insertion.table, who, Privilege::Insert, &insertion.positions)?;
        Ok(insertion)
    }
}
