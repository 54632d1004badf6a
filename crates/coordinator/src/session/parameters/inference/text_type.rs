//! Decides which type of text an untyped parameter has: `text`, `varchar`, `char(n)`, `name` or `"char"`.
//!
//! The type decides whether trailing spaces count. It is the one that the parameter's first use calls for, in
//! [PostgreSQL's order](super::order). If that cannot be told, a statement that reads a `char(n)` is refused.

use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, Expr, Visitor};
use itertools::Itertools;
use pivotwell_dialect::{BaseType, ParameterTypes, call};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::Visit;

use super::super::{Parameter, Purpose, Value, bind, index, rewrite};
use super::{Destination, Use, with_open_uses};

pub struct TextInference<'a, F> {
    pub query: &'a ast::Query,
    /// With the parts that are known to yield nothing.
    pub written: &'a ast::Query,
    pub destination: &'a Destination,
    /// The parameters that came without a type and have turned out to be texts, or arrays of them.
    pub texts: HashMap<usize, DataType>,
    pub types_in: F,
}

/// What one planning of the query says of a parameter.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    /// No use depends on its type.
    Open,
    /// All of its uses call for this type.
    Agreed(BaseType),
    /// Its first use calls for this type, and some other use does not.
    First(BaseType),
    Unsure,
}

impl<F: Fn(Box<ast::Query>) -> T, T: Future<Output = Result<ParameterTypes>>> TextInference<'_, F> {
    /// A use that gets another type than it calls for can change what its neighbours call for. So the
    /// parameters with such uses are decided one at a time, and the query is planned again after each.
    pub async fn settle(&self, parameters: &mut [Parameter]) -> Result<()> {
        let mut decided = Vec::new();
        let (mut verdicts, has_char) = loop {
            let (verdicts, has_char) = self.judge(parameters, &decided).await?;
            let disputed = verdicts.iter().find_map(|(at, verdict)| match verdict {
                Verdict::First(own) => Some((*at, *own)),
                _ => None,
            });
            match disputed {
                Some(disputed) => decided.push(disputed),
                None => break (verdicts, has_char),
            }
        };
        for (position, &(at, own)) in decided.iter().enumerate() {
            // A later decision may have changed a neighbour of this parameter's first use.
            let others = decided.iter().copied().filter(|it| it.0 != at).collect_vec();
            let holds = position + 1 == decided.len()
                || (self.judge(parameters, &others).await?.0.iter())
                    .any(|it| [(at, Verdict::Agreed(own)), (at, Verdict::First(own))].contains(it));
            verdicts.push((at, if holds { Verdict::First(own) } else { Verdict::Unsure }));
        }
        if let Some((at, _)) = verdicts.iter().find(|it| has_char && it.1 == Verdict::Unsure) {
            return Err(ambiguous(at + 1));
        }
        for (at, verdict) in verdicts {
            if let Verdict::Agreed(own) | Verdict::First(own) = verdict {
                parameters[at].data_type = self.texts.get(&at).cloned();
                parameters[at].text_type = Some(own);
            }
        }
        Ok(())
    }

    /// Plans the query with the `decided` parameters bound. Returns the verdicts on the others in the order of
    /// their first uses, and whether the query reads a `char(n)`.
    async fn judge(
        &self,
        parameters: &[Parameter],
        decided: &[(usize, BaseType)],
    ) -> Result<(Vec<(usize, Verdict)>, bool)> {
        let mut trial = parameters.to_vec();
        self.texts.keys().for_each(|&at| trial[at] = Parameter::null(None));
        for &(at, own) in decided {
            let data_type = self.texts.get(&at).cloned();
            // This value is both a text and an array of one text.
            trial[at] =
                Parameter { data_type, text_type: Some(own), value: Value::Text("{a}".into()) };
        }
        let mut query = Box::new(self.query.clone());
        bind(&mut query, &trial, Purpose::Typing)?;
        let (mut query, mut uses) = with_open_uses(query, &trial, self.destination)?;
        keep_arrays(&mut query)?;
        let (found, shares_names) = uses.types_in(&query, &self.types_in).await?;
        let has_char = match &found {
            Ok(found) => found.reads_char,
            Err(_) => self.reads_char_when_bound(parameters).await?,
        };
        let written = count_uses(self.written);
        let open = uses.0.iter().map(|it| it.parameter).filter(|at| self.texts.contains_key(at));
        let by_parameter = uses.0.iter().into_group_map_by(|it| it.parameter);
        let verdicts = open.unique().map(|at| match &found {
            Ok(found) if written.get(&at).is_none_or(|all| *all <= by_parameter[&at].len()) => {
                (at, verdict(&by_parameter[&at], found, shares_names))
            }
            _ => (at, Verdict::Unsure),
        });
        Ok((verdicts.collect(), has_char))
    }

    /// For a query that cannot be planned around its placeholders.
    async fn reads_char_when_bound(&self, parameters: &[Parameter]) -> Result<bool> {
        let mut query = Box::new(self.query.clone());
        bind(&mut query, parameters, Purpose::Describing)?;
        Ok((self.types_in)(query).await.is_ok_and(|found| found.reads_char))
    }
}

/// Where the `uses` of the parameter share a name, the plan does not say which of them calls for which type.
fn verdict(uses: &[&Use], found: &ParameterTypes, shares_names: bool) -> Verdict {
    let planned = |it: &Use| found.text_types.get(&it.name).map_or(&[][..], Vec::as_slice);
    let called_for = |it: &Use| {
        let is_own = !(shares_names && uses.len() > 1 && it.is_item);
        let planned = planned(it).first().copied().filter(|_| is_own);
        it.text_type.or(planned).or(it.is_item.then_some(BaseType::Text))
    };
    let uses = uses.iter().copied().filter(|it| !it.is_null_test).collect_vec();
    let Some(&first) = uses.first() else { return Verdict::Open };
    let Some(own) = called_for(first) else {
        return if uses.len() == 1 && found.is_complete { Verdict::Open } else { Verdict::Unsure };
    };
    let agrees = |it: &&Use| {
        called_for(it) == Some(own) && planned(it).iter().all(|planned| *planned == own)
    };
    if uses.iter().all(agrees) {
        return Verdict::Agreed(own);
    }
    if shares_names && uses.len() > 1 && (first.text_type.is_none() || first.waits_for_next) {
        return Verdict::Unsure;
    }
    // PostgreSQL refuses the statement if these differ, so it has no choice to follow.
    let together = uses.iter().take_while_inclusive(|it| it.waits_for_next);
    match together.map(|it| called_for(it)).all_equal() {
        true => Verdict::First(own),
        false => Verdict::Unsure,
    }
}

/// The dialect plans `= ANY (ARRAY[…])` as `IN`, whose items take the type of the value that is looked up.
/// Those of an array do not.
fn keep_arrays(query: &mut ast::Query) -> Result<()> {
    rewrite(query, |expr| {
        if let Expr::AnyOp { right: list, .. } | Expr::AllOp { right: list, .. } = expr
            && matches!(**list, Expr::Array(_))
        {
            **list = call("coalesce", vec![*list.clone()]);
        }
        Ok(())
    })
}

/// By parameter. It also counts those that are no expression to the parser, as after `ESCAPE`.
fn count_uses(query: &ast::Query) -> HashMap<usize, usize> {
    struct Parameters(Vec<usize>);
    impl Visitor for Parameters {
        type Break = ();

        fn pre_visit_value(&mut self, value: &ast::ValueWithSpan) -> ControlFlow<()> {
            if let ast::Value::Placeholder(name) = &value.value {
                self.0.extend(index(name));
            }
            ControlFlow::Continue(())
        }
    }
    let mut parameters = Parameters(Vec::new());
    let _ = query.visit(&mut parameters);
    parameters.0.into_iter().counts()
}

fn ambiguous(number: usize) -> Error {
    let message = format!("could not determine data type of parameter ${number}");
    Error::new(SqlState::AMBIGUOUS_PARAMETER, message)
        .with_detail("It could be a text, whose trailing spaces count, or a char(n), whose do not.")
        .with_hint(format!(
            "Cast each of its uses to the same type, as in ${number}::text or ${number}::bpchar, or declare its type."
        ))
}
