//! A macro whose argument may not be copied, a lambda and a `try` each become an [`Applied`] call.

use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::{DFSchema, DFSchemaRef, Result, internal_err};
use datafusion::logical_expr::{Expr, ExprSchemable, ident};

use super::{Typing, text_types};
use crate::algebra::replace;
use crate::functions::{Application, Applied};
use crate::local_time::read_instants_in;
use crate::session::scalar_function;
use crate::subquery::{is_outer, is_subquery};

/// The column that a body reads in the place of `__argument(NULL, number)`.
pub fn argument(number: &Expr) -> Expr {
    ident(argument_name(number))
}

fn argument_name(number: &Expr) -> String {
    format!("__argument {number}")
}

impl Typing<'_> {
    /// Takes the arguments of `__let(body, number, value)`.
    pub(super) fn applied(
        &mut self,
        how: Application,
        args: Vec<Expr>,
        schema: &DFSchemaRef,
        is_shown: bool,
    ) -> Result<Expr> {
        let Ok([body, number, value]) = <[Expr; 3]>::try_from(args) else {
            return internal_err!("a macro has a body and one argument");
        };
        let (name, value) = (argument_name(&number), self.value(value, schema, is_shown)?);
        let field = Field::clone(&value.to_field(schema)?.1).with_name(&name).with_nullable(true);
        let field = field.clone().with_data_type(how.parameter_type(field.data_type()).clone());
        let others = schema.iter().filter(|(_, it)| *it.name() != name);
        let fields = others.map(|(table, it)| (table.cloned(), it.clone()));
        let fields = fields.chain([(None, Arc::new(field))]).collect();
        let inner = Arc::new(DFSchema::new_with_metadata(fields, Default::default())?);
        let body = self.value(body, &inner, is_shown)?;
        let own = match how {
            Application::KeptItems => text_types::type_of(&value, schema)?,
            _ => text_types::type_of(&body, &inner)?,
        };

        let mut args = vec![argument(&number)];
        let body = replace(read_instants_in(body)?, |part| {
            is_given(part).then(|| {
                let known = args.iter().position(|it| it == part && !it.is_volatile());
                Applied::parameter(known.unwrap_or_else(|| {
                    args.push(part.clone());
                    args.len() - 1
                }))
            })
        })?;
        args[0] = value;
        let mut types = args.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()?;
        types[0] = how.parameter_type(&types[0]).clone();
        let body = match self.parameters {
            None => self.simplifier.expr(body, &Arc::new(Applied::parameters(&types)?))?,
            Some(_) => body,
        };
        text_types::marked(Applied::call(how, body, args), own, self.keeps_text_types, schema)
    }
}

/// Whether later passes must see this part of a body, which therefore gets it as one more argument.
fn is_given(part: &Expr) -> bool {
    match part {
        Expr::Column(_) | Expr::Placeholder(_) => true,
        Expr::ScalarFunction(call) if scalar_function(call.name()).is_none() => true,
        _ => is_outer(part) || is_subquery(part) || part.is_volatile_node(),
    }
}
