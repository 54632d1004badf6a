//! `UNNEST`. A list becomes rows.

use arrow::datatypes::DataType;
use datafusion::common::{NullHandling, Result, internal_err, not_impl_err};
use datafusion::logical_expr::Unnest;
use pivotwell_planner::query::Relation;
use pivotwell_protocol::{ColumnId, UnnestList, Value};

use super::{Lowering, Node, project};
use crate::selectivity::Profile;

impl Lowering {
    pub(super) fn unnest(&mut self, plan: &Unnest) -> Result<Node> {
        let preserve_nulls = match plan.options.null_handling {
            NullHandling::Drop => false,
            NullHandling::Preserve => true,
            NullHandling::PreserveAndExpandEmpty => {
                return not_impl_err!("an UNNEST that keeps empty lists is not supported");
            }
        };
        let input = self.lower(&plan.input)?;
        let (mut columns, mut lists) = (Vec::new(), Vec::new());
        let mut copies = Vec::new();
        for (position, &id) in input.columns.iter().enumerate() {
            let unnested = plan.list_type_columns.iter().filter(|(at, _)| *at == position);
            let before = columns.len();
            for (_, unnesting) in unnested {
                // Unnesting uses a list up, and its id may stand for other fields too.
                let list = self.definitions.copy_of(id)?;
                copies.push((list, Value::Column(id)));
                let element = self.element_of(list, unnesting.depth)?;
                lists.push(UnnestList { list, depth: unnesting.depth, element });
                columns.push(element);
            }
            if columns.len() == before {
                columns.push(id);
            }
        }
        let mut relation = input.with(copies);
        if !lists.is_empty() {
            relation = Relation::Unnest { input: Box::new(relation), lists, preserve_nulls };
        }
        Ok(Node { relation: project(relation, &columns, Vec::new()), columns })
    }

    fn element_of(&mut self, list: ColumnId, depth: usize) -> Result<ColumnId> {
        let mut element = self.definitions.program.data_type(list)?.clone();
        for _ in 0..depth {
            element = match element {
                DataType::List(item)
                | DataType::LargeList(item)
                | DataType::ListView(item)
                | DataType::LargeListView(item)
                | DataType::FixedSizeList(item, _) => item.data_type().clone(),
                other => return internal_err!("{other} is not a list"),
            };
        }
        let name = format!("unnest({})", self.definitions.columns[list.index()].name);
        self.definitions.column(&name, &element, Profile::of_type(&element))
    }
}
